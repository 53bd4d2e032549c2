// Package logqueue keeps a server's log from stopping it.
//
// Raft's loop and the holders of locks write to the log. If standard error is a pipe that nobody
// reads, or a file on a disk that hangs, such a write would block, and the process would answer
// health checks while it took no part in elections. So lines wait in a bounded queue, which one
// goroutine writes out. What does not fit, or cannot be written, is dropped and counted.
package logqueue

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes is room for about 5,000 lines, which is more than any burst that we have seen.
	maxQueuedBytes = 1 << 20
	// exitWait is how long a process that is ending waits for its last lines to be written.
	exitWait = 2 * time.Second
	// Patience is how long a write may take before the log counts as blocked.
	Patience = 5 * time.Second
)

// Stderr is the queue of this process's log.
var Stderr = New(os.Stderr)

// Queue is an io.Writer that never blocks. Each Write must be whole lines.
type Queue struct {
	out     io.Writer
	dropped atomic.Uint64
	// confirming admits one caller of Confirm at a time, so that many cannot fill the queue.
	confirming chan struct{}

	mu     sync.Mutex
	queued []byte
	// written is closed once all that is in queued has been written. It is nil if that is nothing.
	written chan struct{}
	// writing is the same for the bytes that the goroutine has taken. It is nil if none runs.
	writing chan struct{}
	// takenAt is when the goroutine took those bytes.
	takenAt time.Time
	// unreported counts the lines that were dropped since the log last said so.
	unreported uint64

	// isTorn says that out has the start of a line, but not its end. Only drain uses it.
	isTorn bool
}

// New returns a Queue that writes to out.
func New(out io.Writer) *Queue { return &Queue{out: out, confirming: make(chan struct{}, 1)} }

// Write queues a line, or drops it if the queue is full. It never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queued) >= maxQueuedBytes {
		q.dropped.Add(1)
		q.unreported++
		return len(line), nil
	}
	q.queued = append(q.queued, line...)
	if q.written == nil {
		q.written = make(chan struct{})
	}
	if q.writing == nil {
		q.writing = q.written
		q.takenAt = time.Now()
		go q.drain()
	}
	return len(line), nil
}

// drain writes until the queue is empty.
func (q *Queue) drain() {
	for lines, written := q.take(); written != nil; lines, written = q.take() {
		if unreported := q.noteLoss(q.writeOut(lines)); unreported > 0 {
			slog.Warn("lines of this log were dropped, because it was not read, or was full",
				"lines", unreported)
		}
		close(written)
	}
}

func (q *Queue) take() (lines []byte, written chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines = q.queued
	q.takenAt = time.Now()
	q.writing = q.written
	q.queued = nil
	q.written = nil
	return lines, q.writing
}

// writeOut returns the number of lines that out has not taken whole.
func (q *Queue) writeOut(lines []byte) (lost uint64) {
	newline := []byte("\n")
	start := 0
	if q.isTorn {
		lines = append(newline, lines...)
		start = len(newline)
	}
	n, _ := q.out.Write(lines) // There is nowhere else to report why it failed.
	if n > 0 {
		q.isTorn = lines[n-1] != '\n'
	}
	return uint64(bytes.Count(lines[max(n, start):], newline))
}

// noteLoss counts the lines that a write has lost. After a write that lost none, the log can take a
// warning, so noteLoss returns the earlier losses.
func (q *Queue) noteLoss(lost uint64) (toReport uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.dropped.Add(lost)
	q.unreported += lost
	if lost == 0 {
		toReport = q.unreported
		q.unreported = 0
	}
	return toReport
}

var errDropped = errors.New("lines were dropped")

// Confirm calls log, and returns nil only once all that log has queued is written. It first waits
// for the queue to empty, since a full one would drop that.
func (q *Queue) Confirm(ctx context.Context, log func()) error {
	select {
	case q.confirming <- struct{}{}:
		defer func() { <-q.confirming }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := q.Flush(ctx); err != nil {
		return err
	}
	before := q.Dropped()
	log()
	if err := q.Flush(ctx); err != nil {
		return err
	}
	if q.Dropped() != before {
		return errDropped
	}
	return nil
}

// Flush waits until all that was queued before the call has been written or dropped, or ctx ends.
func (q *Queue) Flush(ctx context.Context) error {
	q.mu.Lock()
	last := q.written
	if last == nil {
		last = q.writing
	}
	q.mu.Unlock()
	if last == nil {
		return nil
	}
	select {
	case <-last:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// FlushBeforeExit is Flush for a process that is about to end. It returns false if writes block.
func (q *Queue) FlushBeforeExit() bool {
	ctx, cancel := context.WithTimeout(context.Background(), exitWait)
	defer cancel()
	return q.Flush(ctx) == nil
}

// IsFailing says whether a write is blocked, or lines were lost and none has been written since.
// Only a write shows that there is room again, and an idle server makes none. So after a loss
// IsFailing logs a line, whose fate a later call reports. It never waits.
func (q *Queue) IsFailing() bool {
	q.mu.Lock()
	isIdle := q.writing == nil
	isBlocked := !isIdle && time.Since(q.takenAt) >= Patience
	hasLost := q.unreported > 0
	q.mu.Unlock()
	if hasLost && isIdle {
		slog.Error("a write to this log has failed, and this line tries it again")
	}
	return isBlocked || hasLost
}

// Dropped counts the lines that have been dropped.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }
