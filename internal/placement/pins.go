package placement

// This file grants pinned routes, which package pins describes.

import (
	"context"
	"encoding/json"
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
	// pinsKey is in the log while any delegation may be running. Its value is true, or the
	// delegations' limit. A leader below limitLevel would leave a limit in the log, and not keep to
	// it.
	pinsKey    = recordPrefix + "pins"
	limitLevel = 3
	// pinsInterval is how often the delegations are compared with the oracle's time.
	pinsInterval = 250 * time.Millisecond
)

// pinsRecord keeps pinsKey in step with the table of delegations.
type pinsRecord struct {
	// mu is held while the record changes or a delegation is renewed. It is taken before the map's
	// locks. Its holder may change the table within readRoutes, since every other user of the table
	// is about to change a route, and so shuts out the readers. No pin waits for the map lock.
	mu sync.Mutex
	// logged is the record's value, or nil if there is none.
	logged any
}

// pinsValue is what the log must say of a table.
func pinsValue(table *pins.Table) any {
	switch {
	case table.IsIdle():
		return nil
	case table.Limit() != 0:
		return table.Limit()
	}
	return true
}

func (l *Leader) loadPins(records map[string][]byte) {
	if records[pinsKey] != nil {
		var limit int64
		_ = json.Unmarshal(records[pinsKey], &limit) // Any other value sets no limit.
		l.corroboration.pins.Inherit(limit)
		l.pinsRecord.logged = pinsValue(&l.corroboration.pins)
	}
}

// PinRoutes renews a node's delegation, and pins those of some routes that a lookup would give.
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
		delegation := table.Renew(node, now.Millis())
		granted.Delegation = pdext.Delegation{Fence: l.fence, Number: delegation.Number}
		granted.EndsMillis = delegation.EndsMillis
		for i, asked := range routes {
			r, isKnown := m.Stored(asked.ID)
			isCurrent := isKnown && (upToDate || r.Fresh) && r.Epoch == asked.Epoch
			if isCurrent && table.MayPin(node, &r) {
				granted.IsPinned[i] = true
				newest = max(newest, m.EpochStamp(&r)) // A pin says nothing of the leader.
			}
		}
	})
	if err == nil {
		// This also shows that the next term's first timestamp will be above the delegation's
		// beginning.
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
	l.ranges.readRoutes(func(*rangemap.Map) {
		if node := l.nodes[id]; node == nil || node.Record.Gone() {
			err = registry.NoSuchNode(id)
		} else {
			err = node.Record.CheckHolder(trust.CallerFrom(ctx))
		}
	})
	return err
}

// withPinsLogged returns once the log describes the table as use has left it.
func (l *Leader) withPinsLogged(use func(*rangemap.Map)) error {
	l.pinsRecord.mu.Lock()
	defer l.pinsRecord.mu.Unlock()
	var value any
	l.ranges.readRoutes(func(m *rangemap.Map) {
		use(m)
		value = pinsValue(&l.corroboration.pins)
	})
	if value != l.pinsRecord.logged {
		if err := l.commit(map[string]any{pinsKey: value}); err != nil {
			return err
		}
		l.pinsRecord.logged = value
	}
	return nil
}

func (l *Leader) pinsLoop() {
	for ok := true; ok; ok = machine.Sleep(l.ctx, pinsInterval) {
		l.expirePins()
	}
}

// expirePins takes no timestamp unless there may be delegations. After a failure it is called
// again.
func (l *Leader) expirePins() {
	if l.member.Record(pinsKey) == nil {
		return
	}
	now, err := l.member.Timestamp(l.ctx)
	if err != nil {
		return
	}
	mayLimit := l.member.FormatLevel() >= limitLevel
	// This fails only if the term is over.
	_ = l.withPinsLogged(func(*rangemap.Map) {
		co := &l.corroboration
		co.pins.Advance(now.Millis())
		if mayLimit && len(co.claims.byNumber) > 0 {
			co.pins.SetLimit()
		}
	})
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
