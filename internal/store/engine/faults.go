package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/logqueue"
)

// A node whose disk half works would go on answering its peers, so nothing would replace it. But
// most failures never reach its loop: Pebble repeats a failed flush or compaction without end, and
// a failed read only fails one client's request, or one try at a copy. So all of them are caught
// here, under Pebble, and end the process. The cluster knows how to do without a dead node.
//
// A supervisor then starts the node again, and a start reads no data. So a table that could not be
// read leaves a note, and the next start reads all of that table. If it can, the error has passed.
// If not, the node stays down, and its replicas are made again elsewhere.

// suspectSuffix follows a table's name in that of its note. The note is empty, so that it needs no
// space.
const suspectSuffix = ".suspect"

// Exit ends the process, and says why. Asking the loop to stop would not do, since it may be
// waiting for the very flush that fails.
type Exit func(why error)

// ExitProcess is the Exit of a node that is not simulated.
func ExitProcess(why error) {
	slog.Error("stopped, because the disk has failed", "why", why)
	logqueue.Stderr.FlushBeforeExit()
	os.Exit(1)
}

// exitOnFaults makes every failure of the disk that Pebble meets end the process.
func exitOnFaults(options *pebble.Options, exit Exit) {
	fs := options.FS
	suspect := func(table string, why error) {
		why = fmt.Errorf("cannot read %s: %w", table, why)
		exit(errors.Join(why, noteSuspect(fs, table)))
	}
	options.FS = &tableReadsFS{newLogsFS{fs, exit}, suspect}
	options.Logger = pebbleLogger{exit}
	warnings := rate.Sometimes{Interval: time.Minute}
	options.EventListener.BackgroundError = func(err error) {
		if lacksDescriptors(err) {
			warnings.Do(func() { slog.Warn("raise the limit on open files", "why", err.Error()) })
			return
		}
		exit(fmt.Errorf("the database cannot flush or compact its tables (%w): "+
			"free some space on the disk, or replace it", err))
	}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		suspect(info.Path, info.Details)
	}
}

// lacksDescriptors is no fault of the disk, and callers can cause it. So it ends no process,
// unless it keeps Pebble from making its next log.
func lacksDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func noteSuspect(fs vfs.FS, table string) error {
	note, err := fs.Create(table+suspectSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(note.Close(), syncDir(fs, fs.PathDir(table)))
}

// checkSuspectTables reads every block of the tables that have a note, and are still in use.
func (d *Disk) checkSuspectTables(dir string, names []string) {
	listed := d.listedTables()
	for _, name := range names {
		table, isNote := strings.CutSuffix(name, suspectSuffix)
		if !isNote || !listed[table] {
			continue
		}
		reader, err := d.openTable(d.options.FS.PathJoin(dir, table))
		if err == nil {
			err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
		}
		if err != nil {
			d.Fail(fmt.Errorf("%s still cannot be read: %w; if some range has no majority without "+
				"this node, delete %s, and the node runs until it next reads that block",
				table, err, name))
		}
	}
}

// forgetSuspects is for a directory that has passed its check. A note that stays costs only time.
func forgetSuspects(fs vfs.FS, dir string) {
	names, _ := fs.List(dir)
	for _, name := range names {
		if strings.HasSuffix(name, suspectSuffix) {
			_ = fs.Remove(fs.PathJoin(dir, name))
		}
	}
}

// newLogsFS ends the process if a write-ahead log cannot be made. Pebble reports that to nobody: it
// panics amid a commit, in a way that hides the error.
type newLogsFS struct {
	vfs.FS
	exit Exit
}

func (fs newLogsFS) Create(name string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, kind)
	fs.check(name, err)
	return file, err
}

func (fs newLogsFS) ReuseForWrite(from, to string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(from, to, kind)
	fs.check(to, err)
	return file, err
}

func (fs newLogsFS) check(name string, err error) {
	if err == nil || !strings.HasSuffix(name, ".log") {
		return
	}
	remedy := "free some space and inodes on the disk, or replace it"
	if lacksDescriptors(err) {
		remedy = "raise the limit on open files"
	}
	fs.exit(fmt.Errorf("the database cannot make its next log (%w): %s", err, remedy))
}

// tableReadsFS tells of each table that cannot be opened or read.
type tableReadsFS struct {
	vfs.FS
	suspect func(table string, why error)
}

func (fs *tableReadsFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if !isTable(name) || lacksDescriptors(err) {
		return file, err
	}
	if err != nil {
		fs.suspect(name, err)
		return nil, err
	}
	return &tableFile{file, name, fs}, nil
}

// GetDiskUsage gives the one error that Pebble does not report as a fault. The figure is only a
// hint, and some file systems have none.
func (fs *tableReadsFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if err != nil {
		return usage, vfs.ErrUnsupported
	}
	return usage, nil
}

type tableFile struct {
	vfs.File
	name string
	fs   *tableReadsFS
}

func (f *tableFile) ReadAt(to []byte, offset int64) (int, error) {
	read, err := f.File.ReadAt(to, offset)
	if read < len(to) {
		f.fs.suspect(f.name, err)
	}
	return read, err
}

type pebbleLogger struct{ exit Exit }

func (pebbleLogger) Infof(string, ...any) {}

func (pebbleLogger) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf follows a failed write, after which nobody can say what the disk holds.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	why := errors.New("pebble: " + fmt.Sprintf(format, args...))
	l.exit(why)
	panic(why) // Pebble must not go on.
}
