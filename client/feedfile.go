package client

// This file keeps a Router's feed in the state directory. The file is only a cache, and package
// routefeed checks all that comes from it. So it is not synced, and processes may share it.

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/routefeed"
)

const (
	feedFileName = "routes"
	// saveEvery is the least time between two saves. The servers' log of changes usually reaches
	// back much further.
	saveEvery = 10 * time.Minute
	// maxParsers share the work of a load, which is 0.3 s of one core for 4 million routes.
	maxParsers = 4
)

// feedFile is used by one goroutine.
type feedFile struct {
	path string
	// saved names the edition in the file, and dueAt is when a later one may replace it.
	saved routefeed.Contents
	dueAt time.Time
	// isSaving is set while another goroutine writes the file, and failure is how that last ended.
	isSaving atomic.Bool
	failure  atomic.Pointer[error]
}

// load returns nil if there is no file.
func (f *feedFile) load(maxBytes int) *routefeed.Saved {
	file, err := os.Open(f.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	parts := slices.Collect(routefeed.SavedStrings(file, maxBytes))
	if len(parts) == 0 {
		return nil
	}
	blocks := make([]*routefeed.Block, len(parts)-1)
	spread(len(blocks), func(i int) { blocks[i] = routefeed.ParseSaved(parts[1+i]) })
	saved := routefeed.NewSaved(parts[0], blocks)
	saved.Spread = spread
	return saved
}

// spread calls do for each index below count, on up to maxParsers cores.
func spread(count int, do func(i int)) {
	parsers := min(runtime.GOMAXPROCS(0), maxParsers)
	var parsing sync.WaitGroup
	for first := range parsers {
		parsing.Go(func() {
			for i := first; i < count; i += parsers {
				do(i)
			}
		})
	}
	parsing.Wait()
}

// saveIfDue has a whole edition written in the background. It returns the last write's error.
func (f *feedFile) saveIfDue(e routefeed.Edition) error {
	failure := f.failure.Load()
	isNews := e.Head.Contents != f.saved || failure != nil
	if isNews && !time.Now().Before(f.dueAt) && f.isSaving.CompareAndSwap(false, true) {
		f.saved = e.Head.Contents
		f.dueAt = time.Now().Add(jitter(saveEvery))
		go func() {
			defer f.isSaving.Store(false)
			f.failure.Store(nil)
			if err := f.save(e.Save); err != nil {
				f.failure.Store(&err)
			}
		}()
	}
	if failure != nil {
		return *failure
	}
	return nil
}

// save first removes all drafts, since a process that is killed leaves a large one. If a draft is
// that of a process which shares the directory and is saving now, we save in its place.
func (f *feedFile) save(write func(io.Writer) error) error {
	dir := filepath.Dir(f.path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	const draftPrefix = feedFileName + ".new"
	entries, _ := os.ReadDir(dir) // A draft that stays costs only room.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), draftPrefix) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	draft, err := os.CreateTemp(dir, draftPrefix)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name()) // The disk may be full.
	if err := errors.Join(write(draft), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), f.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
