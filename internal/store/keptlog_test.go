package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/engine"
)

func TestALogReadsTheSameFromTheDiskAndFromMemory(t *testing.T) {
	const entryBytes = 1 << 20
	d, err := engine.Open(vfs.NewMem(), "disk")
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	n := &node{disk: d}
	r := &replica{progress: progress{Base: 10, BaseTerm: 3, Applied: 16, Last: 19}}
	r.Region = &metapb.Region{Id: 7}
	termAt := func(index uint64) uint64 { return index / 3 }
	for index := r.Base + 1; index <= r.Last; index++ {
		data := make([]byte, entryBytes)
		d.SaveEntry(r.id(), &raftpb.Entry{Index: &index, Term: new(termAt(index)), Data: data})
	}
	l, loadedBytes, err := n.openLog(r)
	if err != nil || loadedBytes/entryBytes != 3 {
		t.Fatalf("%d bytes are loaded for 3 unapplied entries: %v", loadedBytes, err)
	}
	for _, base := range []uint64{10, 13, 16, 18} {
		freed, err := l.trim(base)
		loadedBytes -= freed
		if left := (l.keptBytes + loadedBytes) / entryBytes; err != nil || left != int(19-base) {
			t.Fatalf("%d entries are counted after %d: %v", left, base, err)
		}
		_, termErr := l.Term(base - 1)
		_, err = l.Entries(base, base+1, entryBytes)
		if !errors.Is(err, raft.ErrCompacted) || !errors.Is(termErr, raft.ErrCompacted) {
			t.Errorf("what was trimmed up to %d is still there: %v, %v", base, err, termErr)
		}
		for index := base; index <= r.Last; index++ {
			if term, err := l.Term(index); err != nil || term != termAt(index) {
				t.Errorf("entry %d has term %d: %v", index, term, err)
			}
			entries, err := l.Entries(index, r.Last+1, entryBytes)
			if index > base && (len(entries) != 1 || entries[0].GetIndex() != index) {
				t.Errorf("entry %d is read as %d entries: %v", index, len(entries), err)
			}
		}
	}

	l, _, _ = n.openLog(r)
	n.logReads.bytes = maxLogReadBytes
	if _, err := l.Entries(11, 12, entryBytes); err == nil {
		t.Error("one tick reads without a bound")
	}
	n.now++
	if _, err := l.Entries(11, 12, entryBytes); err != nil {
		t.Error("the next tick reads nothing: ", err)
	}
}

func TestAVoterCatchesUpFromALogThatWasKeptOnTheDisk(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const mebibytes = 6
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	away := c.hostOf(3)
	away.stop()
	c.putMebibytes(key, mebibytes)
	var applied uint64
	c.await("the range quiesces", func() (isQuiesced bool) {
		c.hostOf(c.routeTo(key).leader).inspect(func(n *node) {
			applied = n.replicaAt(key).Applied
			isQuiesced = n.replicaAt(key).group == nil
		})
		return isQuiesced
	})
	away.start()
	c.await("node 3 catches up", func() bool {
		return away.count(func(r *replica) bool { return r.Applied >= applied }) > 0
	})
	if copied := away.running.Load().Counts.CopiedInBytes.Load(); copied > 0 {
		t.Errorf("it was sent a copy of %d bytes", copied)
	}
}
