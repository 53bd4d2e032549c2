package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A range's leader carries out its steps and sends its copies, so tasks queue at the node that
// leads the range. With one queue for the cluster, a task whose source is busy would block all the
// tasks behind it (head-of-line blocking).

const (
	// maxLightMoves is how many transfers, removals, splits and merges a node is given at once.
	maxLightMoves = 64
	// maxSearches bounds a round's searches for a target, each of which visits every node.
	maxSearches = 512
	// lookahead is how many of a node's ranges are tried, in search of one whose possible targets
	// are not all busy.
	lookahead = 4
	// drainSlotEvery is how often a drain may use another quarter of a source's copy slots. It is
	// about the time that a large copy takes.
	drainSlotEvery = 10 * time.Second
)

// review brings one range's task up to date. It advances the range's move if there is one, and
// otherwise finds out what the range needs. reported says that a new report of the range is the
// occasion.
func (p *Planner) review(id rangemap.RangeID, reported bool) {
	r, exists := p.ranges.Range(id)
	p.small.note(id, &r, p.policy.Settings.MergeBytes, p.now)
	if exists && !r.Fresh {
		p.ranges.Watch(id)
	}
	if exists && reported {
		p.noteEvidence(&r)
	}
	t := p.tasks.of(id)
	if t == nil {
		// Nearly always the range needs nothing, and then nothing is allocated.
		if !exists {
			return
		}
		if need := p.diagnose(&r, p.countVoters(&r), nil, 0); !need.exists() {
			return
		}
		t = &task{id: id, reportedAt: p.now}
	}
	p.tasks.remove(t)
	if !exists {
		p.endMove(t)
		return
	}
	if reported {
		t.reportedAt = p.now
	}
	backingOff := t.need.hold.Cause == Stuck && p.now < t.wakeAt
	switch {
	case t.move != nil:
		p.advance(&r, t)
	case backingOff && !p.tooLarge(&r):
		t.need.retry = t.wakeAt - p.now
	default:
		t.need = need{}
	}
	if t.move == nil && !t.need.exists() {
		p.dropInvalidRequest(&r, t)
		t.need = p.diagnose(&r, p.countVoters(&r), t.request, p.now-t.reportedAt)
		if t.need.Reason.Cause == Adopted {
			// Its copy may be running already, so it must be charged to the budgets at once.
			p.begin(&r, t, t.need.Move)
		}
	}
	p.enqueue(&r, t)
}

// enqueue puts a task where it is to wait: for its move's next timer, for its hold to end, or for
// its turn. A task that has no move and no need is dropped.
func (p *Planner) enqueue(r *rangemap.Range, t *task) {
	t.queuedAt = p.now
	t.voters = p.countVoters(r)
	p.partIfMergeIsOver(t)
	t.breaches = breachesOf(p.assess(r, t.move))
	t.bytes = r.Bytes
	t.priority = slices.Index(priorityOrder, t.need.Reason.Cause)
	switch {
	case t.move != nil:
		t.wakeAt = t.move.wakeAt
		p.tasks.add(t, p.tasks.moving)
	case !t.need.exists():
		// The range needs nothing any more.
	case t.need.hold.Cause != "":
		t.wakeAt = p.now + t.need.retry
		p.tasks.hold(t)
	case t.need.Kind == AddLearner:
		p.tasks.add(t, p.node(r.Leader).copyQueue)
	default:
		p.tasks.add(t, p.node(r.Leader).lightQueue)
	}
}

// mayServe is false while planning is paused, except for an operator's request.
func (p *Planner) mayServe(t *task) bool { return !p.policy.Paused || t.request != nil }

// serveQueues begins as many of the queued moves as the budgets allow.
func (p *Planner) serveQueues() {
	for n := range p.walkNodes(&p.nextLight) {
		for tries := 0; tries < maxLightMoves && n.lightMoves < maxLightMoves; tries++ {
			t, ok := n.lightQueue.Min()
			if !ok || !p.mayServe(t) || !n.mayStartLight(t) || !p.serve(t) {
				break
			}
		}
		p.mayPause()
	}
	sources := p.ableToSend(slices.Clone(p.nodes.all))
	lastSlice := p.slicesUsed() + slicesForCopies
	// Copies compete for shared budgets, so they are started in order of urgency across all nodes.
	for searches := 0; len(sources) > 0 && searches < maxSearches; {
		if !p.hasTime(lastSlice) {
			return
		}
		i := mostUrgentSource(sources)
		served := slices.ContainsFunc(firstTasks(sources[i].copyQueue), func(t *task) bool {
			searches++
			return p.mayServe(t) && p.serve(t)
		})
		if served {
			sources = p.ableToSend(sources)
		} else {
			sources = slices.Delete(sources, i, i+1)
		}
		if p.mayPause() {
			sources = p.ableToSend(sources)
		}
	}
}

func (p *Planner) ableToSend(sources []*node) []*node {
	return slices.DeleteFunc(sources, func(n *node) bool { return !p.maySend(n) })
}

// shareBacklogs moves the leadership of ranges that wait for repair to nodes with shorter queues.
// Only a leader sends a copy, so a repair would otherwise last as long as the longest queue, while
// the nodes of the other surviving replicas were idle.
func (p *Planner) shareBacklogs() {
	for n := range p.walkNodes(&p.nextBacklog) {
		if !p.mayGoOn() {
			return
		}
		queue := n.copyQueue
		if first, ok := queue.Min(); !ok || !first.need.Reason.Cause.urgent() {
			continue
		}
		for range 2 * largeCopies {
			if queue.Len() == 0 || n.lightMoves >= largeCopies {
				break
			}
			t, _ := queue.GetAt(p.random.IntN(queue.Len()))
			r, exists := p.ranges.Range(t.id)
			if !exists || r.Leader != n.ID || !t.need.Reason.Cause.urgent() || !p.commandable(&r) {
				continue
			}
			to := p.bestNextLeader(&r)
			if to != nil && n.hasLongerBacklogThan(to) && p.mayLead(&r, to) {
				why := Reason{Cause: Backlog, Node: n.ID}
				p.start(&r, Move{Kind: Transfer, To: to.ID, Reason: why})
			}
		}
	}
}

// hasLongerBacklogThan says whether n has so many more copies to send than other that passing one
// on is worth a transfer of leadership. The transfers that n has begun count as passed on.
func (n *node) hasLongerBacklogThan(other *node) bool {
	own := n.copyQueue.Len() + n.out.copies - n.lightMoves
	theirs := other.copyQueue.Len() + other.out.copies
	return own > theirs+theirs/8+largeCopies/2
}

// maySend says whether the first copy in a node's queue has room to leave the node. This cheap test
// saves the search for a target.
func (p *Planner) maySend(n *node) bool {
	first, ok := n.copyQueue.Min()
	admitsShare := func(a *account) bool {
		return a.admits(a.shareOf(first.bytes, p.budgets.partsFor(first.bytes)))
	}
	hasSlots := ok && n.out.freeSlots() >= p.budgets.slotsFor(n, n, first.bytes)
	return hasSlots && n.Fresh && p.drainMayUseSlot(n, first) &&
		n.out.admits(first.bytes) && admitsShare(&n.rack.out) && admitsShare(&p.budgets.cluster)
}

// drainMayUseSlot gives a drain a slow start, by opening a source's slots to it in steps. A
// drain is in no hurry, and is often begun together with other work that takes nodes away. When a
// copy ends while one of the range's nodes is away, that node's replica is the one that is dropped,
// and the draining node's must be copied again. For other tasks it returns true.
func (p *Planner) drainMayUseSlot(source *node, t *task) bool {
	why := t.need.Reason
	if why.Cause != Draining {
		return true
	}
	drainingFor := p.now - p.node(why.Node).drainingSince
	return drainingFor >= time.Duration(source.out.slots/mostSlots)*drainSlotEvery
}

// mostUrgentSource returns the index of the source with the most urgent copy. Among equals it picks
// the longest queue, which would otherwise still be at work when all the others were done.
func mostUrgentSource(sources []*node) (best int) {
	bestTask, _ := sources[0].copyQueue.Min()
	for i, n := range sources {
		t, _ := n.copyQueue.Min()
		longerFirst := cmp.Compare(sources[best].copyQueue.Len(), n.copyQueue.Len())
		if cmp.Or(compareUrgency(t, bestTask), longerFirst) < 0 {
			best = i
			bestTask = t
		}
	}
	return best
}

// firstTasks returns the first lookahead tasks of a queue.
func firstTasks(queue *taskQueue) (first []*task) {
	queue.Scan(func(t *task) bool {
		first = append(first, t)
		return len(first) < lookahead
	})
	return first
}

// serve tries to begin a queued task's move. It returns false if the task must keep its place,
// because all suitable targets are busy. The range may have changed while the task waited, so it is
// diagnosed again first.
func (p *Planner) serve(t *task) bool {
	r, exists := p.ranges.Range(t.id)
	var current need
	if exists {
		current = p.diagnose(&r, p.countVoters(&r), t.request, p.now-t.reportedAt)
	}
	leader := p.node(r.Leader)
	needChanged := current.Kind != t.need.Kind || current.Reason.Cause != t.need.Reason.Cause ||
		current.hold.Cause != ""
	leaderChanged := t.queue != leader.copyQueue && t.queue != leader.lightQueue
	if needChanged || leaderChanged {
		p.review(t.id, false)
		return true
	}
	if p.nodes.mostlySilent && !slices.ContainsFunc(r.Replicas, p.isOutwaited) {
		current.hold = Reason{Cause: MostlySilent}
		current.retry = recheckAfter
	} else if current.Kind == AddLearner {
		target, exists := p.chooseTarget(&r, &current.Move)
		if !exists {
			if eviction := p.evictionBesideCut(&r, &current.Move); eviction.exists() {
				target, exists = p.chooseTarget(&r, &eviction.Move)
				if exists {
					current = eviction
				}
			}
		}
		if target == nil && exists {
			return false
		}
		if target == nil {
			current.hold = Reason{Cause: NoTarget}
			current.retry = recheckAfter
		}
	}
	p.tasks.remove(t)
	t.need = current
	if current.hold.Cause == "" {
		p.begin(&r, t, current.Move)
	} else {
		t.request = nil
	}
	p.enqueue(&r, t)
	return true
}

// chooseTarget fills in a copy's From and To, unless it has a target already. Its results are those
// of findTarget: a nil target with exists set means that a suitable node is busy for now.
func (p *Planner) chooseTarget(r *rangemap.Range, m *Move) (target *node, exists bool) {
	if m.To != 0 {
		to := p.node(m.To)
		if _, ok := p.budgets.offer(p.node(r.Leader), to, r.Bytes); ok && to.fit() {
			return to, true
		}
		return nil, to.fit()
	}
	for _, from := range p.vacancies(r, m) {
		v := p.vacancy(r, from, m.Reason.Cause)
		target, exists = p.findTarget(&v)
		if target != nil {
			m.From = from
			m.To = target.ID
		}
		if exists {
			break
		}
	}
	return target, exists
}
