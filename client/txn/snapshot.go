package txn

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/client"
)

// Snapshot reads the keys as they were at one timestamp. It is safe for concurrent use.
type Snapshot struct {
	db *DB
	ts client.Timestamp
}

// Snapshot returns the snapshot at a timestamp that the cluster has issued. Its reads fail once the
// GC safe point has passed that timestamp, and versions have been collected.
func (db *DB) Snapshot(ts client.Timestamp) *Snapshot { return &Snapshot{db, ts} }

// Get returns a key's value, or nil if it has none. An empty value is not nil.
func (s *Snapshot) Get(ctx context.Context, key []byte) ([]byte, error) {
	found, err := s.BatchGet(ctx, [][]byte{key})
	return found[string(key)], err
}

// BatchGet returns the values of those keys that have one.
func (s *Snapshot) BatchGet(ctx context.Context, keys [][]byte) (map[string][]byte, error) {
	if err := checkKeys(keys...); err != nil {
		return nil, err
	}
	if err := s.db.checkIssued(ctx, s.ts); err != nil {
		return nil, err
	}
	keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
	batches, err := s.db.batches(ctx, keys, keyBytes)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	all := make(map[string][]byte, len(keys))
	read := func(ctx context.Context, to target, keys [][]byte) error {
		found, err := s.readPastLocks(ctx, to, keys)
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(all, found)
		return err
	}
	replyBytes := func([]byte) int { return MaxValueBytes } // A short key may have any value.
	if err := s.db.sendAll(ctx, batches, replyBytes, read); err != nil {
		return nil, err
	}
	return all, nil
}

// readPastLocks reads sorted keys of one range, and deals with the locks that hide their values.
func (s *Snapshot) readPastLocks(
	ctx context.Context, to target, keys [][]byte,
) (map[string][]byte, error) {
	found := make(map[string][]byte, len(keys))
	var pauses backoff
	var asks inquiry
	for len(keys) > 0 {
		locks, err := s.read(ctx, to, keys, kvrpcpb.IsolationLevel_SI, found)
		if err != nil || len(locks) == 0 {
			return found, err
		}
		met, err := asks.resolve(ctx, to, locks, lockQuestion{readTS: s.ts})
		if err != nil {
			return nil, err
		}
		// These keys' locks will commit above the snapshot, if at all. So will any later lock on
		// them, since its commit timestamp is taken after it. The level RC ignores locks.
		if _, err := s.read(ctx, to, met.later, kvrpcpb.IsolationLevel_RC, found); err != nil {
			return nil, err
		}
		keys = slices.Concat(met.resolved, met.held)
		slices.SortFunc(keys, bytes.Compare)
		if len(met.held) > 0 {
			if err := pauses.wait(ctx); err != nil {
				return nil, errors.Join(err, errLocked(met.held[0]))
			}
		}
	}
	return found, nil
}

// read puts the values of sorted keys into found, and returns the locks that hide the others.
func (s *Snapshot) read(
	ctx context.Context, to target, keys [][]byte, level kvrpcpb.IsolationLevel,
	found map[string][]byte,
) (locks []*kvrpcpb.LockInfo, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	request := &kvrpcpb.BatchGetRequest{Context: to.header(), Keys: keys, Version: uint64(s.ts)}
	request.Context.IsolationLevel = level
	reply, err := call(ctx, to, tikvpb.TikvClient.KvBatchGet, request)
	if mayBeTooLarge(err) && len(keys) > 1 {
		first, err := s.read(ctx, to, keys[:len(keys)/2], level, found)
		if err != nil {
			return nil, err
		}
		second, err := s.read(ctx, to, keys[len(keys)/2:], level, found)
		return append(first, second...), err
	}
	if err != nil {
		return nil, err
	}
	if reply.Error != nil {
		return nil, errorOf(reply.Error)
	}
	for _, pair := range reply.Pairs {
		lock := pair.Error.GetLocked()
		switch {
		case !isAmong(pair.Key, keys):
			return nil, errForeignKey(to, pair.Key)
		case pair.Error == nil:
			found[string(pair.Key)] = notNil(pair.Value)
		case lock == nil || level == kvrpcpb.IsolationLevel_RC:
			return nil, errorOf(pair.Error)
		case !bytes.Equal(lock.Key, pair.Key):
			return nil, errForeignKey(to, lock.Key)
		default:
			locks = append(locks, lock)
		}
	}
	return locks, nil
}

// mayBeTooLarge says whether a read might be served if it asked for fewer keys.
func mayBeTooLarge(err error) bool {
	var refused refusal
	return errors.As(err, &refused) && refused.isFinal()
}

// notNil restores an empty value, which the protocol does not tell from none.
func notNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}
