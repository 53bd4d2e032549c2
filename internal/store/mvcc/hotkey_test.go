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
