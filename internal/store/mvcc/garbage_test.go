package mvcc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/keycodec"
)

// The searches step over entries, while commands look each key up. Both must agree.
func TestTheSearchesFindWhatALookupFinds(t *testing.T) {
	db := openDB(t)
	ops := []kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock}
	rapid.Check(t, func(t *rapid.T) {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		a := &access{data: batch}
		// Among these timestamps is one whose stored form ends in the byte that marks a lock.
		timestamps := rapid.Uint64Range(0xff-kindLock-3, 0xff-kindLock+3)
		for range rapid.IntRange(0, 12).Draw(t, "entries") {
			key := fmt.Append(nil, rapid.IntRange(0, 3).Draw(t, "key"))
			position := keycodec.Encode(key)
			ts := timestamps.Draw(t, "ts")
			l := &lock{LockInfo: &kvrpcpb.LockInfo{
				Key: key, LockVersion: ts, LockType: rapid.SampledFrom(ops).Draw(t, "op"),
			}}
			switch rapid.IntRange(0, 5).Draw(t, "kind") {
			case 0:
				a.putLock(position, l)
			case 1:
				a.rollBack(position, ts)
			case 2:
				a.set(pebbleKey(position, kindRaw), nil)
			default:
				a.commitLock(position, l, ts)
			}
		}
		a.fail(a.flush(batch))
		safePoint := timestamps.Draw(t, "safe point")
		var garbage, locked []string
		for key, position := range a.keys(nil, nil, false) {
			if len(slices.Collect(a.garbage(position, safePoint, 0))) > 0 {
				garbage = append(garbage, string(key))
			}
			if l := a.lockAt(position); l != nil && l.LockVersion < safePoint {
				locked = append(locked, string(key))
			}
		}
		found, err := GarbageSearch{SafePoint: safePoint}.Find(t.Context(), batch, 10)
		if err != nil || fmt.Sprintf("%s", found) != fmt.Sprint(garbage) {
			t.Fatalf("found garbage in %s, and not in %s: %v", found, garbage, err)
		}
		locks, err := FindLocks(batch, Range{}, nil, safePoint, 1)
		first := append(locks, nil)[0]
		if err != nil || string(first.GetKey()) != append(locked, "")[0] {
			t.Fatalf("found the lock %v, and not the first of %s: %v", first, locked, err)
		}
	})
}

func TestTheSearchForGarbageCanBeCancelled(t *testing.T) {
	db := openDB(t)
	Seed(db, []byte("a"), nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := (GarbageSearch{SafePoint: 1}).Find(ctx, db, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
