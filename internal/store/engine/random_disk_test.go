package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// takeRandomStep writes, removes or installs some keys, and waits for no flush or compaction.
func (l *diskLife) takeRandomStep(random *rand.Rand) {
	letter := func(i int) string { return string(rune('b' + i)) }
	someRange := func() rangedesc.Descriptor {
		first := random.IntN(8)
		return rangeOf(letter(first), letter(first+1+random.IntN(3)))
	}
	switch random.IntN(8) {
	case 0:
		l.write(letter(random.IntN(8)), 900, 1)
	case 1:
		l.write(letter(random.IntN(8)), 3, 40<<10)
	case 2:
		// Pebble keeps a batch of over half a memtable in a way of its own.
		large := Key(KeyLog, 1, 1)
		l.d.Set(large, make([]byte, 5<<20))
		l.commit(random.IntN(2) == 0)
	case 3:
		l.remove(someRange())
		l.write(letter(random.IntN(8)), 2, 10)
	case 4, 5:
		// What the span holds is leftovers, which go before the copy comes.
		s := someRange()
		maps.DeleteFunc(l.model, func(key, _ string) bool { return DataSpan(s).contains(key) })
		l.install(s)
	default:
		l.install(someRange(), someRange(), someRange())
	}
}

func (l *diskLife) mustMatchModel(what string) {
	data := map[string]string{}
	all := DataSpan(rangeOf("", ""))
	labtest.Must(l.t, Scan(l.d.DB, all.Lower, all.Upper, func(key, value []byte) error {
		data[string(key)] = string(value)
		return nil
	}))
	if !maps.Equal(data, l.model) {
		l.t.Fatalf("%s: the disk has %d keys, which are not the %d that it should have",
			what, len(data), len(l.model))
	}
	// A lookup of one key meets range tombstones by another path than a scan does.
	for letter := 'b'; letter < 'l'; letter++ {
		for _, name := range []string{"0-0000", "2-0002", "1-0800", "-copied-4"} {
			key := DataSpan(rangeOf(string(letter)+name, "")).Lower
			var found string
			l.d.Get(key, func(value []byte) error { found = string(value); return nil })
			if found != l.model[string(key)] {
				l.t.Fatalf("%s: a lookup of %c%s disagrees with a scan", what, letter, name)
			}
		}
	}
}

// Copies, removals and large batches follow each other while Pebble and the reclaimer are still
// busy with the earlier ones. The process is killed, or the power cut, at a random operation, which
// may be part of the recovery from the last time. The life goes on with the disk that this leaves.
func TestRepeatedCrashesOfABusyDiskAreNotTakenForDamage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 1))
		fs := vfs.NewCrashableMem()
		l := newDiskLife(t, fs, func(uint64) {})
		l.close()
		for crash := range 12 {
			what := fmt.Sprintf("seed %d, crash %d", seed, crash)
			fs = l.liveUntilCrash(fs, random, what)
		}
	}
}

// liveUntilCrash returns what a crash leaves of fs, and takes the model back to that.
func (l *diskLife) liveUntilCrash(fs *vfs.MemFS, random *rand.Rand, what string) *vfs.MemFS {
	var mu sync.Mutex
	var left *vfs.MemFS
	synced := l.synced
	operations := 1 + random.IntN([]int{30, 600, 600}[random.IntN(3)])
	cut := vfs.CrashCloneCfg{
		UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(random.Uint64(), 1)),
	}
	l.afterCommit = func(link uint64) {
		mu.Lock()
		defer mu.Unlock()
		if left == nil {
			synced = link
		}
	}
	l.fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
			operations--
			if operations == 0 {
				left = fs.CrashClone(cut)
			}
		}
		return nil
	}))
	hasCrashed := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return left != nil
	}
	l.open()
	l.mustMatchModel(what)
	for !hasCrashed() {
		l.takeRandomStep(random)
		l.mustMatchModel(what)
	}
	l.close()

	// This reads a copy, so that the next start still has to recover.
	link, err := l.readBack(left.CrashClone(vfs.CrashCloneCfg{}), what)
	if err != nil || link < synced {
		l.t.Fatalf("%s: the disk has batch %d, and %d was synced (%v)", what, link, synced, err)
	}
	l.model = maps.Clone(l.states[link])
	l.synced = link
	return left
}

// The disk fills up at each operation of a copy in turn. The copy fails, or else the node stops,
// but the disk is never left with a part of the copy.
func TestAFullDiskLeavesNoPartOfACopy(t *testing.T) {
	t.Parallel()
	errFull := errors.New("no space left on device")
	for room, isInstalled := 0, false; !isInstalled; room++ {
		fs := vfs.NewMem()
		var mu sync.Mutex
		left := -1
		l := newDiskLife(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			// If a log or the MANIFEST cannot be written the process exits, which is a crash.
			isCopy := strings.Contains(op.Path, incomingDir)
			takesRoom := op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpRemove
			if !isCopy || !takesRoom || left < 0 {
				return nil
			}
			if left == 0 {
				return errFull
			}
			left--
			return nil
		})), func(uint64) {})
		l.write("c", 1000, 10)
		s := rangeOf("c", "c1")
		staged := l.d.Stage(s, true)
		l.d.PrepareFor(staged)
		l.commit(true)
		mu.Lock()
		left = room
		mu.Unlock()
		before := l.d.lastLink
		old := rangeOf("c", "d")
		maps.DeleteFunc(l.model, func(key, _ string) bool { return DataSpan(old).contains(key) })
		var err error
		for i := 0; i < 5 && err == nil; i++ {
			key, value := l.row(fmt.Sprint("c-copied-", i), ChunkBytes/3)
			err = errors.Join(staged.Batch.Set(key, value, nil), staged.Spill())
		}
		if err == nil {
			err = staged.FinishTable()
		}
		if err == nil {
			l.states[before+1] = l.model
			l.d.DeleteData(old)
			l.d.Put(staged)
			err = l.d.Commit()
		}
		isInstalled = err == nil
		staged.Discard()
		if names, _ := fs.List(l.d.Incoming); len(names) > 0 {
			t.Errorf("a copy that failed with %v has left %v", err, names)
		}
		l.close()
		what := fmt.Sprintf("with room for %d operations", room)
		if link, err := l.readBack(fs, what); err != nil || (link > before) != isInstalled {
			t.Fatalf("%s the disk has batch %d, and had %d (%v)", what, link, before, err)
		}
	}
}
