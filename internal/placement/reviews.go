package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// restPerReview is how many times as long as a walk the map lock is left to others after it.
const restPerReview = 3

// reviews tells the planner about the ranges that a change in a node's list of unheard peers
// concerns. That takes a walk, under the map lock, over all ranges that the node leads.
//
// When hundreds of nodes start at once, their lists change all the time. If each change made its
// own walk, the walks would fill the lock's queue, and the very nodes whose absence changes the
// lists would wait for minutes to register (journal/bugs/walks-starve-registration.md). So one
// goroutine walks, with rests, and a node's changes are merged while it waits. Only the planner's
// attention is delayed: whoever reads a range sees the new list at once.
type reviews struct {
	// queue has each key of due once, oldest first.
	queue chan rangemap.NodeID

	mu sync.Mutex
	// due has, for each node, the peers that have changed since its last walk began, in order.
	due map[rangemap.NodeID][]rangemap.NodeID
}

func newReviews() *reviews {
	return &reviews{
		queue: make(chan rangemap.NodeID, registry.MaxNodes),
		due:   map[rangemap.NodeID][]rangemap.NodeID{},
	}
}

// add asks for a walk over a registered node's ranges.
func (r *reviews) add(node rangemap.NodeID, changed []rangemap.NodeID) {
	r.mu.Lock()
	earlier, isQueued := r.due[node]
	peers := slices.Concat(earlier, changed)
	slices.Sort(peers)
	r.due[node] = slices.Compact(peers)
	r.mu.Unlock()
	if !isQueued {
		r.queue <- node
	}
}

func (r *reviews) take(node rangemap.NodeID) (peers []rangemap.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	peers = r.due[node]
	delete(r.due, node)
	return peers
}

// A walker makes one walk, and returns for how long it held the map lock.
type walker func(node rangemap.NodeID, peers []rangemap.NodeID) (held time.Duration)

// run makes the walks, until ctx ends.
func (r *reviews) run(ctx context.Context, walk walker) {
	for {
		select {
		case node := <-r.queue:
			machine.Sleep(ctx, restPerReview*walk(node, r.take(node)))
		case <-ctx.Done():
			return
		}
	}
}

func walkerOf(l *Leader) walker {
	return func(node rangemap.NodeID, peers []rangemap.NodeID) (held time.Duration) {
		// It fails only once the term is over, and the next leader reviews every range.
		_ = l.besideLookups(func(m *rangemap.Map) error {
			began := l.now()
			if n := m.Node(node); n != nil {
				m.ReviewLed(n, peers)
			}
			held = l.now() - began
			return nil
		})
		return held
	}
}
