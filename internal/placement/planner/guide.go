package planner

import (
	"slices"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/placement/guidance"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file works out what package guidance passes to the storage nodes.
//
// A voter that returns after its range's log has been trimmed needs a whole copy, which its leader
// sends unasked. When a zone returns, every other node does so at once. To grant each such copy
// would make a range's safety wait for the coordinator. So each node is given one rate for all of
// them, which is its share of the budgets that several nodes have in common. That goes by the last
// heartbeats, so unlike a reservation it can overshoot for a second. The bytes in flight are shared
// out in the same way. They bind a copy only when it begins, and a node may always have one.

// leaderAdvice is kept until a rule or a node changes.
type leaderAdvice struct {
	encoded guidance.Encoded
	digest  uint64
}

// LeaderGuidance returns the rules' zones for leaders, or nil if the digest is of just that.
func (p *Planner) LeaderGuidance(knownDigest uint64) guidance.Encoded {
	a := &p.leaderAdvice
	if a.encoded == nil {
		a.encoded = p.adviseLeaders().Encode()
		a.digest = a.encoded.Digest()
	}
	if knownDigest == a.digest {
		return nil
	}
	return a.encoded
}

func (p *Planner) adviseLeaders() (leaders guidance.Leaders) {
	if !slices.ContainsFunc(p.rules, func(r *rule) bool { return len(r.LeaderZones) > 0 }) {
		return leaders
	}
	leaders.Default = p.rules[0].LeaderZones
	for _, r := range p.rules[1:] {
		span := guidance.Span{Start: r.Start, End: r.End, Order: r.LeaderZones}
		leaders.Spans = append(leaders.Spans, span)
	}
	leaders.Zones = map[uint64]zone.Name{}
	for _, n := range p.nodes.all {
		if n.State != rangemap.Removed {
			leaders.Zones[uint64(n.ID)] = n.zone.name
		}
	}
	return leaders
}

// CatchUpBytesPerS is the rate for all of a node's copies to lagging voters together. It is 0 if
// the node's own limit is enough.
func (p *Planner) CatchUpBytesPerS(id rangemap.NodeID) int64 { return p.node(id).catchUpBytesPerS }

// CatchUpBytesInFlight is the size of such copies that a node may send, and receive, at a time.
// Both are 0 until the node has been surveyed.
func (p *Planner) CatchUpBytesInFlight(id rangemap.NodeID) (out, in int64) {
	n := p.node(id)
	return n.catchUpBytesOut, n.catchUpBytesIn
}

// hasUnreserved says whether a node reports more copies in one direction than its account knows of.
func (n *node) hasUnreserved(reported int, a *account) bool {
	return n.Fresh && !n.overdue && reported > a.copies+a.inherited
}

// spareBytesPerS is what reservations leave of an account's rate. Voters must catch up even beside
// a repair that takes all of it, so it is at least a quarter.
func (a *account) spareBytesPerS() float64 {
	return float64(max(a.freeBytesPerS(), a.limit.BytesPerS/4))
}

// spareBytes is the same for the bytes in flight.
func (a *account) spareBytes() float64 {
	free := a.limit.BytesInFlight - a.reserved.BytesInFlight - a.assumed.BytesInFlight
	return float64(max(free, a.limit.BytesInFlight/4))
}

// sharers counts the nodes that may use one budget, and those of them that do.
type sharers struct{ all, sending int }

func (s *sharers) add(isSending bool) {
	s.all++
	if isSending {
		s.sending++
	}
}

// divide gives a node that has yet to begin what it would get if all began together.
func (s sharers) divide(bytesPerS float64, isSending bool) float64 {
	if isSending {
		return bytesPerS / float64(max(s.sending, 1))
	}
	return bytesPerS / float64(max(s.all, 1))
}

// surveyCatchUps sets each node's catchUpBytesPerS.
func (p *Planner) surveyCatchUps() {
	var cluster sharers
	racks := map[*rack]sharers{}
	receiving := map[*rack]bool{}
	var intake, intakeBytes float64
	for _, n := range p.nodes.all {
		if n.gone() {
			continue
		}
		isSending := n.hasUnreserved(n.Stats.CopiesOut, &n.out)
		cluster.add(isSending)
		mates := racks[n.rack]
		mates.add(isSending)
		racks[n.rack] = mates
		if n.hasUnreserved(n.Stats.CopiesIn, &n.in) && !receiving[n.rack] {
			receiving[n.rack] = true
			intake += n.rack.in.spareBytesPerS()
			intakeBytes += n.rack.in.spareBytes()
		}
	}
	p.isCatchingUp = cluster.sending > 0
	total := p.budgets.cluster.spareBytesPerS()
	totalBytes := p.budgets.cluster.spareBytes()
	if intake > 0 {
		total = min(total, intake)
		totalBytes = min(totalBytes, intakeBytes)
	}
	for _, n := range p.nodes.all {
		isSending := n.hasUnreserved(n.Stats.CopiesOut, &n.out)
		bytes := min(n.out.spareBytes(), cluster.divide(totalBytes, isSending),
			racks[n.rack].divide(n.rack.out.spareBytes(), isSending))
		n.catchUpBytesOut = max(int64(bytes), 1)
		n.catchUpBytesIn = max(int64(n.in.spareBytes()), 1)
		own := float64(n.Stats.CopyBytesPerS)
		rate := min(own, cluster.divide(total, isSending),
			racks[n.rack].divide(n.rack.out.spareBytesPerS(), isSending))
		rate *= max(min(n.throttle.allowed(), p.throttle.allowed()), minRepairShare)
		n.catchUpBytesPerS = 0
		if rate < own {
			n.catchUpBytesPerS = max(int64(rate), 1)
		}
	}
}
