package registry

import (
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// maxForgottenBans bounds what a thief can add to each of its nodes' records.
const maxForgottenBans = 128

// MusterCopies is how many records hold the same muster. One may be revoked or removed later.
const MusterCopies = 3

// AccountedIn is the generation if the node can tell it nothing more of a rebuild, and otherwise 0.
// A node that an earlier generation let return may have done so, and survived a rebuild since.
// An empty node at its address accounts for nothing, since its disk may only be unmounted.
func (r Record) AccountedIn(generation uint64) uint64 {
	isGivenUp := r.GoneForGood() || (r.Displaced && r.DisplacedIn == generation)
	hasSpoken := r.HeardIn == generation && !r.BansPending
	if generation == 1 || isGivenUp || hasSpoken {
		return generation
	}
	return 0
}

// AccountedIn spares every node the wait if the generation began from a roll.
func (t *Table) AccountedIn(r Record) uint64 {
	if t.BeganFromRoll {
		return t.Generation
	}
	return r.AccountedIn(t.Generation)
}

// SettledRecords clears BansPending of each node whose word has taken effect in the log. One that
// has banned a node which is still let in stays unaccounted for, also under later leaders. So does
// one that knows of a rebuild without such a node, and a keeper of the roll that tells nothing.
//
// A ban of a node that has no record is logged with the accuser, so that it meets that node if it
// ever registers. So is a muster. Records for such nodes would let a thief use up MaxNodes.
func (t *Table) SettledRecords(*rangemap.Map) (changed []Record, _ error) {
	isLetIn := func(id uint64) bool {
		banned := t.Nodes[rangemap.NodeID(id)]
		return banned != nil && banned.Record.isLetIn()
	}
	hasRecord := func(id uint64) bool { return t.Nodes[rangemap.NodeID(id)] != nil }
	for _, node := range t.Nodes {
		record := node.Record
		if !record.BansPending {
			continue
		}
		knowsNoRebuild := node.KeepsNoLists && !record.Can(protocol.KeepsRoll)
		if node.Lists == nil && !knowsNoRebuild {
			continue
		}
		bans, muster := node.testimony()
		if node.Lists != nil && namesNobody(node.Lists.Muster) &&
			!t.hasSettledRebuild(node.Lists.Muster.Ballot()) {
			continue
		}
		if len(bans) > len(t.Nodes)+maxForgottenBans || slices.ContainsFunc(bans, isLetIn) ||
			t.letsInExcluded(muster) {
			continue
		}
		forgotten := slices.DeleteFunc(slices.Clone(bans), hasRecord)
		if len(forgotten) > maxForgottenBans {
			continue
		}
		record.BansPending = false
		record.ForgottenBans = slices.Clone(forgotten) // This frees the room of the others.
		if t.lacksMuster(record, muster) {
			record.Muster = slices.Clone(muster)
			return append(changed, record), nil // The next call counts this copy.
		}
		changed = append(changed, record)
	}
	return changed, nil
}

// lacksMuster says whether a witness's muster belongs in its record. The log keeps one for each
// certificate and kind of node, which is all that findAccusers reads.
func (t *Table) lacksMuster(witness Record, muster protocol.Muster) bool {
	logged, _ := t.UnknownBelow()
	if muster.Ballot() <= max(uint64(logged), witness.Muster.Ballot()) || len(muster) > MaxNodes+1 {
		return false
	}
	copies := 0
	for id, node := range t.Nodes {
		other := node.Record
		if id == witness.ID || other.Gone() || other.Muster.Ballot() <= uint64(logged) {
			continue
		}
		if other.Holder != "" && other.Holder == witness.Holder && other.Keeper == witness.Keeper {
			return false
		}
		if slices.Equal(other.Muster, muster) {
			copies++
		}
	}
	return copies < MusterCopies
}

// hasSettledRebuild says whether the log has a rebuild, or the muster of it or of a later one, and
// lets in no node which that leaves out.
func (t *Table) hasSettledRebuild(ballot uint64) bool {
	if logged, _ := t.UnknownBelow(); ballot <= uint64(logged) {
		return true
	}
	for _, node := range t.Nodes {
		told := node.Record.Muster
		if told.Ballot() >= ballot && !node.Record.Gone() && !t.letsInExcluded(told) {
			return true
		}
	}
	return false
}

// letsInExcluded says whether the log lacks a muster's rebuild, and lets in a node that it gave up.
func (t *Table) letsInExcluded(muster protocol.Muster) bool {
	logged, _ := t.UnknownBelow() // It is 0 if it cannot be read, and every muster then counts.
	if muster.Ballot() <= uint64(logged) {
		return false
	}
	for _, node := range t.Nodes {
		if node.Record.isLetInDespite(muster) {
			return true
		}
	}
	return false
}

func (r Record) isLetIn() bool { return !r.GoneForGood() && r.BannedBy == 0 }

// isLetInDespite is false of a keeper, which has no range to serve.
func (r Record) isLetInDespite(muster protocol.Muster) bool {
	return muster.Excludes(r.ID) && r.isLetIn() && !r.Keeper
}

// accusedWaiters lists the nodes that wait for a witness, although another node has told of a
// rebuild that gave them up. They were heard too early to be shut out, so only that wait keeps
// their ranges from serving beside the rebuilt ones, and the witness must not be given up first.
//
// A thief can use this only to prolong a wait that has begun, and only until it is revoked.
func (t *Table) accusedWaiters(witness rangemap.NodeID) (waiters []rangemap.NodeID) {
	if node := t.Nodes[witness]; node != nil && node.Record.AccountedIn(t.Generation) != 0 {
		return nil
	}
	for id, node := range t.Nodes {
		lists := node.Lists
		isAccused := node.Accuser != 0 && !node.Record.Gone()
		if isAccused && lists != nil && slices.Contains(lists.Witnesses, uint64(witness)) {
			waiters = append(waiters, id)
		}
	}
	slices.Sort(waiters)
	return waiters
}

// HoldsBackAccused says that only the wait for this witness keeps an accused node from serving.
func (t *Table) HoldsBackAccused(witness rangemap.NodeID) bool {
	return len(t.accusedWaiters(witness)) > 0
}

// CheckAccusedWaiters refuses to give up a witness unless its accused waiters are given up too.
func (t *Table) CheckAccusedWaiters(ids []rangemap.NodeID) error {
	for _, witness := range ids {
		for _, waiter := range t.accusedWaiters(witness) {
			if slices.Contains(ids, waiter) {
				continue
			}
			return fmt.Errorf("%w: node %d waits for node %d, and node %d says that its ranges "+
				"were rebuilt without it, so two groups would serve them: stop node %[2]d and "+
				"remove it too, or if node %[4]d lies, revoke its certificate's name",
				errRefused, waiter, witness, t.Nodes[waiter].Accuser)
		}
	}
	return nil
}
