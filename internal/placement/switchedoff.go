package placement

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
)

// The roll does without most of its keepers only on an operator's word that they are switched off
// (roll/excuse.go). This file asks for that word in good time, and logs it.

// MustBeOffForRoll returns the lost nodes that an operator has yet to name as switched off. It is
// empty unless they are so many of the roll's keepers that a later recovery could hear only them,
// and so forget that they were given up. Keepers that were lost earlier count too.
func (l *Leader) MustBeOffForRoll(lost, switchedOff []rangemap.NodeID) (unnamed []rangemap.NodeID) {
	l.ranges.with(func(*rangemap.Map) { unnamed = l.mustBeOff(lost, switchedOff) })
	return unnamed
}

// mustBeOff needs the map lock.
func (l *Leader) mustBeOff(lost, switchedOff []rangemap.NodeID) (unnamed []rangemap.NodeID) {
	ledger, _ := roll.LedgerIn(l.record(roll.LedgerKey))
	latest := ledger.Latest
	keepers := latest.Counted()
	if !ledger.IsSettled {
		keepers = slices.Concat(keepers, latest.Excused)
	}
	var off, mayRun []uint64
	for _, keeper := range keepers {
		id := rangemap.NodeID(keeper)
		node := l.nodes[id]
		switch {
		case node == nil || !(node.Record.GoneForGood() || slices.Contains(lost, id)):
			// It stays.
		case node.Record.SwitchedOff || slices.Contains(switchedOff, id):
			off = append(off, keeper)
		default:
			mayRun = append(mayRun, keeper)
			unnamed = append(unnamed, id)
		}
	}
	lacksMember := latest.HasMostOfAList(mayRun) && !l.settler.HearsEveryMember()
	if latest.Excusing(off).CanLose(mayRun) && !lacksMember {
		return nil
	}
	return unnamed
}

// checkSwitchedOff refuses to give nodes up for good until enough of them are named. It needs the
// map lock.
func (l *Leader) checkSwitchedOff(ids, mayReturn, switchedOff []rangemap.NodeID) error {
	for _, id := range switchedOff {
		if node := l.nodes[id]; !slices.Contains(ids, id) && (node == nil || !node.Record.Gone()) {
			return fmt.Errorf("%w: --switched-off names node %d, which is not among the lost "+
				"nodes: see `meridian node list`", ErrRefused, id)
		}
	}
	forGood := slices.DeleteFunc(slices.Clone(ids), func(id rangemap.NodeID) bool {
		return slices.Contains(mayReturn, id)
	})
	unnamed := l.mustBeOff(forGood, switchedOff)
	if len(unnamed) == 0 {
		return nil
	}
	var names []string
	for _, id := range slices.Sorted(slices.Values(slices.Concat(unnamed, switchedOff))) {
		names = append(names, fmt.Sprint(id))
	}
	return fmt.Errorf("%w: these nodes keep so much of the roll that, if they are only cut off, "+
		"another coordinator may be serving with them: switch their machines off, and any member "+
		"that does not answer, keep them so, and add --switched-off %s",
		ErrRefused, strings.Join(names, ","))
}

// NoteSwitchedOff logs an operator's word for those of some nodes that are gone for good.
func (l *Leader) NoteSwitchedOff(ctx context.Context, ids []rangemap.NodeID) error {
	if len(ids) == 0 {
		return nil
	}
	note := func(*rangemap.Map) (records []registry.Record, _ error) {
		for _, id := range ids {
			if node := l.nodes[id]; node != nil && node.Record.GoneForGood() {
				record := node.Record
				record.SwitchedOff = true
				records = append(records, record)
			}
		}
		return records, nil
	}
	return l.change(ctx, func() error { return l.commitNodes(nil, note) })
}

// withoutRemoved leaves out the removed nodes that are named only to say that they are off.
func (l *Leader) withoutRemoved(ids, switchedOff []rangemap.NodeID) (others []rangemap.NodeID) {
	l.ranges.with(func(*rangemap.Map) {
		others = slices.DeleteFunc(slices.Clone(ids), func(id rangemap.NodeID) bool {
			isRemoved := l.nodes[id] != nil && l.nodes[id].Record.State == rangemap.Removed
			return isRemoved && slices.Contains(switchedOff, id)
		})
	})
	return others
}
