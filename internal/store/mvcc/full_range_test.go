package mvcc

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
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
	knownbug.Expect(t, "delete-range-stall", "one step of a DeleteRange read")
	const rows = 200_000
	request := &kvrpcpb.RawDeleteRangeRequest{StartKey: []byte("row/"), EndKey: []byte("row0")}
	small := blocksReadBy(t, openWithRows(t, rows), request)
	large := blocksReadBy(t, openWithRows(t, 4*rows), request)
	if large > 2*small+100 {
		t.Errorf("one step of a DeleteRange read %d blocks among %d rows, and %d among %d",
			small, rows, large, 4*rows)
	}
}
