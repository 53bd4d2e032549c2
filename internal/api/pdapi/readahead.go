package pdapi

import (
	"sync"
	"sync/atomic"
)

// A node's answers to the leader's questions travel on the stream of its reports. After the loss of
// a zone, every node has some 12,000 reports to send, and a third of them need such an answer. If
// the answers waited their turn, a million claims would be open at once, overflow, and be reported
// again. So a stream is read ahead, and its answers are taken at once. A node that waits for
// receipts has only a few packs on its stream. The bounds are for those of release 0.1.1.

const (
	// maxReadAhead is in messages of one stream. It is room for 24,000 reports in packs.
	maxReadAhead = 96
	// maxReadAheadBytes is for all streams together. It is room for 4 million reports.
	maxReadAheadBytes = 384 << 20
)

// readAhead takes one stream's packs of reports in order, on a goroutine of its own.
type readAhead struct {
	// allBytes counts what waits on all streams.
	allBytes *atomic.Int64
	waiting  chan func()
	undone   sync.WaitGroup
}

func newReadAhead(allBytes *atomic.Int64) *readAhead {
	r := &readAhead{allBytes: allBytes, waiting: make(chan func(), maxReadAhead)}
	go func() {
		for take := range r.waiting {
			take()
			r.undone.Done()
		}
	}()
	return r
}

// later queues the work for a message of some size. Without room, it is the same as now.
func (r *readAhead) later(bytes int64, take func()) {
	if r.allBytes.Add(bytes) > maxReadAheadBytes {
		r.allBytes.Add(-bytes)
		r.now(take)
		return
	}
	r.undone.Add(1)
	r.waiting <- func() {
		take()
		r.allBytes.Add(-bytes)
	}
}

// now returns once the work has been done, after all that was queued.
func (r *readAhead) now(take func()) {
	r.undone.Wait()
	take()
}

// close returns once all that was queued has been done.
func (r *readAhead) close() { r.now(func() { close(r.waiting) }) }
