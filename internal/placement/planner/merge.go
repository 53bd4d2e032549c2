package planner

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Two neighbouring ranges can merge only when their replicas are on the same nodes. So one of them
// first moves its replicas to the other's nodes, one at a time.

const (
	// mergeWait is how long a range must have been small and cold, with the same bounds, before it
	// is merged. That protects ranges that were split in advance of their data or their load.
	mergeWait = 10 * time.Minute
	// coldLoad is the traffic, in keys a second, up to which a range is cold.
	coldLoad = 10
)

// smallRanges knows since when each small, cold range has been so.
type smallRanges struct {
	since map[rangemap.RangeID]smallSince
	// timers lists them in the order in which they will have waited for mergeWait.
	timers []mergeTimer
}

// smallSince is when a range was first seen small and cold at one version.
type smallSince struct {
	at      time.Duration
	version uint64
}

type mergeTimer struct {
	id rangemap.RangeID
	at time.Duration
}

// note starts or stops a range's wait. r is the zero Range if the range no longer exists.
func (s *smallRanges) note(
	id rangemap.RangeID, r *rangemap.Range, mergeBytes int64, now time.Duration,
) {
	if !r.Fresh || r.Bytes >= mergeBytes || Traffic(r.Load) > coldLoad {
		delete(s.since, id)
	} else if was, ok := s.since[id]; !ok || was.version != r.Epoch.Version {
		s.since[id] = smallSince{at: now, version: r.Epoch.Version}
		s.timers = append(s.timers, mergeTimer{id, now + mergeWait})
	}
}

// nextDue takes the next timer that has run out, and returns its range, which may have grown since.
func (s *smallRanges) nextDue(now time.Duration) (rangemap.RangeID, bool) {
	if len(s.timers) == 0 || s.timers[0].at > now {
		return 0, false
	}
	id := s.timers[0].id
	s.timers = s.timers[1:]
	return id, true
}

// isMergeCandidate says whether a range has been small and cold for mergeWait.
func (s *smallRanges) isMergeCandidate(r *rangemap.Range, now time.Duration) bool {
	since, ok := s.since[r.ID]
	return ok && since.version == r.Epoch.Version && now-since.at >= mergeWait
}

// mergeNeed pairs a small range with a small neighbour. The range that proposed the merge moves.
// The other stays where it is, and accepts no other partner. Otherwise each range in a row of small
// ones would chase the replicas of the next.
func (p *Planner) mergeNeed(r *rangemap.Range) (wait need) {
	if !p.small.isMergeCandidate(r, p.now) || p.Dealer.keeps(r) {
		return need{}
	}
	for _, other := range p.neighbours(r) {
		if !p.small.isMergeCandidate(&other, p.now) || meetAtGuard(r, &other) ||
			p.rules.at(other.Start) != p.rules.at(r.Start) || p.Dealer.keeps(&other) {
			continue
		}
		mine := p.mergePartner(r.ID)
		theirs := p.mergePartner(other.ID)
		bothFree := mine == 0 && theirs == 0
		proposedByThis := mine == other.ID && p.pins.of(r.ID).proposed
		if bothFree || proposedByThis {
			return p.nextMergeNeed(r, other.ID, Small)
		}
		wait = onHold(Reason{Cause: Busy}, recheckAfter)
	}
	return wait
}

// neighbours returns the ranges just before and just after r, as far as they are known.
func (p *Planner) neighbours(r *rangemap.Range) (neighbours []rangemap.Range) {
	if left, ok := p.ranges.Before(r.Start); ok && len(r.Start) > 0 {
		neighbours = append(neighbours, left)
	}
	if right, ok := p.ranges.At(r.End); ok && len(r.End) > 0 && bytes.Equal(right.Start, r.End) {
		neighbours = append(neighbours, right)
	}
	return neighbours
}

// nextMergeNeed returns the next move towards merging r into the range with this ID. That is a copy
// to one of the other range's nodes or, once all replicas are there, the merge itself.
func (p *Planner) nextMergeNeed(r *rangemap.Range, id rangemap.RangeID, cause Cause) need {
	waitFor := func(why Reason, retry time.Duration) need {
		return need{Move: Move{Into: id}, hold: why, retry: retry}
	}
	into, ok := p.ranges.Range(id)
	if !ok || !p.isStable(&into) || len(r.Replicas) != len(into.Replicas) {
		return waitFor(Reason{Cause: Busy}, 10*time.Second)
	}
	n := wants(Merge, Reason{Cause: cause}, 0, 0)
	n.Into = id
	i := slices.IndexFunc(into.Replicas, func(replica rangemap.Replica) bool {
		return !hasReplicaOn(r, replica.Node)
	})
	if i < 0 {
		return n
	}
	// The new replica replaces the one that shares most failure domains with it, so that the range
	// stays well spread between the moves.
	to := p.node(into.Replicas[i].Node)
	nearest := -1
	if p.fullness(to) > roomyDisk {
		return waitFor(Reason{Cause: DiskFull, Node: to.ID}, recheckAfter)
	}
	if p.oneStandInTooMany(r, to) {
		return waitFor(Reason{Cause: StandIn, Node: to.ID}, recheckAfter)
	}
	if why := p.rules.at(r.Start).evicts(to); why.Cause != "" {
		return waitFor(why, recheckAfter)
	}
	n.Kind = AddLearner
	n.To = to.ID
	for _, replica := range r.Replicas {
		from := p.node(replica.Node)
		crowding := to.crowding([]*node{from})
		if !hasReplicaOn(&into, from.ID) && crowding > nearest {
			n.From = from.ID
			nearest = crowding
		}
	}
	if p.addsClash(r, n.To, n.From) {
		return waitFor(Reason{Cause: BreaksSpread, Node: n.To}, recheckAfter)
	}
	return n
}

func hasReplicaOn(r *rangemap.Range, node rangemap.NodeID) bool {
	_, ok := r.On(node)
	return ok
}

func sameNodes(a, b *rangemap.Range) bool {
	return len(a.Replicas) == len(b.Replicas) &&
		!slices.ContainsFunc(a.Replicas, func(replica rangemap.Replica) bool {
			return !hasReplicaOn(b, replica.Node)
		})
}
