package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file says whether the roll can do without some nodes, of either kind. Maintenance and drains
// ask before they begin, and a drain asks again before it ends.

var errTooFewKeepers = fmt.Errorf("%w: too few nodes would be left to keep the roll, so "+
	"timestamps could stop: first end other maintenance, start more nodes or keepers, let the "+
	"members reach their ports, or remove those that are lost", ErrRefused)

// rollCover is the roll's keepers, and the nodes that the roll can rely on.
type rollCover struct {
	// ledger is zero without a roll, and then needs nobody.
	ledger roll.Ledger
	// dependable are the nodes that are heard, can store a roll, and are not in maintenance.
	dependable []uint64
	// draining cannot take the place of other keepers.
	draining []uint64
	// unreached are the present keepers that have yet to answer this leader.
	unreached []uint64
}

// coverOf relies on no node that has been silent for deadAfter. It needs the map lock.
func coverOf(l *Leader, m *rangemap.Map, deadAfter time.Duration) (c rollCover) {
	c.ledger, _ = roll.LedgerIn(l.record(roll.LedgerKey))
	keepers := c.ledger.Latest.Counted()
	for _, id := range keepers {
		if l.isUnreached(id) {
			c.unreached = append(c.unreached, id)
		}
	}
	for _, n := range m.NodesAndKeepers() {
		id := uint64(n.ID)
		record := l.nodes[n.ID].Record
		isAway := n.Maintenance || record.Gone() || l.now()-n.HeardAt >= deadAfter
		canKeep := record.Can(protocol.KeepsRoll) || slices.Contains(keepers, id)
		if canKeep && !isAway && !l.failsAsKeeper(id) {
			c.dependable = append(c.dependable, id)
		}
		if n.State == rangemap.Draining {
			c.draining = append(c.draining, id)
		}
	}
	return c
}

// reachedOnly is for a step that cannot be taken back. Without it, a keeper that has yet to answer
// gets the benefit of the doubt.
func (c rollCover) reachedOnly() rollCover {
	c.dependable = without(c.dependable, c.unreached)
	return c
}

// removing is for nodes that go for good. The roll excuses those, and may then need fewer keepers.
func (c rollCover) removing(ids []rangemap.NodeID) rollCover {
	c.ledger.Latest = c.ledger.Latest.Excusing(numbersOf(ids))
	return c
}

// stopsWithout says whether timestamps could stop if some nodes went before the roll has moved.
func (c rollCover) stopsWithout(ids []rangemap.NodeID) bool {
	staying := without(c.dependable, numbersOf(ids))
	loss := outage.Loss{IsDown: func(node uint64) bool { return !slices.Contains(staying, node) }}
	return slices.ContainsFunc(c.ledger.Quorums(), loss.Stops)
}

// checkWithout refuses to let nodes go if that would stop the roll, unless others can take it over.
// Two are enough for that, and to be each other's notaries.
func (c rollCover) checkWithout(ids []rangemap.NodeID) error {
	successors := without(c.dependable, slices.Concat(numbersOf(ids), c.draining))
	if len(successors) < 2 && c.stopsWithout(ids) {
		return errTooFewKeepers
	}
	return nil
}

// CheckRollOutlastsDrain refuses a drain that could only end by stopping the roll. The caller must
// hold the map lock, as it does within Inspect.
func CheckRollOutlastsDrain(l *Leader, m *rangemap.Map, ids []rangemap.NodeID) error {
	c := coverOf(l, m, notaryDeadAfter)
	if !slices.ContainsFunc(ids, c.isKeeper) {
		return nil
	}
	return c.removing(ids).checkWithout(ids)
}

func (c rollCover) isKeeper(id rangemap.NodeID) bool {
	return slices.Contains(c.ledger.Latest.Counted(), uint64(id))
}

func numbersOf(ids []rangemap.NodeID) (numbers []uint64) {
	for _, id := range ids {
		numbers = append(numbers, uint64(id))
	}
	return numbers
}

func without(nodes, others []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(nodes), func(id uint64) bool {
		return slices.Contains(others, id)
	})
}
