package placement

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file moves the safe point as package gc directs. That package's comment has the argument.

const (
	gcKey = recordPrefix + "gc"
	// autoGCLevel is the format level from which every member takes the gateways' holds, and every
	// storage node resolves locks.
	autoGCLevel = 2
)

// gcRecord is kept apart from safePoints, which release 0.1.1 would rewrite without these fields.
type gcRecord struct {
	gc.Schedule
	// HasRun says that a lifetime has ended. The storage nodes then resolve old locks themselves.
	HasRun bool `json:"has_run,omitempty"`
	// MovedTo is the last safe point that the lifetime has set. No client has vouched for it.
	MovedTo uint64 `json:"moved_to,omitempty"`
	// Cleared spares a new leader the search that its predecessor has ended. It counts only in the
	// generation ClearedIn, since the storage nodes may have been restored too.
	Cleared   uint64 `json:"cleared,omitempty"`
	ClearedIn uint64 `json:"cleared_in,omitempty"`
}

// gcRecord reads the log's record. Without one, garbage collection is off.
func (c *collector) gcRecord() (record gcRecord, _ error) {
	record.MaxHold = gc.DefaultPolicy.MaxHold
	err := decodeRecord(c.log.record(gcKey), gcKey, &record)
	return record, err
}

func (c *collector) loadGC() error {
	record, err := c.gcRecord()
	c.clearance.resolves.Store(record.HasRun)
	if record.ClearedIn == c.fence.Generation {
		c.clearance.cleared = record.Cleared
	}
	return err
}

// addDefaultGC adds to the records that give a cluster its first range. Such a cluster has no old
// versions that anyone could rely on, as an upgraded or a restored one may.
func (c *collector) addDefaultGC(records map[string]any) {
	isNew := c.fence.Generation == 1 && c.member.Record(gcKey) == nil
	if c.log.FormatLevel() >= autoGCLevel && isNew {
		records[gcKey] = gcRecord{Schedule: gc.Schedule{Policy: gc.DefaultPolicy}}
	}
}

// ChangeGCPolicy commits an edit of the lifetime, or of the limit on gateways' holds.
func (c *collector) ChangeGCPolicy(ctx context.Context, edit func(*gc.Policy)) error {
	err := c.log.decide(ctx, gcKey, func() error {
		if c.log.FormatLevel() < autoGCLevel {
			return fmt.Errorf("%w: garbage collection runs by itself only from format level %d: "+
				"run `meridian upgrade finalize` first", ErrRefused, autoGCLevel)
		}
		record, err := c.gcRecord()
		if err != nil {
			return err
		}
		if !record.IsOn() {
			record.Samples = nil // They have aged meanwhile, and would end every snapshot at once.
		}
		edit(&record.Policy)
		if err := record.Check(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		return c.log.commit(map[string]any{gcKey: record})
	})
	return c.log.OnceProtected(ctx, err)
}

func (c *collector) gcLoop() {
	var advancedAt time.Duration // It is 0 until this leader has advanced the schedule.
	for machine.Sleep(c.ctx, gc.TickEvery) {
		record, err := c.gcRecord()
		isDue := advancedAt == 0 || c.uptime.now()-advancedAt >= record.Interval()
		switch cleared := c.clearance.lastCleared(); {
		case err != nil || !record.IsOn():
			// Nothing is logged while garbage collection is off.
		case isDue && !c.awaitsHolds(record.Policy):
			err = c.advanceSafePoint()
			if err == nil {
				advancedAt = c.uptime.now()
			}
		case cleared > record.Cleared:
			err = c.logCleared(cleared)
		case len(record.Samples) == 0 && c.beganAt > 0 && c.awaitsHolds(record.Policy):
			// If every term is short, nothing would otherwise be overdue, and no alert would fire.
			// A first sample is too young to move the safe point, so it needs no holds.
			err = c.advanceSafePoint()
		}
		if err != nil {
			slog.Debug("the GC safe point was not moved", "why", err)
		}
	}
}

// awaitsHolds says that this leader is too new to have heard from every gateway.
func (c *collector) awaitsHolds(policy gc.Policy) bool {
	return c.uptime.now()-c.beganAt < policy.Lapse()
}

func (c *collector) advanceSafePoint() error {
	// A stock node collects at the safe point, and trusts its mover to have resolved all locks.
	hasStockNodes, err := c.storage.someNodeLacks(protocol.SearchesLocks)
	if hasStockNodes || err != nil {
		return err
	}
	now, err := c.member.Timestamp(c.ctx)
	if err != nil {
		return err
	}
	return c.log.change(c.ctx, func() error {
		record, err := c.gcRecord()
		points, pointsErr := c.safePoints()
		if err != nil || pointsErr != nil {
			return cmp.Or(err, pointsErr)
		}
		sample := gc.Sample{Timestamp: now, Uptime: c.uptime.now()}
		allowed := record.Advance(sample, c.member.OldestHold(record.Lapse()))
		record.NoteCleared(timestamp.Timestamp(c.clearance.lastCleared()))
		record.HasRun = record.HasRun || allowed != 0
		former := points.Collected
		points.raise(uint64(allowed))
		if points.Collected > former {
			record.MovedTo = points.Collected
		}
		err = c.log.commit(
			map[string]any{gcKey: record, safePointsKey: points, uptimeKey: sample.Uptime})
		if err == nil {
			c.clearance.resolves.Store(record.HasRun)
		}
		return err
	})
}

// ResolvedSafePoint is SafePoint for a caller that may be a stock node, and so collect at once.
// If one has joined since the lifetime moved the safe point, locks may be left below that. The call
// is then refused, since a lower answer would have the safe point go back.
func (c *collector) ResolvedSafePoint(ctx context.Context) (uint64, error) {
	safePoint, err := c.SafePoint(ctx)
	if err != nil || safePoint <= c.clearance.lastCleared() {
		return safePoint, err
	}
	record, err := c.gcRecord()
	hasStockNodes, nodesErr := c.storage.someNodeLacks(protocol.SearchesLocks)
	if err != nil || nodesErr != nil {
		return 0, cmp.Or(err, nodesErr)
	}
	if hasStockNodes && safePoint <= record.MovedTo {
		return 0, fmt.Errorf("%w: locks may be left below the safe point, and a storage node "+
			"searches for none: remove that node, or call a client's GC", ErrRefused)
	}
	return safePoint, nil
}

func (c *collector) logCleared(cleared uint64) error {
	return c.log.change(c.ctx, func() error {
		record, err := c.gcRecord()
		if err != nil {
			return err
		}
		record.Cleared = cleared
		record.ClearedIn = c.fence.Generation
		record.NoteCleared(timestamp.Timestamp(cleared))
		return c.log.commit(map[string]any{gcKey: record})
	})
}

// GCState says how far garbage collection has come, and what is in its way.
type GCState struct {
	gc.Policy
	// Due is where the lifetime alone would put SafePoint. Storage nodes collect at Cleared.
	Due, SafePoint, Cleared timestamp.Timestamp
	// Collected is how far they say that they had gone, if the safe point may have been lost since.
	Collected timestamp.Timestamp
	// Overdue is as in gc.Schedule.
	Overdue time.Duration
	// AwaitsHolds says that this leader is new, and still listens for the gateways' holds.
	AwaitsHolds bool
	// HasStockNodes says that the lifetime has no effect, since some nodes search for no locks.
	HasStockNodes bool
	Gateway       gc.Hold
	// Services has the oldest hold first.
	Services []ServiceSafePoint
}

// GC returns the state of garbage collection.
func (c *collector) GC(ctx context.Context) (GCState, error) {
	record, err := c.gcRecord()
	cleared := c.clearance.lastCleared()
	points, pointsErr := c.safePoints()
	past, pastErr := c.pastCollections()
	byAge := func(a, b ServiceSafePoint) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Service, b.Service))
	}
	state := GCState{
		Policy:      record.Policy,
		Due:         record.Due(c.uptime.now()),
		SafePoint:   timestamp.Timestamp(points.Collected),
		Cleared:     timestamp.Timestamp(cleared),
		Collected:   timestamp.Timestamp(past.reached),
		Overdue:     record.Overdue(c.uptime.now()),
		AwaitsHolds: c.awaitsHolds(record.Policy),
		Gateway:     c.member.OldestHold(record.Lapse()),
		Services:    slices.SortedFunc(maps.Values(points.Services), byAge),
	}
	var nodesErr error
	state.HasStockNodes, nodesErr = c.storage.someNodeLacks(protocol.SearchesLocks)
	err = c.onceRolled(ctx, points.Collected, cmp.Or(err, pointsErr, pastErr, nodesErr))
	return state, c.log.Shown(ctx, err)
}

// GCOverdue is GCState.Overdue, without a quorum check.
func (c *collector) GCOverdue() time.Duration {
	record, _ := c.gcRecord() // It was readable when the term began.
	return record.Overdue(c.uptime.now())
}
