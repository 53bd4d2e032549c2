package availability

import (
	"testing"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Each case puts one range on some of twelve nodes, with the first as its leader. Only node 1
// reports the range as served.
func TestWhatIsKnownOfARange(t *testing.T) {
	const id = 7
	saying := func(rack int, s protocol.Serving) Node {
		return Node{State: Up, rack: rack, Evidence: placement.Evidence{Serving: &s, Stamp: 5}}
	}
	nodes := Nodes{
		1:  saying(1, protocol.Serving{Served: []uint64{id}}),
		2:  saying(2, protocol.Serving{}),
		3:  saying(3, protocol.Serving{}),
		4:  saying(1, protocol.Serving{}),
		5:  saying(2, protocol.Serving{}),
		6:  {State: planner.Silent, rack: 3},
		7:  {State: planner.Silent, rack: 2},
		8:  {State: planner.Silent, rack: 3, stopped: true},
		9:  saying(3, protocol.Serving{Waiting: []uint64{id}}),
		10: saying(3, protocol.Serving{Unheard: []uint64{2, 6, 7}}),
		11: {State: Up, Evidence: placement.Evidence{Unsupported: true}},
	}
	back := nodes[10]
	back.Evidence.JustBack = true
	nodes[12] = back
	on := func(ids ...rangemap.NodeID) rangemap.Range {
		r := rangemap.Range{ID: id, Leader: ids[0], Fresh: true}
		for _, node := range ids {
			r.Replicas = append(r.Replicas, rangemap.Replica{Node: node})
		}
		return r
	}
	with := func(r rangemap.Range, change func(*rangemap.Range)) rangemap.Range {
		change(&r)
		return r
	}
	sound := Safety{Served: 1, SpareVoters: 1}
	exposed := Safety{Served: 1, RackBound: 1}
	short := Safety{Served: 1, Short: 1, RackBound: 1}
	unavailable := Safety{Unavailable: 1, NoMajority: 1}
	for name, c := range map[string]struct {
		r    rangemap.Range
		want Safety
	}{
		"three racks": {on(1, 2, 3), sound},
		"two in one rack": {on(1, 2, 4),
			Safety{Served: 1, SpareVoters: 1, RackBound: 1}},
		"five in three racks": {on(1, 2, 3, 4, 5),
			Safety{Served: 1, SpareVoters: 2}},
		"a silent node":                            {on(1, 2, 6), short},
		"a waiting node":                           {on(1, 2, 9), short},
		"followers apart":                          {on(1, 2, 10), exposed},
		"an unreported leader":                     {on(2, 1, 3), sound},
		"nobody says":                              {on(2, 3, 4), Safety{Unknown: 1}},
		"two silent nodes":                         {on(10, 6, 7), Safety{Unknown: 1, Short: 1}},
		"stopped and waiting":                      {on(2, 8, 9), unavailable},
		"stopped and apart":                        {on(2, 8, 10), unavailable},
		"a copy waits, and its original may serve": {on(9, 6, 10), Safety{Unknown: 1, Short: 1}},
		"stopped, and perhaps no longer apart":     {on(2, 8, 12), Safety{Unknown: 1, Short: 1}},
		"perhaps joint":                            {on(2, 3, 8, 9), Safety{Unknown: 1, Short: 1}},
		"led by TiKV": {on(11, 2, 3),
			Safety{Unknown: 1, Unchecked: 1}},
		"just elected": {with(on(2, 3, 4), func(r *rangemap.Range) {
			r.Stamp = 6
		}), sound},
		"health not reported": {
			with(on(1, 2, 3), func(r *rangemap.Range) { r.Fresh = false }), exposed},
		"a learner is no voter": {
			with(on(2, 8, 3), func(r *rangemap.Range) { r.Replicas[2].Learner = true }),
			unavailable},
		"a dead replica": {
			with(on(1, 2, 3), func(r *rangemap.Range) { r.Replicas[2].DownSeconds = 9 }), short},
		"a replica far behind": {
			with(on(1, 2, 3), func(r *rangemap.Range) { r.Replicas[2].Pending = true }), short},
	} {
		var got Safety
		got.Add(nodes.Assess(&c.r))
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

// BenchmarkAssessARange has the design's 320 nodes, which lead 2,000 ranges each.
func BenchmarkAssessARange(b *testing.B) {
	const (
		nodeCount  = 320
		rangeCount = 640_000
	)
	nodes := Nodes{}
	for id := range rangemap.NodeID(nodeCount) {
		evidence := placement.Evidence{Serving: new(protocol.Serving)}
		for r := uint64(id); r < rangeCount; r += nodeCount {
			evidence.Served = append(evidence.Served, r)
		}
		nodes[id] = Node{State: Up, rack: int(id % 8), Evidence: evidence}
	}
	r := rangemap.Range{Fresh: true, Replicas: make([]rangemap.Replica, 3)}
	for b.Loop() {
		r.ID = (r.ID + 1) % rangeCount
		r.Leader = rangemap.NodeID(r.ID % nodeCount)
		for i := range r.Replicas {
			r.Replicas[i].Node = (r.Leader + rangemap.NodeID(i)) % nodeCount
		}
		if nodes.Assess(&r).Availability != Served {
			b.Fatalf("range %d is not served", r.ID)
		}
	}
}

func TestRangesWithMostOfTheirVotersOnOneMachineAreCounted(t *testing.T) {
	nodes := Nodes{
		1: {machine: 1}, 2: {machine: 1}, 3: {machine: 2}, 4: {machine: 3}, 5: {}, 6: {},
	}
	for want, layouts := range [][][]rangemap.NodeID{
		{{1}, {1, 3, 4}, {1, 5, 6}, {1, 2, 3, 4}, {1, 2, 3, 4, 5}},
		{{1, 2}, {3, 1, 2}},
	} {
		for _, ids := range layouts {
			var r rangemap.Range
			for _, id := range ids {
				r.Replicas = append(r.Replicas, rangemap.Replica{Node: id})
			}
			var counted Safety
			counted.Add(nodes.Assess(&r))
			if counted.OnOneMachine != want {
				t.Errorf("a range on %v counts as %d", ids, counted.OnOneMachine)
			}
		}
	}
}
