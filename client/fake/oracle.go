// Package fake stands in for a Meridian cluster in a gateway's own tests. It needs no network, and
// lets a test cause what is hard to arrange on a real cluster: an outage, an error, a stale route.
//
// Write the gateway against client.Oracle and client.Locator. Meridian's own tests put these fakes
// and the real client through the same checks.
package fake

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/timestamp"
)

// Oracle is a client.Oracle in memory. Its timestamps follow the wall clock, as a cluster's do.
// Gateways that are tested together must share one Oracle, because the timestamps of two are not
// ordered. The zero value is ready for use, and it is safe for concurrent use.
type Oracle struct {
	mu     sync.Mutex
	issued client.Timestamp
	closed bool
	paused bool
	// waiting are the requests that came during the pause, oldest first.
	waiting []*request
	// failures are the errors that the next requests will get.
	failures []error
}

var _ client.Oracle = (*Oracle)(nil)

type request struct {
	count int
	// finish is called once, with the lock held. It must not block.
	finish func(first client.Timestamp, err error)
}

// Timestamp is like client.Client.Timestamp.
func (o *Oracle) Timestamp(ctx context.Context) (client.Timestamp, error) {
	return o.Timestamps(ctx, 1)
}

// Timestamps is like client.Client.Timestamps.
func (o *Oracle) Timestamps(ctx context.Context, count int) (client.Timestamp, error) {
	if count < 1 || count > client.MaxCount {
		return 0, fmt.Errorf("%w: %d", client.ErrBadCount, count)
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	type outcome struct {
		first client.Timestamp
		err   error
	}
	done := make(chan outcome, 1)
	r := &request{count, func(first client.Timestamp, err error) { done <- outcome{first, err} }}
	if err := o.add(r); err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() { o.withdraw(r, ctx.Err()) })()
	result := <-done
	return result.first, result.err
}

// Request is like client.Client.Request. As there, the receiver is called on another goroutine.
func (o *Oracle) Request(receiver client.Receiver, tag uint64) error {
	finish := func(ts client.Timestamp, err error) { go receiver.Receive(tag, ts, err) }
	return o.add(&request{1, finish})
}

// Close fails the waiting requests with client.ErrClosed, and every later one.
func (o *Oracle) Close() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	for _, r := range o.waiting {
		r.finish(0, client.ErrClosed)
	}
	o.waiting = nil
	return nil
}

// Pause makes requests wait until Resume, as they do during a failover or without a majority.
func (o *Oracle) Pause() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.paused = true
}

// Resume ends a pause, and answers the requests that are still waiting.
func (o *Oracle) Resume() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.paused = false
	for _, r := range o.waiting {
		o.answer(r)
	}
	o.waiting = nil
}

// FailNext makes the next request that is answered get an error, such as client.ErrWentBack, in
// place of its timestamps. Each further call fails one more request.
func (o *Oracle) FailNext(err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.failures = append(o.failures, err)
}

func (o *Oracle) add(r *request) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		return client.ErrClosed
	case o.paused:
		o.waiting = append(o.waiting, r)
	default:
		o.answer(r)
	}
	return nil
}

// withdraw fails a request, unless it has been answered.
func (o *Oracle) withdraw(r *request, why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.Index(o.waiting, r); i >= 0 {
		o.waiting = slices.Delete(o.waiting, i, i+1)
		r.finish(0, why)
	}
}

func (o *Oracle) answer(r *request) {
	if len(o.failures) > 0 {
		r.finish(0, o.failures[0])
		o.failures = o.failures[1:]
		return
	}
	base := max(o.issued, timestamp.At(time.Now().UnixMilli()))
	if base.Counter()+int64(r.count) > client.MaxCount {
		base = timestamp.At(base.Millis() + 1) // A run never straddles two milliseconds.
	}
	o.issued = base + client.Timestamp(r.count)
	r.finish(base+1, nil)
}
