package engine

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
	// permit admits one compaction at a time. Pebble puts these before its own, and a queue of them
	// would hold up those that keep writes from stalling.
	permit chan struct{}
}

func newReclaimer() *reclaimer {
	ctx, cancel := context.WithCancel(context.Background())
	return &reclaimer{ctx: ctx, cancel: cancel, permit: make(chan struct{}, 1)}
}

// add does not wait. then is called once the compaction has ended, or failed.
func (r *reclaimer) add(db *pebble.DB, s Span, then func()) {
	r.running.Go(func() {
		r.permit <- struct{}{}
		defer func() { <-r.permit }()
		if r.ctx.Err() == nil {
			_ = db.Compact(r.ctx, s.Lower, s.Upper, false)
			then()
		}
	})
}

// stop must come before the database is closed.
func (r *reclaimer) stop() {
	r.cancel()
	r.running.Wait()
}

// Compact gives back the space under a span's tombstones, and does not wait. then is called on
// another goroutine, once the compaction has ended or failed.
func (d *Disk) Compact(s Span, then func()) { d.reclaimer.add(d.DB, s, then) }

// ReclaimLog has a range's log compacted after the batch is committed, if it takes minBytes.
func (d *Disk) ReclaimLog(id, minBytes uint64) {
	entries := Span{Key(KeyLog, id), Key(KeyLog, id+1)}
	if stored, _ := d.DB.EstimateDiskUsage(entries.Lower, entries.Upper); stored >= minBytes {
		d.emptied = append(d.emptied, entries)
	}
}
