package mvcc

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// The key is long, so that a few hundred of its versions fill a step.
func TestEveryStepOfACollectionKeepsOutcomes(t *testing.T) {
	const safePoint = 2000
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	noError(t, err)
	defer db.Close()
	var state Range
	carryOut := func(write Write) Result {
		batch := db.NewIndexedBatch()
		command, err := Command(write)
		noError(t, err)
		result, err := Apply(batch, &state, command)
		noError(t, err)
		noError(t, batch.Commit(pebble.NoSync))
		return result
	}
	keys := [][]byte{bytes.Repeat([]byte("k"), 8000)}
	for start := uint64(2); start < safePoint; start += 2 {
		carryOut(&kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}}, PrimaryLock: keys[0],
			StartVersion: start,
		})
		carryOut(&kvrpcpb.CommitRequest{Keys: keys, StartVersion: start, CommitVersion: start + 1})
	}

	steps := 0
	for rest := Write(&Garbage{SafePoint: safePoint, KeepFrom: 1, Keys: keys}); rest != nil; {
		rest = carryOut(rest).Rest
		steps++
	}
	if steps < 2 {
		t.Fatal("the collection took one step")
	}
	a := &access{data: db, Range: state}
	for start := uint64(2); start < safePoint-2; start += 2 { // The last version is still there.
		if a.keptCommit(keycodec.Encode(keys[0]), start) != start+1 {
			t.Fatalf("the outcome of transaction %d is lost", start)
		}
	}
}
