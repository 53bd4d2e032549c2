package placement

// This file decides whether client-go is served. Storage nodes refuse it by default
// (store/kvapi/admission.go), but a node with a stolen certificate would refuse nobody. So the
// coordinator also withholds the two things that only such a client needs: etcd's API, and under
// TLS the storage nodes' addresses by their IDs.

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// refusalLevel is the format level from which client-go is refused. Until an upgrade has been
	// finalized, gateways can still be moving to package client/txn.
	refusalLevel = 2
	// refusalMemory is how long `meridian status` tells of a refused gateway.
	refusalMemory = 5 * time.Minute
	// admissionKey repeats the setting admit_client_go until an upgrade is finalized, because
	// release 0.1.1 rewrites the policy's record without it.
	admissionKey = recordPrefix + "admit-client-go"
)

// policyRecords returns what to commit for a policy.
func (l *Leader) policyRecords(policy planner.Policy) map[string]any {
	records := map[string]any{policyKey: policy}
	if l.FormatLevel() < refusalLevel {
		records[admissionKey] = policy.Settings.AdmitClientGo
	}
	return records
}

// loadAdmission gives a policy back the setting that a rollback has dropped.
func (l *Leader) loadAdmission(records map[string][]byte, policy *planner.Policy) error {
	if l.FormatLevel() >= refusalLevel || policy.Settings.AdmitClientGo {
		return nil
	}
	return decodeRecord(records, admissionKey, &policy.Settings.AdmitClientGo)
}

// keepAdmission puts that setting into the policy's record, which alone counts after finalizing.
// The caller holds recordsMu.
func (l *Leader) keepAdmission() error {
	var policy planner.Policy
	l.ranges.besideLookups(func(*rangemap.Map) { policy = l.planner.Policy() })
	if !policy.Settings.AdmitClientGo {
		return nil
	}
	return l.commit(l.policyRecords(policy))
}

// NodesRefuseClientGo is what the storage nodes are told at each heartbeat.
func (l *Leader) NodesRefuseClientGo() (refuse bool, _ error) {
	err := l.besideLookups(func(*rangemap.Map) error {
		refuse = l.FormatLevel() >= refusalLevel && !l.planner.Policy().Settings.AdmitClientGo
		return nil
	})
	return refuse, err
}

// RefusesClientGo is NodesRefuseClientGo for the coordinator itself. It refuses nothing in a
// cluster with TiKV's nodes.
func (l *Leader) RefusesClientGo() (bool, error) {
	refuses, err := l.NodesRefuseClientGo()
	if err != nil || !refuses {
		return false, err
	}
	hasStockNodes, err := l.hasStockNodes()
	return !hasStockNodes, err
}

// hasStockNodes says whether any storage node speaks only PD's protocol, as TiKV does.
func (l *Leader) hasStockNodes() (found bool, _ error) {
	err := l.besideLookups(func(*rangemap.Map) error {
		for _, node := range l.nodes {
			found = found || (node.Record.IsStock() && !node.Record.Gone())
		}
		return nil
	})
	return found, err
}

// refusedGateway is the last caller that was denied the storage nodes' addresses.
type refusedGateway struct {
	last atomic.Pointer[refusedCall]
}

type refusedCall struct {
	caller string
	at     time.Duration
}

// NoteRefusedGateway records a refusal for the operator, since client-go hides it from its caller.
func (l *Leader) NoteRefusedGateway(caller string) {
	l.refusedGateway.last.Store(&refusedCall{caller, l.now()})
}

// RefusedGateway names a caller that was refused lately, or is empty.
func (l *Leader) RefusedGateway() string {
	last := l.refusedGateway.last.Load()
	if last == nil || l.now()-last.at > refusalMemory {
		return ""
	}
	if refuses, _ := l.RefusesClientGo(); !refuses {
		return ""
	}
	return last.caller
}
