package placement

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has what a rebuild of ranges needs in order to know that no lost node still serves.
// Package rebuild has the protocol.

const unknownBelowKey = recordPrefix + "unknown-below"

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

// GiveUpUnknown gives up every node that has run before, has an ID below the given one, and has no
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
// has had no incarnation, and holds no keys. The caller holds the map lock.
func (l *Leader) wasForgotten(j Joiner) (bool, error) {
	hasRun := j.Claim.Above != 0 || j.Claim.Incarnation.Number != 0
	if l.nodes[j.ID] != nil || !hasRun {
		return false, nil
	}
	below, err := l.unknownBelow()
	return j.ID < below, err
}
