package client

// A Router knows routes in two ways. The feed gives it a table of pages, which is compact but lags
// a little. Lookups, and what its caller reports, give it entries, each for one range.
//
// The table must not take the Router back behind an entry. So a route of the table counts only if
// it is newer than every entry that it overlaps, and an entry whose route is forgotten or replaced
// stays as a floor. An entry is needless once the table is whole under a poll that began after the
// entry was made, since that edition is at least as new (package routefeed). If one must be evicted
// before then, the table is not used until that is so.

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/client/routefeed"
)

const (
	// defaultRouteMemory has room for 2 million entries, or for the pages of 25 million routes.
	defaultRouteMemory = 1 << 30
	// entryBytes is the memory of an entry and its route, and replicaBytes that of a replica,
	// without their bounds and addresses.
	entryBytes   = 256
	replicaBytes = 48
	// Each new table has up to sweptEntries looked at, which holds the lock for under 0.2 ms.
	sweptEntries = 128
	// The oldest of evictionSamples random entries is evicted.
	evictionSamples = 8
)

// epoch is that of a Route.
type epoch struct{ version, confVer uint64 }

func (r *Route) epoch() epoch { return epoch{r.Epoch.Version, r.Epoch.ConfVer} }
func (r *Route) span() Span   { return Span{Start: r.Start, End: r.End} }

func (e epoch) isAfter(other epoch) bool {
	return cmp.Or(cmp.Compare(e.version, other.version), cmp.Compare(e.confVer, other.confVer)) > 0
}

// cacheEntry is never modified while a reader may have it.
type cacheEntry struct {
	Span
	// route is nil if the entry is only a floor.
	route *Route
	// floor hides the table's routes up to that epoch.
	floor epoch
	// poll is the number of the last poll that began before the entry was made.
	poll uint64
}

func (e *cacheEntry) memoryBytes() int {
	size := entryBytes + cap(e.Start) + cap(e.End)
	// A route with a noted leader keeps its original, and shares its bounds.
	for route := e.route; route != nil; route = route.original {
		for _, replica := range route.Replicas {
			size += replicaBytes + len(replica.Addr)
		}
	}
	return size
}

// routeCache is safe for concurrent use.
type routeCache struct {
	maxBytes int

	mu sync.RWMutex
	// entries is ordered by Start. They never overlap. Only set and delete change them, and keep
	// count of their memory.
	entries      *btree.BTreeG[*cacheEntry]
	entriesBytes int
	// table is nil until the feed has brought one, from that cluster. It is used only for the
	// wanted keys.
	table   *routefeed.Table
	wanted  routefeed.Selection
	cluster uint64
	// poll counts the feed's polls. The table was last whole under wholePoll, and may be used only
	// if that is at least neededPoll.
	poll, wholePoll, neededPoll uint64
	// evictedPoll would be neededPoll if all keys were wanted.
	evictedPoll uint64
	// sweptTo is where the next sweep begins.
	sweptTo []byte
}

func newRouteCache(maxBytes int) *routeCache {
	byStart := func(a, b *cacheEntry) bool { return bytes.Compare(a.Start, b.Start) < 0 }
	return &routeCache{
		maxBytes: cmp.Or(maxBytes, defaultRouteMemory),
		entries:  btree.NewBTreeGOptions(byStart, btree.Options{NoLocks: true}),
	}
}

// maxTableBytes leaves room for entries. They may also use what the table does not.
func (c *routeCache) maxTableBytes() int { return c.maxBytes - c.maxBytes/8 }

// find returns the route that holds key, or nil.
func (c *routeCache) find(key []byte) *Route {
	c.mu.RLock()
	route, outdates := c.choose(key, c.inWantedTable(key))
	c.mu.RUnlock()
	if !outdates {
		return route
	}
	// The table may lose this route again, and the entries that it has overtaken must not return.
	c.mu.Lock()
	defer c.mu.Unlock()
	route, outdates = c.choose(key, c.inWantedTable(key))
	if outdates {
		for _, old := range c.overlapping(route.span()) {
			c.set(&cacheEntry{old.Span, nil, old.floor, old.poll})
		}
	}
	return route
}

// choose decides between the table's route to key, which may be nil, and an entry's. It also says
// whether the table's wins and outdates some entry's. The lock must be held, as for all the methods
// that do not take it.
func (c *routeCache) choose(key []byte, paged *Route) (_ *Route, outdates bool) {
	var entered *Route
	if entry := c.entryAt(key); entry != nil {
		entered = entry.route
	}
	if paged == nil {
		return entered, false
	}
	for _, entry := range c.overlapping(paged.span()) {
		if !paged.epoch().isAfter(entry.floor) {
			return entered, false
		}
		outdates = outdates || entry.route != nil
	}
	return paged, outdates
}

func (c *routeCache) inWantedTable(key []byte) *Route {
	if !c.wanted.Has(key) {
		return nil
	}
	return c.inTable(key)
}

// inTable returns a new Route, or nil.
func (c *routeCache) inTable(key []byte) *Route {
	if c.table == nil || c.wholePoll < c.neededPoll {
		return nil
	}
	paged := routefeed.Route{Replicas: make([]routefeed.Replica, 0, 4)}
	span, isKnown := c.table.At(key, &paged)
	if !isKnown {
		return nil
	}
	route := &Route{Cluster: c.cluster, Range: paged.Range, Start: span.Start, End: span.End}
	route.isPaged = true
	route.Epoch.Version = paged.Version
	route.Epoch.ConfVer = paged.ConfVer
	route.Replicas = make([]Replica, len(paged.Replicas))
	for i, replica := range paged.Replicas {
		route.Replicas[i] = Replica{replica.ID, replica.Node, c.table.Addr(replica.Node)}
		if route.Replicas[i].Addr == "" {
			return nil
		}
	}
	putFirst(route.Replicas, paged.Leader)
	return route
}

// putFirst keeps the order of the others.
func putFirst(replicas []Replica, i int) {
	first := replicas[i]
	copy(replicas[1:], replicas[:i])
	replicas[0] = first
}

func (c *routeCache) entryAt(key []byte) (found *cacheEntry) {
	if c.entries.Len() == 0 {
		return nil
	}
	c.entries.Descend(&cacheEntry{Span: Span{Start: key}}, func(entry *cacheEntry) bool {
		if entry.EndsAfter(key) {
			found = entry
		}
		return false
	})
	return found
}

func (c *routeCache) overlapping(span Span) (found []*cacheEntry) {
	if c.entries.Len() == 0 {
		return nil
	}
	from := cmp.Or(c.entryAt(span.Start), &cacheEntry{Span: span})
	c.entries.Ascend(from, func(entry *cacheEntry) bool {
		if span.EndsAfter(entry.Start) {
			found = append(found, entry)
		}
		return span.EndsAfter(entry.Start)
	})
	return found
}

// remember enters a route in place of those that it overlaps. Answers can overtake each other, so
// it does nothing if one of those has a newer epoch. A floor does not stop it, since a forgotten
// route may have been false.
func (c *routeCache) remember(route *Route) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, old := range c.overlapping(route.span()) {
		if old.route != nil && old.route.epoch().isAfter(route.epoch()) {
			return
		}
	}
	c.enter(&cacheEntry{route.span(), route, route.epoch(), c.poll})
}

// enter keeps the floors of the entries that it replaces, if there is a feed.
func (c *routeCache) enter(entry *cacheEntry) {
	for _, old := range c.overlapping(entry.Span) {
		c.delete(old)
		if c.poll == 0 {
			continue
		}
		if old.floor.isAfter(entry.floor) {
			entry.floor = old.floor
		}
		if bytes.Compare(old.Start, entry.Start) < 0 {
			left := Span{Start: old.Start, End: entry.Start}
			c.set(&cacheEntry{left, nil, old.floor, old.poll})
		}
		if len(entry.End) > 0 && old.EndsAfter(entry.End) {
			right := Span{Start: entry.End, End: old.End}
			c.set(&cacheEntry{right, nil, old.floor, old.poll})
		}
	}
	if entry.route != nil || c.poll > 0 {
		c.makeRoom(entry.memoryBytes())
		c.set(entry)
	}
}

func (c *routeCache) set(entry *cacheEntry) {
	c.entriesBytes += entry.memoryBytes()
	if old, isReplaced := c.entries.Set(entry); isReplaced {
		c.entriesBytes -= old.memoryBytes()
	}
}

func (c *routeCache) delete(entry *cacheEntry) {
	if old, isDeleted := c.entries.Delete(entry); isDeleted {
		c.entriesBytes -= old.memoryBytes()
	}
}

// makeRoom evicts entries until so many more bytes fit.
func (c *routeCache) makeRoom(size int) {
	for c.entries.Len() > 0 && c.memoryBytes()+size > c.maxBytes {
		var oldest *cacheEntry
		for range evictionSamples {
			sample, _ := c.entries.GetAt(rand.IntN(c.entries.Len()))
			if oldest == nil || sample.poll < oldest.poll {
				oldest = sample
			}
		}
		c.evict(oldest)
	}
}

func (c *routeCache) evict(entry *cacheEntry) {
	c.delete(entry)
	if paged := c.inTable(entry.Start); paged != nil && paged.epoch() == entry.floor &&
		paged.span().Equal(entry.Span) {
		return // The table has caught up with it, and never goes back.
	}
	c.evictedPoll = max(c.evictedPoll, entry.poll+1)
	if c.table == nil || c.wanted.HasKeyIn(entry.Span) {
		c.neededPoll = max(c.neededPoll, entry.poll+1)
	}
}

func (c *routeCache) memoryBytes() int {
	if c.table == nil {
		return c.entriesBytes
	}
	return c.entriesBytes + c.table.MemoryBytes()
}

// forget leaves a floor in place of a route, unless another route has taken its place.
func (c *routeCache) forget(route *Route) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if current, _ := c.choose(route.Start, c.inTable(route.Start)); route.isSameAnswerAs(current) {
		c.enter(&cacheEntry{route.span(), nil, route.epoch(), c.poll})
	} else if entry := c.entryAt(route.Start); entry != nil && route.isSameAnswerAs(entry.route) {
		// The table has something newer for the first of its keys, but perhaps not for all.
		c.set(&cacheEntry{entry.Span, nil, entry.floor, entry.poll})
	}
}

// noteLeader is Router.NoteLeader.
func (c *routeCache) noteLeader(route *Route, node uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	current, _ := c.choose(route.Start, c.inTable(route.Start))
	if current == nil || current.Range != route.Range || current.epoch() != route.epoch() {
		return
	}
	i := slices.IndexFunc(current.Replicas, func(r Replica) bool { return r.Node == node })
	if i > 0 {
		led := *current
		led.original = cmp.Or(current.original, current)
		led.Replicas = slices.Clone(led.Replicas)
		putFirst(led.Replicas, i)
		c.enter(&cacheEntry{led.span(), &led, led.epoch(), c.poll})
	}
}

// beginPoll must be called before the feed asks for the timestamp of a poll.
func (c *routeCache) beginPoll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.poll++
}

// takeTable takes what the feed has under the head of the last poll.
func (c *routeCache) takeTable(e routefeed.Edition, wanted routefeed.Selection, isWhole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wanted.Exceeds(&c.wanted) {
		c.neededPoll = c.evictedPoll
	}
	c.table = e.Table
	c.wanted = wanted
	c.cluster = e.Head.Cluster
	if isWhole {
		c.wholePoll = c.poll
		c.sweep()
	}
	c.makeRoom(0)
}

// needsEdition says that the table cannot be used until another poll has been answered.
func (c *routeCache) needsEdition() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.wholePoll < c.neededPoll
}

// sweep drops some of the entries that add nothing to the table any more.
func (c *routeCache) sweep() {
	var swept []*cacheEntry
	c.entries.Ascend(&cacheEntry{Span: Span{Start: c.sweptTo}}, func(entry *cacheEntry) bool {
		swept = append(swept, entry)
		c.sweptTo = entry.End
		return len(swept) < sweptEntries
	})
	if len(swept) < sweptEntries {
		c.sweptTo = nil
	}
	for _, entry := range swept {
		switch {
		case entry.poll >= c.wholePoll:
			// The table may still be behind it.
		case entry.route == nil || entry.route.addsNothingTo(c.inTable(entry.Start)):
			c.delete(entry)
		case entry.floor != entry.route.epoch():
			c.set(&cacheEntry{entry.Span, entry.route, entry.route.epoch(), entry.poll})
		}
	}
}

func (r *Route) addsNothingTo(paged *Route) bool {
	if paged == nil {
		return false
	}
	isSame := r.epoch() == paged.epoch() && slices.Equal(r.Replicas, paged.Replicas)
	return isSame || paged.epoch().isAfter(r.epoch())
}

// isSameAnswerAs tells two lookups apart even if they agree. Otherwise each of the many callers
// that find a route stale would cause a lookup.
func (r *Route) isSameAnswerAs(other *Route) bool {
	switch {
	case other == nil:
		return false
	case r.isPaged && other.isPaged:
		return r.Range == other.Range && r.epoch() == other.epoch()
	}
	return cmp.Or(r.original, r) == cmp.Or(other.original, other)
}
