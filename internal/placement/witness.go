package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A generation after the first may have begun from before a rebuild, of which only storage nodes
// can tell. So a range waits until each of its nodes is accounted for (store/witness.go). This file
// keeps that account, and lets an operator give up a witness that has no record.

// maxForgottenBans bounds what a thief can add to each of its nodes' records.
const maxForgottenBans = 128

// accountedIn is the generation if the node can tell it nothing more of a rebuild, and otherwise 0.
// A node that an earlier generation let return may have done so, and survived a rebuild since.
// An empty node at its address accounts for nothing, since its disk may only be unmounted.
func (r nodeRecord) accountedIn(generation uint64) uint64 {
	isGivenUp := r.goneForGood() || (r.Displaced && r.DisplacedIn == generation)
	hasSpoken := r.HeardIn == generation && !r.BansPending
	if generation == 1 || isGivenUp || hasSpoken {
		return generation
	}
	return 0
}

// accountedIn spares every node the wait if the generation began from a roll.
func (l *Leader) accountedIn(r nodeRecord) uint64 {
	if l.fromRoll != nil {
		return l.fence.Generation
	}
	return r.accountedIn(l.fence.Generation)
}

// WithCommonWitnesses returns a copy of a log's records in which every range waits for some nodes.
// They are keepers of the roll that a recovery did not hear. A rebuild that only they know of may
// have moved any keys to them, so that none of them need be a peer of the range that it replaced.
func WithCommonWitnesses(records map[string][]byte, ids []uint64) (map[string][]byte, error) {
	changed := maps.Clone(records)
	for _, id := range ids {
		var record nodeRecord
		key := nodeKey(rangemap.NodeID(id))
		if err := decodeRecord(records, key, &record); err != nil {
			return nil, err
		}
		if record.ID != 0 {
			record.IsCommonWitness = true
			changed[key], _ = json.Marshal(record) // A record always encodes.
		}
	}
	return changed, nil
}

// noteCommonWitness keeps the list for CommonWitnesses. It needs the map lock.
func (l *Leader) noteCommonWitness(record nodeRecord) {
	isThis := func(id uint64) bool { return id == uint64(record.ID) }
	awaited := slices.DeleteFunc(slices.Clone(l.CommonWitnesses()), isThis)
	if record.IsCommonWitness && l.accountedIn(record) == 0 {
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

// settledRecords clears BansPending of each node whose bans have all taken effect in the log. One
// that has banned a node which is still let in stays unaccounted for, also under later leaders.
//
// A ban of a node that has no record is logged with the accuser, so that it meets that node if it
// ever registers. Records for such nodes would let a thief use up MaxNodes.
func (l *Leader) settledRecords(*rangemap.Map) (changed []nodeRecord, _ error) {
	isLetIn := func(id uint64) bool {
		banned := l.nodes[rangemap.NodeID(id)]
		return banned != nil && !banned.record.goneForGood() && banned.record.BannedBy == 0
	}
	hasRecord := func(id uint64) bool { return l.nodes[rangemap.NodeID(id)] != nil }
	for _, node := range l.nodes {
		record := node.record
		if !record.BansPending {
			continue
		}
		if node.serving.Serving == nil && !node.serving.Unsupported {
			continue
		}
		bans, _ := node.testimony()
		if len(bans) > len(l.nodes)+maxForgottenBans || slices.ContainsFunc(bans, isLetIn) {
			continue
		}
		forgotten := slices.DeleteFunc(slices.Clone(bans), hasRecord)
		if len(forgotten) <= maxForgottenBans {
			record.BansPending = false
			record.ForgottenBans = slices.Clone(forgotten) // This frees the room of the others.
			changed = append(changed, record)
		}
	}
	return changed, nil
}

// accusedWaiters lists the nodes that wait for a witness, although another node has told of a
// rebuild that gave them up. They were heard too early to be shut out, so only that wait keeps
// their ranges from serving beside the rebuilt ones, and the witness must not be given up first.
//
// A thief can use this only to prolong a wait that has begun, and only until it is revoked.
func (l *Leader) accusedWaiters(witness rangemap.NodeID) (waiters []rangemap.NodeID) {
	if node := l.nodes[witness]; node != nil && node.record.accountedIn(l.fence.Generation) != 0 {
		return nil
	}
	for id, node := range l.nodes {
		lists := node.serving.Serving
		isAccused := node.accuser != 0 && !node.record.gone()
		if isAccused && lists != nil && slices.Contains(lists.Witnesses, uint64(witness)) {
			waiters = append(waiters, id)
		}
	}
	slices.Sort(waiters)
	return waiters
}

func (l *Leader) holdsBackAccused(witness rangemap.NodeID) bool {
	return len(l.accusedWaiters(witness)) > 0
}

// checkAccusedWaiters refuses to give up a witness unless its accused waiters are given up too.
func (l *Leader) checkAccusedWaiters(ids []rangemap.NodeID) error {
	for _, witness := range ids {
		for _, waiter := range l.accusedWaiters(witness) {
			if slices.Contains(ids, waiter) {
				continue
			}
			return fmt.Errorf("%w: node %d waits for node %d, and node %d says that its ranges "+
				"were rebuilt without it, so two groups would serve them: stop node %[2]d and "+
				"remove it too, or if node %[4]d lies, revoke its certificate's name",
				ErrRefused, waiter, witness, l.nodes[waiter].accuser)
		}
	}
	return nil
}

// splitForgotten separates the nodes that have no record although another node waits for them. That
// includes a peer that a range's false leader has invented, since nothing else would end that wait.
func (l *Leader) splitForgotten(ids []rangemap.NodeID) (others, forgotten []rangemap.NodeID) {
	l.ranges.with(func(*rangemap.Map) {
		mayAdd := l.fence.Generation > 1 && len(l.nodes)+len(ids) <= MaxNodes
		for _, id := range ids {
			if mayAdd && id != 0 && l.nodes[id] == nil && l.nodes.isAwaited(id) {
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
	giveUp := func(*rangemap.Map) (records []nodeRecord, _ error) {
		for _, id := range ids {
			if l.nodes[id] != nil {
				return nil, cameBack(id)
			}
			lost := rangemap.NodeRecord{ID: id, State: rangemap.Serving, Lost: true}
			lost.Displaced = true
			records = append(records, nodeRecord{NodeRecord: lost, DisplacedIn: l.fence.Generation})
		}
		return records, nil
	}
	return l.change(ctx, func() error { return l.commitNodes(nil, giveUp) })
}
