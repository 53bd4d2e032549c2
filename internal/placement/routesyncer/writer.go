package routesyncer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

const (
	// tablePageBytes has about 200 routes. A previewed lookup reads one such page.
	tablePageBytes = 16 << 10
	// indexPageLengths is how many lengths one page of the index has.
	indexPageLengths = 4096
)

var errPurged = errors.New("routes have been purged since the file was begun")

// fileWriter writes the parts of one routeFile in their order.
type fileWriter struct {
	file vfs.File
	// out writes at the end of the file, which has size bytes.
	out  io.Writer
	size int64
	// mu guards the range map, which table reads.
	mu      sync.Locker
	table   *routesync.TableWriter
	begunAt rangemap.Stamp
	// first is the head of the first page, which begins at firstAt.
	first   routesync.Head
	firstAt int64
	// lengths are those of the table's pages, until the index has been written.
	lengths []int
	// saved is the head of the last page of changes.
	saved routesync.Head
	// pages is the buffer in which a write is put together.
	pages []byte
}

// beginFile creates a draft.
func (s *saver) beginFile() (*fileWriter, error) {
	file, err := s.at.fs.Create(s.at.draftPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	header := s.at.header()
	w := &fileWriter{file: file, out: file, mu: s.mu, firstAt: int64(len(header))}
	s.mu.Lock()
	w.table = s.copy.NewTable()
	w.first = w.table.Head()
	s.mu.Unlock()
	w.begunAt = w.first.End
	return w, w.write(append(header, w.firstPage(0)...))
}

// continueFile returns nil if the file cannot be opened. The file has just been loaded, up to that
// stamp of the map, and its table ends at tableEnd.
func (s *Syncer) continueFile(
	f routeFile, rest *routesync.TableWriter, loaded rangemap.Stamp, tableEnd int64,
) *fileWriter {
	info, err := f.fs.Stat(f.path())
	if err != nil {
		return nil
	}
	file, err := f.fs.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil
	}
	w := &fileWriter{file: file, out: io.NewOffsetWriter(file, info.Size()), mu: s.mu, table: rest}
	w.saved.Next.Stamp = loaded
	w.begunAt = loaded - min(loaded, rangemap.Stamp((info.Size()-tableEnd)/routeBytes))
	return w
}

// firstPage has the same length for any offset, so that it can be overwritten.
func (w *fileWriter) firstPage(indexAt int64) []byte {
	w.first.IndexAt = fmt.Sprintf("%019d", indexAt)
	return appendPage(nil, w.first.Append(nil))
}

// writeSome writes about syncBytes, of the table or else of the changes, and syncs them.
func (w *fileWriter) writeSome() error {
	buffer := pageBuffers.Get().(*[maxAnswerBytes]byte)
	defer pageBuffers.Put(buffer)
	w.pages = w.pages[:0]
	for isLast := false; !isLast && len(w.pages) < syncBytes; isLast = w.saved.Last {
		if err := w.addPage(buffer[:0]); err != nil {
			return err
		}
		if w.table.IsEnded() && w.lengths != nil {
			if err := w.addIndex(); err != nil {
				return err
			}
		}
	}
	return w.write(w.pages)
}

func (w *fileWriter) addPage(page []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.table.IsVoid():
		return errPurged
	case w.table.IsEnded():
		page, w.saved = w.table.Changes(page, w.saved.Next, pageBytes)
	default:
		page = w.table.Page(page, tablePageBytes)
		w.lengths = append(w.lengths, len(page))
	}
	w.pages = appendPage(w.pages, page)
	return nil
}

func (w *fileWriter) addIndex() error {
	_, err := w.file.WriteAt(w.firstPage(w.size+int64(len(w.pages))), w.firstAt)
	w.mu.Lock()
	head := w.table.Head()
	w.mu.Unlock()
	for head.PageLengths = range slices.Chunk(w.lengths, indexPageLengths) {
		w.pages = appendPage(w.pages, head.Append(nil))
	}
	w.lengths = nil
	return err
}

func (w *fileWriter) write(b []byte) error {
	w.size += int64(len(b))
	if _, err := w.out.Write(b); err != nil {
		return err
	}
	return w.file.SyncData()
}

func (w *fileWriter) close() {
	if w != nil {
		w.file.Close()
	}
}
