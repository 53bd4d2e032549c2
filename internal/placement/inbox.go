package placement

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// inboxSize is how many reports of one stream can wait. That many take a fraction of a millisecond
// to apply. While the inbox is full the stream is not read, so gRPC's flow control holds the node
// back (backpressure). Dropping reports instead would cause retries, and so feed the overload.
const inboxSize = 128

// An inbox has a buffer only while it has reports. Each slot of a buffer reuses the memory of its
// last report's keys and replicas, so a flood of reports makes no garbage.
var reportBuffers = sync.Pool{New: func() any { return new(reportBuffer) }}

type reportBuffer struct {
	reports [inboxSize]rangemap.Range
	len     int
	// receipt is due once these reports have been absorbed, unless it is 0.
	receipt uint64
}

// inbox holds a stream's reports until they are applied to the range map. It has at most one of
// each range: a later report replaces an earlier one.
type inbox struct {
	// emptied wakes an add that is waiting for room. It holds one signal at most.
	emptied chan struct{}
	// receipts holds the latest receipt that has yet to be sent. The node waits for it, so it must
	// not share the outbox, which drops messages.
	receipts chan uint64

	mu sync.Mutex
	// waiting is nil if the inbox is empty, and absorbing unless empty is running.
	waiting, absorbing *reportBuffer
}

func newInbox() inbox {
	return inbox{emptied: make(chan struct{}, 1), receipts: make(chan uint64, 1)}
}

func (in *inbox) oweReceipt(serial uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if last := cmp.Or(in.waiting, in.absorbing); last != nil {
		last.receipt = serial
	} else {
		in.issueReceipt(serial)
	}
}

// issueReceipt needs in.mu to be held.
func (in *inbox) issueReceipt(serial uint64) {
	select {
	case <-in.receipts: // The new one stands for this too.
	default:
	}
	in.receipts <- serial
}

// add copies a report in, waiting for room if it must. It reports whether the inbox was empty, in
// which case the caller must queue the session.
func (in *inbox) add(ctx context.Context, r rangemap.Range) (first bool, err error) {
	for {
		in.mu.Lock()
		first = in.waiting == nil
		if first {
			in.waiting = reportBuffers.Get().(*reportBuffer)
		}
		added, err := in.waiting.add(r)
		in.mu.Unlock()
		if added || err != nil {
			return first, err
		}
		select {
		case <-in.emptied:
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
}

// add returns false, and no error, if the report must wait until the buffer has been emptied.
func (b *reportBuffer) add(r rangemap.Range) (added bool, err error) {
	place := 0
	for place < b.len && b.reports[place].ID != r.ID {
		place++
	}
	if place == inboxSize {
		return false, nil
	}
	old := &b.reports[place]
	switch {
	case place == b.len:
		b.len++
	case !sameKeysAndNodes(&r, old):
		// The new report might be rejected where the waiting one would be accepted, so it must not
		// replace that.
		return false, nil
	case r.Epoch.Version < old.Epoch.Version || r.Epoch.ConfVer < old.Epoch.ConfVer ||
		r.Term < old.Term:
		return false, fmt.Errorf("%w: range %d has already reported epoch %v in Raft term %d",
			rangemap.ErrStale, r.ID, old.Epoch, old.Term)
	}
	r.Start = append(old.Start[:0], r.Start...)
	r.End = append(old.End[:0], r.End...)
	r.Replicas = append(old.Replicas[:0], r.Replicas...)
	*old = r
	return true, nil
}

// sameKeysAndNodes says whether r has the keys and nodes of old, and is at least as fresh.
func sameKeysAndNodes(r, old *rangemap.Range) bool {
	return bytes.Equal(r.Start, old.Start) && bytes.Equal(r.End, old.End) &&
		(r.Fresh || !old.Fresh) &&
		slices.EqualFunc(r.Replicas, old.Replicas, func(a, b rangemap.Replica) bool {
			return a.Node == b.Node
		})
}

// empty calls absorb with the waiting reports, which are valid only during that call. The inbox
// must have some.
func (in *inbox) empty(absorb func([]rangemap.Range)) {
	in.mu.Lock()
	b := in.waiting
	in.waiting = nil
	in.absorbing = b
	in.mu.Unlock()
	select {
	case in.emptied <- struct{}{}:
	default: // A signal is pending already.
	}
	absorb(b.reports[:b.len])
	in.mu.Lock()
	in.absorbing = nil
	if b.receipt != 0 {
		in.issueReceipt(b.receipt)
	}
	in.mu.Unlock()
	b.len = 0
	b.receipt = 0
	reportBuffers.Put(b)
}
