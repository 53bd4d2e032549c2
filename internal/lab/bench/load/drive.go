package load

// A worker's event loop takes turns with its goroutines, which serve the clients' connections and
// the lookups.

import (
	"context"
	"time"
)

// The goroutines' turn comes when the loop has nothing to do, but not before minStint, since even
// an empty one takes up to emptyYield. Either side gives way after about maxStint.
const (
	minStint   = 50 * time.Microsecond
	maxStint   = 500 * time.Microsecond
	emptyYield = 5 * time.Microsecond
)

// drive runs the event loop for one stint. The caller holds scheduleMu.
func (w *worker) drive() {
	began := time.Since(w.start)
	now := began
	var idle time.Duration
	for isIdle := false; now < began+minStint || (!isIdle && now < began+maxStint); {
		w.retryIfDue(now)
		isIdle = w.sendDue(now)+w.loop.RunOnce() == 0
		before := now
		now = time.Since(w.start)
		if isIdle {
			idle += now - before
		}
	}
	yielded := began - w.droveUntil
	w.droveUntil = now
	if began < 0 {
		return
	}
	w.note(func(t *tick) {
		t.Time.Loop += now - began - idle
		t.Time.Idle += idle
		if yielded <= emptyYield {
			t.Time.Idle += yielded
		} else {
			t.Time.Goroutines += yielded
		}
	})
}

// interruptGoroutines drives the loop whenever their turn has been long, until ctx ends. The
// worker's own goroutine may be queued behind hundreds of handshakes, whereas one that a timer
// wakes runs next.
func (w *worker) interruptGoroutines(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(maxStint / 2)
		if !w.scheduleMu.TryLock() {
			continue
		}
		if w.schedule != nil && time.Since(w.start)-w.droveUntil > maxStint/2 {
			w.drive()
		}
		w.scheduleMu.Unlock()
	}
}
