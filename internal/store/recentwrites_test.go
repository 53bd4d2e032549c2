package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/resend"
)

// The node that is asked again has never applied the first copies. It has received the range since,
// and may also have restarted.
func TestARebuiltWriteUndoesNoLaterWriteOnANewReplica(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	kinds := []string{"batch put", "batch delete", "batch delete of a span"}
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			c := newCluster(t, 4, 1)
			key := testKey(0)
			c.write(key, "", "old")
			for i, left := range []string{"new", "", ""} {
				if failure := c.sendRaw(rawWrites[kinds[i]], key, false); failure != "" {
					t.Fatal(failure)
				}
				c.write(key, left, "old")
			}
			newcomer := c.hosts[3].id()
			c.grow(key, newcomer)
			if restarts {
				restartAll(c, nil)
			}
			c.lead(key, newcomer)
			for _, kind := range kinds {
				if c.sendRaw(rawWrites[kind], key, false) == "" {
					t.Fatalf("a %s was applied twice", kind)
				}
			}
			c.expect(key, "old")
			if failure := c.sendRaw(rawWrites["batch put"], testKey(1), false); failure != "" {
				t.Errorf("a batch of new content has failed: %s", failure)
			}
		})
	}
}

func deletionOf(keys ...[]byte) *kvrpcpb.RawBatchDeleteRequest {
	return &kvrpcpb.RawBatchDeleteRequest{Keys: keys}
}

func TestRecordsLastAWindowAndAreThenDeleted(t *testing.T) {
	d, err := openDisk(vfs.NewMem(), "data")
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	n := &node{disk: d}
	wait := func(ticks tick) {
		for range ticks {
			n.now++
			n.tickRecentWrites()
		}
	}
	restart := func() {
		n = &node{disk: d}
		n.loadRecentWrites()
	}
	expect := func(key string, isRefused bool) {
		t.Helper()
		err := n.rawWrites.Begin(resend.Describe(deletionOf([]byte(key))), nil, nil, 0)
		if (err != nil) != isRefused {
			t.Errorf("a deletion of %s got the error %v", key, err)
		}
	}
	for _, key := range []string{"a", "b", "c"} {
		wait(recordTicks - 1)
		n.recordWrite(mvcc.Result{Request: deletionOf([]byte(key))})
	}
	restart()
	expect("a", false)
	expect("b", true)
	expect("c", true)
	wait(2 * recordTicks)
	restart()
	if n.recent != (recentWrites{}) || d.err != nil {
		t.Errorf("records are left: %+v, %v", n.recent, d.err)
	}

	for i := range 2*maxPeriodRecords + 1 {
		n.storeRecord(timedRecord{fmt.Append(nil, i), 1})
		if i%1000 == 0 {
			d.fail(d.commit())
		}
	}
	restart()
	if got := n.recent.stored + n.recent.storedBefore; got != maxPeriodRecords+1 {
		t.Errorf("%d records are left of a flood", got)
	}
}

func TestACopyBringsOnlyRecordsOfItsRange(t *testing.T) {
	long := func(last string) []byte { return append(bytes.Repeat([]byte("m"), 100), last...) }
	of := &metapb.Region{StartKey: []byte("c\x00"), EndKey: long("b")}
	for key, isTaken := range map[string]bool{
		"c": false, "c\x00": true, "d": true, string(long("a")): true, "n": false,
	} {
		r := resend.Describe(deletionOf([]byte(key))).Records()[0]
		chunk := append(appendNumbers(nil, new(uint64(1)), new(uint64(len(r)))), r...)
		if _, err := decodeRecords(nil, chunk, of); (err == nil) != isTaken {
			t.Errorf("the record of %q got the error %v", key, err)
		}
		if _, err := decodeRecords(nil, chunk[:len(chunk)-1], of); err == nil {
			t.Errorf("a part of the record of %q was taken", key)
		}
		if _, err := decodeRecords(make([]timedRecord, maxCopiedRecords), chunk, of); err == nil {
			t.Error("a record beyond the limit was taken")
		}
	}
}
