package engine

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// longName gives names that differ only at their ends, so that an index cannot shorten them.
func longName(i int) string { return fmt.Sprintf("c%s%06d", strings.Repeat("-", 4000), i) }

func liveHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// This test is not parallel, since it measures the whole process.
func TestACopyOfLongKeysIsNotKeptInMemory(t *testing.T) {
	d, err := Open(vfs.Default, t.TempDir())
	labtest.Must(t, err)
	defer d.Close()
	staged := d.Stage(rangeOf("c", "d"), false)
	defer staged.Discard()
	before := liveHeapBytes()
	for i := 0; staged.Bytes() < 128<<20; i++ {
		key := DataSpan(rangeOf(longName(i), "")).Lower
		labtest.Must(t, errors.Join(staged.Batch.Set(key, nil, nil), staged.Spill()))
	}
	if grown := liveHeapBytes() - before; grown > 48<<20 {
		t.Errorf("%d MiB of an unfinished copy of 128 MiB are in memory", grown>>20)
	}
}

// The old replica has a key before, between and after all those of the copy.
func TestACopyOfSeveralTablesReplacesAllOfItsSpan(t *testing.T) {
	t.Parallel()
	for _, replaces := range []bool{false, true} {
		l := newDiskLife(t, vfs.NewMem(), func(uint64) {})
		const names = 8001
		for i := 0; i < names; i += 2 {
			l.d.Set(l.row(longName(i), 1))
		}
		l.write("b", 2, 10)
		l.write("d", 2, 10)
		copied := rangeOf("c", "d")
		staged := l.d.Stage(copied, replaces)
		l.d.PrepareFor(staged)
		l.commit(false)
		l.remove(copied)
		for i := 1; i < names; i += 2 {
			key, value := l.row(longName(i), 1)
			labtest.Must(t, errors.Join(staged.Batch.Set(key, value, nil), staged.Spill()))
		}
		labtest.Must(t, staged.FinishTable())
		l.d.Put(staged)
		l.commit(false)
		staged.Discard()
		found := map[string]string{}
		all := DataSpan(rangeOf("", ""))
		labtest.Must(t, Scan(l.d.DB, all.Lower, all.Upper, func(key, value []byte) error {
			found[string(key)] = string(value)
			return nil
		}))
		if len(staged.Files) < 3 || !maps.Equal(found, l.model) {
			t.Errorf("after a copy of %d tables the disk has %d rows, and should have %d",
				len(staged.Files), len(found), len(l.model))
		}
		l.close()
	}
}

func TestACopyWhoseTablesWouldOverlapIsRefusedAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	l := newDiskLife(t, vfs.NewMem(), func(uint64) {})
	defer l.close()
	staged := l.d.Stage(rangeOf("c", "d"), false)
	add := func(name string) error {
		key, value := l.row(name, ChunkBytes)
		return errors.Join(staged.Batch.Set(key, value, nil), staged.Spill())
	}
	for _, name := range []string{"c1", "c3"} {
		labtest.Must(t, add(name))
		staged.tableKeyBytes = maxTableKeyBytes
	}
	if add("c2") == nil {
		t.Error("a table begins below the end of the one before")
	}
	staged.Discard()
	if left, _ := l.fs.List(l.d.Incoming); len(left) > 0 {
		t.Errorf("the copy has left %v", left)
	}
}

// The disk has room for one copy's chunks beside its reserve, and does not show them yet.
func TestTwoCopiesDoNotCountOnTheSameRoom(t *testing.T) {
	t.Parallel()
	const size = 4 * ChunkBytes
	d, err := Open(&shrinkingDisk{FS: vfs.NewMem(), freeBytes: MinFreeBytes + 4*size}, "disk")
	labtest.Must(t, err)
	defer d.Close()
	begin := func(id uint64) (*Staging, error) {
		of := rangeOf("c", "d")
		of.Region.Id = id
		staged := d.Stage(of, false)
		err := staged.Batch.Set(staged.span.Lower, make([]byte, size), nil)
		return staged, errors.Join(err, staged.Spill())
	}
	first, err := begin(1)
	labtest.Must(t, err)
	second, err := begin(2)
	if !errors.Is(err, ErrNoSpace) {
		t.Error("the second copy is not refused: ", err)
	}
	first.Discard()
	second.Discard()
	third, err := begin(3)
	if err != nil {
		t.Error("copies that have ended still hold room: ", err)
	}
	third.Discard()
}
