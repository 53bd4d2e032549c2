package planner

import (
	"slices"

	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has the checks behind two of the promises in docs/promises.md: no step leaves a range
// without a healthy majority (P4), and no step rests on stale information (P5).

// voterCounts counts a range's voters.
type voterCounts struct {
	voters int
	// live counts the voters that are in touch, and healthy those of them that have also caught up.
	live, healthy int
	// learner is the node of a replica that has no vote, if there is one.
	learner rangemap.NodeID
}

func (p *Planner) countVoters(r *rangemap.Range) (c voterCounts) {
	for _, replica := range r.Replicas {
		if replica.Learner {
			c.learner = replica.Node
			continue
		}
		c.voters++
		if !p.isMissed(r, replica) {
			c.live++
			if !replica.Pending {
				c.healthy++
			}
		}
	}
	return c
}

// spare is how many more voters the range can lose and keep a majority. It is negative if the range
// has lost its majority.
func (c voterCounts) spare() int { return c.live - (c.voters/2 + 1) }

// away says whether a replica is out of touch: either the range's leader reports it down, or the
// coordinator has lost its node. A node that is merely Unheard in this term is not away, because
// the range's fresh report says that the replica is up.
func (p *Planner) away(replica rangemap.Replica) bool {
	return replica.Down() || p.node(replica.Node).gone()
}

// isMissed says that a replica is away, and that no recent report proves it to be live.
func (p *Planner) isMissed(r *rangemap.Range, replica rangemap.Replica) bool {
	return p.away(replica) && !p.provedLive(r, replica)
}

func (p *Planner) healthy(replica rangemap.Replica) bool {
	return !replica.Pending && !p.away(replica)
}

// commandable is the freshness check (P5). The range must have been reported or confirmed in this
// term, and its leader must still be there to receive a command.
func (p *Planner) commandable(r *rangemap.Range) bool {
	return r.Fresh && r.Leader != 0 && !p.node(r.Leader).gone()
}

func isMajority(healthy, voters int) bool { return healthy > voters/2 }

// safe is the majority check (P4), which every step passes just before it is sent. The range must
// have a healthy majority now, and must still have one after the step.
func (p *Planner) safe(r *rangemap.Range, step Step) bool {
	c := p.countVoters(r)
	if !isMajority(c.healthy, c.voters) {
		return false
	}
	replica, _ := r.On(step.Node)
	switch {
	case step.Kind == Promote, step.Kind == Transfer:
		return p.healthy(replica)
	case step.Kind == Remove && !replica.Learner && p.healthy(replica):
		mayBeStopped := p.node(step.Node).Maintenance
		return isMajority(c.healthy-1, c.voters-1) &&
			(mayBeStopped || !p.spoilsMaintenance(r, step.Node, -1))
	}
	return true
}

// UseCuts gives the planner a way to ask whether one node has lately said that it does not hear
// another.
func (p *Planner) UseCuts(isCut func(node, peer uint64) bool) { p.isCut = isCut }

// outlastsMaintenance says whether the healthy voters among some replicas could make a majority of
// so many, without the nodes that are in maintenance or are about to be.
func (p *Planner) outlastsMaintenance(
	replicas []rangemap.Replica, voters int, isAboutTo map[rangemap.NodeID]bool,
) bool {
	healthy := make([]uint64, 0, len(replicas))
	for _, replica := range replicas {
		if !replica.Learner && p.healthy(replica) {
			healthy = append(healthy, uint64(replica.Node))
		}
	}
	goesAway := func(node uint64) bool {
		return p.node(rangemap.NodeID(node)).Maintenance || isAboutTo[rangemap.NodeID(node)]
	}
	loss := outage.Loss{IsDown: goesAway, IsCut: p.isCut}
	return !loss.Stops(outage.Quorum{Of: outage.Voters, Machines: healthy, Needed: voters/2 + 1})
}

// spoilsMaintenance says whether a range could outlast the stopping of all nodes in maintenance
// now, but not once it has so many more voters in all, and none on the leaver. That may be 0.
func (p *Planner) spoilsMaintenance(
	r *rangemap.Range, leaver rangemap.NodeID, moreVoters int,
) bool {
	voters := p.countVoters(r).voters
	leaves := func(replica rangemap.Replica) bool { return replica.Node == leaver }
	left := slices.DeleteFunc(slices.Clone(r.Replicas), leaves)
	return p.outlastsMaintenance(r.Replicas, voters, nil) &&
		!p.outlastsMaintenance(left, voters+moreVoters, nil)
}

// swapSpoilsMaintenance is that for a move to a node in maintenance, if its promotion is to remove
// a voter in the same change.
func (p *Planner) swapSpoilsMaintenance(r *rangemap.Range, m *move) bool {
	leaver, swaps := r.On(p.voterToSwapOut(r, m))
	return swaps && p.healthy(leaver) && !p.node(leaver.Node).Maintenance &&
		p.spoilsMaintenance(r, leaver.Node, 0)
}

// isStable says whether a range has just the replicas that its rule asks for, all healthy, and no
// move under way. Only such a range is moved for a reason that is not its own, such as balance.
func (p *Planner) isStable(r *rangemap.Range) bool {
	t := p.tasks.of(r.ID)
	if t != nil && (t.move != nil || t.request != nil || t.need.hold.Cause == Stuck) {
		return false
	}
	c := p.countVoters(r)
	allHealthyVoters := c.healthy == len(r.Replicas)
	return p.commandable(r) && allHealthyVoters && c.voters == p.rules.at(r.Start).Replicas
}
