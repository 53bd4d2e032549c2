package routesyncer

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
	"github.com/ledgerline/meridian/nodekit/model"
)

// runBytes is how many bytes of routes are sorted together, which is about 28,000 routes.
const runBytes = 2 << 20

var runBuffers = sync.Pool{New: func() any { return new([runBytes + 2*pageBytes]byte) }}

// bulkLoader loads a file's routes in the order of their keys (rangemap/build.go). That is safe
// because the newer route wins in any order, and no coverage is claimed until all are in the map.
//
// The last pages are loaded as they are. A peer that lacks only those is then sent only those.
type bulkLoader struct {
	// load gives routes to the Copy, as if they had come in a page with that head.
	load func(head routesync.Head, routes []byte) error
	// adopt does the same for a whole map, or returns false.
	adopt    func(head routesync.Head, built *rangemap.Map) bool
	runBytes int

	// recent are the pages that are in no run. They have less than twice runBytes of routes.
	recent      []savedPage
	recentBytes int
	// spare has the memory of pages that are in a run by now. Fresh memory costs page faults.
	spare [][]byte

	sorters errgroup.Group
	runs    []*rangemap.SortedRun
	// last is the head of the runs' last page, and covering that of the last which had a coverage.
	last, covering routesync.Head
}

type savedPage struct {
	head   routesync.Head
	routes []byte
}

func newBulkLoader(
	load func(routesync.Head, []byte) error, adopt func(routesync.Head, *rangemap.Map) bool,
) *bulkLoader {
	l := &bulkLoader{load: load, adopt: adopt, runBytes: runBytes}
	l.sorters.SetLimit(loaders())
	return l
}

// loaders is how many goroutines work at once. Raft and the timestamps, which need no routes, are
// left a processor. More than four would only wait for the one that joins the parts.
func loaders() int { return min(max(runtime.NumCPU()-1, 1), runtime.GOMAXPROCS(0), 4) }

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
	var room []byte
	if last := len(l.spare) - 1; last >= 0 {
		room = l.spare[last]
		l.spare = l.spare[:last]
	}
	l.recent = append(l.recent, savedPage{head, append(room, routes...)})
	l.recentBytes += len(routes)
	return nil
}

func (l *bulkLoader) sortOldest() {
	buffer := runBuffers.Get().(*[runBytes + 2*pageBytes]byte)
	routes := buffer[:0]
	for len(routes) < l.runBytes {
		page := l.recent[0]
		l.recent = l.recent[1:]
		routes = append(routes, page.routes...)
		l.spare = append(l.spare, page.routes[:0])
		l.last = page.head
		if page.head.Last {
			l.covering = page.head
		}
	}
	l.recentBytes -= len(routes)
	run := new(rangemap.SortedRun)
	l.runs = append(l.runs, run)
	l.sorters.Go(func() error {
		defer runBuffers.Put(buffer)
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

func (l *bulkLoader) loadRuns() error {
	built, leftOver := build(l.runs)
	unfinished := routesync.Head{Next: l.last.Next, End: l.last.End, Purge: l.last.Purge}
	if !l.adopt(unfinished, built) {
		var page []byte
		for at := rangemap.Stamp(0); at < built.Stamp(); {
			page, at = built.AppendRoutes(page[:0], at, pageBytes)
			if err := l.load(unfinished, page); err != nil {
				return err
			}
		}
	}
	for len(leftOver) > 0 {
		var page []byte
		page, leftOver = model.CutRoutes(leftOver, pageBytes)
		if err := l.load(unfinished, page); err != nil {
			return err
		}
	}
	if !l.covering.Last {
		return nil
	}
	return l.load(l.covering, nil)
}

// build lays parts out on other goroutines, while this one joins them.
func build(runs []*rangemap.SortedRun) (built *rangemap.Map, leftOver []byte) {
	shares := rangemap.DivideRuns(runs)
	pending := make(chan chan *rangemap.Part, loaders()-1)
	go func() {
		defer close(pending)
		for _, share := range shares {
			done := make(chan *rangemap.Part, 1)
			pending <- done
			go func() { done <- rangemap.LayOut(share) }()
		}
	}()
	return rangemap.Build(func(yield func(*rangemap.Part) bool) {
		for done := range pending {
			yield(<-done) // Build takes them all.
		}
	}, len(shares), together)
}

// together runs tasks side by side, as far as loaders allows.
func together(tasks ...func()) {
	var running errgroup.Group
	running.SetLimit(loaders())
	for _, task := range tasks {
		running.Go(func() error {
			task()
			return nil
		})
	}
	_ = running.Wait() // None can fail.
}
