package engine

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's Open flushes the last run's log, which can begin a compaction, and then writes a new log
// and its options. If one of those writes fails, it frees its caches under that compaction, which
// panics before anyone has printed the error.
//
// So Open is never told of such a failure. Its goroutine stays in the failed call for good, and the
// caller gets the error instead. The directory then stays locked, but the process is about to exit.

// openDatabase is pebble.Open, except as said above.
func openDatabase(dir string, options *pebble.Options) (*pebble.DB, error) {
	type result struct {
		db  *pebble.DB
		err error
	}
	done := make(chan result, 1)
	var hasEnded atomic.Bool
	watched := options.Clone()
	// It is a pointer because Pebble compares file systems when it ingests a table.
	watched.FS = &openingFS{options.FS, func(err error) error {
		if err != nil && !hasEnded.Swap(true) {
			done <- result{err: err}
			select {}
		}
		return err
	}}
	go func() {
		db, err := pebble.Open(dir, watched)
		if !hasEnded.Swap(true) {
			done <- result{db, err}
		}
	}()
	opened := <-done
	return opened.db, opened.err
}

// openingFS passes the outcome of each write through check. It leaves out tables, since a flush or
// a compaction that fails is tried again, and does not fail Open.
type openingFS struct {
	vfs.FS
	check func(error) error
}

func (fs openingFS) watch(file vfs.File, err error) (vfs.File, error) {
	if fs.check(err) != nil {
		return nil, err
	}
	return openingFile{file, fs.check}, nil
}

func (fs openingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob") {
		return fs.FS.Create(name, category)
	}
	return fs.watch(fs.FS.Create(name, category))
}

func (fs openingFS) ReuseForWrite(from, to string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.watch(fs.FS.ReuseForWrite(from, to, kind))
}

func (fs openingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err // Pebble finds out in this way which directories it must make.
	}
	return openingFile{dir, fs.check}, nil
}

func (fs openingFS) Rename(from, to string) error { return fs.check(fs.FS.Rename(from, to)) }

type openingFile struct {
	vfs.File
	check func(error) error
}

func (f openingFile) Write(data []byte) (int, error) {
	written, err := f.File.Write(data)
	return written, f.check(err)
}

func (f openingFile) Sync() error  { return f.check(f.File.Sync()) }
func (f openingFile) Close() error { return f.check(f.File.Close()) }
