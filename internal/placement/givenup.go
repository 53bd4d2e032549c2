package placement

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has what a rebuild of ranges needs in order to know that no lost node still serves.
// Package rebuild has the protocol.

const unknownBelowKey = recordPrefix + "unknown-below"

// GiveUpForGood declares silent nodes lost even if some ranges have no majority without them, so
// that they can never come back under their IDs. It is the first step of rebuilding those ranges.
// A node that a restore has forgotten gets a record for this.
func (l *Leader) GiveUpForGood(ctx context.Context, ids ...rangemap.NodeID) error {
	unusedID, err := l.AllocIDs(ctx, 1)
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
				return nil, fmt.Errorf("%w: node %d has come back", ErrRefused, id)
			}
			records = append(records, record.givenUp())
		}
		return records, nil
	}
	return l.change(ctx, func() error { return l.commitNodes(nil, giveUp) })
}

func (r nodeRecord) givenUp() nodeRecord {
	r.Lost = true
	r.Displaced = false
	return r
}

// bannedRecords gives up the nodes that others have banned. That finds some only if this generation
// began from before a rebuild, and no node that knew of the rebuild answered at the time. Under TLS
// it takes the word of half of the certificates, and of two at least, since they may be stolen.
func (l *Leader) bannedRecords(*rangemap.Map) (changed []nodeRecord, _ error) {
	if l.fence.Generation == 1 {
		return nil, nil
	}
	// Without TLS every node has the holder "". Each certificate is heard once.
	holders := map[string]bool{}
	hasSpoken := map[string]bool{}
	accusers := map[*nodeState]int{}
	for _, node := range l.nodes {
		if node.record.gone() {
			continue
		}
		holder := node.record.Holder
		holders[holder] = true
		lists := node.serving.Serving
		if lists == nil || len(lists.Banned) == 0 || hasSpoken[holder] {
			continue
		}
		hasSpoken[holder] = holder != ""
		for i, id := range lists.Banned[:min(len(lists.Banned), MaxNodes)] {
			banned := l.nodes[rangemap.NodeID(id)]
			isRepeat := i > 0 && id == lists.Banned[i-1] // The list is sorted.
			if banned != nil && !banned.record.goneForGood() && !isRepeat {
				accusers[banned]++
			}
		}
	}
	for banned, count := range accusers {
		id := banned.record.ID
		isPlaintext := len(holders) == 1 && holders[""]
		if isPlaintext || (count >= 2 && 2*count >= len(holders)) {
			slog.Warn("giving up a node again, since others banned it in a rebuild", "node", id)
			changed = append(changed, banned.record.givenUp())
		} else if !banned.warnedOfBan {
			banned.warnedOfBan = true
			slog.Error("a storage node says that `meridian range recover` gave up another, which "+
				"may serve old data: if that is so, stop it and remove it", "given_up", id)
		}
	}
	return changed, nil
}

// UnheardFor is a time within which no leader has accepted a heartbeat from any of these nodes. It
// is counted on the uptime, which a jump of the clock does not advance. It never exceeds the length
// of this term, since an earlier leader may have heard them until its end.
func (l *Leader) UnheardFor(ids ...rangemap.NodeID) time.Duration {
	latest := l.beganAt
	l.ranges.with(func(*rangemap.Map) {
		for _, id := range ids {
			if node := l.nodes[id]; node != nil {
				latest = max(latest, node.acceptedAt)
			}
		}
	})
	return l.uptime.now() - latest
}

// GiveUpUnknown gives up every node that may hold keys, has an ID below the given one, and has no
// record. Such a node joined after the backup or the log from which this generation began, and has
// been away since. It may hold keys that are about to be rebuilt without it.
func (l *Leader) GiveUpUnknown(ctx context.Context, below rangemap.NodeID) error {
	return l.change(ctx, func() error {
		earlier, err := l.unknownBelow()
		if err != nil {
			return err
		}
		return l.commit(map[string]any{unknownBelowKey: max(earlier, below)})
	})
}

func (l *Leader) unknownBelow() (below rangemap.NodeID, err error) {
	err = decodeRecord(l.member.Records(unknownBelowKey), unknownBelowKey, &below)
	return below, err
}

// wasForgotten says whether GiveUpUnknown has given j up. A node that has only taken its ID so far
// has had no incarnation, and holds no keys, unless it has laid some out. The caller holds the map
// lock.
func (l *Leader) wasForgotten(j Joiner) (bool, error) {
	mayHoldKeys := j.Claim.Above != 0 || j.Claim.Incarnation.Number != 0 || j.IDFloor != 0
	if l.nodes[j.ID] != nil || !mayHoldKeys {
		return false, nil
	}
	below, err := l.unknownBelow()
	return j.ID < below, err
}
