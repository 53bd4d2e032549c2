// Package onekey runs transactions of one key at one chosen replica, for tests of storage nodes.
//
// A real client leaves a deposed leader so promptly that it hides that leader's wrong answers. This
// one looks up no route, and gives up at the first refusal or failed call.
//
// Reads and writes have separate safeguards, and a test of one must not pass thanks to the other.
// So a read here sends no write, and a swap sends no read unless the value is another client's.
package onekey

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
)

const (
	// maxTries bounds how often one call begins again after it has met another transaction.
	maxTries = 8
	// lockMillis is how long a lock that a failed call has left holds up other kinds of client.
	lockMillis = 2000
	// maxRememberedBytes is the largest value that a client remembers having written.
	maxRememberedBytes = 256
)

// ErrUndetermined marks a write that may have taken effect, or may yet do so. After any other
// error, it never will.
var ErrUndetermined = errors.New("the commit was not answered")

var errContended = errors.New("other transactions kept getting in the way")

// Refusal is a replica's answer that it does not serve the request.
type Refusal struct{ Reason *errorpb.Error }

func (r *Refusal) Error() string { return r.Reason.String() }

// Node is the part of tikvpb.TikvClient that is used here.
type Node interface {
	KvGet(context.Context, *kvrpcpb.GetRequest, ...grpc.CallOption) (*kvrpcpb.GetResponse, error)
	KvPrewrite(
		context.Context, *kvrpcpb.PrewriteRequest, ...grpc.CallOption,
	) (*kvrpcpb.PrewriteResponse, error)
	KvCommit(
		context.Context, *kvrpcpb.CommitRequest, ...grpc.CallOption,
	) (*kvrpcpb.CommitResponse, error)
	KvBatchRollback(
		context.Context, *kvrpcpb.BatchRollbackRequest, ...grpc.CallOption,
	) (*kvrpcpb.BatchRollbackResponse, error)
}

// Replica is where a request goes.
type Replica struct {
	Node  Node
	Route *kvrpcpb.Context
}

// KeyAt is the key that a test means by a position, such as a range's bound. If that is a key's
// encoding with more after it, the result lies just above that key. Bytes that are no key's
// encoding stand for themselves.
func KeyAt(position []byte) []byte {
	key, rest, ok := keycodec.Decode(position)
	switch {
	case !ok:
		return position
	case len(rest) > 0:
		return slices.Concat(key, []byte{0}, rest)
	}
	return key
}

// Client is safe for concurrent use.
type Client struct {
	now     Clock
	written *writtenValues
}

// writtenValues has the values that a client has tried to write, by start timestamp. A prewrite
// that fails names the key's latest version by that timestamp, so the value needs no read.
type writtenValues struct {
	mu      sync.Mutex
	byStart map[uint64][]byte
}

// New returns a client that takes its timestamps from now.
func New(now Clock) *Client {
	return &Client{now: now, written: &writtenValues{byStart: map[uint64][]byte{}}}
}

// WithClock returns the same client with another source of timestamps.
func (c *Client) WithClock(now Clock) *Client { return &Client{now: now, written: c.written} }

// Get returns a key's value, which is nil if it has none.
func (c *Client) Get(ctx context.Context, at Replica, key []byte) ([]byte, error) {
	ts, err := c.now(ctx)
	if err != nil {
		return nil, err
	}
	return GetAt(ctx, at, key, ts)
}

// GetAt returns a key's value at a timestamp. It reads past a primary lock, since the transaction
// of such a lock has not been committed.
func GetAt(ctx context.Context, at Replica, key []byte, ts uint64) ([]byte, error) {
	request := &kvrpcpb.GetRequest{Context: at.Route, Key: key, Version: ts}
	reply, err := at.Node.KvGet(ctx, request)
	if lock := reply.GetError().GetLocked(); lock != nil && bytes.Equal(lock.PrimaryLock, key) {
		request.Context = PastLocks(at.Route)
		reply, err = at.Node.KvGet(ctx, request)
	}
	return reply.GetValue(), failure(reply.GetRegionError(), reply.GetError(), err)
}

// PastLocks returns a route by which reads take no notice of locks. For keys that only transactions
// of one key write, such reads are linearizable: a write takes effect when its commit is applied.
func PastLocks(route *kvrpcpb.Context) *kvrpcpb.Context {
	past := *route
	past.IsolationLevel = kvrpcpb.IsolationLevel_RC
	return &past
}

// Put writes a value.
func (c *Client) Put(ctx context.Context, at Replica, key, value []byte) error {
	_, err := c.write(ctx, at, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Put, Key: key, Value: value}, nil)
	return err
}

// Delete removes a key's value.
func (c *Client) Delete(ctx context.Context, at Replica, key []byte) error {
	_, err := c.write(ctx, at, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Del, Key: key}, nil)
	return err
}

// Touch commits a transaction that locks a key, and leaves its value as it is.
func (c *Client) Touch(ctx context.Context, at Replica, key []byte) error {
	_, err := c.write(ctx, at, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Lock, Key: key}, nil)
	return err
}

// Swap returns the value that it found, and has written to only if that is from. A key with no
// value counts as holding the empty one.
func (c *Client) Swap(ctx context.Context, at Replica, key, from, to []byte) ([]byte, error) {
	return c.write(ctx, at, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Put, Key: key, Value: to}, &from)
}

// write runs transactions until one decides the matter. expected is nil for a write that does not
// depend on the key's value.
func (c *Client) write(
	ctx context.Context, at Replica, change *kvrpcpb.Mutation, expected *[]byte,
) (found []byte, _ error) {
	for range maxTries {
		start, err := c.now(ctx)
		if err != nil {
			return nil, err
		}
		if change.Op != kvrpcpb.Op_Lock {
			c.remember(start, change.Value)
		}
		t := transaction{Client: c, at: at, change: change, start: start}
		if expected == nil {
			err = t.write(ctx)
		} else {
			found, err = t.swap(ctx, *expected)
		}
		if !errors.Is(err, errContended) {
			return found, err
		}
	}
	return nil, errContended
}

func (c *Client) remember(start uint64, value []byte) {
	if len(value) > maxRememberedBytes {
		return
	}
	c.written.mu.Lock()
	defer c.written.mu.Unlock()
	c.written.byStart[start] = bytes.Clone(value)
}

func (c *Client) recall(start uint64) (value []byte, isKnown bool) {
	c.written.mu.Lock()
	defer c.written.mu.Unlock()
	value, isKnown = c.written.byStart[start]
	return value, isKnown
}

// failure is the first of a call's three kinds of error.
func failure(refusal *errorpb.Error, ofKey *kvrpcpb.KeyError, ofCall error) error {
	switch {
	case ofCall != nil:
		return ofCall
	case refusal != nil:
		return &Refusal{refusal}
	case ofKey != nil:
		return fmt.Errorf("the node answered %v", ofKey)
	}
	return nil
}
