package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// maxChores is how many transfers, removals, splits and merges a node is given at once.
	maxChores = 64
	// maxSearches bounds a round's searches for a target, each of which visits every node.
	maxSearches = 512
	// lookahead is how far into a node's queue a copy is sought whose targets are not all busy.
	lookahead = 4
)

// A ticket is a range that needs something, or is getting it.
type ticket struct {
	id   atlas.RangeID
	need need
	// move is under way, and request is what an operator asked for that has yet to begin.
	move    *move
	request *Move
	// reported is when the range's last report was seen, from which its replicas' down times go on.
	reported time.Duration

	// The rest is set by file, and orders queue, so it changes only while the ticket is in none.
	queue  *btree.BTreeG[*ticket]
	filed  time.Duration
	wake   time.Duration
	rung   int
	census census
	bytes  int64
}

func newQueue(less func(a, b *ticket) bool) *btree.BTreeG[*ticket] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

func wakesBefore(a, b *ticket) bool { return a.wake < b.wake || a.wake == b.wake && a.id < b.id }

// goesBefore puts large ranges first among equals, so that a repair does not end on a long copy.
func goesBefore(a, b *ticket) bool {
	return cmp.Or(compareUrgency(a, b), cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.id, b.id)) < 0
}

// compareUrgency goes by the ladder, except that among repairs the fewest live copies always go first.
func compareUrgency(a, b *ticket) int {
	if a.census.live != b.census.live && a.need.Reason.Cause.urgent() && b.need.Reason.Cause.urgent() {
		return cmp.Compare(a.census.live, b.census.live)
	}
	return cmp.Compare(a.rung, b.rung)
}

// review looks at one range: it carries its move on, or else finds what it needs and files that.
func (p *Planner) review(id atlas.RangeID, reported bool) {
	r, exists := p.view.Range(id)
	p.noteSize(id, &r)
	t := p.tickets[id]
	if t == nil {
		// Nearly always the range needs nothing, and then nothing is allocated.
		if !exists {
			return
		}
		if need := p.diagnose(&r, p.census(&r), nil, 0); !need.exists() {
			return
		}
		t = &ticket{id: id, reported: p.now}
	}
	p.unfile(t)
	if !exists {
		p.end(t)
		return
	}
	if reported {
		t.reported = p.now
	}
	if t.move != nil {
		p.advance(&r, t)
	} else if t.need.hold.Cause == Stuck && p.now < t.wake {
		t.need.retry = t.wake - p.now
	} else {
		t.need = need{}
	}
	if t.move == nil && !t.need.exists() {
		p.checkRequest(&r, t)
		t.need = p.diagnose(&r, p.census(&r), t.request, p.now-t.reported)
		if t.need.Reason.Cause == Adopted {
			p.begin(&r, t, t.need.Move)
		}
	}
	p.file(&r, t)
}

// file puts a ticket where it is to wait: for its move's next deadline, for its hold to end, or its turn.
func (p *Planner) file(r *atlas.Range, t *ticket) {
	t.filed, t.census, t.bytes = p.now, p.census(r), r.Bytes
	t.rung = slices.Index(ladder, t.need.Reason.Cause)
	switch {
	case t.move != nil:
		t.queue, t.wake = p.parked, t.move.wake
	case !t.need.exists():
		return
	case t.need.hold.Cause != "":
		t.queue, t.wake = p.parked, p.now+t.need.retry
	case t.need.Kind == AddLearner:
		t.queue = p.node(r.Leader).copies
	default:
		t.queue = p.node(r.Leader).chores
	}
	t.queue.Set(t)
	p.tickets[t.id] = t
	p.counts.add(t, +1)
}

func (p *Planner) unfile(t *ticket) {
	if t.queue != nil {
		t.queue.Delete(t)
		t.queue = nil
		delete(p.tickets, t.id)
		p.counts.add(t, -1)
	}
}

// wakeParked has every parked range looked at again, except those that are resting after a stuck move.
func (p *Planner) wakeParked() {
	tickets := p.parked.Items()
	p.parked.Clear()
	for _, t := range tickets {
		if t.need.hold.Cause != Stuck {
			t.wake = min(t.wake, p.now)
		}
		p.parked.Set(t)
	}
}

// due says whether a ticket may be served now.
func (p *Planner) due(t *ticket) bool { return !p.policy.Paused || t.request != nil }

// serveQueues begins as many of the queued moves as the budgets allow.
func (p *Planner) serveQueues() {
	var sources []*node
	for _, n := range p.nodes {
		for tries := 0; tries < maxChores && n.choresRunning < maxChores; tries++ {
			if t, ok := n.chores.Min(); !ok || !p.due(t) || !p.serve(t) {
				break
			}
		}
		if p.maySend(n) {
			sources = append(sources, n)
		}
	}
	for searches := 0; len(sources) > 0 && searches < maxSearches; {
		i := neediest(sources)
		served := slices.ContainsFunc(firstTickets(sources[i].copies), func(t *ticket) bool {
			searches++
			return p.due(t) && p.serve(t)
		})
		if served {
			sources = slices.DeleteFunc(sources, func(n *node) bool { return !p.maySend(n) })
		} else {
			sources = slices.Delete(sources, i, i+1)
		}
	}
}

// shareBacklogs hands ranges that wait for repair to leaders with shorter queues. Only a leader sends a
// copy, so a repair would otherwise last as long as the longest queue, with the other replicas' nodes idle.
func (p *Planner) shareBacklogs() {
	for _, n := range p.nodes {
		if first, ok := n.copies.Min(); !ok || !first.need.Reason.Cause.urgent() {
			continue
		}
		for tries := 0; tries < 2*lanes && n.copies.Len() > 0 && n.choresRunning < lanes; tries++ {
			t, _ := n.copies.GetAt(p.random.IntN(n.copies.Len()))
			r, exists := p.view.Range(t.id)
			if !exists || r.Leader != n.ID || !t.need.Reason.Cause.urgent() || !p.commandable(&r) {
				continue
			}
			if to := p.successor(&r); to != nil && n.outlasts(to) && p.mayLead(&r, to) {
				p.start(&r, Move{Kind: Transfer, To: to.ID, Reason: Reason{Cause: Backlog, Node: n.ID}})
			}
		}
	}
}

// outlasts says whether n has so many more copies to send than other that one is worth a transfer.
func (n *node) outlasts(other *node) bool {
	own, theirs := n.copies.Len()+n.out.copies-n.choresRunning, other.copies.Len()+other.out.copies
	return own > theirs+theirs/8+lanes/2
}

// maySend spares the search for a target when the first copy in a node's queue could not even leave it.
func (p *Planner) maySend(n *node) bool {
	first, ok := n.copies.Min()
	return ok && n.Fresh && n.out.hasLane() &&
		n.out.admits(first.bytes) && n.rack.out.admits(first.bytes) && p.cluster.admits(first.bytes)
}

// neediest picks the source with the most urgent copy. Among equals it is the one with the longest queue,
// which would otherwise still be working through it when all others were done.
func neediest(sources []*node) (best int) {
	first, _ := sources[0].copies.Min()
	for i, n := range sources {
		t, _ := n.copies.Min()
		if cmp.Or(compareUrgency(t, first), cmp.Compare(sources[best].copies.Len(), n.copies.Len())) < 0 {
			best, first = i, t
		}
	}
	return best
}

func firstTickets(queue *btree.BTreeG[*ticket]) (first []*ticket) {
	queue.Scan(func(t *ticket) bool {
		first = append(first, t)
		return len(first) < lookahead
	})
	return first
}

// serve begins a queued ticket's move, and returns false if it must keep its place. The range may have
// changed since it was filed, so its need is found afresh.
func (p *Planner) serve(t *ticket) bool {
	r, exists := p.view.Range(t.id)
	var fresh need
	if exists {
		fresh = p.diagnose(&r, p.census(&r), t.request, p.now-t.reported)
	}
	leader := p.node(r.Leader)
	if fresh.Kind != t.need.Kind || fresh.Reason.Cause != t.need.Reason.Cause || fresh.hold.Cause != "" ||
		t.queue != leader.copies && t.queue != leader.chores {
		p.review(t.id, false)
		return true
	}
	if fresh.Kind == AddLearner {
		target, exists := p.aim(&r, &fresh.Move)
		if target == nil && exists {
			return false
		}
		if target == nil {
			fresh.hold, fresh.retry = Reason{Cause: NoTarget}, recheckAfter
		}
	}
	p.unfile(t)
	if t.need = fresh; fresh.hold.Cause == "" {
		p.begin(&r, t, fresh.Move)
	} else {
		t.request = nil
	}
	p.file(&r, t)
	return true
}

// aim gives a copy its target, as findTarget does, unless it has one already.
func (p *Planner) aim(r *atlas.Range, m *Move) (target *node, exists bool) {
	if m.To != 0 {
		if _, ok := p.offer(p.node(r.Leader), p.node(m.To), r.Bytes); ok && p.node(m.To).fit() {
			return p.node(m.To), true
		}
		return nil, p.node(m.To).fit()
	}
	for _, from := range p.vacancies(r, m) {
		v := p.vacancy(r, from, m.Reason.Cause)
		if target, exists = p.findTarget(&v); target != nil {
			m.From, m.To = from, target.ID
		}
		if exists {
			break
		}
	}
	return target, exists
}
