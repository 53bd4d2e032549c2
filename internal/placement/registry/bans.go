package registry

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// UnknownBelowKey holds the ballot of the last rebuild.
const UnknownBelowKey = "placement/unknown-below"

// BannedRecords shuts out the nodes that another has banned. There are such nodes only if this
// generation began from before a rebuild, and no node that knew of that answered at the time.
//
// That is done on one node's word, which may be a thief's. So it destroys nothing, ends when that
// node's certificate is revoked, and spares any node that this generation has already heard. Such a
// node may have taken writes since, and only the operator can say which of the two groups to keep.
func (t *Table) BannedRecords(*rangemap.Map) (changed []Record, _ error) {
	generation := t.Generation
	if generation == 1 {
		return nil, nil
	}
	revoked := t.revocations()
	accusers := t.findAccusers(revoked)
	for id, node := range t.Nodes {
		record := node.Record
		accuser := accusers[id]
		if record.Keeper {
			accuser = 0 // It is on no muster, and has no range to serve.
		}
		node.Accuser = 0
		switch {
		case record.GoneForGood():
			continue
		case node.AcceptedAt != 0 && record.HeardIn != generation && record.BannedBy == 0:
			record.HeardIn = generation
			record.BansPending = true
		case record.BannedBy != 0 && revoked.covers(t.Nodes[record.BannedBy].Record.Holder):
			record.BannedBy = accuser // Without a gap, in which the node could be heard.
		case accuser == 0 || record.BannedBy != 0:
			continue
		case record.HeardIn == generation:
			node.Accuser = accuser
			continue
		default:
			slog.Warn("shutting out a node that another has banned", "node", id, "by", accuser)
			record.BannedBy = accuser
		}
		changed = append(changed, record)
	}
	return changed, nil
}

// findAccusers returns, for each node that some other has banned or left off its muster, one of
// those others. A muster is held against the nodes that have records, and against the joiners. It
// reads the word of one storage node and one keeper for each certificate, which bounds the work
// that a thief can cause. A keeper tells no bans, so it cannot speak for a storage node.
func (t *Table) findAccusers(
	revoked revocations, joiners ...rangemap.NodeID,
) map[rangemap.NodeID]rangemap.NodeID {
	if t.BeganFromRoll {
		return nil
	}
	accusers := map[rangemap.NodeID]rangemap.NodeID{}
	type voice struct {
		holder   string
		isKeeper bool
	}
	hasSpoken := map[voice]bool{}
	suspects := slices.AppendSeq(joiners, maps.Keys(t.Nodes))
	loggedBallot := sync.OnceValue(func() uint64 {
		below, _ := t.UnknownBelow() // It is 0 if it cannot be read, and every muster then counts.
		return uint64(below)
	})
	for id, node := range t.Nodes {
		holder := node.Record.Holder
		speaker := voice{holder, node.Record.Keeper}
		bans, muster := node.testimony()
		if len(bans)+len(muster) == 0 || hasSpoken[speaker] || node.Record.Gone() ||
			revoked.covers(holder) {
			continue
		}
		hasSpoken[speaker] = holder != ""
		for _, banned := range bans[:min(len(bans), MaxNodes)] {
			accusers[rangemap.NodeID(banned)] = id
		}
		for _, suspect := range suspects {
			// If this log has the rebuild, it has let in no node which that gave up. One that has
			// registered all the same had taken its ID before the rebuild, and joined after it.
			if muster.Excludes(suspect) &&
				(muster.Ballot() > loggedBallot() || !t.Nodes.hasRegistered(suspect)) {
				accusers[suspect] = id
			}
		}
	}
	return accusers
}

// testimony is what a node has said of rebuilds: to this leader, or else as the log has it.
func (e *Node) testimony() (bans []uint64, muster protocol.Muster) {
	lists := e.Lists
	if lists == nil {
		return e.Record.ForgottenBans, e.Record.Muster
	}
	if lists.Muster.Ballot() < e.Record.Muster.Ballot() || namesNobody(lists.Muster) {
		return lists.Banned, e.Record.Muster
	}
	return lists.Banned, lists.Muster
}

// namesNobody says that a keeper knows of a rebuild, but not who took part. Release 0.3.0 stored
// only the ballot.
func namesNobody(muster protocol.Muster) bool { return len(muster) == 1 }

// CheckNotBanned refuses a node that BannedRecords has shut out.
func (r Record) CheckNotBanned() error {
	if r.BannedBy == 0 {
		return nil
	}
	return fmt.Errorf("%w: node %d says that `meridian range recover` gave up node %d: keep its "+
		"directory, and see `meridian status`; if node %d lies, revoke its certificate's name",
		errRefused, r.BannedBy, r.ID, r.BannedBy)
}

// UnknownBelow is the ID below which a rebuild has given up all nodes that have no record.
func (t *Table) UnknownBelow() (below rangemap.NodeID, err error) {
	err = t.read(UnknownBelowKey, &below)
	return below, err
}

// wasForgotten says whether GiveUpUnknown has given j up.
func (t *Table) wasForgotten(j Joiner) (bool, error) {
	if t.Nodes[j.ID] != nil || !j.mayHoldKeys() {
		return false, nil
	}
	below, err := t.UnknownBelow()
	return j.ID < below, err
}

// CheckIDIsCurrent has a new node take another ID if a rebuild may have run since it took this one.
// Otherwise, after a restore, it could not be told from a node which that rebuild gave up. This log
// may lack the rebuilds of earlier generations.
func (t *Table) CheckIDIsCurrent(j Joiner) error {
	if j.TakenIn == 0 || j.mayHoldKeys() {
		return nil
	}
	below, err := t.UnknownBelow()
	if t.Nodes[j.ID] == nil && (j.ID < below || j.TakenIn < t.Generation) {
		return fmt.Errorf("%w: node %d has yet to join, and %s after a rebuild or a recovery",
			errRefused, j.ID, protocol.OutdatedID)
	}
	return err
}

// GiveUpForGood returns the records by which silent nodes can never come back. One that a restore
// has forgotten gets a record, if its ID is below unusedID.
func (t *Table) GiveUpForGood(
	m *rangemap.Map, ids []rangemap.NodeID, unusedID uint64,
) (records []Record, _ error) {
	for _, id := range ids {
		record := Record{NodeRecord: rangemap.NodeRecord{ID: id, State: rangemap.Removed}}
		if known := t.Nodes[id]; known != nil {
			record = known.Record
		} else if id == 0 || uint64(id) >= unusedID || len(t.Nodes)+len(ids) > MaxNodes {
			return nil, NoSuchNode(id)
		}
		if !record.Gone() && t.heardLately(m, id) {
			return nil, CameBack(id)
		}
		records = append(records, record.givenUp())
	}
	return records, nil
}
