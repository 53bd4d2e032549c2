package mvcc

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/keycodec"
)

// Every replica applies these requests in its node's loop, so their work must not grow with the
// versions that a key has gained since the transaction began.
func TestAnOldTransactionsOutcomeIsFoundWithoutReadingLaterVersions(t *testing.T) {
	const (
		versions  = 100_000
		committed = 10
		abandoned = 11
	)
	db := openDB(t)
	hot := []byte("hot")
	batch := db.NewBatch()
	for i := range uint64(versions) {
		start := committed + 10*i
		record, _ := (&version{StartTs: start, ShortValue: make([]byte, 100)}).Marshal()
		_ = batch.Set(timedKey(keycodec.Encode(hot), kindVersion, start+5), record, nil)
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), db.Flush(),
		db.Compact(t.Context(), nil, []byte{0xff}, false)); err != nil {
		t.Fatal(err)
	}
	keys := [][]byte{hot}
	for _, start := range []uint64{committed, abandoned} {
		for _, request := range []any{
			&kvrpcpb.CheckTxnStatusRequest{PrimaryKey: hot, LockTs: start},
			&kvrpcpb.CommitRequest{Keys: keys, StartVersion: start, CommitVersion: committed + 5},
			&kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: start},
		} {
			if blocks := blocksReadBy(t, db, request); blocks > 50 {
				t.Errorf("a %T of transaction %d read %d blocks", request, start, blocks)
			}
		}
	}
}

// committedAt looks at one version only. Whatever requests have come, in whatever order, it must
// agree with a search of all of them, which is what release 0.1.0 does with the same log.
func TestOnlyTheFirstVersionAfterItsStartCanBeATransactionsOwn(t *testing.T) {
	const lastTS = 8
	key := []byte("k")
	keys := [][]byte{key}
	position := keycodec.Encode(key)
	rapid.Check(t, func(r *rapid.T) {
		db := openDB(t)
		var state Range
		timestamp := rapid.Uint64Range(1, lastTS)
		for range 30 {
			start := timestamp.Draw(r, "start")
			end := timestamp.Draw(r, "end")
			op := rapid.SampledFrom([]kvrpcpb.Op{
				kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock, kvrpcpb.Op_Insert,
			}).Draw(r, "op")
			prewrite := &kvrpcpb.PrewriteRequest{
				PrimaryLock: key, StartVersion: start,
				Mutations: []*kvrpcpb.Mutation{{Op: op, Key: key}},
			}
			commit := &kvrpcpb.CommitRequest{Keys: keys, StartVersion: start, CommitVersion: end}
			resolve := &kvrpcpb.ResolveLockRequest{
				Keys: keys, StartVersion: start, CommitVersion: end,
			}
			for _, request := range rapid.SampledFrom([][]any{
				{prewrite, commit}, {prewrite, resolve}, {prewrite}, {commit},
				{&kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: start}},
				{&Garbage{Keys: keys, SafePoint: start / 2}},
				{&kvrpcpb.DeleteRangeRequest{StartKey: key}},
			}).Draw(r, "requests") {
				if _, err := do(db, &state, request); err != nil {
					r.Fatal(err)
				}
			}
			a := &access{data: db}
			want := map[uint64]uint64{}
			for commitTS, v := range a.versions(position, latest) {
				want[v.StartTs] = max(want[v.StartTs], commitTS)
			}
			for ts := range uint64(lastTS + 1) {
				if got := a.committedAt(position, ts); got != want[ts] {
					r.Fatalf("transaction %d is committed at %d, not %d", ts, want[ts], got)
				}
			}
		}
	})
}

// A key that is often locked and seldom written has many versions that say nothing of its value.
// Every replica applies these requests in its node's loop, so they must not read them all.
func TestAKeysValueIsFoundWithoutReadingItsLockVersions(t *testing.T) {
	const locks = 30_000
	key := []byte("hot")
	position := keycodec.Encode(key)
	prewrite := func(op kvrpcpb.Op, assertion kvrpcpb.Assertion) *kvrpcpb.PrewriteRequest {
		return &kvrpcpb.PrewriteRequest{
			PrimaryLock: key, StartVersion: 10 * locks,
			AssertionLevel: kvrpcpb.AssertionLevel_Strict,
			Mutations:      []*kvrpcpb.Mutation{{Op: op, Key: key, Assertion: assertion}},
		}
	}
	for _, first := range []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Lock} {
		db := openDB(t)
		// All but the last are as release 0.1.0 stored them.
		batch := db.NewBatch()
		for i := range uint64(locks) {
			v := version{Type: kvrpcpb.Op_Lock, StartTs: 2 + 2*i, ShortValue: make([]byte, 100)}
			if i == 0 {
				v.Type = first
			}
			record, _ := v.Marshal()
			_ = batch.Set(timedKey(position, kindVersion, v.StartTs+1), record, nil)
		}
		err := batch.Commit(pebble.NoSync)
		for _, start := range []uint64{3 * locks, 4 * locks} {
			lock := prewrite(kvrpcpb.Op_Lock, kvrpcpb.Assertion_None)
			lock.StartVersion = start
			_, locked := do(db, new(Range), lock)
			_, committed := do(db, new(Range), &kvrpcpb.CommitRequest{
				Keys: [][]byte{key}, StartVersion: start, CommitVersion: start + 1,
			})
			err = errors.Join(err, locked, committed)
		}
		err = errors.Join(err, db.Flush(), db.Compact(t.Context(), nil, []byte{0xff}, false))
		if err != nil {
			t.Fatal(err)
		}
		for _, request := range []any{
			&kvrpcpb.GetRequest{Key: key, Version: 10 * locks},
			prewrite(kvrpcpb.Op_CheckNotExists, kvrpcpb.Assertion_None),
			prewrite(kvrpcpb.Op_Put, kvrpcpb.Assertion_Exist),
		} {
			if blocks := blocksReadBy(t, db, request); blocks > 50 {
				t.Errorf("after a first %v, %v read %d blocks", first, request, blocks)
			}
		}
	}
}

// DeleteRange turns each of a key's writes into a version of type Lock.
func TestAKeyThatDeleteRangeHasEmptiedIsReadWithoutItsVersions(t *testing.T) {
	const writes = 30_000
	key := []byte("hot")
	db := openDB(t)
	batch := db.NewBatch()
	for i := range uint64(writes) {
		start := 1000 * (i + 1)
		record, _ := (&version{StartTs: start, ShortValue: []byte("value")}).Marshal()
		_ = batch.Set(timedKey(keycodec.Encode(key), kindVersion, start+1), record, nil)
	}
	err := batch.Commit(pebble.NoSync)
	var request Write = &kvrpcpb.DeleteRangeRequest{StartKey: key}
	for request != nil && err == nil {
		var result Result
		result, err = do(db, new(Range), request)
		request = result.Rest
	}
	err = errors.Join(err, db.Flush(), db.Compact(t.Context(), nil, []byte{0xff}, false))
	if err != nil {
		t.Fatal(err)
	}
	for _, request := range []any{
		&kvrpcpb.GetRequest{Key: key, Version: 2000 * writes},
		&kvrpcpb.PrewriteRequest{
			PrimaryLock: key, StartVersion: 2000 * writes,
			Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Insert, Key: key}},
		},
	} {
		if blocks := blocksReadBy(t, db, request); blocks > 50 {
			t.Errorf("%v read %d blocks", request, blocks)
		}
	}
}

// Whatever requests have come, the shortcut over versions of type Lock must agree with a search of
// all versions, which is what release 0.1.0 does with the same log.
func TestSkippingLockVersionsFindsTheSameWrite(t *testing.T) {
	key := []byte("k")
	keys := [][]byte{key}
	position := keycodec.Encode(key)
	rapid.Check(t, func(r *rapid.T) {
		db := openDB(t)
		var state Range
		for now := range uint64(20) {
			start := now + rapid.Uint64Range(1, 3).Draw(r, "start")
			end := now + rapid.Uint64Range(1, 5).Draw(r, "end")
			op := rapid.SampledFrom([]kvrpcpb.Op{
				kvrpcpb.Op_Lock, kvrpcpb.Op_Lock, kvrpcpb.Op_Put, kvrpcpb.Op_Del,
			}).Draw(r, "op")
			prewrite := &kvrpcpb.PrewriteRequest{
				PrimaryLock: key, StartVersion: start,
				Mutations: []*kvrpcpb.Mutation{{Op: op, Key: key}},
			}
			commit := &kvrpcpb.CommitRequest{Keys: keys, StartVersion: start, CommitVersion: end}
			resolve := &kvrpcpb.ResolveLockRequest{
				Keys: keys, StartVersion: start, CommitVersion: end,
			}
			rollback := &kvrpcpb.BatchRollbackRequest{Keys: keys, StartVersion: start}
			for _, request := range rapid.SampledFrom([][]any{
				{prewrite, commit, rollback}, {prewrite, commit, rollback},
				{prewrite, resolve, rollback}, {&Garbage{Keys: keys, SafePoint: start / 2}},
				{&kvrpcpb.DeleteRangeRequest{StartKey: key}},
			}).Draw(r, "requests") {
				if _, err := do(db, &state, request); err != nil {
					r.Fatal(err)
				}
			}
			a := &access{data: db}
			for ts := range now + 6 {
				var want uint64
				for commitTS, v := range a.versions(position, ts) {
					if v.Type != kvrpcpb.Op_Lock {
						want = max(want, commitTS)
					}
				}
				if got, _ := a.writeAt(position, ts); got != want {
					r.Fatalf("the last write at %d is that of %d, not %d", ts, want, got)
				}
			}
		}
	})
}
