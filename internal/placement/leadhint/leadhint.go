// Package leadhint guesses who leads a range whose route is behind. It is a core.
//
// # The problem
//
// A route gets a new leader only once the range has reported, and another replica has confirmed the
// report. After the loss of a zone, over a million ranges queue for that, and meanwhile their
// routes send gateways to dead nodes.
//
// # The rule
//
// Each heartbeat of a storage node lists the ranges that it serves as their leader. If a route's
// leader no longer lists the range, and another of the route's voters does, a lookup names that
// voter as the leader. So a lost zone is routed as soon as each survivor has sent one heartbeat.
//
// # Why one node's word is enough
//
// A hint only picks among the voters of a route that has been corroborated, and is stored in no
// route. So it changes no epoch or term, keeps no report out, and leads to no command. It ends with
// the list. A node that is wrongly named refuses the request, unless it lies. A liar can draw the
// requests of a range only if it is one of the voters, and only while the true leader does not list
// the range. As a voter, it could have taken the lead by Raft.
//
// journal/zone-as-news.md has the measurements, and the other designs.
package leadhint

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// List is what one heartbeat says.
type List struct {
	// Served has the IDs of ranges, in order. It is never modified.
	Served []uint64
	// Stamp dates the list. It says nothing of a route that has a later stamp.
	Stamp rangemap.Stamp
	// Until is when the list ends.
	Until time.Duration
}

// Table has each node's latest list. Its zero value has none.
type Table struct {
	lists map[rangemap.NodeID]List
	// firstEnd is at or before the end of every list.
	firstEnd time.Duration
}

// Put takes a node's list. Only this call drops the lists that have ended, so that lookups need no
// clock. While no node sends one, nothing is known that could replace a hint.
func (t *Table) Put(node rangemap.NodeID, list List, now time.Duration) {
	if t.lists == nil {
		t.lists = map[rangemap.NodeID]List{}
	}
	t.lists[node] = list
	t.firstEnd = min(t.firstEnd, list.Until)
	if now < t.firstEnd {
		return
	}
	maps.DeleteFunc(t.lists, func(_ rangemap.NodeID, each List) bool { return each.Until <= now })
	t.firstEnd = list.Until
	for _, each := range t.lists {
		t.firstEnd = min(t.firstEnd, each.Until)
	}
}

// LeaderOf returns the node that a gateway should try first.
func (t *Table) LeaderOf(route *rangemap.Range) rangemap.NodeID {
	own, isHeard := t.lists[route.Leader]
	if isHeard && (own.Stamp < route.Stamp || own.has(route.ID)) {
		return route.Leader
	}
	for _, replica := range route.Replicas {
		list := t.lists[replica.Node]
		if !replica.Learner && list.Stamp >= route.Stamp && list.has(route.ID) {
			return replica.Node
		}
	}
	return route.Leader
}

func (l List) has(id rangemap.RangeID) bool {
	_, isListed := slices.BinarySearch(l.Served, uint64(id))
	return isListed
}
