package placement

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A leader that lacks some of its predecessors' routes refuses a lookup until the range has
// reported. Millions of ranges take a minute to report, so those that clients look up are asked to
// go first.

const (
	// askEvery keeps the requests to 20 messages a second for each node.
	askEvery = 50 * time.Millisecond
	// maxWanted is how many refused lookups are noted in that time. The others are retried by their
	// clients anyway.
	maxWanted = 1024
)

// want has a range asked to report. It does not block, and needs no lock.
func (rr *routeReader) want(id rangemap.RangeID) {
	select {
	case rr.wanted <- id:
	default: // See maxWanted.
	}
}

// askForWanted sends those requests, until the term ends.
func (l *Leader) askForWanted() {
	for ok := true; ok; ok = machine.Sleep(l.ctx, askEvery) {
		select {
		case first := <-l.wanted:
			ids := []rangemap.RangeID{first}
			for range len(l.wanted) {
				ids = append(ids, <-l.wanted)
			}
			slices.Sort(ids)
			l.ranges.besideLookups(func(m *rangemap.Map) { l.askFor(m, slices.Compact(ids)) })
		case <-l.ctx.Done():
		}
	}
}

// askFor asks all of each range's nodes, since its route may name a former leader.
func (l *Leader) askFor(m *rangemap.Map, ids []rangemap.RangeID) {
	byNode := map[rangemap.NodeID][]uint64{}
	for _, id := range ids {
		route, _ := m.Range(id)
		for _, replica := range route.Replicas {
			byNode[replica.Node] = append(byNode[replica.Node], uint64(id))
		}
	}
	for node, wanted := range byNode {
		for _, session := range l.corroboration.claims.streams[node] {
			session.send(Message{Wanted: wanted})
		}
	}
}
