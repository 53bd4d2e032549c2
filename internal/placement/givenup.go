package placement

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
)

// This file has what a rebuild of ranges needs in order to know that no lost node still serves.
// Package rebuild has the protocol.

const (
	giveUpKey = recordPrefix + "last-give-up"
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
	giveUp := func(m *rangemap.Map) ([]registry.Record, error) {
		return l.registry.GiveUpForGood(m, ids, unusedID)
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
				latest = max(latest, node.AcceptedAt)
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
				ceilingMillis = max(ceilingMillis, node.AcceptedCeilingMillis)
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
		earlier, err := l.registry.UnknownBelow()
		if err != nil {
			return err
		}
		return l.commit(map[string]any{registry.UnknownBelowKey: max(earlier, below)})
	})
	if err != nil {
		return err
	}
	return l.AwaitRoll(ctx)
}
