package mvcc

import (
	"errors"
	"fmt"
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
