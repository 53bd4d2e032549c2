// Package routesyncer runs route sync in a member. It is the disk and the network around package
// routesync, whose documentation explains the protocol.
//
// A [Syncer] has one goroutine for each other member, which pulls that member's changes by long
// polling (peer.go), and one that appends changes to a file (save.go). While the member leads, a
// [Term] commits the watermarks that let routes be given out (term.go). warmup.go and preview.go
// keep a member that is still loading its routes (load.go) from holding anybody up.
//
// The range map and its locks belong to package placement, which lends them to the Syncer.
package routesyncer

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
	"github.com/ledgerline/meridian/internal/port"
)

const (
	// pageBytes is the size of a page, which has about a thousand routes. One page is encoded or
	// imported each time that the lock is taken.
	pageBytes = 64 << 10
	// retryEvery is how often a peer that failed is tried again, and how often the group's members
	// are looked up.
	retryEvery = 100 * time.Millisecond
)

// Group is the consensus group, as this member knows it.
type Group struct {
	// ClusterID and Founding are 0 until the group has formed.
	ClusterID, Founding uint64
	// Self is this member's address. Votes has every member's address, with true for a voter.
	Self  string
	Votes map[string]bool
}

// Syncer keeps a member's range map in step with those of the other members, and on disk.
type Syncer struct {
	dialer       port.Dialer
	client       *http.Client
	dir          string
	currentGroup func() Group
	// table is that of the file, for as long as the copy is previewed.
	table atomic.Pointer[savedTable]

	// outer and inner are held as well as mu while routes change. See ExcludeReadersWith.
	outer, inner sync.Locker
	// mu is held by whoever changes the range map, and belongs to package placement. It guards
	// every field below.
	mu   sync.Locker
	copy *routesync.Copy
	// group and peers are empty until the routes have been loaded from the file.
	group Group
	peers map[string]*peer
	// groupChanged is closed, and replaced, when the group changes.
	groupChanged chan struct{}
	// saved is what the file covers, or would cover if the disk worked. Claiming too much here can
	// delay a later leader, but cannot make an answer wrong.
	saved routesync.Coverage
	// warming is set from when many routes are being loaded until the file has been rewritten.
	warming bool
	// catchingUp makes this member pull from every peer at full speed, and not only from the
	// leader.
	catchingUp bool
	// changed is a condition variable that can be used in a select. It is closed, and set to nil,
	// when the routes or any field above change. It is nil while nobody waits.
	changed chan struct{}
}

// New returns a syncer for a range map that is still empty, and that mu guards. It keeps its file
// in dir, and calls currentGroup to learn who the members are.
func New(
	ranges *rangemap.Map, mu sync.Locker, dialer port.Dialer, dir string, currentGroup func() Group,
) *Syncer {
	transport := dialer.HTTP()
	// A cancelled pull can leave an idle connection on which nothing was ever sent. Close it before
	// the peer's server times it out and logs an error.
	transport.IdleConnTimeout = pullTimeout
	return &Syncer{
		dialer:       dialer,
		client:       &http.Client{Transport: transport},
		dir:          dir,
		currentGroup: currentGroup,
		mu:           mu,
		outer:        new(sync.Mutex),
		inner:        new(sync.Mutex),
		copy:         routesync.NewCopy(ranges, rand.Uint64()),
		peers:        map[string]*peer{},
		groupChanged: make(chan struct{}),
	}
}

// ExcludeReadersWith names two more locks, under each of which others read the map. They are taken
// before and after the syncer's own, and only to change routes. Call this before Run.
func (s *Syncer) ExcludeReadersWith(outer, inner sync.Locker) {
	s.outer = outer
	s.inner = inner
}

// Run loads the routes from disk, and then saves them and follows the other members until ctx ends.
func (s *Syncer) Run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	group := s.currentGroup()
	for ; group.ClusterID == 0; group = s.currentGroup() {
		if !machine.Sleep(ctx, retryEvery) {
			return
		}
	}
	file := routeFile{fs: s.dialer.Machine.FS, dir: s.dir, clusterID: group.ClusterID}
	s.copyFileIfMissing(ctx, file, group)
	saver := &saver{Syncer: s, at: file, current: s.load(file)}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { saver.run(ctx) })
	for ok := true; ok; ok = machine.Sleep(ctx, retryEvery) {
		group := s.currentGroup()
		s.mu.Lock()
		if !maps.Equal(group.Votes, s.group.Votes) {
			s.group = group
			s.followGroup(ctx, &tasks)
			close(s.groupChanged)
			s.groupChanged = make(chan struct{})
			s.broadcast()
		}
		s.mu.Unlock()
	}
}

// followGroup starts and stops goroutines so that there is one for each peer. The caller holds the
// lock.
func (s *Syncer) followGroup(ctx context.Context, tasks *sync.WaitGroup) {
	for addr, p := range s.peers {
		if _, ok := s.group.Votes[addr]; !ok {
			p.stop()
			delete(s.peers, addr)
		}
	}
	for addr := range s.group.Votes {
		if addr != s.group.Self && s.peers[addr] == nil {
			ctx, stop := context.WithCancel(ctx)
			p := &peer{addr: addr, stop: stop}
			s.peers[addr] = p
			tasks.Go(func() { s.follow(ctx, p) })
		}
	}
}

// withMap calls use with all locks held, and wakes the waiters if there is more to export.
func (s *Syncer) withMap(use func(*rangemap.Map)) {
	s.outer.Lock()
	defer s.outer.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inner.Lock()
	defer s.inner.Unlock()
	before := s.copy.End()
	use(s.copy.Map)
	if s.copy.End() != before {
		s.broadcast()
	}
}

// RoutesChanged tells the syncer that the map's owner has changed a route. The caller holds the
// map's lock.
func (s *Syncer) RoutesChanged() { s.broadcast() }

// Members returns the members' addresses in order, and a channel that is closed when they may have
// changed. There are none until the routes have been loaded.
func (s *Syncer) Members() (addrs []string, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.group.Votes)), s.groupChanged
}

// awaitSavedByMajority returns once a majority has saved a position. After majorityGrace, members
// that are excused count as if they had. Nobody can pull from a member that is previewed.
func (s *Syncer) awaitSavedByMajority(ctx context.Context, at routesync.Position) error {
	shared := s.awaitFor(ctx, majorityGrace, func() bool {
		hasSaved := func(p *peer) bool { return p.saved.Covers(at) }
		return s.copy.IsPreviewed() || s.majority(s.saved.Covers(at), hasSaved)
	})
	if shared {
		return nil
	}
	return s.await(ctx, func() bool {
		excused := func(p *peer) bool { return s.isExcused(p) || p.saved.Covers(at) }
		return s.majority(s.warming || s.saved.Covers(at), excused)
	})
}

// majority says whether something is true of a majority of the voters. self says whether it is true
// of this member, and has whether it is true of a peer. The caller holds the lock.
func (s *Syncer) majority(self bool, has func(*peer) bool) bool {
	var agreed, voters int
	for addr, votes := range s.group.Votes {
		if !votes {
			continue
		}
		voters++
		if p := s.peers[addr]; (p == nil && self) || (p != nil && has(p)) {
			agreed++
		}
	}
	return 2*agreed > voters
}

func (s *Syncer) learn(page []byte) (head routesync.Head, err error) {
	s.withMap(func(*rangemap.Map) { head, err = s.copy.Import(page) })
	return head, err
}

// export returns a page of the changes after a cursor, in the buffer if it fits.
func (s *Syncer) export(
	reader routesync.Vector, buffer []byte, from routesync.Cursor,
) ([]byte, routesync.Head) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copy.ExportTo(reader, buffer[:0], from, pageBytes)
}

// awaitFor is await with a timeout. It reports whether done became true.
func (s *Syncer) awaitFor(ctx context.Context, limit time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return s.await(ctx, done) == nil
}

// await returns once done is true, or ctx has ended. It calls done with the lock held.
func (s *Syncer) await(ctx context.Context, done func() bool) error {
	for {
		s.mu.Lock()
		if done() {
			s.mu.Unlock()
			return nil
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// update calls change with the lock held, and wakes the waiters.
func (s *Syncer) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.broadcast()
}

// broadcast wakes all callers of await. The caller holds the lock.
func (s *Syncer) broadcast() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}
