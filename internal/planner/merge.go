package planner

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// mergeWait is how long a range must have been small and cold, with the same bounds, to be merged. It
	// spares ranges that were split ahead of their data or their load.
	mergeWait = 10 * time.Minute
	// coldLoad is the traffic, in keys a second, up to which a range is cold.
	coldLoad = 10
)

// smallRanges knows since when each small, cold range has been so.
type smallRanges struct {
	since map[atlas.RangeID]smallness
	// ripening lists them in the order in which they will have waited long enough.
	ripening []ripening
}

type smallness struct {
	since   time.Duration
	version uint64
}

type ripening struct {
	id atlas.RangeID
	at time.Duration
}

// noteSize takes the zero range for one that is gone.
func (p *Planner) noteSize(id atlas.RangeID, r *atlas.Range) {
	s := &p.small
	if !r.Fresh || r.Bytes >= p.policy.Settings.MergeBytes || Traffic(r.Load) > coldLoad {
		delete(s.since, id)
	} else if was, ok := s.since[id]; !ok || was.version != r.Epoch.Version {
		s.since[id] = smallness{since: p.now, version: r.Epoch.Version}
		s.ripening = append(s.ripening, ripening{id, p.now + mergeWait})
	}
}

// ripe returns the next range that has waited long enough, if it is still small.
func (s *smallRanges) ripe(now time.Duration) (atlas.RangeID, bool) {
	if len(s.ripening) == 0 || s.ripening[0].at > now {
		return 0, false
	}
	id := s.ripening[0].id
	s.ripening = s.ripening[1:]
	return id, true
}

func (p *Planner) longSmall(r *atlas.Range) bool {
	s, ok := p.small.since[r.ID]
	return ok && s.version == r.Epoch.Version && p.now-s.since >= mergeWait
}

// mergeNeed pairs a small range with a small neighbour. Of a pair, the one that proposed it moves, and the
// other stays put and accepts no other partner: otherwise a row of them would chase each other's replicas.
func (p *Planner) mergeNeed(r *atlas.Range) (wait need) {
	if !p.longSmall(r) {
		return need{}
	}
	for _, other := range p.neighbours(r) {
		if !p.longSmall(&other) || p.ruleAt(other.Start) != p.ruleAt(r.Start) {
			continue
		}
		mine, theirs := p.partner(r.ID), p.partner(other.ID)
		if mine == 0 && theirs == 0 || mine == other.ID && p.pinned(r.ID).proposed {
			return p.towardsMerge(r, other.ID, Small)
		}
		wait = held(Reason{Cause: Busy}, recheckAfter)
	}
	return wait
}

func (p *Planner) neighbours(r *atlas.Range) (neighbours []atlas.Range) {
	if left, ok := p.view.Before(r.Start); ok && len(r.Start) > 0 {
		neighbours = append(neighbours, left)
	}
	if right, ok := p.view.At(r.End); ok && len(r.End) > 0 && bytes.Equal(right.Start, r.End) {
		neighbours = append(neighbours, right)
	}
	return neighbours
}

// towardsMerge moves one of a range's replicas to its neighbour's nodes or, once all are there, merges it.
func (p *Planner) towardsMerge(r *atlas.Range, id atlas.RangeID, cause Cause) need {
	into, ok := p.view.Range(id)
	if !ok || !p.sound(&into) || len(r.Replicas) != len(into.Replicas) {
		return held(Reason{Cause: Busy}, 10*time.Second)
	}
	n := wants(Merge, Reason{Cause: cause}, 0, 0)
	n.Into = id
	i := slices.IndexFunc(into.Replicas, func(replica atlas.Replica) bool { return !holds(r, replica.Node) })
	if i < 0 {
		return n
	}
	// The replica that is nearest to the new one gives way to it, so the range stays well spread on the way.
	to, nearest := p.node(into.Replicas[i].Node), -1
	if p.fullness(to) > roomyDisk {
		return held(Reason{Cause: DiskFull, Node: to.ID}, recheckAfter)
	}
	if p.oneStandInTooMany(r, to) {
		return held(Reason{Cause: StandIn, Node: to.ID}, recheckAfter)
	}
	n.Kind, n.To = AddLearner, to.ID
	for _, replica := range r.Replicas {
		from := p.node(replica.Node)
		if crowding := to.crowding([]*node{from}); !holds(&into, from.ID) && crowding > nearest {
			n.From, nearest = from.ID, crowding
		}
	}
	return n
}

func holds(r *atlas.Range, node atlas.NodeID) bool {
	_, ok := r.On(node)
	return ok
}

func sameNodes(a, b *atlas.Range) bool {
	return len(a.Replicas) == len(b.Replicas) &&
		!slices.ContainsFunc(a.Replicas, func(replica atlas.Replica) bool { return !holds(b, replica.Node) })
}
