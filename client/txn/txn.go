package txn

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
)

// Txn is a transaction. It is for one goroutine at a time. It sends no write before Commit.
// Until then, or until Rollback, it keeps garbage collection from passing its snapshot.
type Txn struct {
	snapshot Snapshot
	hold     *client.Hold
	// cleanup releases the hold if the transaction is dropped before it has ended.
	cleanup runtime.Cleanup
	// began is when the start timestamp was asked for, and stamped when it arrived.
	began, stamped time.Time
	// worked is the time from began until Commit was called.
	worked time.Duration
	// writes is by key.
	writes map[string]*kvrpcpb.Mutation
	// hasID is set by ID, and outgrewID by the write of another key after that.
	hasID, outgrewID bool

	// hasEnded is set by Commit or Rollback, with the other two.
	hasEnded bool
	commitTS client.Timestamp
	result   error
}

// Begin starts a transaction, which sees every commit that has ended by now.
func (db *DB) Begin(ctx context.Context) (*Txn, error) {
	began := time.Now()
	startTS, err := db.Timestamp(ctx)
	if err != nil {
		return nil, err
	}
	t := &Txn{
		snapshot: Snapshot{db, startTS},
		began:    began,
		stamped:  time.Now(),
		writes:   map[string]*kvrpcpb.Mutation{},
	}
	t.keep(db.oracle.Hold(startTS))
	return t, nil
}

// keep makes a hold last until release, or until the transaction can no longer be used.
func (t *Txn) keep(hold *client.Hold) {
	t.hold = hold
	t.cleanup = runtime.AddCleanup(t, (*client.Hold).Release, hold)
}

func (t *Txn) release() {
	t.cleanup.Stop()
	t.hold.Release()
}

var errRolledBack = errors.New("the transaction has been rolled back: begin a new one")

// Rollback ends a transaction without writing. After Commit it does nothing, so it can be deferred.
// A transaction that is merely dropped holds old versions until Go's garbage collector finds it.
func (t *Txn) Rollback() {
	if !t.hasEnded {
		t.hasEnded = true
		t.result = errRolledBack
		t.release()
	}
}

// StartTS is the timestamp of the transaction's snapshot. No other transaction has it.
func (t *Txn) StartTS() client.Timestamp { return t.snapshot.ts }

// CommitTS is the timestamp from which the transaction's writes are seen. It is 0 unless Commit has
// written something.
func (t *Txn) CommitTS() client.Timestamp { return t.commitTS }

// Primary is the key that decides the transaction: the smallest that it writes or locks.
func (t *Txn) Primary() []byte {
	if keys := t.sortedKeys(); len(keys) > 0 {
		return bytes.Clone(keys[0])
	}
	return nil
}

// ID returns what DB.StatusOf needs. Call it after the last write, since another key could become
// the primary: Commit fails if one is added. A transaction without writes has the empty ID.
func (t *Txn) ID() ID {
	t.hasID = true
	if len(t.writes) == 0 {
		return ""
	}
	return makeID(t.StartTS(), t.Primary())
}

var errOutgrewID = errors.New(
	"the transaction has gained a key since Txn.ID was called: call that after the last write")

// Put sets a key's value. Like Delete and Lock, it panics if the transaction has ended.
func (t *Txn) Put(key, value []byte) { t.write(kvrpcpb.Op_Put, key, notNil(bytes.Clone(value))) }

// Delete removes a key's value.
func (t *Txn) Delete(key []byte) { t.write(kvrpcpb.Op_Del, key, nil) }

// Lock makes the transaction conflict over a key as if it wrote it. Lock the keys that a decision
// rests on but does not change, or two transactions may each miss the other's write (write skew).
func (t *Txn) Lock(key []byte) {
	if t.writes[string(key)] == nil {
		t.write(kvrpcpb.Op_Lock, key, nil)
	}
}

func (t *Txn) write(op kvrpcpb.Op, key, value []byte) {
	if t.hasEnded {
		panic("txn: a write after Commit would be lost: begin a new transaction")
	}
	if t.hasID && t.writes[string(key)] == nil {
		t.outgrewID = true
	}
	t.writes[string(key)] = &kvrpcpb.Mutation{Op: op, Key: notNil(bytes.Clone(key)), Value: value}
}

func (t *Txn) sortedKeys() [][]byte {
	keys := make([][]byte, 0, len(t.writes))
	for _, write := range t.writes {
		keys = append(keys, write.Key)
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// written returns a copy of the value that the transaction has given a key, which is nil after
// Delete.
func (t *Txn) written(key []byte) (value []byte, isWritten bool) {
	write := t.writes[string(key)]
	if write == nil || write.Op == kvrpcpb.Op_Lock {
		return nil, false
	}
	return bytes.Clone(write.Value), true
}

// Get is Snapshot.Get, with the transaction's own writes on top.
func (t *Txn) Get(ctx context.Context, key []byte) ([]byte, error) {
	if value, isWritten := t.written(key); isWritten {
		return value, nil
	}
	return t.snapshot.Get(ctx, key)
}

// BatchGet is Snapshot.BatchGet, with the transaction's own writes on top.
func (t *Txn) BatchGet(ctx context.Context, keys [][]byte) (map[string][]byte, error) {
	unwritten := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		_, isWritten := t.written(key)
		return isWritten
	})
	found, err := t.snapshot.BatchGet(ctx, unwritten)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if value, _ := t.written(key); value != nil {
			found[string(key)] = value
		}
	}
	return found, nil
}

// Scan is Snapshot.Scan, with the transaction's own writes on top.
func (t *Txn) Scan(ctx context.Context, start, end []byte, limit int) ([]Pair, error) {
	return t.scan(ctx, scan{start: start, end: end, limit: limit})
}

// ReverseScan is Snapshot.ReverseScan, with the transaction's own writes on top.
func (t *Txn) ReverseScan(ctx context.Context, start, end []byte, limit int) ([]Pair, error) {
	return t.scan(ctx, scan{start: start, end: end, limit: limit, isReverse: true})
}

func (t *Txn) scan(ctx context.Context, wanted scan) ([]Pair, error) {
	var own []Pair
	stored := wanted
	for _, write := range t.writes {
		value, isWritten := t.written(write.Key)
		switch {
		case !isWritten || !wanted.holds(write.Key):
			// The write has no bearing on this scan.
		case value != nil:
			own = append(own, Pair{bytes.Clone(write.Key), value})
		case stored.limit > 0:
			stored.limit = max(stored.limit, stored.limit+1) // The deletion may hide a stored pair.
		}
	}
	pairs, err := t.snapshot.scan(ctx, stored)
	if err != nil {
		return nil, err
	}
	pairs = slices.DeleteFunc(pairs, func(pair Pair) bool {
		_, isWritten := t.written(pair.Key)
		return isWritten
	})
	pairs = append(pairs, own...)
	slices.SortFunc(pairs, func(a, b Pair) int { return bytes.Compare(a.Key, b.Key) })
	if wanted.isReverse {
		slices.Reverse(pairs)
	}
	if wanted.limit > 0 && len(pairs) > wanted.limit {
		pairs = pairs[:wanted.limit]
	}
	return pairs, nil
}
