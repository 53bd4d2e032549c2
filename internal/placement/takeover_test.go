package placement_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func digestOf(term uint64, reports ...*pdpb.RegionHeartbeatRequest) *pdpb.RegionHeartbeatRequest {
	var digest rangemap.Digest
	for _, each := range reports {
		digest.Add(new(protocol.RangeOfReport(each)))
	}
	return protocol.PackDigest(knowing(term), 1, &digest)
}

// freshAfter sends digests, and returns which ranges are fresh once one has been answered.
func (m *member) freshAfter(digests ...*pdpb.RegionHeartbeatRequest) (fresh []rangemap.RangeID) {
	stream := m.send(digests...)
	for answered := false; !answered; {
		message, err := stream.Recv()
		labtest.Must(m.t, err)
		_, answered = protocol.DifferingOf(message)
	}
	look := func(v *rangemap.Map, _ *planner.Planner, _ time.Duration) error {
		for r := range v.Scan(nil, nil) {
			if r.Fresh {
				fresh = append(fresh, r.ID)
			}
		}
		want(m.t, "the count of fresh ranges", v.FreshLen(), len(fresh))
		return nil
	}
	labtest.Must(m.t, m.leader().Inspect(m.ctx, look))
	return fresh
}

func TestADigestConfirmsOnlyWhatIsUnchangedAndUnderTheFence(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	c := g.members[2]
	down := func(r *pdpb.RegionHeartbeatRequest) *pdpb.RegionHeartbeatRequest {
		r.DownPeers = []*pdpb.PeerStats{{Peer: r.Region.Peers[2], DownSeconds: 5}}
		return r
	}
	// A route is given out once either follower has it, and a member takes a change of health only
	// while it follows, and only from the leader. With c cut off, b must be that follower.
	c.deafen()
	a.tell(report(100, "", "g", 2, 1), report(200, "g", "p", 2, 1))
	// Only its health changes, and a follower must have kept that for the range to be confirmed.
	before := []*pdpb.RegionHeartbeatRequest{
		down(report(100, "", "g", 2, 1)), report(200, "g", "p", 2, 1), report(300, "p", "", 2, 1),
	}
	a.tell(before...)
	c.deaf.Store(false)
	b.lead()
	a.resign()
	b.route("a")

	now := digestOf(2, before[0], down(report(200, "g", "p", 2, 1)), before[2])
	want(t, "fresh ranges", b.freshAfter(digestOf(1, before...), now), []rangemap.RangeID{100, 300})

	split := report(300, "p", "", 3, 1)
	split.Header = knowing(1)
	b.tell(split)
	want(t, "fresh ranges after a stale report", b.freshAfter(now), []rangemap.RangeID{100})
}

// unconfirmed sends a node's items in term 2, and returns the answer.
func (m *member) unconfirmed(
	node rangemap.NodeID, reports ...*pdpb.RegionHeartbeatRequest,
) []uint64 {
	var items rangemap.Itemized
	for _, each := range reports {
		items.Add(new(protocol.RangeOfReport(each)))
	}
	message, err := m.send(protocol.PackItems(knowing(2), node, &items)).Recv()
	labtest.Must(m.t, err)
	ids, isAnswer := protocol.UnconfirmedOf(message)
	want(m.t, "an answer to the items", isAnswer, true)
	return ids
}

func TestItemsConfirmOnlyWhatIsUnchangedAndLedByTheirSender(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	same := report(100, "", "g", 2, 1)
	last := report(300, "p", "", 2, 1)
	a.tell(same, report(200, "g", "p", 2, 1), last)
	a.lead()
	want(t, "unconfirmed for another node", a.unconfirmed(2, same), []uint64{100})
	want(t, "unconfirmed", a.unconfirmed(1, same, report(200, "g", "p", 2, 2), last), []uint64{200})
	want(t, "fresh ranges", a.freshAfter(digestOf(2)), []rangemap.RangeID{100, 300})

	split := report(300, "p", "", 3, 1)
	split.Header = knowing(1)
	a.tell(split)
	want(t, "fresh after a stale report", a.freshAfter(digestOf(2)), []rangemap.RangeID{100})
}

func TestAColdLeaderHandsOverAgainAfterAFailure(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	c := g.members[2]
	c.stop()
	a.tell(many(25_000, 2)...)
	c.mayLoad = make(chan struct{})
	defer close(c.mayLoad)
	c.start()
	c.failsOneHandover.Store(true)
	a.resign()
	c.lead()
	labtest.Await(t, func() error {
		if g.LeaderAddr() == c.addr {
			return errors.New("the member without routes still leads")
		}
		return nil
	})
}

func TestRemovedRulesOfDigestsAreCaught(t *testing.T) {
	for name, m := range map[string]mutant.Mutant{
		"any fence will do": {
			File: "api/pdapi/heartbeat.go",
			Old:  "known == l.Fence()",
			New:  "known.Term > 0",
			Says: `fresh ranges: got \[100 200 300\]`,
		},
		"later changes are confirmed too": {
			File: "placement/rangemap/confirm.go",
			Old:  "s.stamp <= b.confirmedAt",
			New:  "b.confirmedAt > 0",
			Says: "after a stale report: got",
		},
		"followers drop changes of health": {
			File: "placement/routesync/copy.go",
			Old:  "learn = c.Map.LearnLatest",
			New:  "learn = c.Map.Learn",
			Says: `fresh ranges: got \[300\]`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/" + m.File
			m.CaughtBy(t, "./internal/placement", "TestADigestConfirmsOnly")
		})
	}
}
