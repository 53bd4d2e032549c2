package routesyncer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// This file lets a leader answer from its file while it still loads that, as after a power cut of
// the whole group. routesync/preview.go says why that is safe.

// maxPreviewedBytes of changes are about 430,000, and take a second or two to load. A file has more
// only if it was being written amid a flood.
const maxPreviewedBytes = 32 << 20

var errNoTable = errors.New("the file has no table that is worth a preview")

// savedTable searches the table of a routeFile on the disk. It is safe for concurrent use.
type savedTable struct {
	// mu is held for reading during a search. file is nil once its owner is about to close it.
	mu   sync.RWMutex
	file vfs.File
	// offsets says where each page begins, and then where the last one ends.
	offsets []int64
	// starts has the first key of each page that a search has passed.
	starts []atomic.Pointer[[]byte]
	// pages counts all of the file's that the preview has or may read.
	pages int
}

// openTable reads only the index, and loads the changes that follow it into a new Copy.
func (f routeFile) openTable(file vfs.File) (*savedTable, *routesync.Copy, error) {
	t := &savedTable{file: file}
	var indexAt int64
	_ = readPages(io.NewSectionReader(file, 0, math.MaxInt64), f.header(), func(page []byte) error {
		first, _, _ := routesync.SplitPage(page)
		indexAt, _ = strconv.ParseInt(first.IndexAt, 10, 64)
		t.offsets = []int64{int64(len(f.header()) + frameBytes + len(page))}
		return io.EOF // No more are wanted.
	})
	info, err := file.Stat()
	if err != nil || indexAt <= 0 || info.Size()-indexAt > maxPreviewedBytes {
		return nil, nil, errNoTable
	}
	changes := routesync.NewCopy(rangemap.New(), 0)
	rest := bufio.NewReader(io.NewSectionReader(file, indexAt, maxPreviewedBytes))
	// After damage, the pages that came before it still claim only what they hold.
	_ = readPages(rest, nil, func(page []byte) error {
		head, err := changes.Load(page)
		for _, length := range head.PageLengths {
			t.offsets = append(t.offsets, t.offsets[len(t.offsets)-1]+int64(frameBytes+length))
		}
		t.pages++
		return err
	})
	if t.offsets[len(t.offsets)-1] != indexAt {
		return nil, nil, errNoTable
	}
	t.pages += len(t.offsets)
	t.starts = make([]atomic.Pointer[[]byte], len(t.offsets)-1)
	return t, changes, nil
}

// findInPage is routesync.FindInPage for a page on the disk.
func (t *savedTable) findInPage(i int, key []byte) (found rangemap.Range, err error) {
	pooled := pageBuffers.Get().(*[maxAnswerBytes]byte)
	defer pageBuffers.Put(pooled)
	page, err := readPage(io.NewSectionReader(t.file, t.offsets[i], math.MaxInt32), pooled[:])
	if err == nil {
		found, err = routesync.FindInPage(page, key)
	}
	return found.Clone(), err
}

// find returns the last route that starts at or before key, or one that does not hold key.
func (t *savedTable) find(key []byte) (rangemap.Range, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.file == nil {
		return rangemap.Range{}, errNoTable
	}
	next := sort.Search(len(t.starts), func(i int) bool {
		if start := t.starts[i].Load(); start != nil {
			return bytes.Compare(*start, key) > 0
		}
		first, err := t.findInPage(i, nil)
		if err != nil || first.ID == 0 {
			return true // Only the last page can be empty. A damaged one hides the later ones.
		}
		t.starts[i].Store(&first.Start)
		return bytes.Compare(first.Start, key) > 0
	})
	return t.findInPage(max(next-1, 0), key)
}

// end waits for the searches under way.
func (t *savedTable) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.file = nil
}

// previewIfPossible lets lookups be answered from the file, if that has all that was given out.
func (t *Term) previewIfPossible() {
	t.syncer.mu.Lock()
	defer t.syncer.mu.Unlock()
	if !t.isPreviewing && t.core.MayPreview() {
		t.isPreviewing = true
		close(t.previewed)
	}
}

// AwaitReadable returns once routes may be read, either after Open or else only by Preview.
func (t *Term) AwaitReadable(ctx context.Context) (onlyByPreview bool, _ error) {
	select {
	case <-t.opened:
		return false, nil
	default: // The usual case is kept cheap.
	}
	select {
	case <-t.opened:
		return false, nil
	case <-t.previewed:
		return t.syncer.table.Load() != nil, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// Preview returns the route to a key from the file. It may be given out like one that was read from
// an up-to-date map. If it is not known, the map may yet have it.
func (t *Term) Preview(key []byte) (_ rangemap.Range, isKnown bool) {
	s := t.syncer
	table := s.table.Load()
	if table == nil {
		return rangemap.Range{}, false
	}
	inTable, err := table.find(key)
	if err != nil {
		return rangemap.Range{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	route, isKnown := t.core.Preview(key, inTable)
	return route.Clone(), isKnown
}
