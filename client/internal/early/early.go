// Package early carries a timestamp that has been granted, but not yet confirmed by a majority,
// from package client to package txn. It is internal, so that no caller can see such a timestamp.
//
// A read at such a forecast is right if that very grant is confirmed afterwards. The read left
// after the grant, and every transaction that commits below it had locked its keys before then. An
// equal timestamp from another grant proves nothing, since that grant may follow the read. So a
// forecast names its Grant, and the answer must name the same.
package early

import (
	"context"

	"github.com/ledgerline/meridian/client/timestamp"
)

// Grant is a timestamp, and the act in which the holder of the lease set it aside.
type Grant struct {
	Timestamp       timestamp.Timestamp
	Session, Serial uint64
	// HolderClock is the holder's monotonic clock at that moment, in nanoseconds.
	HolderClock uint64
}

// Request is a client.Receiver that also takes a forecast.
type Request struct {
	foretold, answered chan struct{}
	// The client's lock guards these two until their channels are closed.
	forecast, answer Grant
	ts               timestamp.Timestamp
	err              error
}

// NewRequest returns one that can be used once.
func NewRequest() *Request {
	return &Request{foretold: make(chan struct{}), answered: make(chan struct{})}
}

// Foretell takes the first forecast, and ignores any other.
func (r *Request) Foretell(g Grant) {
	if r.forecast == (Grant{}) {
		r.forecast = g
		close(r.foretold)
	}
}

// NoteAnswer precedes Receive.
func (r *Request) NoteAnswer(g Grant) { r.answer = g }

// Receive takes the confirmed timestamp.
func (r *Request) Receive(_ uint64, ts timestamp.Timestamp, err error) {
	r.ts = ts
	r.err = err
	close(r.answered)
}

// AwaitForecast returns false if the answer comes first.
func (r *Request) AwaitForecast(ctx context.Context) (timestamp.Timestamp, bool) {
	select {
	case <-r.foretold:
		return r.forecast.Timestamp, true
	case <-r.answered:
		return 0, false
	case <-ctx.Done():
		return 0, false
	}
}

// Await returns the confirmed timestamp, and whether it confirms the forecast.
func (r *Request) Await(ctx context.Context) (_ timestamp.Timestamp, wasForecast bool, _ error) {
	select {
	case <-r.answered:
		return r.ts, r.err == nil && r.answer == r.forecast, r.err
	case <-ctx.Done():
		return 0, false, ctx.Err()
	}
}
