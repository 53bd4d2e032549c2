package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/store/lanes"
)

// A peer's death or return concerns every range that it shares with this node, and a zone has many
// peers. To look at them all in one iteration kept clients waiting for seconds. So work that may
// visit any number of replicas is done in stints, between which the loop serves clients.

const (
	// A visit mostly waits for memory, and took from 1 to 5 µs. So a stint is bounded in time too,
	// which is read at every visitsPerReading.
	maxStintVisits   = 4096
	visitsPerReading = 128
	maxStintTime     = lanes.Slice / 2
)

// stint counts the visits of one kind of work in one iteration.
type stint struct {
	now     func() time.Duration
	beganAt time.Duration
	visits  int
}

func (p *process) beginStint() stint { return stint{now: p.Machine.Now, beganAt: p.Machine.Now()} }

// goesOn says whether there is room for another visit. It must not be asked again after a no.
func (s *stint) goesOn() bool {
	s.visits++
	isLate := s.visits%visitsPerReading == 0 && s.now()-s.beganAt > maxStintTime
	return !isLate && s.visits <= maxStintVisits
}

// visitReplicas has the loop visit the replica of every key on this node, in as many iterations as
// that takes. The ranges may change in between, so one replica may overlap an earlier one.
func (p *process) visitReplicas(ctx context.Context, visit func(*node, *replica)) error {
	var from []byte
	for isDone := false; !isDone; {
		err := p.call(ctx, func(n *node) {
			work := p.beginStint()
			isDone = true
			if r := n.replicaAt(from); r != nil {
				from = r.Region.StartKey
			}
			n.byStart.Ascend(startingAt(from), func(r *replica) bool {
				from = r.Region.StartKey
				isDone = work.goesOn()
				if isDone {
					visit(n, r)
				}
				return isDone
			})
			for r := range n.withHugeBound {
				if isDone && r.IsSliver() {
					visit(n, r)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// pass is a look at the replicas that are shared with a peer.
type pass struct {
	peer uint64
	// wasPresumedDead says that the peer has taken this node for dead. Otherwise this node's view
	// of the peer has changed.
	wasPresumedDead bool
}

// passQueue holds each pass once, beside the one that is under way.
type passQueue struct {
	waiting []pass
	current pass
	// left is what the current pass has yet to visit.
	left []*replica
}

func (q *passQueue) add(p pass) {
	if !slices.Contains(q.waiting, p) {
		q.waiting = append(q.waiting, p)
	}
}

// next returns nil once all passes are done. The replica may have been removed meanwhile.
func (q *passQueue) next(shared *restingSet) (pass, *replica) {
	for len(q.left) == 0 {
		if len(q.waiting) == 0 {
			q.left = nil
			return pass{}, nil
		}
		q.current = q.waiting[0]
		q.waiting = q.waiting[1:]
		q.left = slices.Collect(maps.Values(shared.sharedWith(q.current.peer)))
	}
	r := q.left[0]
	q.left = q.left[1:]
	return q.current, r
}
