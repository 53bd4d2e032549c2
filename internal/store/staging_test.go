package store

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/wire"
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
	d, err := openDisk(vfs.Default, t.TempDir())
	labtest.Must(t, err)
	defer d.close()
	staged := d.stage(rangeOf("c", "d"), false)
	defer staged.discard()
	before := liveHeapBytes()
	for i := 0; staged.bytes() < 128<<20; i++ {
		key := dataSpan(rangeOf(longName(i), "")).lower
		labtest.Must(t, errors.Join(staged.batch.Set(key, nil, nil), staged.spill()))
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
			l.d.set(l.row(longName(i), 1))
		}
		l.write("b", 2, 10)
		l.write("d", 2, 10)
		copied := rangeOf("c", "d")
		staged := l.d.stage(copied, replaces)
		l.d.prepareFor(staged)
		l.commit(false)
		l.remove(copied)
		for i := 1; i < names; i += 2 {
			key, value := l.row(longName(i), 1)
			labtest.Must(t, errors.Join(staged.batch.Set(key, value, nil), staged.spill()))
		}
		labtest.Must(t, staged.finishTable())
		l.d.put(staged)
		l.commit(false)
		staged.discard()
		found := map[string]string{}
		all := dataSpan(rangeOf("", ""))
		labtest.Must(t, scan(l.d.db, all.lower, all.upper, func(key, value []byte) error {
			found[string(key)] = string(value)
			return nil
		}))
		if len(staged.files) < 3 || !maps.Equal(found, l.model) {
			t.Errorf("after a copy of %d tables the disk has %d rows, and should have %d",
				len(staged.files), len(found), len(l.model))
		}
		l.close()
	}
}

func TestACopyWhoseTablesWouldOverlapIsRefusedAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	l := newDiskLife(t, vfs.NewMem(), func(uint64) {})
	defer l.close()
	staged := l.d.stage(rangeOf("c", "d"), false)
	add := func(name string) error {
		key, value := l.row(name, chunkBytes)
		return errors.Join(staged.batch.Set(key, value, nil), staged.spill())
	}
	for _, name := range []string{"c1", "c3"} {
		labtest.Must(t, add(name))
		staged.tableKeyBytes = maxTableKeyBytes
	}
	if add("c2") == nil {
		t.Error("a table begins below the end of the one before")
	}
	staged.discard()
	if left, _ := l.fs.List(l.d.incoming); len(left) > 0 {
		t.Errorf("the copy has left %v", left)
	}
}

func TestACopyMayHaveTheLongestKeyOfAClientAndNoHugeOne(t *testing.T) {
	t.Parallel()
	all := dataSpan(rangeOf("", ""))
	receive := func(key, value []byte) error {
		var charge uint64
		keySize := uint64(len(key))
		valueSize := uint64(len(value))
		chunk := slices.Concat(wire.AppendNumbers(nil, &charge, &keySize, &valueSize), key, value)
		_, err := stageChunk(chunk, all.lower, all.upper, new(pebble.Batch))
		return err
	}
	for _, size := range []int{mvcc.MaxKeyBytes, 1 << 20} {
		written := new(pebble.Batch)
		labtest.Must(t, mvcc.Seed(written, keycodec.Encode(make([]byte, size)), []byte("v")))
		pairs := written.Reader()
		_, key, value, _, _ := pairs.Next()
		if err := receive(key, value); (err == nil) != (size == mvcc.MaxKeyBytes) {
			t.Errorf("a key of %d bytes: %v", size, err)
		}
	}
}

// The disk has room for one copy's chunks beside its reserve, and does not show them yet.
func TestTwoCopiesDoNotCountOnTheSameRoom(t *testing.T) {
	t.Parallel()
	const size = 4 * chunkBytes
	d, err := openDisk(&shrinkingDisk{FS: vfs.NewMem(), freeBytes: minFreeBytes + 4*size}, "disk")
	labtest.Must(t, err)
	defer d.close()
	begin := func(id uint64) (*staging, error) {
		of := rangeOf("c", "d")
		of.Region.Id = id
		staged := d.stage(of, false)
		err := staged.batch.Set(staged.span.lower, make([]byte, size), nil)
		return staged, errors.Join(err, staged.spill())
	}
	first, err := begin(1)
	labtest.Must(t, err)
	second, err := begin(2)
	if !errors.Is(err, errNoSpace) {
		t.Error("the second copy is not refused: ", err)
	}
	first.discard()
	second.discard()
	third, err := begin(3)
	if err != nil {
		t.Error("copies that have ended still hold room: ", err)
	}
	third.discard()
}
