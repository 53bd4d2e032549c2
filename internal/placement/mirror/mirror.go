// Package mirror keeps the routes of every member's view alike, and on disk, outside the consensus log.
//
// Routes need no log: a newer one always wins, so views agree in whatever order they learn. Each member
// simply pulls the changes of every other. Two waits keep an answer from going back across a failover: a
// leader tells nobody of a route until a majority has saved it (AwaitShared), and a new leader first
// catches up with a majority that has lost none (Gather).
package mirror

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

const (
	// pageBytes of routes, about a thousand, are encoded or learned under one hold of the lock.
	pageBytes = 64 << 10
	// retryEvery paces both the attempts to reach a peer and the looks at who the peers are.
	retryEvery = 100 * time.Millisecond
)

// Group is the consensus group, as this member knows it.
type Group struct {
	// ClusterID is 0 until the group has formed.
	ClusterID uint64
	// Self is this member's address. Votes has every member's, and says whether that member is a voter.
	Self  string
	Votes map[string]bool
	// FromTheStart says that this process has been a member since before the cluster had a range.
	FromTheStart bool
}

// Mirror owns a member's view, and the lock on it.
type Mirror struct {
	dialer port.Dialer
	client *http.Client
	dir    string
	look   func() Group
	// incarnation names this process's view, since stamps start again in the next.
	incarnation uint64

	mu   sync.Mutex
	view *atlas.View
	// group and peers are empty until the view has what the disk had, and so may speak for this member.
	group Group
	peers map[string]*peer
	// saved is how far the view is on disk, or would be if the disk worked.
	saved atlas.Stamp
	// whole is explained in gather.go. It has been true since the view was at wholeAt.
	whole   bool
	wholeAt atlas.Stamp
	// leading makes peers pull from us at full speed. We pull from them at full speed while calls are gathering.
	leading   bool
	gathering int
	// news is closed, and forgotten, when the routes or any field above change. It is nil if nobody waits.
	news chan struct{}
}

// New returns a mirror with an empty view. It keeps a file in dir.
func New(dialer port.Dialer, dir string, look func() Group) *Mirror {
	transport := dialer.HTTP()
	// A pull that is called off leaves a connection that never spoke, and the peer would soon complain of it.
	transport.IdleConnTimeout = pullTimeout
	return &Mirror{
		dialer: dialer, client: &http.Client{Transport: transport}, dir: dir, look: look,
		incarnation: rand.Uint64(), view: atlas.NewView(), peers: map[string]*peer{},
	}
}

// Run loads the routes from disk, and then saves them and follows the other members until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	defer m.client.CloseIdleConnections()
	group := m.look()
	for ; group.ClusterID == 0; group = m.look() {
		if !machine.Sleep(ctx, retryEvery) {
			return
		}
	}
	file := routeFile{fs: m.dialer.Machine.FS, dir: m.dir, clusterID: group.ClusterID}
	// Without a mark the routes are gathered at every start, and nothing else is lost.
	if mark, err := m.dialer.Machine.OpenMark(fmt.Sprintf("routes-%x-%x", group.ClusterID, leadership.IDOf(group.Self))); err == nil {
		defer mark.Close()
		file.mark = mark
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if marked := file.load(m.learn); marked || group.FromTheStart {
		m.update(m.becomeWhole)
	} else {
		tasks.Go(func() { m.regain(ctx) })
	}
	tasks.Go(func() { m.keepSaving(ctx, &file) })
	for ok := true; ok; ok = machine.Sleep(ctx, retryEvery) {
		group := m.look()
		m.mu.Lock()
		if !maps.Equal(group.Votes, m.group.Votes) {
			m.group = group
			m.followGroup(ctx, &tasks)
			m.announce()
		}
		m.mu.Unlock()
	}
}

func (m *Mirror) followGroup(ctx context.Context, tasks *sync.WaitGroup) {
	for addr, p := range m.peers {
		if _, ok := m.group.Votes[addr]; !ok {
			p.stop()
			delete(m.peers, addr)
		}
	}
	for addr := range m.group.Votes {
		if addr != m.group.Self && m.peers[addr] == nil {
			ctx, stop := context.WithCancel(ctx)
			p := &peer{addr: addr, stop: stop}
			m.peers[addr] = p
			tasks.Go(func() { m.follow(ctx, p) })
		}
	}
}

// With lends out the view, under its lock. Routes wait meanwhile, so use must take a few milliseconds at most.
func (m *Mirror) With(use func(*atlas.View)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.view.Stamp()
	use(m.view)
	if m.view.Stamp() != before {
		m.announce()
	}
}

// AwaitShared returns once a majority has saved this view's routes up to stamp.
func (m *Mirror) AwaitShared(ctx context.Context, stamp atlas.Stamp) error {
	return m.await(ctx, func() bool {
		return m.majority(m.saved >= stamp, func(p *peer) bool { return p.saved >= stamp })
	})
}

// Lead says whether this member leads, and so has routes that nobody else has.
func (m *Mirror) Lead(leading bool) { m.update(func() { m.leading = leading }) }

func (m *Mirror) majority(self bool, has func(*peer) bool) bool {
	agreed, voters := m.count(self, has)
	return 2*agreed > voters
}

func (m *Mirror) count(self bool, has func(*peer) bool) (agreed, voters int) {
	for addr, votes := range m.group.Votes {
		if !votes {
			continue
		}
		voters++
		if p := m.peers[addr]; p == nil && self || p != nil && has(p) {
			agreed++
		}
	}
	return agreed, voters
}

func (m *Mirror) learn(page []byte) (err error) {
	m.With(func(v *atlas.View) { err = atlas.Decode(page, v.Learn) })
	return err
}

// awaitFor is await with a limit, and says whether done held.
func (m *Mirror) awaitFor(ctx context.Context, limit time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return m.await(ctx, done) == nil
}

// await returns once done holds, which it checks under the lock.
func (m *Mirror) await(ctx context.Context, done func() bool) error {
	for {
		m.mu.Lock()
		if done() {
			m.mu.Unlock()
			return nil
		}
		if m.news == nil {
			m.news = make(chan struct{})
		}
		news := m.news
		m.mu.Unlock()
		select {
		case <-news:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (m *Mirror) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	m.announce()
}

func (m *Mirror) announce() {
	if m.news != nil {
		close(m.news)
		m.news = nil
	}
}
