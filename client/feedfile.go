package client

// This file keeps a Router's feed in the state directory. The file is only a cache, and package
// routefeed checks all that comes from it. So it is not synced, and processes may share it.

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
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
			if err := f.save(e); err != nil {
				f.failure.Store(&err)
			}
		}()
	}
	if failure != nil {
		return *failure
	}
	return nil
}

func (f *feedFile) save(e routefeed.Edition) error {
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	draft := f.path + ".new"
	file, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = errors.Join(e.Save(file), file.Close())
	if err == nil {
		err = os.Rename(draft, f.path)
	}
	if err != nil {
		_ = os.Remove(draft) // The disk may be full.
	}
	return err
}
