package mvcc

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A node can crash between two steps, so no step may uncover what a deletion or an overwrite hid.
func TestNoStepUncoversAnOldValue(t *testing.T) {
	key := bytes.Repeat([]byte("k"), MaxKeyBytes)
	for _, request := range []Write{
		&Garbage{SafePoint: latest, Keys: [][]byte{key}},
		&kvrpcpb.DeleteRangeRequest{StartKey: key},
	} {
		db := openDB(t)
		run := func(request any) Result {
			result, err := do(db, new(Range), request)
			if err != nil {
				t.Fatal(err)
			}
			return result
		}
		const versions = 1000
		for i := range uint64(versions) {
			mutation := &kvrpcpb.Mutation{Key: key, Value: []byte("old")}
			if i == versions-1 {
				mutation.Op = kvrpcpb.Op_Del
			}
			start := 2*i + 1
			run(&kvrpcpb.PrewriteRequest{
				StartVersion: start, Mutations: []*kvrpcpb.Mutation{mutation},
			})
			run(&kvrpcpb.CommitRequest{
				StartVersion: start, CommitVersion: start + 1, Keys: [][]byte{key},
			})
		}
		steps := 0
		for step := request; step != nil; steps++ {
			step = run(step).Rest
			got := run(&kvrpcpb.GetRequest{Key: key, Version: latest}).Reply.(*kvrpcpb.GetResponse)
			if !got.NotFound {
				t.Fatalf("%T: after step %d, a deleted key reads %q", request, steps, got.Value)
			}
		}
		entries := 0
		walk(db, nil, nil, func([]byte, int) bool { entries++; return true })
		if _, isGC := request.(*Garbage); !isGC {
			entries -= bareCommits(t, db)
		}
		if steps < 2 || entries > 0 {
			t.Errorf("%T: %d steps left %d entries", request, steps, entries)
		}
	}
}

// bareCommits counts the versions of which a DeleteRange has left only the fact of the commit.
func bareCommits(t *testing.T, db *pebble.DB) (count int) {
	a := &access{data: db}
	a.iterate([]byte{dataPrefix}, []byte{dataPrefix + 1}, func(entries *pebble.Iterator) {
		for ok := entries.First(); ok; ok = entries.Next() {
			var v version
			_, kind, _ := parseKey(entries.Key())
			isVersion := kind == kindVersion && v.Unmarshal(entries.Value()) == nil
			if isVersion && v.Type == kvrpcpb.Op_Lock && len(v.ShortValue) == 0 {
				count++
			}
		}
	})
	if a.err != nil {
		t.Fatal(a.err)
	}
	return count
}

// Replicas of both releases must apply an entry of release 0.1.0 alike.
func TestOnlyTheOldDeleteRangeInALogErasesCommits(t *testing.T) {
	for number, want := range map[byte]int{14: 0, 15: 10} {
		db := openWithRows(t, 10)
		batch := db.NewIndexedBatch()
		_, err := Apply(batch, new(Range), []byte{number})
		if err := errors.Join(err, batch.Commit(pebble.NoSync)); err != nil {
			t.Fatal(err)
		}
		keys, _, err := Measure(db, nil, nil)
		if got := bareCommits(t, db); got != want || keys != int64(want) || err != nil {
			t.Errorf("command %d left %d commits among %d keys (%v)", number, got, keys, err)
		}
	}
}

// An earlier version could log such a command, and then crashed on it at every start.
func TestAnOversizedCommandInTheLogHasNoEffect(t *testing.T) {
	request := &kvrpcpb.PrewriteRequest{
		PrimaryLock: make([]byte, 1<<20), Mutations: []*kvrpcpb.Mutation{{Key: []byte("k")}},
	}
	db := openDB(t)
	result, err := do(db, new(Range), request)
	if err != nil || result.TooLarge == nil {
		t.Errorf("got %v, %v", result.TooLarge, err)
	}
	walk(db, nil, nil, func(key []byte, _ int) bool {
		t.Errorf("%q was stored", key)
		return false
	})
}

// The transaction has committed at its primary key, so a lock that came back would be committed.
func TestALatePrewriteDoesNotBringBackALockThatADeleteRangeDestroyed(t *testing.T) {
	db := openDB(t)
	run := func(request any) any {
		result, err := do(db, new(Range), request)
		if err != nil {
			t.Fatal(err)
		}
		return result.Reply
	}
	primary := []byte("a")
	secondary := []byte("b")
	prewrite := func(key []byte) []*kvrpcpb.KeyError {
		return run(&kvrpcpb.PrewriteRequest{
			StartVersion: 1, PrimaryLock: primary,
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("deleted")}},
		}).(*kvrpcpb.PrewriteResponse).Errors
	}
	prewrite(primary)
	prewrite(secondary)
	run(&kvrpcpb.CommitRequest{StartVersion: 1, CommitVersion: 2, Keys: [][]byte{primary}})
	run(&kvrpcpb.DeleteRangeRequest{StartKey: secondary})
	refusals := prewrite(secondary)
	got := run(&kvrpcpb.GetRequest{Key: secondary, Version: latest}).(*kvrpcpb.GetResponse)
	if len(refusals) == 0 || !got.NotFound {
		t.Errorf("the late prewrite got %v, and then a read got %v", refusals, got)
	}
}
