package placement

// This file grants pinned routes, which package pins describes.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/pins"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// pinsKey is in the log while any lease may be running.
	pinsKey = recordPrefix + "pins"
	// pinsInterval is how often the leases are compared with the oracle's time.
	pinsInterval = 250 * time.Millisecond
)

// pinsRecord keeps pinsKey in step with the table of leases.
type pinsRecord struct {
	// mu is held while the record changes or a lease is renewed. It is taken before the map lock.
	mu       sync.Mutex
	isLogged bool
}

func (l *Leader) loadPins(records map[string][]byte) {
	if records[pinsKey] != nil {
		l.pinsRecord.isLogged = true
		l.corroboration.pins.Inherit()
	}
}

// PinRoutes renews a node's lease, and pins those of some routes that a lookup would give.
func (l *Leader) PinRoutes(
	ctx context.Context, node rangemap.NodeID, routes []pdext.RouteVersion,
) (pdext.Pins, error) {
	err := l.checkMayPin(ctx, node)
	if err != nil {
		return pdext.Pins{}, l.Confirmed(ctx, err)
	}
	upToDate, err := l.routes.Open(ctx)
	if err != nil {
		return pdext.Pins{}, err
	}
	now, err := l.member.Timestamp(ctx)
	if err != nil {
		return pdext.Pins{}, l.asNotLeader(ctx, err)
	}
	granted := pdext.Pins{IsPinned: make([]bool, len(routes))}
	var newest rangemap.Stamp
	err = l.withPinsLogged(func(m *rangemap.Map) {
		table := &l.corroboration.pins
		lease := table.Renew(node, now.Millis())
		granted.Lease = pdext.PinLease{Fence: l.fence, Number: lease.Number}
		granted.EndsMillis = lease.EndsMillis
		for i, asked := range routes {
			r, isKnown := m.Range(asked.ID)
			isCurrent := isKnown && (upToDate || r.Fresh) && r.Epoch == asked.Epoch
			if isCurrent && table.MayPin(node, &r) {
				granted.IsPinned[i] = true
				newest = max(newest, r.Stamp)
			}
		}
	})
	if err == nil {
		// This also shows that the next term's first timestamp will be above the lease's beginning.
		err = l.awaitMayGiveOut(ctx, newest)
	}
	if err != nil {
		return pdext.Pins{}, err
	}
	return granted, nil
}

func (l *Leader) checkMayPin(ctx context.Context, id rangemap.NodeID) (err error) {
	if l.member.FormatLevel() < pdext.PinsLevel {
		return fmt.Errorf("%w: no route is pinned before the upgrade is finalized", ErrRefused)
	}
	l.ranges.besideLookups(func(*rangemap.Map) {
		if node := l.nodes[id]; node == nil || node.Record.Gone() {
			err = registry.NoSuchNode(id)
		} else {
			err = node.Record.CheckHolder(trust.CallerFrom(ctx))
		}
	})
	return err
}

func (l *Leader) withPinsLogged(use func(*rangemap.Map)) error {
	l.pinsRecord.mu.Lock()
	defer l.pinsRecord.mu.Unlock()
	if !l.pinsRecord.isLogged {
		if err := l.commit(map[string]any{pinsKey: true}); err != nil {
			return err
		}
		l.pinsRecord.isLogged = true
	}
	l.ranges.besideLookups(use)
	return nil
}

func (l *Leader) pinsLoop() {
	for machine.Sleep(l.ctx, pinsInterval) {
		l.expirePins()
	}
}

// expirePins takes no timestamp unless there may be leases. After a failure it is called again.
func (l *Leader) expirePins() {
	if l.member.Record(pinsKey) == nil {
		return
	}
	now, err := l.member.Timestamp(l.ctx)
	if err != nil {
		return
	}
	l.pinsRecord.mu.Lock()
	defer l.pinsRecord.mu.Unlock()
	var isIdle bool
	l.ranges.besideLookups(func(*rangemap.Map) {
		l.corroboration.pins.Advance(now.Millis())
		isIdle = l.corroboration.pins.IsIdle()
	})
	if isIdle {
		l.pinsRecord.isLogged = false
		_ = l.commit(map[string]any{pinsKey: nil}) // It fails only if the term is over.
	}
}

// pinsAdmit is asked about a route that would otherwise give way to a claim.
func (co *corroboration) pinsAdmit(route *rangemap.Range, c *claim) bool {
	return co.pins.Admit(pins.Change{
		From: route, To: &c.report, IsOverdue: co.now()-c.madeAt > quickTries*quickRetry,
		IsHeldBy: func(node rangemap.NodeID) bool {
			// A split's announcement, which has no session, only guesses at its reporter.
			return (node == c.reporter && c.from != nil) || c.verdicts[node] == protocol.Holds
		},
	})
}
