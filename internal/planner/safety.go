package planner

import "github.com/ledgerline/meridian/internal/atlas"

// A census counts a range's voters.
type census struct {
	voters int
	// live voters are not away. The healthy ones among them have also caught up.
	live, healthy int
	// learner is the node of a replica that has no vote, if there is one.
	learner atlas.NodeID
}

func (p *Planner) census(r *atlas.Range) (c census) {
	for _, replica := range r.Replicas {
		if replica.Learner {
			c.learner = replica.Node
			continue
		}
		c.voters++
		if !p.away(replica) {
			c.live++
			if !replica.Pending {
				c.healthy++
			}
		}
	}
	return c
}

// spare is how many more voters the range can lose, and negative if it has lost too many.
func (c census) spare() int { return c.live - (c.voters/2 + 1) }

// away believes the range's leader or the node's silence, whichever is worse. A node that is merely late
// for this term is not away: the range's fresh report vouches for it.
func (p *Planner) away(replica atlas.Replica) bool {
	return replica.Down() || p.node(replica.Node).gone()
}

func (p *Planner) healthy(replica atlas.Replica) bool { return !replica.Pending && !p.away(replica) }

// commandable is the freshness gate (P5): the range has reported in this term, from a leader that is still
// there to be told.
func (p *Planner) commandable(r *atlas.Range) bool {
	return r.Fresh && r.Leader != 0 && !p.node(r.Leader).gone()
}

func isMajority(healthy, voters int) bool { return healthy > voters/2 }

// safe is the majority check (P4), which every step passes just before it is sent: the range has a healthy
// majority, and would still have one afterwards.
func (p *Planner) safe(r *atlas.Range, step Step) bool {
	c := p.census(r)
	if !isMajority(c.healthy, c.voters) {
		return false
	}
	replica, _ := r.On(step.Node)
	switch {
	case step.Kind == Promote, step.Kind == Transfer:
		return p.healthy(replica)
	case step.Kind == Remove && !replica.Learner && p.healthy(replica):
		return isMajority(c.healthy-1, c.voters-1)
	}
	return true
}

// sound says whether a range is whole and at rest, as it must be for a move that it does not need.
func (p *Planner) sound(r *atlas.Range) bool {
	if t := p.tickets[r.ID]; t != nil && (t.move != nil || t.request != nil || t.need.hold.Cause == Stuck) {
		return false
	}
	c := p.census(r)
	return p.commandable(r) && c.healthy == len(r.Replicas) && c.voters == p.ruleAt(r.Start).Replicas
}
