package placement

// This file decides whether client-go is served. Storage nodes refuse it by default
// (store/kvapi/admission.go), but a node with a stolen certificate would refuse nobody. So the
// coordinator also withholds the two things that only such a client needs: etcd's API, and under
// TLS the storage nodes' addresses by their IDs.

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// refusalLevel is the format level from which client-go is refused. Until an upgrade has been
	// finalized, gateways can still be moving to package client/txn.
	refusalLevel = 2
	// refusalMemory is how long `meridian status` tells of a refused gateway.
	refusalMemory = 5 * time.Minute
)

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

// hasStockNodes says whether any storage node speaks only PD's protocol, as TiKV does. Those are
// known by having no incarnations.
func (l *Leader) hasStockNodes() (found bool, _ error) {
	err := l.besideLookups(func(*rangemap.Map) error {
		for _, node := range l.nodes {
			isStock := node.Record.Incarnations.Incarnation.Run == 0
			found = found || (isStock && !node.Record.Gone())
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
