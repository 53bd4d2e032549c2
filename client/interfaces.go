package client

import (
	"context"
	"iter"
)

// Oracle is a source of timestamps. *Client is one, and package fake has another for tests. A
// gateway that takes an Oracle can be tested without a cluster. Client documents the methods.
type Oracle interface {
	Timestamp(ctx context.Context) (Timestamp, error)
	Timestamps(ctx context.Context, count int) (first Timestamp, err error)
	Request(receiver Receiver, tag uint64) error
	Close() error
}

// Locator is a source of routes. *Router is one, and package fake has another for tests. Router
// documents the methods.
type Locator interface {
	Locate(ctx context.Context, key []byte) (*Route, error)
	Scan(ctx context.Context, start, end []byte) iter.Seq2[*Route, error]
	Forget(route *Route)
	NoteLeader(route *Route, node uint64)
	Do(ctx context.Context, key []byte, send func(*Route) error) error
}

var (
	_ Oracle  = (*Client)(nil)
	_ Locator = (*Router)(nil)
)
