package placement

// This file decides whether client-go is served. Storage nodes refuse it by default
// (store/kvapi/admission.go), but a node with a stolen certificate would refuse nobody. So the
// coordinator also withholds the two things that only such a client needs: etcd's API, and under
// TLS the storage nodes' addresses by their IDs.
//
// It also keeps the setting admit_unwrapped_pd, which the frontends enforce (pdapi/unwrapped.go).
// That has a record of its own, because earlier releases rewrite the policy's record without it.
// The copy in the policy makes a change count as a decision (decisions.go).

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// refusalLevel is the format level from which client-go is refused. Until an upgrade has been
	// finalized, gateways can still be moving to package client/txn.
	refusalLevel = 2
	// refusalMemory is how long `meridian status` tells of a refused gateway, and how long a use of
	// PD's unwrapped client keeps an upgrade from being finalized.
	refusalMemory = 5 * time.Minute
	// admissionKey repeats the setting admit_client_go until an upgrade is finalized, because
	// release 0.1.1 rewrites the policy's record without it.
	admissionKey = recordPrefix + "admit-client-go"
)

// policyRecords returns what to commit for a policy.
func (l *Leader) policyRecords(policy planner.Policy) map[string]any {
	records := map[string]any{policyKey: policy, leadership.RefusesUnwrappedKey: true}
	if policy.Settings.AdmitUnwrappedPD {
		records[leadership.RefusesUnwrappedKey] = nil
	}
	if l.FormatLevel() < refusalLevel {
		records[admissionKey] = policy.Settings.AdmitClientGo
	}
	return records
}

// loadAdmission gives a policy back the settings that a rollback has dropped.
func (l *Leader) loadAdmission(records map[string][]byte, policy *planner.Policy) error {
	admits := l.member.Record(leadership.RefusesUnwrappedKey) == nil
	if admits && !policy.Settings.AdmitUnwrappedPD {
		policy.InheritsUnwrappedPD = true
	}
	policy.Settings.AdmitUnwrappedPD = admits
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

// SettingsAdmittingUnwrappedPD names the settings that are on, and so give timestamps to PD's
// unwrapped client. One is admit_client_go, since client-go has such a client inside it.
func SettingsAdmittingUnwrappedPD(records map[string][]byte) (names []string) {
	if records[leadership.RefusesUnwrappedKey] == nil {
		names = append(names, "admit_unwrapped_pd")
	}
	var policy struct{ Settings planner.Settings }
	// A policy that cannot be read admits nothing, and the leader reports it.
	if decodeRecord(records, policyKey, &policy) == nil && policy.Settings.AdmitClientGo {
		names = append(names, "admit_client_go")
	}
	return names
}

// UnwrappedUse says when a frontend last served a caller that may be PD's unwrapped client.
type UnwrappedUse struct {
	Caller string
	Age    time.Duration
}

// EndsUnwrappedPD says whether finalizing must turn admit_unwrapped_pd off, because only an upgrade
// has left it on. It fails where the operator must decide. The last use is nil if there was none.
func EndsUnwrappedPD(records map[string][]byte, last *UnwrappedUse) (bool, error) {
	const remedy = "run `meridian settings set admit_unwrapped_pd=false` once every program " +
		"opens that client with stockclient.Dial, or set it to true to accept that it can return " +
		"wrong timestamps, and then finalize again"
	var stored planner.Policy
	if err := decodeRecord(records, policyKey, &stored); err != nil {
		return false, err
	}
	switch {
	case records[leadership.RefusesUnwrappedKey] != nil || stored.ChoseUnwrappedPD:
		return false, nil
	case stored.Settings.AdmitUnwrappedPD && !stored.InheritsUnwrappedPD:
		// Release 0.2.0 stores that at any change of the policy, whichever setting was named.
		return false, fmt.Errorf("%w: PD's unwrapped Go client is served, and the log does not "+
			"say whether you chose that or an upgrade left it on: %s", ErrRefused, remedy)
	case last != nil && last.Age <= refusalMemory && !stored.Settings.AdmitClientGo:
		return false, fmt.Errorf("%w: finalizing ends timestamps for PD's unwrapped Go client, "+
			"and %.100q seems to have used it %v ago: %s",
			ErrRefused, last.Caller, last.Age.Round(time.Second), remedy)
	}
	return true, nil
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
	hasStockNodes, err := l.someNodeLacks(protocol.GuardsClientGo)
	return !hasStockNodes, err
}

// someNodeLacks says whether a storage node that may still run lacks an ability, as TiKV does.
func (l *Leader) someNodeLacks(ability protocol.Abilities) (found bool, _ error) {
	err := l.besideLookups(func(*rangemap.Map) error {
		for _, node := range l.nodes {
			mayHoldData := !node.Record.Gone() && !node.Record.Keeper
			found = found || (!node.Record.Can(ability) && mayHoldData)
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
