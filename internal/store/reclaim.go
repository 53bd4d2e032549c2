package store

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// reclaimer gives back the space under tombstones, by compacting their spans. Left to itself,
// Pebble does that only once enough other writes have come, which on an idle node takes days. No
// answer depends on it, so what a crash or a failure interrupts is left to Pebble.
type reclaimer struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// turn admits one compaction at a time. Pebble puts these before its own, and a queue of them
	// would hold up those that keep writes from stalling.
	turn chan struct{}
}

func newReclaimer() *reclaimer {
	ctx, cancel := context.WithCancel(context.Background())
	return &reclaimer{ctx: ctx, cancel: cancel, turn: make(chan struct{}, 1)}
}

// add does not wait. then is called once the compaction has ended, or failed.
func (r *reclaimer) add(db *pebble.DB, s span, then func()) {
	r.running.Go(func() {
		r.turn <- struct{}{}
		defer func() { <-r.turn }()
		if r.ctx.Err() == nil {
			_ = db.Compact(r.ctx, s.lower, s.upper, false)
			then()
		}
	})
}

// stop must come before the database is closed.
func (r *reclaimer) stop() {
	r.cancel()
	r.running.Wait()
}

// minErasedBytes is the least that is worth a compaction. It is chosen, not measured.
const minErasedBytes = 8 << 20

// erasure is what commands have deleted of a replica's data.
type erasure struct {
	// bytes counts from when the last compaction was asked for.
	bytes        uint64
	isCompacting bool
}

// reclaimErased has a replica's span compacted once commands have deleted half as much as it
// stores. So a compaction rewrites about as much as it frees. Pebble would go by the size of the
// tombstones, which is nothing beside that of large values.
func (n *node) reclaimErased(r *replica) {
	if r.erased.isCompacting || r.erased.bytes < minErasedBytes ||
		r.erased.bytes < storedBytes(n.disk.db, r.Region.StartKey, r.Region.EndKey)/2 {
		return
	}
	r.erased = erasure{isCompacting: true}
	keys := dataSpan(r.Descriptor)
	compacted := func() {
		r.erased.isCompacting = false
		if n.hasReplica(r) {
			// Until the range reports again, the planner takes it for as large as it was.
			r.measured = measurement{}
			n.reports.add(r)
			n.reclaimErased(r)
		}
	}
	n.reclaimLog(r)
	n.afterCommit(func() {
		n.disk.reclaimer.add(n.disk.db, keys, func() { _ = n.post(n.backgroundCtx, compacted) })
	})
}

// reclaimLog has the span of a replica's log compacted after this turn, if it takes much space.
// Every value was once in an entry, and the tombstone of a dropped entry is small too.
func (n *node) reclaimLog(r *replica) {
	d := n.disk
	entries := span{key(keyLog, r.id()), key(keyLog, r.id()+1)}
	if stored, _ := d.db.EstimateDiskUsage(entries.lower, entries.upper); stored >= minErasedBytes {
		d.emptied = append(d.emptied, entries)
	}
}
