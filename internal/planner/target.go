package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/ledgerline/meridian/internal/atlas"
)

// A disk takes replicas until it is roomy no more, sheds them once it is full, and between the two is left
// alone. A range that lacks replicas may fill it further.
const (
	roomyDisk  = 0.85
	FullDisk   = 0.90
	urgentDisk = 0.95
)

// A vacancy is the place of one replica in a range, for which a node is sought.
type vacancy struct {
	*atlas.Range
	rule *rule
	// staying are the live voters that the new one joins.
	staying []*node
	// maxCrowding and needsPreferred keep a move that could wait from making the range's misfit worse.
	maxCrowding    int
	needsPreferred bool
	urgent         bool
}

// vacancy is that of from's replica, or of one more if from is zero.
func (p *Planner) vacancy(r *atlas.Range, from atlas.NodeID, cause Cause) vacancy {
	v := vacancy{Range: r, rule: p.ruleAt(r.Start), staying: p.liveVoters(r, from, nil), urgent: cause.urgent()}
	switch {
	case v.urgent || cause == Draining || cause == WrongLabels:
		v.maxCrowding = math.MaxInt
	case cause == Crowded:
		v.maxCrowding = p.node(from).crowding(v.staying) - 1
	default:
		v.maxCrowding = p.node(from).crowding(v.staying)
		v.needsPreferred = cause == LeaderPreferred ||
			v.rule.prefers(p.node(from)) && !slices.ContainsFunc(v.staying, v.rule.prefers)
	}
	return v
}

// liveVoters appends the nodes of a range's live voters, but for one, to nodes.
func (p *Planner) liveVoters(r *atlas.Range, but atlas.NodeID, nodes []*node) []*node {
	for _, replica := range r.Replicas {
		if !replica.Learner && replica.Node != but && !p.away(replica) {
			nodes = append(nodes, p.node(replica.Node))
		}
	}
	return nodes
}

// refusal is why a node cannot fill a vacancy, budgets aside, or the zero Reason if it can.
func (p *Planner) refusal(v *vacancy, n *node) Reason {
	refuse := func(cause Cause) Reason { return Reason{Cause: cause, Node: n.ID} }
	limit := roomyDisk
	if v.urgent {
		limit = urgentDisk
	}
	_, held := v.On(n.ID)
	switch {
	case held:
		return refuse(HasReplica)
	case !n.fit() && !(v.urgent && n.sick()):
		return p.reason(n)
	case p.oneStandInTooMany(v.Range, n):
		return refuse(StandIn)
	case n.overdue:
		return refuse(Overdue)
	case p.now < n.shunnedUntil && !v.urgent:
		return refuse(Shunned)
	case !v.rule.allows(n) || v.needsPreferred && !v.rule.prefers(n):
		return refuse(WrongLabels)
	case p.fullness(n)+n.share(v.Bytes) > limit:
		return refuse(DiskFull)
	}
	for _, other := range v.staying {
		if v.rule.level >= 0 && n.shares(v.rule.level, other) {
			return Reason{Cause: SameDomain, Node: other.ID}
		}
	}
	if n.crowding(v.staying) > v.maxCrowding {
		return refuse(Crowded)
	}
	return Reason{}
}

// findTarget returns the emptiest node that has room in its budgets, among those that suit the range best.
// It would rather wait for one of them than settle for worse, and then have to copy the range again. If
// there is none to wait for, exists is false.
func (p *Planner) findTarget(v *vacancy) (target *node, exists bool) {
	source, best := p.node(v.Leader), math.MaxInt
	lacksPreferred := !slices.ContainsFunc(v.staying, v.rule.prefers)
	for _, n := range p.nodes {
		score := n.crowding(v.staying)
		if lacksPreferred && !v.rule.prefers(n) {
			score++
		}
		if n.sick() || p.now < n.shunnedUntil {
			score += pairMisfit[0] << 8
		}
		if score > best || score == best && target != nil && p.use(n) >= p.use(target) {
			continue
		}
		refusal := p.refusal(v, n).Cause
		// A node that is late will soon be either heard or silent.
		if late := refusal == Unheard || refusal == Overdue; refusal != "" && (!late || !n.wanted() || !v.rule.allows(n)) {
			continue
		}
		if score < best {
			best, target = score, nil
		}
		if _, ok := p.offer(source, n, v.Bytes); ok && refusal == "" {
			target = n
		}
	}
	return target, best < math.MaxInt
}

// leaver picks the voter that a range can best do without. The one that a move set out to replace gives way
// only to one that is away.
func (p *Planner) leaver(r *atlas.Range, meant atlas.NodeID) atlas.NodeID {
	rule := p.ruleAt(r.Start)
	unwanted := func(n *node) bool { return !n.wanted() || !rule.allows(n) }
	shedStandIn := p.roomForStandIns(r) < 0
	voters := slices.DeleteFunc(slices.Clone(r.Replicas), func(r atlas.Replica) bool { return r.Learner })
	return slices.MinFunc(voters, func(a, b atlas.Replica) int {
		m, n := p.node(a.Node), p.node(b.Node)
		if order := cmp.Or(trueFirst(p.away(a), p.away(b)), trueFirst(m.ID == meant, n.ID == meant)); order != 0 {
			return order
		}
		return cmp.Or(
			trueFirst(shedStandIn && m.standIn, shedStandIn && n.standIn),
			trueFirst(unwanted(m), unwanted(n)),
			cmp.Compare(rule.misfit(p.liveVoters(r, m.ID, nil)), rule.misfit(p.liveVoters(r, n.ID, nil))),
			trueFirst(m.Fresh, n.Fresh), // Only a node that has reported is weighed.
			cmp.Compare(p.use(n), p.use(m)),
			trueFirst(m.ID != r.Leader, n.ID != r.Leader))
	}).Node
}

// successor picks the best of a range's healthy followers to lead it, or returns nil if it has none.
func (p *Planner) successor(r *atlas.Range) (best *node) {
	rule := p.ruleAt(r.Start)
	for _, replica := range r.Replicas {
		n := p.node(replica.Node)
		if replica.Learner || n.ID == r.Leader || !n.Fresh || !p.healthy(replica) {
			continue
		}
		if best == nil || cmp.Or(
			trueFirst(n.fit(), best.fit()),
			trueFirst(p.now >= n.shunnedUntil, p.now >= best.shunnedUntil),
			trueFirst(rule.prefers(n), rule.prefers(best)),
			trueFirst(!p.left(r.ID, n), !p.left(r.ID, best)),
			trueFirst(!n.overdue, !best.overdue),
			cmp.Compare(n.leaders(), best.leaders())) < 0 {
			best = n
		}
	}
	return best
}
