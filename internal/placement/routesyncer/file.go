package routesyncer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// Files are the entries that a Syncer makes in its directory.
var Files = []string{fileName, draftName}

const (
	fileName  = "routes"
	draftName = fileName + ".new"
	// syncBytes bounds what one fsync flushes, because the consensus log's fsync may be queued
	// behind it on the same disk.
	syncBytes = 1 << 20
	// The file is rewritten after twice as many changes as there are ranges, plus rewriteSlack.
	rewriteSlack = 1 << 16
	// saveAgainAfter is how long a disk that failed is left alone.
	saveAgainAfter = 10 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// routeFile is a header line, and then pages of routes, each preceded by its length and its
// CRC-32C. The other members and the storage nodes can supply all routes again. So whatever is
// wrong with the file or the disk, the member carries on without it.
type routeFile struct {
	fs        vfs.FS
	dir       string
	clusterID uint64

	// file is nil until it has been rewritten in this process, and again after an error.
	file vfs.File
	// writtenAt is how far the map had come when the file was last rewritten.
	writtenAt routesync.Cursor
	// pages is the buffer in which a write is put together.
	pages []byte
}

func (f *routeFile) path() string { return f.fs.PathJoin(f.dir, fileName) }

func (f *routeFile) header() []byte {
	return fmt.Appendf(nil, "meridian routes, format 2, cluster %x\n", f.clusterID)
}

// isLarge says that the file probably has manyRanges.
func (f *routeFile) isLarge() bool {
	const routeBytes = 64
	info, err := f.fs.Stat(f.path())
	return err == nil && info.Size() >= manyRanges*routeBytes
}

// load learns the pages up to the first that is damaged.
func (f *routeFile) load(loader *bulkLoader) {
	file, err := f.fs.Open(f.path())
	if err == nil {
		defer file.Close()
		err = readPages(bufio.NewReader(file), f.header(), loader.add)
		err = errors.Join(err, loader.flush())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("some saved routes are unreadable; "+
			"the other members and the storage nodes will supply them", "file", f.path(),
			"error", err)
	}
}

func readPages(r io.Reader, header []byte, learn func(page []byte) error) error {
	buffer := make([]byte, maxAnswerBytes)
	_, err := io.ReadFull(r, buffer[:len(header)])
	if err != nil || !bytes.HasPrefix(buffer, header) {
		return errors.New("the file is of another cluster or another format")
	}
	for {
		var head struct{ Length, Checksum uint32 }
		if err := binary.Read(r, binary.LittleEndian, &head); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		page := buffer[:min(head.Length, maxAnswerBytes)]
		_, err := io.ReadFull(r, page)
		if err != nil || crc32.Checksum(page, castagnoli) != head.Checksum {
			return errors.New("a page is torn")
		}
		if err := learn(page); err != nil {
			return err
		}
	}
}

func appendPage(b, page []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(page)))
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(page, castagnoli))
	return append(b, page...)
}

func (f *routeFile) write(b []byte) error {
	if _, err := f.file.Write(b); err != nil {
		return err
	}
	return f.file.SyncData()
}

func (f *routeFile) close() {
	if f.file != nil {
		f.file.Close()
		f.file = nil
	}
}

// saveLoop appends the map's changes to the file until ctx ends. While the disk fails, it tells
// peers that the changes are saved all the same, so that the leader is not held up. That is safe,
// because after a restart the file claims only what it really holds.
func (s *Syncer) saveLoop(ctx context.Context, f *routeFile) {
	defer f.close()
	var saved routesync.Head
	var failedAt time.Time
	for ctx.Err() == nil {
		changed := s.awaitFor(ctx, saveAgainAfter, func() bool {
			return s.copy.End() != saved.Next
		})
		if ctx.Err() != nil || (!changed && f.file != nil) {
			continue
		}
		s.mu.Lock()
		m := s.copy.Map
		now := routesync.Head{Next: s.copy.End(), Last: true, Coverage: s.copy.Coverage()}
		bloated := m.Stamp()-f.writtenAt.Stamp > rangemap.Stamp(2*m.Len()+rewriteSlack)
		s.mu.Unlock()
		var err error
		switch {
		case time.Since(failedAt) < saveAgainAfter:
			// The disk has just failed, so acknowledge from memory.
			saved = now
		case f.file == nil || bloated || now.Next.Purges != f.writtenAt.Purges:
			saved, err = s.rewriteFile(f)
		default:
			saved, err = s.appendChanges(f, saved.Next)
		}
		if err != nil {
			slog.Warn("cannot save routes; carrying on without", "file", f.path(), "error", err)
			f.close()
			failedAt = time.Now()
			saved = now
		}
		if saved.Last {
			s.update(func() {
				s.saved = saved.Coverage
				s.warming = false
			})
		}
	}
}

// rewriteFile writes all routes to a new file, and then renames that over the old one.
func (s *Syncer) rewriteFile(f *routeFile) (saved routesync.Head, err error) {
	f.close()
	draft := f.fs.PathJoin(f.dir, draftName)
	f.file, err = f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return saved, err
	}
	err = f.write(f.header())
	for err == nil && !saved.Last {
		saved, err = s.appendChanges(f, saved.Next)
		if !saved.Last {
			// Millions of routes take seconds to write, and all members rewrite their files at
			// about the same time. Lookups must not wait for that, so acknowledge from memory.
			s.update(func() { s.saved = s.copy.Coverage() })
		}
	}
	if err == nil {
		err = f.fs.Rename(draft, f.path())
	}
	if err != nil {
		_ = f.fs.Remove(draft) // The consensus log may need the space.
		return saved, err
	}
	f.writtenAt = saved.Next
	return saved, s.dialer.Machine.SyncDir(f.dir)
}

// appendChanges appends about syncBytes of the changes after a cursor, and returns the last page's
// head.
func (s *Syncer) appendChanges(f *routeFile, from routesync.Cursor) (routesync.Head, error) {
	buffer := pageBuffers.Get().(*[maxAnswerBytes]byte)
	defer pageBuffers.Put(buffer)
	f.pages = f.pages[:0]
	head := routesync.Head{Next: from}
	for !head.Last && len(f.pages) < syncBytes {
		var page []byte
		page, head = s.export(routesync.Vector{}, buffer[:], head.Next)
		f.pages = appendPage(f.pages, page)
	}
	return head, f.write(f.pages)
}
