package txn

import (
	"bytes"
	"context"
	"errors"
	"time"
)

// Update runs change in a new transaction, and commits that unless change fails. After a conflict
// it does both again, for up to a minute, so change must have no effect outside the transaction.
// Transactions that keep losing take turns, across all gateways, with the oldest first.
func (db *DB) Update(ctx context.Context, change func(*Txn) error) error {
	began := time.Now()
	var pauses backoff
	tries := contender{isUpdate: true}
	defer tries.leave(db)
	for {
		t, err := db.Begin(ctx)
		if err != nil {
			return err
		}
		hasLost := false
		tries.keepTurnDuring(ctx, db, func() {
			err = change(t)
			if err != nil {
				t.Rollback()
				return
			}
			err = t.commit(ctx, tries.claim(t), tries.transit)
			hasLost = errors.Is(err, ErrConflict)
		})
		if !hasLost || time.Since(began) > patience {
			return err
		}
		tries.lose(ctx, t)
		if tries.hasTurn {
			continue
		}
		if ended := pauses.wait(ctx); ended != nil {
			return errors.Join(ended, err)
		}
	}
}

// Get returns a key's current value, or nil if it has none. It also settles a write of that key
// which has ended in ErrUndetermined: if this read does not see that write, no read ever will.
func (db *DB) Get(ctx context.Context, key []byte) ([]byte, error) {
	now, err := db.Timestamp(ctx)
	if err != nil {
		return nil, err
	}
	return db.Snapshot(now).Get(ctx, key)
}

// Put sets a key's value, in a transaction of its own.
func (db *DB) Put(ctx context.Context, key, value []byte) error {
	return db.Update(ctx, func(t *Txn) error {
		t.Put(key, value)
		return nil
	})
}

// Delete removes a key's value, in a transaction of its own.
func (db *DB) Delete(ctx context.Context, key []byte) error {
	return db.Update(ctx, func(t *Txn) error {
		t.Delete(key)
		return nil
	})
}

// CompareAndSwap gives a key the value next if its value is expected, and returns the value that it
// had. For each of the three, nil is no value.
func (db *DB) CompareAndSwap(
	ctx context.Context, key, expected, next []byte,
) (previous []byte, swapped bool, _ error) {
	err := db.Update(ctx, func(t *Txn) (err error) {
		previous, err = t.Get(ctx, key)
		if err != nil {
			return err
		}
		swapped = bytes.Equal(previous, expected) && (previous == nil) == (expected == nil)
		if swapped && next == nil {
			t.Delete(key)
		} else if swapped {
			t.Put(key, next)
		}
		return nil
	})
	if err != nil {
		return nil, false, err
	}
	return previous, swapped, nil
}

// DeleteSpan deletes the keys from start up to but excluding end, and counts them. An empty end is
// no bound. It takes one transaction for each 256 keys, so it is not atomic: after an error some
// keys are gone, and a key that is written meanwhile may stay. The space returns after GC.
func (db *DB) DeleteSpan(ctx context.Context, start, end []byte) (deleted int, _ error) {
	rest := scan{start: start, end: end, limit: batchKeys, keysOnly: true}
	for {
		var page []Pair
		err := db.Update(ctx, func(t *Txn) (err error) {
			page, err = t.snapshot.scan(ctx, rest)
			for _, pair := range page {
				t.Delete(pair.Key)
			}
			return err
		})
		if err != nil {
			return deleted, err
		}
		deleted += len(page)
		if len(page) < rest.limit {
			return deleted, nil
		}
		rest = rest.after(page[len(page)-1].Key)
	}
}
