package txn

// This file finds the ranges of keys, and cuts lists of keys into requests. A range's bounds are
// positions, which are encoded keys (package keycodec).

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
)

const (
	// A request has at most batchKeys keys, and batchBytes unless it has only one. A node applies
	// up to 4 MiB in one step, so a commit that it confirms has left none of its keys locked.
	batchKeys  = 256
	batchBytes = 256 << 10
	// requestsAtOnce of one call are under way together, if they are full. Smaller ones share that
	// room, up to smallRequestsAtOnce. journal/transaction-client.md has the measurements.
	requestsAtOnce      = 16
	smallRequestsAtOnce = 256
)

// checkKeys refuses a key that cannot be stored.
func checkKeys(keys ...[]byte) error {
	for _, key := range keys {
		if len(key) > MaxKeyBytes {
			return fmt.Errorf("the key %.64q has %d bytes: the limit is %d",
				key, len(key), MaxKeyBytes)
		}
	}
	return nil
}

// cutBound shortens a bound of a span, without moving it past any key that can be stored.
func cutBound(bound []byte) []byte { return bound[:min(len(bound), MaxKeyBytes+1)] }

// rangeOf locates a key.
func (db *DB) rangeOf(key []byte) locator {
	position := keycodec.Encode(key)
	return func(ctx context.Context) (*client.Route, error) {
		return db.router.Locate(ctx, position)
	}
}

// rangeBelow locates the range that holds the keys just below end. An empty end is no bound.
func (db *DB) rangeBelow(end []byte) locator {
	var bound []byte
	guess := bytes.Repeat([]byte{0xFF}, 16)
	if len(end) > 0 {
		bound = keycodec.Encode(end)
		guess = slices.Concat(bound, guess)
		guess[len(bound)-1]-- // A position ends in a marker, which is never zero.
	}
	return func(ctx context.Context) (*client.Route, error) {
		route, err := db.router.Locate(ctx, guess)
		for err == nil && len(route.End) > 0 && isBelow(route.End, bound) {
			route, err = db.router.Locate(ctx, route.End)
		}
		return route, err
	}
}

// isBelow compares with the end of a span, which is no bound if it is empty.
func isBelow(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

func holds(route *client.Route, key []byte) bool {
	position := keycodec.Encode(key)
	return bytes.Compare(position, route.Start) >= 0 && isBelow(position, route.End)
}

// countHeld counts the sorted keys that are in a range, which holds the first of them.
func countHeld(route *client.Route, keys [][]byte) int {
	return sort.Search(len(keys), func(i int) bool { return !holds(route, keys[i]) })
}

func isKeyPosition(bound []byte) bool {
	_, suffix, ok := keycodec.Decode(bound)
	return ok && len(suffix) == 0
}

// firstKeyFrom returns the smallest key whose position is at or after a range's bound. Most bounds
// are the position of a key, but one that was made for raw keys can be any bytes.
func firstKeyFrom(bound []byte) []byte {
	const groupBytes = 8
	const fullGroup = 0xFF
	key := []byte{}
	for len(bound) > groupBytes && bound[groupBytes] == fullGroup {
		key = append(key, bound[:groupBytes]...)
		bound = bound[groupBytes+1:]
	}
	var group [groupBytes]byte
	copy(group[:], bound)
	length := len(bytes.TrimRight(group[:], "\x00"))
	if len(bound) > groupBytes {
		marked := groupBytes - (fullGroup - int(bound[groupBytes]))
		if len(bound) > groupBytes+1 {
			marked++ // The key that is encoded here lies before the bytes that follow it.
		}
		length = max(length, marked)
	}
	return append(key, group[:length]...)
}

// lastKeyBelow returns the greatest key that can be stored below another, which is not empty.
func lastKeyBelow(key []byte) []byte {
	last := len(key) - 1
	if key[last] == 0 {
		return key[:last]
	}
	padding := bytes.Repeat([]byte{0xFF}, max(MaxKeyBytes-len(key), 0))
	return slices.Concat(key[:last], []byte{key[last] - 1}, padding)
}

// batches cuts sorted keys into lists that each fit in one request to one range. sizeOf gives the
// bytes that a key adds to a request.
func (db *DB) batches(
	ctx context.Context, keys [][]byte, sizeOf func(key []byte) int,
) (batches [][][]byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for len(keys) > 0 {
		route, err := db.rangeOf(keys[0])(ctx)
		if err != nil {
			return nil, err
		}
		held := min(countHeld(route, keys), batchKeys)
		count := 1
		for size := sizeOf(keys[0]); count < held; count++ {
			size += sizeOf(keys[count])
			if size > batchBytes {
				break
			}
		}
		batches = append(batches, keys[:count])
		keys = keys[count:]
	}
	return batches, nil
}

// keysTry sends one request for some keys, all of which are in the target's range.
type keysTry func(ctx context.Context, to target, keys [][]byte) error

// sendBatch gets one batch to its range, or in parts to its ranges if that has been split.
func (db *DB) sendBatch(ctx context.Context, keys [][]byte, try keysTry) error {
	for len(keys) > 0 {
		var count int
		err := db.atLeader(ctx, db.rangeOf(keys[0]), func(ctx context.Context, to target) error {
			count = countHeld(to.route, keys)
			return try(ctx, to, keys[:count])
		})
		if err != nil {
			return err
		}
		keys = keys[count:]
	}
	return nil
}

// sendAll sends batches side by side. At the first error it gives the others up. sizeOf is as for
// batches.
func (db *DB) sendAll(
	ctx context.Context, batches [][][]byte, sizeOf func(key []byte) int, try keysTry,
) error {
	if len(batches) == 1 {
		return db.sendBatch(ctx, batches[0], try)
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(countAtOnce(batches, sizeOf))
	for _, keys := range batches {
		requests.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return db.sendBatch(ctx, keys, try)
		})
	}
	return requests.Wait()
}

// countAtOnce keeps the keys and the bytes under way within those of requestsAtOnce full batches.
func countAtOnce(batches [][][]byte, sizeOf func(key []byte) int) int {
	count := smallRequestsAtOnce
	for _, keys := range batches {
		size := 1 // The empty key has no bytes.
		for _, key := range keys {
			size += sizeOf(key)
		}
		count = min(count, requestsAtOnce*batchKeys/max(len(keys), 1))
		count = min(count, requestsAtOnce*batchBytes/size)
	}
	return max(count, requestsAtOnce)
}

// keyBytes is the size of a key in a request that has no values.
func keyBytes(key []byte) int { return len(key) }

func isAmong(key []byte, sorted [][]byte) bool {
	_, found := slices.BinarySearchFunc(sorted, key, bytes.Compare)
	return found
}

func errForeignKey(from target, key []byte) error {
	return fmt.Errorf("the storage node at %s has answered with the key %.64q, which it was not "+
		"asked for: its certificate may be stolen", from.replica.Addr, key)
}

// errorOf turns a node's objection to a request into an error.
func errorOf(objection *kvrpcpb.KeyError) error {
	switch {
	case objection == nil:
		return nil
	case objection.Conflict != nil:
		return conflictAt(objection.Conflict.Key)
	case objection.Retryable != "":
		return fmt.Errorf("%w: %s", ErrConflict, objection.Retryable)
	case strings.Contains(objection.Abort, "is below the GC safe point"):
		return fmt.Errorf("%w: %s", ErrTooOld, objection.Abort)
	case objection.Abort != "":
		return fmt.Errorf("a storage node has refused: %s", objection.Abort)
	}
	return fmt.Errorf("a storage node has refused: %v", objection)
}

// conflictAt is an ErrConflict at a known key.
type conflictAt string

func (key conflictAt) Error() string {
	return fmt.Sprintf("%v, at the key %.64q", ErrConflict, string(key))
}

func (conflictAt) Unwrap() error { return ErrConflict }
