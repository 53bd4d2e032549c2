package placement_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// serves sends two heartbeats, since a list is dated by the one before it.
func (f *fleet) serves(node rangemap.NodeID, ranges ...uint64) {
	lists := &protocol.Serving{Served: ranges}
	beat := pdext.Heartbeat{Figures: protocol.Figures{
		Stats:   &pdpb.StoreStats{StoreId: uint64(node)},
		Serving: lists, ServingDigest: lists.Digest(),
	}}
	for range 2 {
		asNode := trust.WithCaller(f.ctx, f.joiner(node, true).Caller)
		_, _, err := f.leader.Heartbeat(asNode, beat, true)
		labtest.Must(f.t, err)
	}
}

func (f *fleet) lookUp(
	route func(context.Context, func(*placement.Routes)) error, key string,
) (found *rangemap.Range) {
	labtest.Must(f.t, route(f.ctx, func(r *placement.Routes) { found = r.At([]byte(key)) }))
	return found
}

func TestAHintRoutesGatewaysAndChangesNothingElse(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f := newFleet(t, true)
	f.serves(1, 100, 300)
	f.serves(4, 100, 200, 300)
	want(t, "the leader after a stranger's hint", f.lookUp(f.leader.Route, "h").Leader, 1)
	f.serves(3, 100, 200)
	want(t, "the leader that still serves", f.lookUp(f.leader.Route, "a").Leader, 1)
	want(t, "the leader for gateways", f.lookUp(f.leader.Route, "h").Leader, 3)
	want(t, "the leader for nodes", f.lookUp(f.leader.RouteForNode, "h").Leader, 1)

	f.answers(3, protocol.Holds)
	elected := report(200, "g", "p", 3, 1)
	elected.Leader = elected.Region.Peers[1]
	elected.Term++
	f.takes(f.report(elected))
	want(t, "the leader after a report", f.lookUp(f.leader.Route, "h").Leader, 2)
}

func downIn(r *rangemap.Range) (nodes []rangemap.NodeID) {
	for _, replica := range r.Replicas {
		if replica.Down() {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}

func TestANodeCallsReplicasDownOnlyInTheRangesThatItLeads(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f := newFleet(t, true)
	all := rangemap.Unheard{{Peer: 1, Seconds: 9}, {Peer: 3, Seconds: 9}}
	labtest.Must(t, f.sessions[2].TakeUnheard(2, all))
	if f.sessions[2].TakeUnheard(1, all) == nil {
		t.Error("a node has spoken for another")
	}
	want(t, "down on a follower's word", downIn(f.lookUp(f.leader.Route, "h")), nil)
	labtest.Must(t, f.sessions[1].TakeUnheard(1, all))
	want(t, "down on the leader's word",
		downIn(f.lookUp(f.leader.Route, "h")), []rangemap.NodeID{3})
	labtest.Must(t, f.sessions[1].TakeUnheard(1, nil))
	want(t, "down after the return", downIn(f.lookUp(f.leader.Route, "h")), nil)
}

func TestUnheardPeersAreInNoDigestAndLastOneTerm(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	down := func() (nodes []rangemap.NodeID) {
		a.leader().Sweep(nil, nil, func(r *rangemap.Range) bool {
			nodes = downIn(r)
			return false
		})
		return nodes
	}
	a.tell(three()...)
	a.lead()
	unheard := protocol.PackUnheard(knowing(2), 1, rangemap.Unheard{{Peer: 3, Seconds: 9}})
	fresh := a.freshAfter(unheard, digestOf(2, three()...))
	want(t, "fresh ranges", fresh, []rangemap.RangeID{100, 200, 300})
	want(t, "down once they are fresh", down(), []rangemap.NodeID{3})
	a.lead()
	want(t, "down in the next term", down(), nil)
}

// This runs in real time, since a goroutine that waits for a mutex stops simulated time.
func TestAPinDoesNotWaitForTheMapLock(t *testing.T) {
	f, _ := newPinnedFleet(t)
	look := func(*rangemap.Map, *planner.Planner, time.Duration) error {
		pinned := make(chan bool, 1)
		go func() { pinned <- f.pin(1).IsPinned[0] }()
		select {
		case isPinned := <-pinned:
			want(t, "the route is pinned", isPinned, true)
			return nil
		case <-time.After(20 * time.Second):
			return errors.New("the pin waits for the map lock")
		}
	}
	labtest.Must(t, f.leader.Inspect(f.ctx, look))
}

func TestAPinWaitsForTheFollowersOnlyIfItsEpochIsNew(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f, _ := newPinnedFleet(t)
	f.answers(3, protocol.Holds)
	f.members[1].deafen()
	f.members[2].deafen()
	isPinned := func(confVer uint64) bool {
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		route := pdext.RouteVersion{ID: 200, Epoch: rangemap.Epoch{Version: 3, ConfVer: confVer}}
		asNode := trust.WithCaller(ctx, f.joiner(3, true).Caller)
		granted, err := f.leader.PinRoutes(asNode, 3, []pdext.RouteVersion{route})
		return err == nil && granted.IsPinned[0]
	}
	elected := report(200, "g", "p", 3, 1)
	elected.Term++
	f.takes(f.report(elected))
	want(t, "pinned after an election", isPinned(1), true)
	elected.Region.RegionEpoch.ConfVer++
	f.takes(f.report(elected))
	want(t, "pinned at an epoch that no follower has", isPinned(2), false)
}

func TestEachRuleOfNewsByNodeIsMissedWhenTakenOut(t *testing.T) {
	for name, m := range map[string]struct {
		mutant.Mutant
		test string
	}{
		"nodes are given hints": {mutant.Mutant{
			File: "internal/placement/routes.go", Old: "if r.takesHints {", New: "if true {",
			Says: "the leader for nodes",
		}, "TestAHintRoutes"},
		"a new epoch is pinned at once": {mutant.Mutant{
			File: "internal/placement/rangemap/report.go",
			Old:  "m.routes.lastReshaped = s.stamp", New: "",
			Says: "that no follower has",
		}, "TestAPinWaitsForTheFollowers"},
		"walks follow each other without a rest": {mutant.Mutant{
			File: "internal/placement/reviews.go",
			Old:  "const restPerReview = 3", New: "const restPerReview = 0",
			Says: "walks held the lock",
		}, "TestChangingLists"},
		"a list outlasts its term": {mutant.Mutant{
			File: "internal/placement/rangemap/map.go",
			Old:  "m.clearUnheard()", New: "",
			Says: "down in the next term",
		}, "TestUnheardPeers"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./internal/placement", m.test)
		})
	}
}

func TestEachRuleOfANodesListIsMissedWhenTakenOut(t *testing.T) {
	for says, m := range map[string]mutant.Mutant{
		"the first list":     {File: "unheard.go", Old: "len(list) > 0", New: "false"},
		"after a cut":        {File: "unheard.go", Old: " || p.node.HasOwnDownTime(r)", New: ""},
		"the end of the cut": {File: "unheard.go", Old: " || p.node.Marks(r).HadOwnDownTime"},
		"does not begin":     {File: "digest.go", Old: "p.unheard.isDue = true", New: ""},
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			m.File = "nodekit/reporter/" + m.File
			m.Says = says
			m.CaughtBy(t, "./nodekit/reporter", "Unheard")
		})
	}
}
