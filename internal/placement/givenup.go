package placement

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
)

// This file has what a rebuild of ranges needs in order to know that no lost node still serves.
// Package rebuild has the protocol.

const (
	unknownBelowKey = recordPrefix + "unknown-below"
	giveUpKey       = recordPrefix + "last-give-up"
	// carriedMargin is taken off a wait that is carried across terms, which several clocks time.
	carriedMargin = 10 * time.Second
)

// lastGiveUp says that these nodes were gone for good in the log by the uptime At. No leader of the
// generation accepts a heartbeat that they sent later. Another generation may.
type lastGiveUp struct {
	Generation uint64            `json:"generation"`
	Nodes      []rangemap.NodeID `json:"nodes"`
	At         time.Duration     `json:"at_ns"`
	// LeasesEndMillis is when their leases have ended by the oracle's time, or 0 if unknown.
	LeasesEndMillis int64 `json:"leases_end_ms,omitempty"`
}

// GiveUpForGood declares silent nodes lost even if some ranges have no majority without them, so
// that they can never come back under their IDs. It is the first step of rebuilding those ranges.
// A node that a restore has forgotten gets a record for this.
func (l *Leader) GiveUpForGood(ctx context.Context, ids ...rangemap.NodeID) error {
	// SinceID ends a block of IDs, and the rebuild's ballot must not pass for an earlier one.
	ledger, _ := roll.LedgerIn(l.record(roll.LedgerKey))
	if err := l.term.RaiseIDs(ctx, ledger.Latest.SinceID); err != nil {
		return l.asNotLeader(ctx, err)
	}
	unusedID, err := l.IDBound(ctx)
	if err != nil {
		return err
	}
	giveUp := func(m *rangemap.Map) (records []nodeRecord, _ error) {
		for _, id := range ids {
			record := nodeRecord{NodeRecord: rangemap.NodeRecord{ID: id, State: rangemap.Removed}}
			if known := l.nodes[id]; known != nil {
				record = known.record
			} else if id == 0 || uint64(id) >= unusedID || len(l.nodes)+len(ids) > MaxNodes {
				return nil, noSuchNode(id)
			}
			if !record.gone() && l.heardLately(m, id) {
				return nil, cameBack(id)
			}
			records = append(records, record.givenUp())
		}
		return records, nil
	}
	return l.change(ctx, func() error {
		if err := l.commitNodes(nil, giveUp); err != nil {
			return err
		}
		if last, ok := l.lastGiveUp(); ok && slices.Equal(last.Nodes, ids) {
			return nil
		}
		// The logged uptime may be days behind, and the next leader goes on from that.
		last := lastGiveUp{Generation: l.fence.Generation, Nodes: ids, At: l.uptime.now()}
		last.LeasesEndMillis = l.leasesEndMillis(ids)
		if err := l.commit(map[string]any{giveUpKey: last, uptimeKey: last.At}); err != nil {
			return err
		}
		l.loggedUptime = last.At
		return nil
	})
}

func (l *Leader) lastGiveUp() (last lastGiveUp, inThisGeneration bool) {
	err := decodeRecord(l.record(giveUpKey), giveUpKey, &last)
	return last, err == nil && last.Generation == l.fence.Generation
}

// awaitsLeases says whether the uptime must be logged for a later leader to end a rebuild's wait.
func (l *Leader) awaitsLeases() bool {
	last, ok := l.lastGiveUp()
	return ok && l.loggedUptime < last.At+carriedMargin+pdext.LeaseWait
}

func (r nodeRecord) givenUp() nodeRecord {
	r.Lost = true
	r.Displaced = false
	return r
}

// bannedRecords shuts out the nodes that another has banned. There are such nodes only if this
// generation began from before a rebuild, and no node that knew of that answered at the time.
//
// That is done on one node's word, which may be a thief's. So it destroys nothing, ends when that
// node's certificate is revoked, and spares any node that this generation has already heard. Such a
// node may have taken writes since, and only the operator can say which of the two groups to keep.
func (l *Leader) bannedRecords(*rangemap.Map) (changed []nodeRecord, _ error) {
	generation := l.fence.Generation
	if generation == 1 {
		return nil, nil
	}
	revoked := l.revocations()
	accusers := l.findAccusers(revoked)
	for id, node := range l.nodes {
		record := node.record
		accuser := accusers[id]
		node.accuser = 0
		switch {
		case record.goneForGood():
			continue
		case node.acceptedAt != 0 && record.HeardIn != generation && record.BannedBy == 0:
			record.HeardIn = generation
			record.BansPending = true
		case record.BannedBy != 0 && revoked.covers(l.nodes[record.BannedBy].record.Holder):
			record.BannedBy = accuser // Without a gap, in which the node could be heard.
		case accuser == 0 || record.BannedBy != 0:
			continue
		case record.HeardIn == generation:
			node.accuser = accuser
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
// reads one node's word for each certificate, which bounds the work that a thief can cause.
func (l *Leader) findAccusers(
	revoked revocations, joiners ...rangemap.NodeID,
) map[rangemap.NodeID]rangemap.NodeID {
	if l.fromRoll != nil {
		return nil
	}
	accusers := map[rangemap.NodeID]rangemap.NodeID{}
	hasSpoken := map[string]bool{}
	suspects := slices.AppendSeq(joiners, maps.Keys(l.nodes))
	loggedBallot := sync.OnceValue(func() uint64 {
		below, _ := l.unknownBelow() // It is 0 if it cannot be read, and every muster then counts.
		return uint64(below)
	})
	for id, node := range l.nodes {
		holder := node.record.Holder
		bans, muster := node.testimony()
		if len(bans)+len(muster) == 0 || hasSpoken[holder] || node.record.gone() ||
			revoked.covers(holder) {
			continue
		}
		hasSpoken[holder] = holder != ""
		for _, banned := range bans[:min(len(bans), MaxNodes)] {
			accusers[rangemap.NodeID(banned)] = id
		}
		for _, suspect := range suspects {
			// If this log has the rebuild, it has let in no node which that gave up. One that has
			// registered all the same had taken its ID before the rebuild, and joined after it.
			if muster.Excludes(suspect) &&
				(muster.Ballot() > loggedBallot() || !l.nodes.hasRegistered(suspect)) {
				accusers[suspect] = id
			}
		}
	}
	return accusers
}

func (t nodeTable) hasRegistered(id rangemap.NodeID) bool {
	return t[id] != nil && t[id].record.Addr != ""
}

// testimony is what a node has said of rebuilds: to this leader, or else to the last recovery.
func (e *nodeState) testimony() (bans []uint64, muster pdext.Muster) {
	lists := e.serving.Serving
	if lists == nil {
		return e.record.ForgottenBans, e.record.Muster
	}
	if lists.Muster.Ballot() < e.record.Muster.Ballot() {
		return lists.Banned, e.record.Muster
	}
	return lists.Banned, lists.Muster
}

// checkNotBanned refuses a node that bannedRecords has shut out.
func (r nodeRecord) checkNotBanned() error {
	if r.BannedBy == 0 {
		return nil
	}
	return fmt.Errorf("%w: node %d says that `meridian range recover` gave up node %d: keep its "+
		"directory, and see `meridian status`; if node %d lies, revoke its certificate's name",
		ErrRefused, r.BannedBy, r.ID, r.BannedBy)
}

// UnheardFor is a time within which no leader has accepted a heartbeat from any of these nodes. It
// is counted on the uptime, which a jump of the clock does not advance. An earlier leader may have
// heard them until this term began, unless the log says when they were given up.
//
// A lease also ends by the oracle's time, which can pass more slowly than the uptime: timestamps
// stand still for 10 s after a restore, and the group's clock may be slowed to meet the wall
// clocks. So the result stays below pdext.LeaseWait until the leases have ended by that time too.
func (l *Leader) UnheardFor(ids ...rangemap.NodeID) time.Duration {
	latest := l.beganAt
	endMillis := l.leasesEndMillis(ids)
	if last, ok := l.lastGiveUp(); ok && slices.Equal(last.Nodes, ids) {
		latest = min(latest, last.At+carriedMargin)
		endMillis = cmp.Or(last.LeasesEndMillis, endMillis)
	}
	l.ranges.with(func(*rangemap.Map) {
		for _, id := range ids {
			if node := l.nodes[id]; node != nil {
				latest = max(latest, node.acceptedAt)
			}
		}
	})
	unheardFor := l.uptime.now() - latest
	if clockMillis, _ := l.member.OracleTime(); clockMillis < endMillis {
		left := time.Duration(endMillis-clockMillis) * time.Millisecond
		return min(unheardFor, pdext.LeaseWait-left)
	}
	return unheardFor
}

// leasesEndMillis is a time of the oracle that no lease which these nodes have had so far covers.
func (l *Leader) leasesEndMillis(ids []rangemap.NodeID) int64 {
	ceilingMillis := l.firstCeilingMillis
	l.ranges.with(func(*rangemap.Map) {
		for _, id := range ids {
			if node := l.nodes[id]; node != nil {
				ceilingMillis = max(ceilingMillis, node.acceptedCeilingMillis)
			}
		}
	})
	return ceilingMillis + (pdext.OracleInterval + pdext.ServingLease).Milliseconds() + 1
}

// GiveUpUnknown gives up every node that may hold keys, has an ID below the given one, and has no
// record. Such a node joined after the backup or the log from which this generation began, and has
// been away since. It may hold keys that are about to be rebuilt without it.
//
// It returns once the roll has this, and every node that was given up before.
func (l *Leader) GiveUpUnknown(ctx context.Context, below rangemap.NodeID) error {
	err := l.change(ctx, func() error {
		earlier, err := l.unknownBelow()
		if err != nil {
			return err
		}
		return l.commit(map[string]any{unknownBelowKey: max(earlier, below)})
	})
	if err != nil {
		return err
	}
	return l.AwaitRoll(ctx)
}

func (l *Leader) unknownBelow() (below rangemap.NodeID, err error) {
	err = decodeRecord(l.record(unknownBelowKey), unknownBelowKey, &below)
	return below, err
}

// mayHoldKeys is false for a node that has only taken its ID so far. That has had no incarnation,
// and holds no keys, unless it has laid some out.
func (j Joiner) mayHoldKeys() bool {
	return j.Claim.Above != 0 || j.Claim.Incarnation.Number != 0 || j.IDFloor != 0
}

// wasForgotten says whether GiveUpUnknown has given j up. The caller holds the map lock.
func (l *Leader) wasForgotten(j Joiner) (bool, error) {
	if l.nodes[j.ID] != nil || !j.mayHoldKeys() {
		return false, nil
	}
	below, err := l.unknownBelow()
	return j.ID < below, err
}

// checkIDIsCurrent has a new node take another ID if a rebuild may have run since it took this one.
// Otherwise, after a restore, it could not be told from a node which that rebuild gave up. This log
// may lack the rebuilds of earlier generations. The caller holds recordsMu.
func (l *Leader) checkIDIsCurrent(j Joiner) error {
	if j.TakenIn == 0 || j.mayHoldKeys() {
		return nil
	}
	return l.withMap(func(*rangemap.Map) error {
		below, err := l.unknownBelow()
		if l.nodes[j.ID] == nil && (j.ID < below || j.TakenIn < l.fence.Generation) {
			return fmt.Errorf("%w: node %d has yet to join, and %s after a rebuild or a recovery",
				ErrRefused, j.ID, pdext.OutdatedID)
		}
		return err
	})
}
