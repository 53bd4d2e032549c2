package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/keycodec"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// openTables opens a database. Without properties, it writes tables as release 0.1.0 did.
func openTables(t rapid.TB, fs vfs.FS, blockBytes int, hasProperties bool) *pebble.DB {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatValueSeparation, Logger: quietLogger{},
	}
	options.Levels[0].BlockSize = blockBytes
	if hasProperties {
		options.BlockPropertyCollectors = append(options.BlockPropertyCollectors,
			NewLockCollector, NewTimeCollector)
	}
	db, err := pebble.Open("", options)
	noError(t, err)
	return db
}

func noError(t rapid.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatalf("%v", err)
	}
}

// Each entry has a block of its own, so the filters skip all that they may.
func TestSkippingBlocksHidesNoGarbageAndNoLock(t *testing.T) {
	keys := []string{"a", "b", "c"}
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewMem()
		db := openTables(t, fs, 1, true)
		defer func() { db.Close() }()
		var r Range
		var now, collectedAt uint64
		apply := func(request any) {
			_, err := do(db, &r, request)
			noError(t, err)
			noError(t, db.Flush())
		}
		anyKey := func() [][]byte {
			return [][]byte{[]byte(rapid.SampledFrom(keys).Draw(t, "key"))}
		}
		write := func(t *rapid.T) {
			key := anyKey()
			now += 2
			op := rapid.SampledFrom([]kvrpcpb.Op{kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock})
			apply(&kvrpcpb.PrewriteRequest{
				Mutations:   []*kvrpcpb.Mutation{{Op: op.Draw(t, "op"), Key: key[0]}},
				PrimaryLock: key[0], StartVersion: now - 1,
			})
			if rapid.IntRange(0, 9).Draw(t, "fate") < 9 {
				apply(&kvrpcpb.CommitRequest{Keys: key, StartVersion: now - 1, CommitVersion: now})
			}
		}
		rollBack := func(t *rapid.T) {
			startTS := rapid.Uint64Range(1, now+1).Draw(t, "start")
			apply(&kvrpcpb.BatchRollbackRequest{Keys: anyKey(), StartVersion: startTS})
		}
		restart := func(t *rapid.T) {
			hasProperties := rapid.Bool().Draw(t, "properties")
			noError(t, db.Close())
			db = openTables(t, fs, 1, hasProperties)
		}
		collect := func(t *rapid.T) {
			now++
			safePoint := rapid.Uint64Range(collectedAt+1, now).Draw(t, "safe point")
			var garbage, locked, foundLocked []string
			a := &access{data: db}
			for _, key := range keys {
				position := keycodec.Encode([]byte(key))
				for range a.garbage(position, safePoint, 0) {
					garbage = append(garbage, key)
					break
				}
				if a.lockAt(position) != nil {
					locked = append(locked, key)
				}
			}
			search := GarbageSearch{Since: collectedAt, SafePoint: safePoint}
			found, err := search.Find(t.Context(), db, 10)
			if err != nil || fmt.Sprintf("%s", found) != fmt.Sprint(garbage) {
				t.Fatalf("found garbage in %s, and not in %s: %v", found, garbage, err)
			}
			locks, err := FindLocks(db, r, nil, latest, 10)
			for _, lock := range locks {
				foundLocked = append(foundLocked, string(lock.Key))
			}
			if err != nil || fmt.Sprint(foundLocked) != fmt.Sprint(locked) {
				t.Fatalf("found locks on %s, and not on %s: %v", foundLocked, locked, err)
			}
			apply(&Garbage{SafePoint: safePoint, Keys: found})
			collectedAt = safePoint
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write, "roll back": rollBack, "restart": restart, "collect": collect,
		})
	})
}

func TestRowsAtRestAreNotReadAgain(t *testing.T) {
	const rows = 200_000
	db := openTables(t, vfs.NewMem(), 4096, true)
	defer db.Close()
	record, err := (&kvrpcpb.MvccWrite{Type: kvrpcpb.Op_Put, StartTs: 1}).Marshal()
	noError(t, err)
	batch := db.NewBatch()
	put := func(row int, commitTS uint64) {
		position := keycodec.Encode(fmt.Appendf(nil, "row/%08d", row))
		noError(t, batch.Set(timedKey(position, kindVersion, commitTS), record, nil))
	}
	for row := range rows {
		put(row, 2)
	}
	put(rows/2, 15)
	noError(t, batch.Commit(pebble.NoSync))
	noError(t, db.Compact(t.Context(), nil, []byte{0xff}, false))
	blocksFor := func(since uint64) (blocks int64, rests int) {
		before := db.Metrics().BlockCache
		search := GarbageSearch{Since: since, SafePoint: 20, Rest: func() { rests++ }}
		if found, err := search.Find(t.Context(), db, 10); err != nil || len(found) != 1 {
			t.Fatalf("found garbage in %s: %v", found, err)
		}
		_, err := FindLocks(db, Range{}, nil, latest, 10)
		noError(t, err)
		after := db.Metrics().BlockCache
		return after.Hits + after.Misses - before.Hits - before.Misses, rests
	}
	first, rests := blocksFor(0)
	later, _ := blocksFor(10)
	t.Logf("the first pass read %d blocks with %d rests, and the next %d", first, rests, later)
	if first > rows/20 || later > first/20 || rests < rows/EntriesPerRest {
		t.Error("the search reads too much, or rests too little")
	}
}
