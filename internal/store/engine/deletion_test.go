package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// An outgoing copy of any range holds a snapshot of the whole disk, for which the reclaimer's
// compaction must keep the data. Pebble has to drop that by itself once the snapshot is closed.
func TestSpaceThatASnapshotHeldComesBackToo(t *testing.T) {
	t.Parallel()
	for _, byOneTombstone := range []bool{true, false} {
		l := newDiskLife(t, vfs.NewMem(), func(uint64) {})
		l.write("c", 20_000, 100)
		labtest.Must(t, l.d.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		before := StoredBytes(l.d.DB, nil, nil)
		snapshot := l.d.DB.NewSnapshot()
		gone := rangeOf("c", "d")
		if byOneTombstone {
			l.remove(gone)
		} else {
			for key := range l.model {
				l.d.Delete([]byte(key))
			}
		}
		l.commit(true)
		l.d.reclaimer.add(l.d.DB, DataSpan(gone), func() {})
		l.d.reclaimer.running.Wait()
		labtest.Must(t, snapshot.Close())
		labtest.Await(t, func() error {
			if now := StoredBytes(l.d.DB, nil, nil); now > before/10 {
				return fmt.Errorf("%d of %d bytes are still stored", now, before)
			}
			return nil
		})
		l.close()
	}
}

// This counts what the two tests above show at full size.
func TestRemovalAddsLittleToTheBatchAndSparesLaterWrites(t *testing.T) {
	t.Parallel()
	for _, rows := range []int{10, 20_000} {
		for _, isFlushed := range []bool{false, true} {
			l := newDiskLife(t, vfs.NewMem(), func(uint64) {})
			l.write("b", 2, 10)
			l.write("c", rows, 100)
			l.write("d", 2, 10)
			for index := range uint64(rows) + 2 {
				l.d.Set(Key(KeyLog, 7, index), nil)
			}
			l.commit(true)
			if isFlushed {
				labtest.Must(t, l.d.DB.Flush())
			}
			l.remove(rangeOf("c", "d"))
			l.d.DeleteEntries(7, 0, uint64(rows))
			if size := l.d.Batch.Len(); size > 2*maxDeletedKeyBytes {
				t.Errorf("removing %d rows has put %d bytes in the batch", 3*rows, size)
			}
			// A new replica of the same keys arrives in the same iteration.
			l.write("c", 2, 10)
			entries := 0
			l.d.Each(KeyLog, func(uint64, []byte) error { entries++; return nil })
			if entries != 2 {
				t.Errorf("%d entries are left, and not only the first and the last", entries)
			}
			l.close()
			_, err := l.readBack(l.fs, fmt.Sprint("after removing ", rows, " rows"))
			labtest.Must(t, err)
		}
	}
}

// A read or an outgoing copy may still be using a snapshot from before the replica was replaced.
func TestASnapshotOutlastsTheReplacementOfItsReplica(t *testing.T) {
	t.Parallel()
	l := newDiskLife(t, vfs.NewMem(), func(uint64) {})
	defer l.close()
	l.write("c", 2000, 100)
	labtest.Must(t, l.d.DB.Flush())
	snapshot := l.d.DB.NewSnapshot()
	defer snapshot.Close()
	old := rangeOf("c", "d")
	l.install(rangeOf("c", "c1"), old)
	labtest.Must(t, l.d.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	rows := 0
	keys := DataSpan(old)
	labtest.Must(t, Scan(snapshot, keys.Lower, keys.Upper, func(_, _ []byte) error {
		rows++
		return nil
	}))
	if rows != 3*2000 {
		t.Errorf("the snapshot has %d rows left", rows)
	}
}

func TestAnIdleDiskGivesBackTheSpaceOfARemovedReplica(t *testing.T) {
	t.Parallel()
	l := newDiskLife(t, vfs.NewMem(), func(uint64) {})
	defer l.close()
	l.write("c", 50_000, 100)
	labtest.Must(t, l.d.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	before := StoredBytes(l.d.DB, nil, nil)
	l.remove(rangeOf("c", "d"))
	l.commit(true)
	labtest.Await(t, func() error {
		if now := StoredBytes(l.d.DB, nil, nil); now > before/10 {
			return fmt.Errorf("%d of %d bytes are still stored", now, before)
		}
		return nil
	})
}
