package routesyncer

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// runBytes is how many bytes of routes are sorted together, which is about 28,000 routes.
const runBytes = 2 << 20

// bulkLoader loads a file's routes in the order of their keys (rangemap/sortedrun.go). That is safe
// because the newer route wins in any order, and no coverage is claimed until all are in the map.
//
// The last pages are loaded as they are. A peer that lacks only those is then sent only those.
type bulkLoader struct {
	// load gives routes to the Copy, as if they had come in a page with that head.
	load     func(head routesync.Head, routes []byte) error
	runBytes int

	// recent are the pages that are in no run. They have less than twice runBytes of routes.
	recent      []savedPage
	recentBytes int

	sorters errgroup.Group
	runs    []*rangemap.SortedRun
	// last is the head of the runs' last page, and covering that of the last which had a coverage.
	last, covering routesync.Head
}

type savedPage struct {
	head   routesync.Head
	routes []byte
}

func newBulkLoader(load func(routesync.Head, []byte) error) *bulkLoader {
	l := &bulkLoader{load: load, runBytes: runBytes}
	// Raft and the timestamps, which need no routes, are left a processor.
	l.sorters.SetLimit(max(runtime.GOMAXPROCS(0)-1, 1))
	return l
}

// add takes the file's next page. The caller must flush after the last, or after an error.
func (l *bulkLoader) add(page []byte) error {
	head, routes, err := routesync.SplitPage(page)
	if err != nil {
		return err
	}
	if len(l.recent) > 0 && head.Purge.Number != l.recent[0].head.Purge.Number {
		// Routes do not commute with a purge.
		if err := l.flush(); err != nil {
			return err
		}
	}
	for l.recentBytes >= 2*l.runBytes {
		l.sortOldest()
	}
	l.recent = append(l.recent, savedPage{head, slices.Clone(routes)})
	l.recentBytes += len(routes)
	return nil
}

func (l *bulkLoader) sortOldest() {
	routes := make([]byte, 0, l.runBytes+2*pageBytes)
	for len(routes) < l.runBytes {
		page := l.recent[0]
		l.recent = l.recent[1:]
		routes = append(routes, page.routes...)
		l.last = page.head
		if page.head.Last {
			l.covering = page.head
		}
	}
	l.recentBytes -= len(routes)
	run := new(rangemap.SortedRun)
	l.runs = append(l.runs, run)
	l.sorters.Go(func() error {
		sorted, err := rangemap.SortRoutes(routes)
		*run = *sorted
		return err
	})
}

// flush loads all that has been added.
func (l *bulkLoader) flush() error {
	err := l.sorters.Wait()
	if err == nil && len(l.runs) > 0 {
		err = l.loadRuns()
	}
	for _, page := range l.recent {
		if err == nil {
			err = l.load(page.head, page.routes)
		}
	}
	l.runs = nil
	l.covering = routesync.Head{}
	l.recent = nil
	l.recentBytes = 0
	return err
}

func (l *bulkLoader) loadRuns() (err error) {
	const piecesAhead = 16
	pieces := make(chan []byte, piecesAhead)
	go func() {
		defer close(pieces)
		for piece := range rangemap.MergeRuns(l.runs, pageBytes) {
			pieces <- piece
		}
	}()
	unfinished := routesync.Head{Next: l.last.Next, End: l.last.End, Purge: l.last.Purge}
	for piece := range pieces {
		if err == nil {
			err = l.load(unfinished, piece)
		}
	}
	if err != nil || !l.covering.Last {
		return err
	}
	return l.load(l.covering, nil)
}
