package placement

import (
	"context"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// A generation after the first may have begun from before a rebuild, of which only storage nodes
// can tell. So a range waits until each of its nodes is accounted for (store/witness.go). This file
// keeps that account, and lets an operator give up a witness that has no record.

// noteCommonWitness keeps the list for CommonWitnesses. It needs the map lock.
func (l *Leader) noteCommonWitness(record registry.Record) {
	isThis := func(id uint64) bool { return id == uint64(record.ID) }
	awaited := slices.DeleteFunc(slices.Clone(l.CommonWitnesses()), isThis)
	if record.IsCommonWitness && l.registry.AccountedIn(record) == 0 {
		awaited = append(awaited, uint64(record.ID))
	}
	l.commonWitnesses.Store(&awaited)
}

// CommonWitnesses returns the nodes for which every range waits. One is accounted for only once the
// nodes that it has banned are refused, so call this before checking that the asker is let in.
func (l *Leader) CommonWitnesses() []uint64 {
	if awaited := l.commonWitnesses.Load(); awaited != nil {
		return *awaited
	}
	return nil
}

// splitForgotten separates the nodes that have no record although another node waits for them. That
// includes a peer that a range's false leader has invented, since nothing else would end that wait.
func (l *Leader) splitForgotten(ids []rangemap.NodeID) (others, forgotten []rangemap.NodeID) {
	l.ranges.with(func(*rangemap.Map) {
		mayAdd := l.fence.Generation > 1 && len(l.nodes)+len(ids) <= registry.MaxNodes
		for _, id := range ids {
			if mayAdd && id != 0 && l.nodes[id] == nil && l.nodes.IsAwaited(id) {
				forgotten = append(forgotten, id)
			} else {
				others = append(others, id)
			}
		}
	})
	return others, forgotten
}

// giveUpForgotten records nodes as lost. No route can name them, so nothing shows that their disks
// are spare, and they may return.
func (l *Leader) giveUpForgotten(ctx context.Context, ids []rangemap.NodeID) error {
	giveUp := func(*rangemap.Map) (records []registry.Record, _ error) {
		for _, id := range ids {
			if l.nodes[id] != nil {
				return nil, registry.CameBack(id)
			}
			lost := rangemap.NodeRecord{ID: id, State: rangemap.Serving, Lost: true}
			lost.Displaced = true
			records = append(records,
				registry.Record{NodeRecord: lost, DisplacedIn: l.fence.Generation})
		}
		return records, nil
	}
	return l.change(ctx, func() error { return l.commitNodes(nil, giveUp) })
}
