package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// lockRows leaves locks on rows 10, 20,000 and 30,000. Two others are removed again in a later
// table, one by itself and one with its whole span.
func lockRows(t *testing.T, db *pebble.DB) {
	prewrite := &kvrpcpb.PrewriteRequest{PrimaryLock: numberedRow(10), StartVersion: 5, LockTtl: 1}
	for _, row := range []int{10, 5_000, 15_000, 20_000, 30_000} {
		prewrite.Mutations = append(prewrite.Mutations, &kvrpcpb.Mutation{Key: numberedRow(row)})
	}
	_, err := do(db, new(Range), prewrite)
	lower, upper := Span(keycodec.Encode(numberedRow(14_000)), keycodec.Encode(numberedRow(16_000)))
	err = errors.Join(err, db.Flush(),
		db.Delete(pebbleKey(keycodec.Encode(numberedRow(5_000)), kindLock), nil), db.Flush(),
		db.DeleteRange(lower, upper, nil), db.Flush())
	if err != nil {
		t.Fatal(err)
	}
}

// searchAtMost returns the locked keys among the first entries that a search reads.
func searchAtMost(
	t *testing.T, db *pebble.DB, entries int,
) (keys []string, stoppedAt []byte, isComplete bool) {
	goOn := func() bool {
		entries--
		return entries >= 0
	}
	stoppedAt, isComplete, err := SearchLocks(db, goOn, func(_ []byte, l *kvrpcpb.LockInfo) {
		keys = append(keys, string(l.Key))
	})
	if err != nil {
		t.Fatal(err)
	}
	return keys, stoppedAt, isComplete
}

var lockedRows = []string{"row/00000010", "row/00020000", "row/00030000"}

func TestASearchOfAllLocksSkipsTheBlocksThatHaveNone(t *testing.T) {
	const rows = 100_000
	db := openWithRows(t, rows)
	lockRows(t, db)
	for _, stage := range []string{"before a compaction", "after it"} {
		keys, _, isComplete := searchAtMost(t, db, rows/50)
		if !isComplete || !slices.Equal(keys, lockedRows) {
			t.Errorf("%s, the search found %q, and is complete: %v", stage, keys, isComplete)
		}
		if err := db.Compact(t.Context(), nil, []byte{0xff}, false); err != nil {
			t.Fatal(err)
		}
	}
}

// Release 0.1.0 opened its database without the collector.
func TestASearchOfAllLocksReadsOlderTablesAndSaysWhereItStopped(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	lockRows(t, db)
	keys, _, isComplete := searchAtMost(t, db, 100)
	if !isComplete || !slices.Equal(keys, lockedRows) {
		t.Errorf("the search found %q, and is complete: %v", keys, isComplete)
	}
	keys, stoppedAt, isComplete := searchAtMost(t, db, 2)
	third := keycodec.Encode([]byte(lockedRows[2]))
	if isComplete || !slices.Equal(keys, lockedRows[:2]) || !bytes.Equal(stoppedAt, third) {
		t.Errorf("a search of two entries found %q, and stopped at %q", keys, stoppedAt)
	}
}
