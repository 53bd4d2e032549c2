package client

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/routefeed"
)

const cachedKeys = "abcdef"

// cacheWorld has ranges that change, and a cache whose feed lags behind its lookups.
type cacheWorld struct {
	*testing.T
	cache    *routeCache
	follower *routefeed.Follower
	ranges   []Route
	lastID   uint64
	// archive has the edition that answers request.
	archive *routefeed.Archive
	request *routefeed.Request
}

func newCacheWorld(t *testing.T, maxBytes, maxTableBytes int, spans ...Span) *cacheWorld {
	unsigned := func(statement []byte) ([]byte, error) { return statement, nil }
	return &cacheWorld{
		T: t, cache: newRouteCache(maxBytes), lastID: 1,
		follower: routefeed.NewFollower(0, unsigned, maxTableBytes, spans...),
		ranges:   []Route{{Range: 1, Replicas: []Replica{{1, 1, "a:1"}, {2, 2, "b:1"}}}},
	}
}

func (w *cacheWorld) must(err error) {
	if err != nil {
		w.Fatal(err)
	}
}

func (w *cacheWorld) indexOf(key []byte) int {
	return slices.IndexFunc(w.ranges, func(r Route) bool { return r.leadsTo(key) })
}

// change splits a range at key, or merges the two that meet there.
func (w *cacheWorld) change(key []byte) {
	i := w.indexOf(key)
	r := w.ranges[i]
	if slices.Equal(r.Start, key) {
		r.Start = w.ranges[i-1].Start
		r.Epoch.Version = max(r.Epoch.Version, w.ranges[i-1].Epoch.Version) + 1
		w.ranges = slices.Replace(w.ranges, i-1, i+1, r)
		return
	}
	r.Epoch.Version++
	right := r
	w.lastID++
	right.Range = w.lastID
	right.Start = key
	r.End = key
	w.ranges = slices.Replace(w.ranges, i, i+1, r, right)
}

func (w *cacheWorld) lookUp(key []byte) *Route {
	route := w.ranges[w.indexOf(key)]
	w.cache.remember(&route)
	return &route
}

// poll makes an edition with a page for each range. It has a gap for the range with that ID.
func (w *cacheWorld) poll(unreported uint64) {
	w.cache.beginPoll()
	draft := routefeed.NewDraft(new(routefeed.Table))
	for _, r := range w.ranges {
		if r.Range == unreported {
			draft.AddGap(r.Start)
		} else {
			replicas := []routefeed.Replica{{ID: 1, Node: 1}, {ID: 2, Node: 2}}
			draft.AddRoute(r.Start,
				&routefeed.Route{Range: r.Range, Version: r.Epoch.Version, Replicas: replicas})
		}
		page, err := draft.EndPage(r.span())
		w.must(err)
		draft.PutPage(page)
	}
	table, err := draft.Seal(func(yield func(uint64, string) bool) {
		_ = yield(1, "a:1") && yield(2, "b:1")
	})
	w.must(err)
	head := routefeed.Head{Date: 1, Contents: table.Contents()}
	edition := routefeed.Edition{Head: head, Signed: head.Encode(), Table: table}
	w.archive = new(routefeed.Archive).With(edition)
	w.request = w.follower.Poll(0)
}

func (w *cacheWorld) answer() {
	w.must(w.follower.Take(w.request, slices.Concat(w.archive.Answer(w.request)...)))
	w.request = w.follower.Fetch()
	if w.request != nil {
		w.request.Positions = w.request.Positions[:1]
	}
	w.cache.takeTable(w.follower.Edition(), w.follower.Selection(), w.request == nil)
}

func (w *cacheWorld) feed() {
	for w.poll(0); w.request != nil; {
		w.answer()
	}
}

func TestTheFeedNeverTakesARouterBack(t *testing.T) {
	paged := 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		maxBytes := []int{math.MaxInt, 3000 + random.IntN(4000)}[seed%2]
		spans := [][]Span{nil, nil, {{Start: []byte("b"), End: []byte("e")}}}[seed%3]
		const roomForAnEntry = 512
		w := newCacheWorld(t, maxBytes, maxBytes-roomForAnEntry, spans...)
		newest := map[byte]uint64{}
		for range 300 {
			key := []byte{cachedKeys[random.IntN(len(cachedKeys))]}
			var route *Route
			switch n := random.IntN(20); {
			case n < 2:
				w.change(key)
			case n < 4:
				route = w.lookUp(key)
			case n < 12:
				route = w.cache.find(key)
			case w.request == nil || random.IntN(10) == 0:
				w.poll(w.ranges[w.indexOf(key)].Range * random.Uint64N(2))
			default:
				w.answer()
			}
			if route == nil {
				continue
			}
			if route.Epoch.Version < newest[key[0]] {
				t.Fatalf("seed %d: the route to %s went back to %+v", seed, key, route)
			}
			newest[key[0]] = route.Epoch.Version
			if route.isPaged {
				paged++
			}
			if random.IntN(8) == 0 {
				w.cache.forget(route)
			}
			if w.cache.memoryBytes() > maxBytes {
				t.Fatalf("seed %d: the cache takes %d bytes", seed, w.cache.memoryBytes())
			}
		}
		w.feed()
		for key := range maps.Keys(newest) {
			if w.cache.wanted.Has([]byte{key}) && w.cache.find([]byte{key}) == nil {
				t.Fatalf("seed %d: the table stays hidden at %c", seed, key)
			}
		}
	}
	if paged == 0 {
		t.Fatal("no route came from the table")
	}
}

func TestANodesWordForTheLeaderHoldsUntilTheRouteIsReplaced(t *testing.T) {
	key := []byte("c")
	for _, isFed := range []bool{false, true} {
		w := newCacheWorld(t, math.MaxInt, math.MaxInt)
		learn := func() *Route {
			if isFed {
				w.feed()
			} else {
				w.lookUp(key)
			}
			return w.cache.find(key)
		}
		expectLeader := func(node uint64) {
			t.Helper()
			if got := w.cache.find(key); got.Replicas[0].Node != node || len(got.Replicas) != 2 {
				t.Fatalf("fed %v: the route is %+v", isFed, got)
			}
		}
		old := learn()
		w.cache.noteLeader(old, 3)
		expectLeader(1)
		w.cache.noteLeader(old, 2)
		w.feed()
		expectLeader(2)
		if old.Replicas[0].Node != 1 {
			t.Fatal("a route that a caller holds was changed")
		}
		w.change(key)
		route := learn()
		w.cache.noteLeader(old, 2)
		expectLeader(1)
		w.cache.noteLeader(route, 2)
		w.cache.forget(route)
		if got := w.cache.find(key); got != nil {
			t.Fatalf("fed %v: the forgotten route is back as %+v", isFed, got)
		}
	}
}

func TestAFalseRouteOfTheFeedGivesWayToALookupOnceForgotten(t *testing.T) {
	key := []byte("c")
	w := newCacheWorld(t, math.MaxInt, math.MaxInt)
	w.ranges[0].Epoch.Version = 1 << 60
	w.feed()
	w.cache.forget(w.cache.find(key))
	w.ranges[0].Epoch.Version = 1
	if purged := w.lookUp(key); w.cache.find(key) != purged {
		t.Fatal("the false route is back")
	}
	w.change(key)
	w.feed()
	if got := w.cache.find(key); !got.isPaged || w.cache.entries.Len() > 0 {
		t.Fatalf("the false route's epoch still hides the table: %+v", got)
	}
}

func TestARouteThatBeginsBeforeTheFedSpanCanBeForgotten(t *testing.T) {
	key := []byte("c")
	w := newCacheWorld(t, math.MaxInt, math.MaxInt, Span{Start: key})
	w.feed()
	w.cache.forget(w.cache.find(key))
	if got := w.cache.find(key); got != nil {
		t.Fatalf("the forgotten route is back as %+v", got)
	}
}

func TestEntriesAreChargedForTheirBounds(t *testing.T) {
	for _, keyBytes := range []int{8, 700, 7000} {
		cache := newRouteCache(minRouteMemory)
		cache.beginPoll() // So forgotten and replaced routes stay as floors.
		key := func(i int) []byte { return fmt.Appendf(nil, "%0*d", keyBytes, i) }
		for i := range 5000 {
			route := &Route{Start: key(4 * i), End: key(4*i + 4), Replicas: make([]Replica, 3)}
			cache.remember(route)
			if i%2 == 0 {
				cache.forget(route)
				cache.remember(&Route{Start: key(4*i + 1), End: key(4*i + 2)})
			}
		}
		held := 0
		for _, entry := range cache.entries.Items() {
			held += entryBytes + len(entry.Start) + len(entry.End)
		}
		if held > minRouteMemory || held < minRouteMemory/2 {
			t.Errorf("with keys of %d bytes, the entries hold %d bytes", keyBytes, held)
		}
	}
}
