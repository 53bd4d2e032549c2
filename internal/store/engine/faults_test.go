package engine

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
)

// faultyDisk has a database of one table.
type faultyDisk struct {
	*Disk
	t  *testing.T
	fs *vfs.MemFS
	// middle is a value in the middle of that table.
	middle []byte
	// fault, unless it is nil, decides the outcome of each operation on a table.
	fault atomic.Pointer[errorfs.InjectorFunc]
	// exits has the first reason for which the process was to end.
	exits chan error
}

func newFaultyDisk(t *testing.T) *faultyDisk {
	d := &faultyDisk{t: t, fs: vfs.NewMem(), exits: make(chan error, 1)}
	labtest.Must(t, d.restart())
	t.Cleanup(d.stop)
	for i := range uint64(100) {
		value := make([]byte, 8<<10)
		rand.Read(value)
		d.Set(Key('d', i), value)
		if i == 50 {
			d.middle = value
		}
	}
	d.MustSync = true
	labtest.Must(t, errors.Join(d.Commit(), d.DB.Flush(), d.restart()))
	return d
}

func (d *faultyDisk) stop() {
	if d.Disk != nil {
		labtest.Must(d.t, d.Close())
	}
	d.Disk = nil
}

func (d *faultyDisk) restart() (err error) {
	d.stop()
	fs := errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := d.fault.Load(); fault != nil && isTable(op.Path) {
			return (*fault)(op)
		}
		return nil
	}))
	d.Disk, err = OpenIf(fs, currentDir, acceptAny, func(why error) {
		select {
		case d.exits <- why:
		default: // The process has ended already.
		}
	})
	return err
}

func (d *faultyDisk) fail(fault errorfs.InjectorFunc) { d.fault.Store(&fault) }

// path names the last file whose name begins or ends with this part.
func (d *faultyDisk) path(part string) string {
	names, err := d.fs.List(currentDir)
	labtest.Must(d.t, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, part) && !strings.HasSuffix(name, part)
	})
	return d.fs.PathJoin(currentDir, slices.Max(names))
}

// expectExitAtScan reads all data, as a copy does, and drops the error.
func (d *faultyDisk) expectExitAtScan() {
	_ = Scan(d.DB, Key('d'), Key('e'), func(_, _ []byte) error { return nil })
	if len(d.exits) == 0 {
		d.t.Fatal("the node goes on after a failed read")
	}
}

func (d *faultyDisk) expectRefusedStarts() {
	for range 2 {
		err := d.restart()
		if err == nil || !strings.Contains(err.Error(), "still cannot be read") {
			d.t.Fatalf("a start on the damaged table has ended with %v", err)
		}
	}
}

func TestABadBlockIsRememberedUntilItsNoteIsDeleted(t *testing.T) {
	d := newFaultyDisk(t)
	d.stop()
	table, err := d.fs.OpenReadWrite(d.path(".sst"), vfs.WriteCategoryUnspecified)
	labtest.Must(t, err)
	content, err := io.ReadAll(table)
	labtest.Must(t, err)
	_, err = table.WriteAt([]byte{^d.middle[0]}, int64(bytes.Index(content, d.middle[:32])))
	labtest.Must(t, errors.Join(err, table.Close(), d.restart()))

	d.expectExitAtScan()
	d.expectRefusedStarts()
	labtest.Must(t, errors.Join(d.fs.Remove(d.path(suspectSuffix)), d.restart()))
}

func TestAReadErrorKeepsANodeDownOnlyWhileItLasts(t *testing.T) {
	const badSector = 400 << 10
	d := newFaultyDisk(t)
	d.fail(func(op errorfs.Op) error {
		isNear := badSector <= op.Offset && op.Offset < badSector+(32<<10)
		if op.Kind == errorfs.OpFileReadAt && isNear {
			return syscall.EIO
		}
		return nil
	})
	d.expectExitAtScan()
	d.expectRefusedStarts()
	note := d.path(suspectSuffix)
	d.fault.Store(nil)
	labtest.Must(t, d.restart())
	if _, err := d.fs.Stat(note); err == nil {
		t.Error("the table is still a suspect")
	}
}

func TestAFlushThatFindsTheDiskFullEndsTheProcess(t *testing.T) {
	for failure, isFatal := range map[error]bool{syscall.ENOSPC: true, syscall.EMFILE: false} {
		d := newFaultyDisk(t)
		d.fail(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpCreate {
				return nil
			}
			d.fault.Store(nil) // Nothing ends this process, so the next try must succeed.
			return failure
		})
		d.Set(Key('d'), nil)
		labtest.Must(t, errors.Join(d.Commit(), d.DB.Flush()))
		if hasEnded := len(d.exits) > 0; hasEnded != isFatal {
			t.Errorf("after %q, the process has ended: %t", failure, hasEnded)
		}
	}
}

// Pebble itself would panic, beyond any recovery. So this asks its file system as it does.
func TestALogThatCannotBeMadeEndsTheProcessWithItsReason(t *testing.T) {
	var exits []error
	options := &pebble.Options{EventListener: new(pebble.EventListener)}
	options.FS = errorfs.Wrap(vfs.NewMem(),
		errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.ENOSPC }))
	exitOnFaults(options, func(why error) { exits = append(exits, why) })
	_, _ = options.FS.Create("000007.log", vfs.WriteCategoryUnspecified)
	_, _ = options.FS.ReuseForWrite("000005.log", "000008.log", vfs.WriteCategoryUnspecified)
	_, _ = options.FS.Create("incoming/copy.sst", vfs.WriteCategoryUnspecified)
	if len(exits) != 2 || !errors.Is(exits[0], syscall.ENOSPC) {
		t.Errorf("two logs and a copy could not be made, and the exits are %v", exits)
	}
}

func TestADeletedFileIsMissed(t *testing.T) {
	for _, part := range []string{".sst", "MANIFEST-", "marker.manifest", "marker.format"} {
		for _, isNew := range []bool{false, true} {
			d := newFaultyDisk(t)
			if isNew {
				d.Set(Key('d', 1), nil)
				labtest.Must(t, errors.Join(d.Commit(), d.DB.Flush()))
				labtest.Must(t, d.DB.Compact(t.Context(), Key(0), Key(0xff), false))
			}
			labtest.Must(t, d.files.check()) // What Pebble itself deletes is not missed.
			labtest.Must(t, d.fs.Remove(d.path(part)))
			if err := d.files.check(); !errors.Is(err, machine.ErrFileGone) {
				t.Errorf("without its %s, the check has ended with %v", part, err)
			}
		}
	}
}
