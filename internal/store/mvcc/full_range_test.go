package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// A full range has millions of rows, and a request that passes over all of them takes seconds.
// These tests count the blocks that a request reads, so the machine's speed does not matter.

func numberedRow(row int) []byte { return fmt.Appendf(nil, "row/%08d", row) }

// openWithRows returns a database whose tables hold that many committed rows.
func openWithRows(t *testing.T, rows int) *pebble.DB {
	db := openDB(t)
	version := kvrpcpb.MvccWrite{Type: kvrpcpb.Op_Put, StartTs: 1, ShortValue: []byte("value")}
	record, _ := version.Marshal()
	batch := db.NewBatch()
	for row := range rows {
		_ = batch.Set(timedKey(keycodec.Encode(numberedRow(row)), kindVersion, 2), record, nil)
	}
	err := errors.Join(batch.Commit(pebble.NoSync), db.Flush(),
		db.Compact(t.Context(), nil, []byte{0xff}, false))
	if err != nil {
		t.Fatal(err)
	}
	return db
}

// blocksReadBy runs a request, or its first step, and returns how often it asked for a block.
func blocksReadBy(t *testing.T, db *pebble.DB, request any) int64 {
	before := db.Metrics().BlockCache
	if _, err := do(db, new(Range), request); err != nil {
		t.Fatal(err)
	}
	after := db.Metrics().BlockCache
	return after.Hits + after.Misses - before.Hits - before.Misses
}

// client-go settles the locks of a transaction of 16 keys or more with a ResolveLock that names no
// keys, and the node then searches for them with a ScanLock. Others wait for that to end.
func TestAbandonedLocksInAFullRangeDoNotStopTheNodesReads(t *testing.T) {
	const rows = 100_000
	blocks := blocksReadBy(t, openWithRows(t, rows), &kvrpcpb.ScanLockRequest{MaxVersion: latest})
	if blocks > rows/10 {
		t.Errorf("a search for locks read %d blocks among %d rows, so it looks up every row",
			blocks, rows)
	}
}

// A raw DeleteRange passes over transactional rows, of which it deletes none. Every replica applies
// a step in its node's loop, so the work of one step must not grow with the range.
func TestDeleteRangeDoesNotStopTheNodesOfAFullRange(t *testing.T) {
	const rows = 200_000
	request := &kvrpcpb.RawDeleteRangeRequest{StartKey: []byte("row/"), EndKey: []byte("row0")}
	small := mostBlocksOfAPortion(t, openWithRows(t, rows), request)
	large := mostBlocksOfAPortion(t, openWithRows(t, 4*rows), request)
	if large > 2*small+100 {
		t.Errorf("one step of a DeleteRange read %d blocks among %d rows, and %d among %d",
			small, rows, large, 4*rows)
	}
}

// mostBlocksOfAPortion carries out a DeleteRange as a leader does, and returns the most blocks that
// any of its commands asked for.
func mostBlocksOfAPortion(t *testing.T, db *pebble.DB, request Write) (most int64) {
	for request != nil {
		step, rest, err := FirstPortion(t.Context(), db, Range{}, request)
		for step != nil && err == nil {
			var result Result
			before := db.Metrics().BlockCache
			result, err = do(db, new(Range), step)
			after := db.Metrics().BlockCache
			most = max(most, after.Hits+after.Misses-before.Hits-before.Misses)
			step = result.Rest
		}
		if err != nil {
			t.Fatal(err)
		}
		request = rest
	}
	return most
}

// The rows are deleted in several portions, and then a few new ones from among their tombstones.
// The raw keys between them stay.
func TestPortionsDeleteAllAndSkipTombstones(t *testing.T) {
	const rows = 300_000
	db := openWithRows(t, rows)
	// A snapshot keeps Pebble from compacting the tombstones away.
	defer db.NewSnapshot().Close()
	putSome := func(kind byte) {
		for row := 0; row < rows; row += rows / 4 {
			key := timedKey(keycodec.Encode(numberedRow(row)), kind, 2)
			if kind == kindRaw {
				key = pebbleKey(keycodec.Encode(numberedRow(row)), kindRaw)
			}
			if err := errors.Join(db.Set(key, nil, pebble.NoSync), db.Flush()); err != nil {
				t.Fatal(err)
			}
		}
	}
	mustHold := func(want int) {
		t.Helper()
		// GC turns the records of commits into tombstones. It would keep any value that is left.
		keys, err := FindGarbage(db, nil, latest, rows)
		for some := range slices.Chunk(keys, 10_000) {
			_, failure := do(db, new(Range), &Garbage{SafePoint: latest, Keys: some})
			err = errors.Join(err, failure)
		}
		if err := errors.Join(err, db.Flush()); err != nil {
			t.Fatal(err)
		}
		left := 0
		a := &access{data: db}
		a.iterate([]byte{dataPrefix}, []byte{dataPrefix + 1}, func(entries *pebble.Iterator) {
			for ok := entries.First(); ok; ok = entries.Next() {
				left++
			}
		})
		if left != want || a.err != nil {
			t.Fatalf("%d entries are left, want %d (%v)", left, want, a.err)
		}
	}
	putSome(kindRaw)
	allButTheLast := &kvrpcpb.DeleteRangeRequest{EndKey: numberedRow(rows - 1)}
	mostBlocksOfAPortion(t, db, allButTheLast)
	mustHold(4 + 1)

	putSome(kindVersion)
	whole := blocksReadBy(t, db, &kvrpcpb.RawDeleteRangeRequest{StartKey: numberedRow(1)})
	putSome(kindRaw)
	if most := mostBlocksOfAPortion(t, db, allButTheLast); most > whole/3 {
		t.Errorf("a portion read %d blocks, and the whole span has %d", most, whole)
	}
	mustHold(4 + 1)
	mostBlocksOfAPortion(t, db, new(kvrpcpb.RawDeleteRangeRequest))
	mustHold(1)
}

func TestASmallOrMisroutedDeleteRangeIsNotDivided(t *testing.T) {
	db := openWithRows(t, 100_000)
	for _, request := range []Write{
		&kvrpcpb.DeleteRangeRequest{StartKey: numberedRow(5), EndKey: numberedRow(5000)},
		&kvrpcpb.DeleteRangeRequest{StartKey: numberedRow(5)},
		&kvrpcpb.RawDeleteRangeRequest{EndKey: []byte("z")},
	} {
		first, rest, err := FirstPortion(t.Context(), db, Range{End: []byte("s")}, request)
		if first != request || rest != nil || err != nil {
			t.Errorf("%v is divided into %v and %v (%v)", request, first, rest, err)
		}
	}
}
