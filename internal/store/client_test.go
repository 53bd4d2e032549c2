package store

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// The tests name a key by its position, so that one value serves for routes, splits and requests.

func keyAt(position []byte) []byte { return onekey.KeyAt(position) }

func (c *cluster) replicaOn(r route, node uint64) onekey.Replica {
	return onekey.Replica{Node: c.hostOf(node).kv, Route: r.via(node)}
}

func (c *cluster) readAt(r route, node uint64, key []byte) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	value, err := c.keys.Get(ctx, c.replicaOn(r, node), keyAt(key))
	return string(value), err
}

// swap is harmless if it takes effect late. It returns the value that it found.
func (c *cluster) swap(r route, key []byte, from, to string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	found, err := c.keys.Swap(ctx, c.replicaOn(r, r.leader), keyAt(key), []byte(from), []byte(to))
	return string(found), err
}

// tryPut writes a value, whatever the key holds.
func (c *cluster) tryPut(ctx context.Context, key, value []byte) error {
	r := c.routeTo(key)
	return c.keys.Put(ctx, c.replicaOn(r, r.leader), keyAt(key), value)
}

// put repeats tryPut, giving each try so long, until one is acknowledged.
func (c *cluster) put(key, value []byte, timeout time.Duration) {
	c.t.Helper()
	c.await("a write is acknowledged", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
		defer cancel()
		return c.tryPut(ctx, key, value) == nil
	})
}

func prewriteOf(key, value []byte, start uint64) *kvrpcpb.PrewriteRequest {
	return &kvrpcpb.PrewriteRequest{
		Mutations:    []*kvrpcpb.Mutation{{Key: keyAt(key), Value: value}},
		PrimaryLock:  keyAt(key),
		StartVersion: start,
	}
}

// lockCommand is a write for the log that locks a key with this value.
func lockCommand(key, value []byte, start uint64) []byte {
	command, _ := mvcc.Command(prewriteOf(key, value, start))
	return command
}

// commitCommand is a write for the log that commits the lock of lockCommand.
func commitCommand(key []byte, start uint64) []byte {
	command, _ := mvcc.Command(&kvrpcpb.CommitRequest{
		Keys: [][]byte{keyAt(key)}, StartVersion: start, CommitVersion: start + 1,
	})
	return command
}

// prepare locks a key, and returns the one write for the log that then gives it this value.
func (c *cluster) prepare(key []byte, value string) (commit []byte) {
	start := c.issue()
	c.mustApply(prewriteOf(key, []byte(value), start))
	return commitCommand(key, start)
}

// anyWrite is a write for the log, for tests in which its effect does not matter.
func anyWrite(key []byte) []byte { return lockCommand(key, []byte("v"), 1) }
