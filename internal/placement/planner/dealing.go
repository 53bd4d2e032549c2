package planner

import (
	"cmp"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A replica or a lead is dealt only to a node that has at least two fewer of the deal's than the
// node that it leaves. So each move lowers the sum of the squared counts, and dealing comes to an
// end. That needs no memory, so a successor goes on from wherever the ranges are.

// deal makes a pass over each deal that is due for one. It must be called once in each survey.
func (d *Dealer) deal() {
	p := d.planner
	now := d.Wall()
	d.end(func(each *dealing) bool { return !now.Before(each.Until) })
	if len(d.dealings) == 0 || slices.ContainsFunc(p.nodes.all, p.isAwaited) {
		return // A node that this leader has yet to hear would be dealt nothing.
	}
	for _, each := range slices.Clone(d.dealings) {
		isOver := each.scatter != nil && each.placed == len(each.order)
		if p.now < each.passAt || isOver {
			continue
		}
		ids := each.ids(p.ranges)
		each.progress = (&dealPass{Planner: p, dealing: each}).run(ids)
		if !each.progress.IsDone {
			continue
		}
		if each.scatter != nil {
			each.placed = len(ids)
		} else {
			each.passAt = p.now + searchCooldown
		}
	}
}

// A dealPass counts a deal's ranges, and begins the moves that there is room for.
type dealPass struct {
	*Planner
	dealing *dealing
	DealProgress
	// fewestReplicas is the lowest count of any fit node when the pass began.
	fewestReplicas int
	searches       int
}

func (d *dealPass) run(ids []rangemap.RangeID) DealProgress {
	d.count(ids)
	d.budgets.unqueued = len(ids) / max(len(d.nodes.all), 1)
	defer func() { d.budgets.unqueued = 0 }()
	// Not every range can have its search, so each pass takes them in another order.
	d.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for _, id := range ids {
		d.mayPause()
		r, exists := d.ranges.Range(id)
		t := d.tasks.of(id)
		isSteady := exists && d.isSteady(&r)
		switch {
		case !exists || !d.dealing.mayMove(id):
			// It has been merged, or was placed earlier.
		case !isSteady && t != nil && t.need.hold.Cause != "":
			// It may be held for hours, as beside a dead node, and the others need not wait.
			d.Held++
		case !isSteady || (!d.pins.of(id).firm && (d.dealLead(&r) || d.dealReplica(&r))):
			d.Unsettled++
		}
	}
	d.IsDone = d.Unsettled == 0
	return d.DealProgress
}

func (d *dealPass) count(ids []rangemap.RangeID) {
	d.Hands = map[rangemap.NodeID]Hand{}
	for _, id := range ids {
		d.mayPause()
		r, exists := d.ranges.Range(id)
		if !exists {
			continue
		}
		d.Ranges++
		var m move
		if t := d.tasks.of(id); t != nil && t.move != nil && !t.move.abandoned {
			m = *t.move
		}
		for _, replica := range r.Replicas {
			if replica.Node != m.From || m.Kind == Transfer {
				d.add(replica.Node, Hand{Replicas: 1})
			}
		}
		if m.Kind == AddLearner && !hasReplicaOn(&r, m.To) {
			d.add(m.To, Hand{Replicas: 1})
		}
		d.add(cmp.Or(m.nextLeader, r.Leader), Hand{Leaders: 1})
	}
	delete(d.Hands, 0) // Those ranges have no leader.
	d.fewestReplicas = len(ids)
	for _, n := range d.nodes.all {
		if n.fit() {
			d.add(n.ID, Hand{})
			d.fewestReplicas = min(d.fewestReplicas, d.Hands[n.ID].Replicas)
		}
	}
}

func (d *dealPass) add(id rangemap.NodeID, more Hand) {
	hand := d.Hands[id]
	d.Hands[id] = Hand{hand.Replicas + more.Replicas, hand.Leaders + more.Leaders}
}

// mayBegin is false while planning is paused, since an operator's deal can last for days.
func (d *dealPass) mayBegin() bool {
	return !d.nodes.mostlySilent && (!d.policy.Paused || d.dealing.scatter != nil)
}

// dealLead says whether a range's lead should move, and moves it if there is room.
func (d *dealPass) dealLead(r *rangemap.Range) bool {
	from := d.node(r.Leader)
	var to *node
	most := d.Hands[from.ID].Leaders - 2
	for _, n := range d.liveVoters(r, r.Leader, nil) {
		if d.Hands[n.ID].Leaders <= most && d.couldLead(r, n) {
			to = n
			most = d.Hands[n.ID].Leaders - 1
		}
	}
	if to != nil && from.lightMoves < maxLightMoves && d.mayBegin() {
		d.start(r, Move{Kind: Transfer, To: to.ID, Reason: Reason{Cause: Dealt, Node: from.ID}})
		d.add(from.ID, Hand{Leaders: -1})
		d.add(to.ID, Hand{Leaders: +1})
	}
	return to != nil
}

// dealReplica is dealLead for a range's replicas, of which it moves one.
func (d *dealPass) dealReplica(r *rangemap.Range) bool {
	if !d.isStable(r) {
		return false
	}
	fullestFirst := d.voterNodes(r, 0, nil)
	slices.SortStableFunc(fullestFirst, func(a, b *node) int {
		return cmp.Compare(d.Hands[b.ID].Replicas, d.Hands[a.ID].Replicas)
	})
	for _, from := range fullestFirst {
		to := d.emptiestTarget(r, from)
		if to == nil {
			continue
		}
		if _, hasRoom := d.budgets.offer(d.node(r.Leader), to, r.Bytes); hasRoom && d.mayBegin() {
			why := Reason{Cause: Dealt, Node: from.ID}
			d.start(r, Move{Kind: AddLearner, From: from.ID, To: to.ID, Reason: why})
			d.add(from.ID, Hand{Replicas: -1})
			d.add(to.ID, Hand{Replicas: +1})
		}
		return true
	}
	return false
}

// emptiestTarget returns the node that should take from's replica, or nil.
func (d *dealPass) emptiestTarget(r *rangemap.Range, from *node) (to *node) {
	most := d.Hands[from.ID].Replicas - 2
	if most < d.fewestReplicas || d.searches == maxSearches {
		return nil
	}
	d.searches++
	v := d.vacancy(r, from.ID, Dealt)
	nodes := d.nodes.all
	// Among equals, the first node would otherwise be dealt the first of every deal.
	first := d.random.IntN(len(nodes))
	for i := range nodes {
		n := nodes[(first+i)%len(nodes)]
		replicas := d.Hands[n.ID].Replicas
		if replicas <= most && d.refusal(&v, n).Cause == "" && !d.wouldHeat(n, replicaWeight(r)) {
			to = n
			most = replicas - 1
		}
	}
	return to
}
