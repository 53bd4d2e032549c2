// Package logqueue keeps a server's log from stopping it.
//
// Raft's loop and the holders of locks write to the log. If standard error is a pipe that nobody
// reads, or a file on a disk that hangs, such a write would block, and the process would answer
// health checks while it took no part in elections. So lines wait in a bounded queue, which one
// goroutine writes out. What does not fit is dropped, and counted.
package logqueue

import (
	"context"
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
)

// Stderr is the queue of this process's log.
var Stderr = New(os.Stderr)

// Queue is an io.Writer that never blocks. Each Write must be whole lines.
type Queue struct {
	out     io.Writer
	dropped atomic.Uint64

	mu     sync.Mutex
	queued []byte
	// written is closed once all that is in queued has been written. It is nil if that is nothing.
	written chan struct{}
	// writing is the same for the bytes that the goroutine has taken. It is nil if none runs.
	writing chan struct{}
	// unreported counts the lines that were dropped since the log last said so.
	unreported uint64
}

// New returns a Queue that writes to out.
func New(out io.Writer) *Queue { return &Queue{out: out} }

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
		go q.drain()
	}
	return len(line), nil
}

// drain writes until the queue is empty.
func (q *Queue) drain() {
	for {
		lines, written, dropped := q.take()
		if written == nil {
			return
		}
		if dropped > 0 {
			slog.Warn("lines of this log were dropped, because it was not read", "lines", dropped)
		}
		_, _ = q.out.Write(lines) // There is nowhere else to report a failure.
		close(written)
	}
}

func (q *Queue) take() (lines []byte, written chan struct{}, dropped uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines = q.queued
	dropped = q.unreported
	q.writing = q.written
	q.queued = nil
	q.written = nil
	q.unreported = 0
	return lines, q.writing, dropped
}

// Flush waits until all that was queued before the call has been written, or ctx ends.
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

// FlushBeforeExit is Flush for a process that is about to end. It says whether the log is read.
func (q *Queue) FlushBeforeExit() bool {
	ctx, cancel := context.WithTimeout(context.Background(), exitWait)
	defer cancel()
	return q.Flush(ctx) == nil
}

// Dropped counts the lines that have been dropped.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }
