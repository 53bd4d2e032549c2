package mirror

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

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/machine"
)

const (
	fileName = "routes"
	// syncBytes bounds what one sync flushes, because the consensus log may be queued behind it.
	syncBytes = 1 << 20
	// The file is written afresh after twice as many changes as there are ranges, and this many more.
	rewriteSlack = 1 << 16
	// saveAgainAfter is how long a disk that failed is left alone.
	saveAgainAfter = 10 * time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// routeFile is a heading and then pages of routes, each after its length and checksum. Storage nodes can
// say it all again, so whatever is wrong with the file or the disk, the member carries on without it.
type routeFile struct {
	fs        vfs.FS
	dir       string
	clusterID uint64
	// mark, which may be nil, holds the sum of a file that makes its member whole, and otherwise 0. A disk that was put
	// back has no such file.
	mark *machine.Mark
	// sum is of the pages so far.
	sum uint64

	// file is nil until it has been written afresh, and again after an error.
	file vfs.File
	// writtenAt is how far the view had come when the file was written afresh.
	writtenAt atlas.Stamp
	// pages is the room in which a write is put together.
	pages []byte
}

func (f *routeFile) path() string { return f.fs.PathJoin(f.dir, fileName) }

func (f *routeFile) heading() []byte {
	return fmt.Appendf(nil, "meridian routes, format 1, cluster %x\n", f.clusterID)
}

// load says whether the file begins with all that the mark names.
func (f *routeFile) load(learn func(page []byte) error) (marked bool) {
	var want uint64
	if f.mark != nil {
		want, _ = f.mark.Read()
	}
	file, err := f.fs.Open(f.path())
	if err == nil {
		defer file.Close()
		err = readPages(bufio.NewReader(file), f.heading(), func(page []byte) error {
			err := learn(page)
			f.add(page)
			marked = marked || err == nil && f.sum == want
			return err
		})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("some saved routes are unreadable; the other members and the storage nodes will supply them", "file", f.path(), "error", err)
	}
	return marked
}

// add puts a page in the sum, which is then never 0.
func (f *routeFile) add(page []byte) {
	f.sum = 1<<32 | uint64(crc32.Update(uint32(f.sum), castagnoli, page))
}

func (f *routeFile) moveMark(whole bool) {
	if f.mark == nil {
		return
	}
	var sum uint64
	if whole && f.file != nil {
		sum = f.sum
	}
	_ = f.mark.Move(sum) // It is memory, and the consensus log's own mark stops the member if that fails.
}

func readPages(r io.Reader, heading []byte, learn func(page []byte) error) error {
	buffer := make([]byte, maxAnswerBytes)
	if _, err := io.ReadFull(r, buffer[:len(heading)]); err != nil || !bytes.HasPrefix(buffer, heading) {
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
		if _, err := io.ReadFull(r, page); err != nil || crc32.Checksum(page, castagnoli) != head.Checksum {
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

func (m *Mirror) keepSaving(ctx context.Context, f *routeFile) {
	defer f.close()
	var saved atlas.Stamp
	var failedAt time.Time
	var wholeAt atlas.Stamp
	var bloated, whole bool
	changed := func() bool {
		bloated = m.view.Stamp()-f.writtenAt > atlas.Stamp(2*m.view.Len()+rewriteSlack)
		wasWhole := whole
		whole, wholeAt = m.whole, m.wholeAt
		return m.view.Stamp() > saved || whole != wasWhole
	}
	for m.await(ctx, changed) == nil {
		var err error
		switch {
		case time.Since(failedAt) < saveAgainAfter:
			m.With(func(v *atlas.View) { saved = v.Stamp() })
		case f.file == nil || bloated:
			saved, err = m.saveAfresh(f)
		default:
			saved, _, err = m.saveSome(f, saved)
		}
		if err != nil {
			slog.Warn("cannot save routes; carrying on without", "file", f.path(), "error", err)
			f.close()
			failedAt = time.Now()
			continue
		}
		f.moveMark(whole && saved >= wholeAt)
		m.update(func() { m.saved = saved })
	}
}

// saveAfresh replaces the file. Until the new one is whole the old one stands.
func (m *Mirror) saveAfresh(f *routeFile) (saved atlas.Stamp, err error) {
	f.close()
	f.sum = 0
	draft := f.path() + ".new"
	if f.file, err = f.fs.Create(draft, vfs.WriteCategoryUnspecified); err != nil {
		return 0, err
	}
	err = f.write(f.heading())
	for all := false; err == nil && !all; {
		saved, all, err = m.saveSome(f, saved)
	}
	if err == nil {
		err = f.fs.Rename(draft, f.path())
	}
	if err != nil {
		return 0, err
	}
	f.writtenAt = saved
	return saved, m.dialer.Machine.SyncDir(f.dir)
}

// saveSome appends about syncBytes of the changes after since, and says whether that was all of them.
func (m *Mirror) saveSome(f *routeFile, since atlas.Stamp) (saved atlas.Stamp, all bool, err error) {
	buffer := pageBuffers.Get().(*[maxAnswerBytes]byte)
	defer pageBuffers.Put(buffer)
	page := buffer[:0]
	f.pages = f.pages[:0]
	for saved = since; !all && len(f.pages) < syncBytes; {
		m.With(func(v *atlas.View) {
			page, saved = v.AppendRoutes(page[:0], saved, pageBytes)
			all = saved == v.Stamp()
		})
		f.pages = appendPage(f.pages, page)
		f.add(page)
	}
	return saved, all, f.write(f.pages)
}
