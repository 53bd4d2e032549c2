package txn

// This file lets the first read of Update and of DB.Get overlap the quorum check of their start
// timestamp. Its result is held back until that check has confirmed the timestamp.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/internal/early"
)

var errMetLock = errors.New("an early read has met a lock")

// beginEarly is Begin, but only asks for the start timestamp.
func (db *DB) beginEarly(ctx context.Context) (*Txn, error) {
	if !db.readsEarly {
		return db.Begin(ctx)
	}
	t := &Txn{snapshot: Snapshot{db: db}, began: time.Now(), start: early.NewRequest()}
	t.writes = map[string]*kvrpcpb.Mutation{}
	t.startCtx = ctx
	return t, db.oracle.Request(t.start, 0)
}

// awaitStart must precede every use of the snapshot.
func (t *Txn) awaitStart(ctx context.Context) (wasForecast bool, err error) {
	if t.start == nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	t.snapshot.ts, wasForecast, err = t.start.Await(ctx)
	if err != nil {
		return false, fmt.Errorf("no timestamp: %w", err)
	}
	t.start = nil
	t.snapshot.db.noteIssued(t.snapshot.ts)
	return wasForecast, nil
}

// readStored is Snapshot.BatchGet for a transaction that may still wait for its start timestamp.
func (t *Txn) readStored(ctx context.Context, keys [][]byte) (map[string][]byte, error) {
	var found map[string][]byte
	if t.start != nil {
		if forecast, hasOne := t.start.AwaitForecast(ctx); hasOne {
			found = (&Snapshot{t.snapshot.db, forecast}).readUnlocked(ctx, keys)
		}
	}
	wasForecast, err := t.awaitStart(ctx)
	if err != nil {
		return nil, err
	}
	if wasForecast && found != nil {
		return found, nil
	}
	return t.snapshot.BatchGet(ctx, keys)
}

// readUnlocked returns nil after any failure or lock. To pass a lock would store the timestamp.
func (s *Snapshot) readUnlocked(ctx context.Context, keys [][]byte) map[string][]byte {
	keys = slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
	batches, err := s.db.batches(ctx, keys, func(key []byte) int { return len(key) })
	if err != nil {
		return nil
	}
	var mu sync.Mutex
	all := map[string][]byte{}
	err = s.db.sendAll(ctx, batches, func(ctx context.Context, to target, keys [][]byte) error {
		found := map[string][]byte{}
		locks, err := s.read(ctx, to, keys, kvrpcpb.IsolationLevel_SI, found)
		if len(locks) > 0 {
			return errMetLock
		}
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(all, found)
		return err
	})
	if err != nil {
		return nil
	}
	return all
}
