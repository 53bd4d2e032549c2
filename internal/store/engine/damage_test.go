package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

const currentDir = "current"

// diskLife takes a disk through all the ways in which it is written, and remembers what it should
// hold after each batch.
type diskLife struct {
	t  *testing.T
	fs vfs.FS
	d  *Disk
	// model is the present data. states has the data after each batch, by its link.
	model  map[string]string
	states map[uint64]map[string]string
	// afterCommit is given the link of the latest synced batch.
	afterCommit func(synced uint64)
	synced      uint64
	// hasBadTable tells readBack that a table may be damaged.
	hasBadTable bool
}

func newDiskLife(t *testing.T, fs vfs.FS, afterCommit func(synced uint64)) *diskLife {
	l := &diskLife{
		t: t, fs: fs, afterCommit: afterCommit,
		model: map[string]string{}, states: map[uint64]map[string]string{0: {}},
	}
	l.open()
	l.d.Set(Key(KeyIdentity), []byte("{}"))
	l.commit(true)
	return l
}

func (l *diskLife) open() {
	d, err := Open(l.fs, currentDir)
	labtest.Must(l.t, err)
	l.d = d
}

func (l *diskLife) close() { labtest.Must(l.t, l.d.Close()) }

func (l *diskLife) commit(sync bool) {
	l.d.MustSync = l.d.MustSync || sync
	link := l.d.lastLink + 1
	l.states[link] = maps.Clone(l.model)
	if l.d.MustSync {
		l.synced = link
	}
	labtest.Must(l.t, l.d.Commit())
	l.afterCommit(l.synced)
}

// rangeOf describes a range of the keys that begin with one of the letters from start up to end.
func rangeOf(start, end string) rangedesc.Descriptor {
	return rangedesc.Descriptor{
		Region: &metapb.Region{Id: 1, StartKey: []byte(start), EndKey: []byte(end)},
	}
}

// row returns a pair that no other batch writes alike, and adds it to the model.
func (l *diskLife) row(name string, valueBytes int) (key, value []byte) {
	key = DataSpan(rangeOf(name, "")).Lower
	value = fmt.Appendf(nil, "%*d", valueBytes, l.d.lastLink)
	l.model[string(key)] = string(value)
	return key, value
}

// write makes three batches, of which the last is not synced.
func (l *diskLife) write(prefix string, rows, valueBytes int) {
	for batch := range 3 {
		for i := range rows {
			l.d.Set(l.row(fmt.Sprintf("%s%d-%04d", prefix, batch, i), valueBytes))
		}
		l.commit(batch < 2)
	}
}

func (l *diskLife) remove(s rangedesc.Descriptor) {
	l.d.DeleteData(s)
	maps.DeleteFunc(l.model, func(key, _ string) bool { return DataSpan(s).contains(key) })
}

// install does what node.install does with a large copy, whose replica had the old keys.
func (l *diskLife) install(s rangedesc.Descriptor, old ...rangedesc.Descriptor) {
	staged := l.d.Stage(s, len(old) > 0)
	defer staged.Discard()
	l.d.PrepareFor(staged)
	l.commit(false)
	for _, gone := range append(old, s) {
		l.remove(gone)
	}
	for i := range 5 {
		key, value := l.row(fmt.Sprint(string(s.Region.StartKey), "-copied-", i), ChunkBytes/3)
		labtest.Must(l.t, errors.Join(staged.Batch.Set(key, value, nil), staged.Spill()))
	}
	labtest.Must(l.t, staged.FinishTable())
	l.d.Put(staged)
	// These stand for the replica's records, which are outside the span as well.
	l.d.Set(l.row("a", 1))
	l.d.Set(l.row("z", 1))
	l.commit(false)
	if left, err := l.fs.List(l.d.Incoming); err != nil || len(left) > 0 {
		l.t.Errorf("a copy has left the files %v (%v)", left, err)
	}
	l.write("y", 1, 1) // A replica that has been installed goes on to vote and acknowledge.
}

// live takes the steps of the life, and then closes the disk.
func (l *diskLife) live(afterStep func(name string)) {
	for _, step := range []struct {
		name string
		take func()
	}{
		{"first writes", func() { l.write("b", 2, 10) }},
		{"a restart", func() { l.close(); l.open() }},
		{"writes after a restart", func() { l.write("b", 2, 10) }},
		{"several logs", func() { l.write("c", 2, 100<<10); l.write("e", 2, 10) }},
		{"a flush", func() { labtest.Must(l.t, l.d.DB.Flush()) }},
		{"many keys", func() { l.write("d", 1000, 1); l.write("f", 1000, 1) }},
		{"a new replica", func() { l.install(rangeOf("g", "h")) }},
		{"a replaced replica", func() { l.install(rangeOf("c", "d1"), rangeOf("b", "f1")) }},
		{"a removal", func() { l.remove(rangeOf("f", "h")); l.write("f", 2, 10) }},
		{"another restart", func() { l.close(); l.open(); l.write("c", 2, 10) }},
		{"a compaction", func() {
			labtest.Must(l.t, l.d.DB.Compact(l.t.Context(), []byte{0}, []byte{0xff}, false))
			l.write("b", 2, 10)
		}},
	} {
		step.take()
		l.d.reclaimer.running.Wait()
		afterStep(step.name)
	}
	l.close()
}

// readBack opens a directory as a node does, and returns its last link. The data must be what that
// batch left. It returns an error if the node would refuse the directory, or exit on reading it.
func (l *diskLife) readBack(fs vfs.FS, what string) (link uint64, err error) {
	options := diskOptions(fs)
	options.Logger = panickingLogger{}
	defer func() {
		if fatal := recover(); fatal != nil {
			err = fmt.Errorf("the node exits: %v", fatal)
		}
	}()
	if err := checkDirectory(options, currentDir, acceptAny); err != nil {
		return 0, err
	}
	// The node exits when it meets a bad block, maybe in the background, where this test could not
	// recover. So here the read only fails, and nothing runs in the background.
	options.ReadOnly = l.hasBadTable
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(pebble.DataCorruptionInfo) {},
	}
	options.DisableAutomaticCompactions = true
	options.DisableTableStats = true
	db, err := pebble.Open(currentDir, options)
	if err != nil {
		return 0, err
	}
	d := View(db)
	defer d.Close()
	link = slices.Max(append(d.links(), 0))
	data := map[string]string{}
	all := DataSpan(rangeOf("", ""))
	d.Fail(Scan(db, all.Lower, all.Upper, func(key, value []byte) error {
		data[string(key)] = string(value)
		return nil
	}))
	if d.Err == nil && !maps.Equal(data, l.states[link]) {
		l.t.Errorf("%s: the disk claims to end at batch %d, and has other data", what, link)
	}
	return link, d.Err
}

type panickingLogger struct{ pebbleLogger }

func (panickingLogger) Errorf(string, ...any) {}

func (panickingLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// files is the content of a database's directory, by name.
type files map[string][]byte

func readFiles(t *testing.T, fs vfs.FS) files {
	names, err := fs.List(currentDir)
	labtest.Must(t, err)
	found := files{}
	for _, name := range names {
		if name == incomingDir || name == "LOCK" {
			continue
		}
		file, err := fs.Open(fs.PathJoin(currentDir, name))
		labtest.Must(t, err)
		found[name], err = io.ReadAll(file)
		labtest.Must(t, errors.Join(err, file.Close()))
	}
	return found
}

func (f files) onDisk(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	labtest.Must(t, fs.MkdirAll(currentDir, 0o700))
	for name, content := range f {
		file, err := fs.Create(fs.PathJoin(currentDir, name), vfs.WriteCategoryUnspecified)
		labtest.Must(t, err)
		_, err = file.Write(slices.Clone(content))
		labtest.Must(t, errors.Join(err, file.Close()))
	}
	return fs
}

// damages returns directories that differ from f in one file, which is the first word of each key.
// earlier is what the directory was before.
func (f files) damages(earlier []files) map[string]files {
	damaged := map[string]files{}
	change := func(name, how string, content []byte) files {
		changed := maps.Clone(f)
		changed[name] = content
		damaged[name+" "+how] = changed
		return changed
	}
	for name, content := range f {
		delete(change(name, "is deleted", nil), name)
		size := len(content)
		for _, at := range []int{0, 8, size / 3, size / 2, size - 40, size - 10, size - 1} {
			if at < 0 || at >= size {
				continue
			}
			change(name, fmt.Sprint("is cut to ", at), content[:at])
			flipped := slices.Clone(content)
			flipped[at] ^= 1
			change(name, fmt.Sprint("has a flipped bit at ", at), flipped)
			zeroed := slices.Clone(content)
			clear(zeroed[at:min(at+512, size)])
			change(name, fmt.Sprint("has zeros at ", at), zeroed)
		}
	}
	for _, old := range earlier {
		for name, content := range old {
			if now, exists := f[name]; exists && bytes.Equal(now, content) {
				continue
			}
			change(name, fmt.Sprint("is back, with ", len(content), " bytes"), content)
			if strings.HasPrefix(name, "marker.manifest.") {
				maps.DeleteFunc(change(name, "replaces the marker", nil),
					func(other string, _ []byte) bool {
						return other != name && strings.HasPrefix(other, "marker.manifest.")
					})
			}
		}
	}
	return damaged
}

// After each step of a life, each file is damaged in each way. A directory that is refused must be
// untouched. One that opens must be complete, unless a log has lost its end. That is what a crash
// does too, so only the stamps can tell, and the disk must then be exactly as an earlier batch left
// it.
func TestNoDamagedFileGivesOldDataOrDestroysATable(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	l := newDiskLife(t, fs, func(uint64) {})
	var earlier []files
	var tried, holes int
	l.live(func(step string) {
		// The process is killed: all that it has written is kept.
		labtest.Must(t, l.d.DB.LogData(nil, pebble.Sync))
		intact := readFiles(t, fs.CrashClone(
			vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		if link, err := l.readBack(intact.onDisk(t), step); err != nil || link != l.d.lastLink {
			t.Fatalf("after %s the intact disk ends at batch %d (%v)", step, link, err)
		}
		for how, damaged := range intact.damages(earlier) {
			what := fmt.Sprintf("after %s, %s", step, how)
			onDisk := damaged.onDisk(t)
			name, _, _ := strings.Cut(how, " ")
			l.hasBadTable = isTable(name)
			link, err := l.readBack(onDisk, what)
			tried++
			if errors.Is(err, errDamaged) {
				holes++
			}
			switch {
			case err == nil && link != l.d.lastLink && !strings.HasSuffix(name, ".log"):
				t.Errorf("%s: it opens at batch %d of %d", what, link, l.d.lastLink)
			case err != nil:
				if !maps.EqualFunc(readFiles(t, onDisk), damaged, bytes.Equal) {
					t.Errorf("%s: it is changed, and then refused (%v)", what, err)
				}
			}
		}
		earlier = append(earlier, intact)
	})
	t.Logf("%d of %d damaged directories were found to lack writes", holes, tried)
	if holes == 0 {
		t.Error("no damage made a hole")
	}
}

// The power is cut before each operation of a life, and keeps none, some or all of what was not
// synced. Each such disk must open, at a whole batch, and with all that was synced.
func TestNoPowerCutIsTakenForDamageOrLeavesHalfABatch(t *testing.T) {
	t.Parallel()
	type cut struct {
		fs     *vfs.MemFS
		synced uint64
		before string
	}
	var mu sync.Mutex
	var cuts []cut
	var synced uint64
	fs := vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 1))
	cutPower := errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileWrite {
			return nil
		}
		for _, percent := range []int{0, 50, 100} {
			clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			cuts = append(cuts, cut{clone, synced, fmt.Sprint(op.Kind, " ", op.Path)})
		}
		return nil
	})
	l := newDiskLife(t, errorfs.Wrap(fs, cutPower), func(link uint64) {
		mu.Lock()
		defer mu.Unlock()
		synced = link
	})
	l.live(func(step string) {
		mu.Lock()
		taken := cuts
		cuts = nil
		mu.Unlock()
		for _, c := range taken {
			what := fmt.Sprintf("a cut in %s, before operation %s", step, c.before)
			if link, err := l.readBack(c.fs, what); err != nil || link < c.synced {
				t.Errorf("%s: it has batch %d, and %d was synced (%v)", what, link, c.synced, err)
			}
		}
	})
}

// Version 0.1.0 writes no links. Its disks must open, also after it has run between two starts of
// this version.
func TestBatchesWithoutLinksAreNotTakenForDamage(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	for range 3 {
		db, err := pebble.Open(currentDir, diskOptions(fs))
		labtest.Must(t, err)
		labtest.Must(t, errors.Join(db.Set(Key(KeyIdentity), nil, nil), db.Flush(), db.Close()))
		d, err := Open(fs, currentDir)
		labtest.Must(t, err)
		d.MustSync = true
		labtest.Must(t, errors.Join(d.Commit(), d.Close()))
	}
}

// Version 0.1.0 writes no links, so only its counts of synced batches can show a hole.
func TestAHoleAmongBatchesWithoutLinksIsFound(t *testing.T) {
	t.Parallel()
	for _, hasOldChain := range []bool{false, true} {
		fs := vfs.NewMem()
		var writes uint64
		if hasOldChain {
			l := newDiskLife(t, fs, func(uint64) {})
			writes = l.d.Writes
			l.close()
		}
		// Each start flushes the last run's log to a table, and deletes that log.
		run := func(batchesOfOwnLog int) {
			options := diskOptions(fs)
			options.DisableAutomaticCompactions = true
			db, err := pebble.Open(currentDir, options)
			labtest.Must(t, err)
			for i := range batchesOfOwnLog {
				if i > 0 { // A batch that does not fit in the memtable begins a new log.
					labtest.Must(t, db.Set(Key(KeyLog), make([]byte, 300<<10<<i), nil))
				}
				writes++
				labtest.Must(t, errors.Join(db.Set(Key(KeyIdentity), nil, nil),
					db.Set(Key(keyWrites), wire.AppendNumbers(nil, &writes), nil)))
			}
			labtest.Must(t, db.Close())
		}
		run(1)
		run(1)
		run(3)
		intact := readFiles(t, fs)
		labtest.Must(t, checkDirectory(diskOptions(fs), currentDir, acceptAny))
		var logs []string
		var manifest string
		for _, name := range slices.Sorted(maps.Keys(intact)) {
			if strings.HasSuffix(name, ".log") {
				logs = append(logs, name)
			} else if strings.HasPrefix(name, "MANIFEST") {
				manifest = name
			}
		}
		withoutLog := maps.Clone(intact)
		delete(withoutLog, logs[0])
		cutShort := maps.Clone(intact)
		cutShort[manifest] = intact[manifest][:len(intact[manifest])-1]
		for how, damaged := range map[string]files{"a log": withoutLog, "a table": cutShort} {
			err := checkDirectory(diskOptions(damaged.onDisk(t)), currentDir, acceptAny)
			if !errors.Is(err, errDamaged) {
				t.Errorf("a disk that has lost %s is not found damaged (%v)", how, err)
			}
		}
	}
}
