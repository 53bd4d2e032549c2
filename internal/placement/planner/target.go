package planner

import (
	"math"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// These are fractions of a disk. A node takes new replicas up to roomyDisk, and sheds them above
// FullDisk. The gap between the two is hysteresis. A repair may fill it up to urgentDisk.
const (
	roomyDisk  = 0.85
	FullDisk   = 0.90
	urgentDisk = 0.95
)

// A vacancy is the place of one replica in a range, for which a node is sought.
type vacancy struct {
	*rangemap.Range
	rule *rule
	// staying are the voters that the new one joins. A repair counts only the live ones.
	staying []*node
	// others are all voters but from, even absent ones. The rule's Spread holds among them all.
	others []*node
	// from is the node whose replica is replaced. It is a placeholder if there is none.
	from *node
	// keepsCounts means that the new replica may not exceed the rule's count for another zone.
	keepsCounts bool
	// maxCrowding is the most that the new replica may add to the range's penalty. needsPreferred
	// means that it must be on a node that should lead. Together they keep a move that could wait
	// from making the placement worse.
	maxCrowding    int
	needsPreferred bool
	// urgent is set for a repair, which makes do with a worse node than other moves would.
	urgent bool
	// optional is set for balance, heat and deals, which can do without the move.
	optional bool
}

// vacancy describes the place of from's replica, or of an additional replica if from is 0. The
// cause of the move decides how good the new place must be.
func (p *Planner) vacancy(r *rangemap.Range, from rangemap.NodeID, cause Cause) vacancy {
	v := vacancy{
		Range:   r,
		rule:    p.rules.at(r.Start),
		staying: p.liveVoters(r, from, nil),
		others:  p.voterNodes(r, from, nil),
		from:    p.node(from),
		urgent:  cause.urgent(),
	}
	if !v.urgent || cause == TooFewReplicas {
		// A replica that is away is expected back, so the new one keeps apart from it too.
		v.staying = v.others
	}
	v.optional = cause == DiskBalance || cause == Hot || cause == Dealt
	switch {
	case v.urgent || cause == Draining || cause == WrongLabels || cause == SpreadBroken:
		v.maxCrowding = math.MaxInt
		// A range that can already outlast a failure does not grow into the wrong zone.
		v.keepsCounts = !v.urgent || (cause == TooFewReplicas && p.countVoters(r).voters >= 3)
	case cause == Crowded || cause == WrongZone:
		v.maxCrowding = v.rule.crowding(v.from, v.staying) - 1
	default:
		v.maxCrowding = v.rule.crowding(v.from, v.staying)
		v.needsPreferred = cause == LeaderPreferred ||
			(v.rule.prefers(v.from) && !slices.ContainsFunc(v.staying, v.rule.prefers))
	}
	return v
}

// liveVoters appends to nodes those of a range's live voters, leaving out the node but.
func (p *Planner) liveVoters(r *rangemap.Range, but rangemap.NodeID, nodes []*node) []*node {
	for _, replica := range r.Replicas {
		if !replica.Learner && replica.Node != but && !p.isMissed(r, replica) {
			nodes = append(nodes, p.node(replica.Node))
		}
	}
	return nodes
}

// voterNodes is liveVoters for all voters, live or not.
func (p *Planner) voterNodes(r *rangemap.Range, but rangemap.NodeID, nodes []*node) []*node {
	for _, replica := range r.Replicas {
		if !replica.Learner && replica.Node != but {
			nodes = append(nodes, p.node(replica.Node))
		}
	}
	return nodes
}

// refusal says why a node cannot fill a vacancy, or returns the zero Reason if it can. It does not
// look at the budgets. Every hard constraint on a new replica's node is checked here.
func (p *Planner) refusal(v *vacancy, n *node) Reason {
	refuse := func(cause Cause) Reason { return Reason{Cause: cause, Node: n.ID} }
	limit := roomyDisk
	if v.urgent {
		limit = urgentDisk
	}
	switch {
	case hasReplicaOn(v.Range, n.ID):
		return refuse(HasReplica)
	case !n.fit() && !(v.urgent && n.sick()):
		return p.reason(n)
	case p.oneStandInTooMany(v.Range, n):
		return refuse(StandIn)
	case n.overdue:
		return refuse(Overdue)
	case p.now < n.backoffUntil && !v.urgent:
		return refuse(RecentlyFailed)
	case v.optional && p.copiesSlowly(n):
		return refuse(SlowCopies)
	case v.optional && len(v.staying) > 0 && p.wouldUndoTransfer(v, n):
		return refuse(Busy)
	case !v.rule.allows(n) || (v.needsPreferred && !v.rule.prefers(n)):
		return refuse(WrongLabels)
	case p.fullness(n)+n.diskShare(v.Bytes) > limit:
		return refuse(DiskFull)
	}
	if v.optional && p.isApartFrom(v, n) {
		return refuse(CutLink)
	}
	for _, other := range v.others {
		if v.rule.level >= 0 && n.shares(v.rule.level, other) {
			return Reason{Cause: SameDomain, Node: other.ID}
		}
	}
	isCrowded := v.rule.crowding(n, v.staying) > v.maxCrowding
	mustFitZone := isCrowded || (v.keepsCounts && n.zone != v.from.zone)
	switch {
	case mustFitZone && v.rule.zoneIsFull(n, v.staying):
		return refuse(ZoneFull)
	case isCrowded:
		return refuse(Crowded)
	}
	return Reason{}
}

// findTarget picks the node for a vacancy. Among the nodes that give the range the lowest penalty,
// it returns the emptiest one whose budgets have room.
//
// If all of those are busy, it returns nil with exists set. The caller should then wait, because
// settling for a worse node would mean copying the range a second time later. exists is false if
// there is no node to wait for.
func (p *Planner) findTarget(v *vacancy) (target *node, exists bool) {
	if v.lacksDomain() {
		return nil, false
	}
	source := p.node(v.Leader)
	bestScore := math.MaxInt
	lacksPreferred := !slices.ContainsFunc(v.staying, v.rule.prefers)
	for _, n := range p.nodes.all {
		score := v.rule.crowding(n, v.staying)
		if len(v.rule.Zones) > 0 && n.zone != v.from.zone {
			score += 2 // Another zone's free place may belong to a replica that will return.
		}
		if lacksPreferred && !v.rule.prefers(n) {
			score++
		}
		if p.isLastChoice(n) {
			score += pairPenalty[0] << 8 // This outweighs any crowding.
		}
		if score > bestScore {
			continue
		}
		if score == bestScore && target != nil && p.diskUse(n) >= p.diskUse(target) {
			continue
		}
		refusal := p.refusal(v, n).Cause
		// A node whose heartbeat is late will soon be either heard or Silent, so it is waited for.
		late := refusal == Unheard || refusal == Overdue
		worthWaitingFor := late && n.wanted() && v.rule.allows(n)
		if refusal != "" && !worthWaitingFor {
			continue
		}
		if score < bestScore {
			bestScore = score
			target = nil
		}
		if _, ok := p.budgets.offer(source, n, v.Bytes); ok && refusal == "" {
			target = n
		}
	}
	return target, bestScore < math.MaxInt
}
