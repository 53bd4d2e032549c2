package routesyncer

// This file fills a member's map from its file when it starts.

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// readBytes is the size of each read of a file, from the disk or from a peer.
const readBytes = 256 << 10

// load returns when the map has all that the file can give it. If more can be appended to the file
// as it is, load returns a writer for that.
func (s *Syncer) load(f routeFile) *fileWriter {
	file, err := f.fs.Open(f.path())
	if err != nil {
		warnIfUnreadable(f, err)
		return nil
	}
	defer file.Close()
	began := time.Now()
	isLarge := f.isLarge()
	s.update(func() { s.warming = isLarge })
	table := new(savedTable)
	if isLarge {
		table = s.beginPreview(f, file)
	}
	loaded, err := s.loadPages(io.NewSectionReader(file, 0, math.MaxInt64), f)
	warnIfUnreadable(f, err)
	s.table.Store(nil)
	table.end()
	var rest *routesync.TableWriter
	s.withMap(func(m *rangemap.Map) {
		s.copy.EndPreview(loaded.pages >= table.pages)
		// If a leader has taken reports meanwhile, the file lacks them, and so must be rewritten.
		isAsInFile := loaded.changes == m.Stamp() && loaded.purges == s.copy.End().Purges
		if err == nil && isAsInFile && table.pages > 0 {
			rest = s.copy.ContinueTable()
		}
		s.broadcast() // The leader may be up to date now.
	})
	if isLarge {
		slog.Info("loaded the saved routes", "took", time.Since(began).Round(time.Millisecond))
	}
	if rest == nil {
		return nil
	}
	return s.continueFile(f, rest, loaded.changes, table.offsets[len(table.offsets)-1])
}

func warnIfUnreadable(f routeFile, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("some saved routes are unreadable; "+
			"the other members and the storage nodes will supply them", "file", f.path(),
			"error", err)
	}
}

// beginPreview returns a table without pages if the file cannot be previewed.
func (s *Syncer) beginPreview(f routeFile, file vfs.File) *savedTable {
	table, changes, err := f.openTable(file)
	if err != nil {
		return new(savedTable)
	}
	s.table.Store(table)
	s.update(func() { s.copy.BeginPreview(changes) })
	return table
}

// loadOutcome counts the pages that were learned, and the changes that those made to the map. It
// also has the number of their last purge.
type loadOutcome struct {
	pages   int
	changes rangemap.Stamp
	purges  uint64
}

// loadPages learns a file's pages up to the first that is damaged.
func (s *Syncer) loadPages(file io.Reader, f routeFile) (loaded loadOutcome, _ error) {
	counted := func(head routesync.Head, learn func()) {
		s.withMap(func(m *rangemap.Map) {
			before := m.Stamp()
			learn()
			loaded.changes += m.Stamp() - before
			loaded.purges = head.Purge.Number
			s.warming = s.warming || m.Len() >= manyRanges
		})
	}
	var refusal error
	load := func(head routesync.Head, routes []byte) error {
		counted(head, func() { refusal = s.copy.LoadRoutes(head, routes) })
		return refusal
	}
	adopt := func(head routesync.Head, built *rangemap.Map) (ok bool) {
		counted(head, func() { ok = s.copy.LoadBuilt(head, built) })
		return ok
	}
	loader := newBulkLoader(load, adopt)
	err := readPages(bufio.NewReaderSize(file, readBytes), f.header(), func(page []byte) error {
		err := loader.add(page)
		if err == nil {
			loaded.pages++
		}
		return err
	})
	if flushErr := loader.flush(); flushErr != nil || refusal != nil {
		return loadOutcome{}, errors.Join(err, flushErr)
	}
	return loaded, err
}
