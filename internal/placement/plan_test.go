package placement_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// heartbeatAll keeps the six nodes alive, knowing a term, until the test ends.
func (m *member) heartbeatAll(term uint64) {
	beat := func() {
		for node := range uint64(6) {
			stats := &pdpb.StoreStats{StoreId: node + 1, Capacity: 1e12, UsedSize: 1e9}
			stats.Available = stats.Capacity - stats.UsedSize
			m.pd.StoreHeartbeat(m.ctx, &pdpb.StoreHeartbeatRequest{
				Header: knowing(term),
				Stats:  stats,
			})
		}
	}
	beat()
	go func() {
		for ; m.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			beat()
		}
	}()
}

func (m *member) next(stream pdpb.PD_RegionHeartbeatClient) *pdpb.RegionHeartbeatResponse {
	m.t.Helper()
	message, err := stream.Recv()
	m.accepted(message, err)
	return message
}

func (m *member) inspect(look func(*rangemap.Map, *planner.Planner)) {
	m.t.Helper()
	labtest.Must(m.t,
		m.leader().Inspect(m.ctx, func(v *rangemap.Map, p *planner.Planner, _ time.Duration) error {
			look(v, p)
			return nil
		}))
}

func TestMissingReplicaIsAddedWithFencedCommands(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	a.heartbeatAll(1)
	short := report(100, "", "", 2, 4)
	short.Header = knowing(1)
	short.Region.Peers = short.Region.Peers[:2]
	stream := a.send(short)

	add := a.next(stream)
	fence, _ := protocol.FenceOf(add.Header)
	learner := add.ChangePeer.GetPeer()
	want(t,
		"command", []any{fence, add.RegionEpoch, add.TargetPeer, add.ChangePeer.GetChangeType()},
		[]any{
			leadership.Fence{Generation: 1, Term: 1},
			short.Region.RegionEpoch,
			short.Leader,
			eraftpb.ConfChangeType_AddLearnerNode,
		})
	want(t, "in the third rack, with a new ID and a rate",
		[]bool{learner.StoreId%3 == 0, learner.Id > 102, protocol.CopyRateOf(add) > 0},
		[]bool{true, true, true})

	short.Region.Peers = append(short.Region.Peers, learner)
	short.Region.RegionEpoch.ConfVer = 5
	labtest.Must(t, stream.Send(short))
	promote := a.next(stream)
	for promote.ChangePeer.ChangeType == eraftpb.ConfChangeType_AddLearnerNode {
		promote = a.next(stream)
	}
	want(t, "promotion", promote.ChangePeer,
		&pdpb.ChangePeer{Peer: &metapb.Peer{Id: learner.Id, StoreId: learner.StoreId}})
}

// The leader has yet to learn that the second stream is closed, and the first says nothing more.
func TestANodeStillGetsCommandsAfterALateReportOnAStreamThatItAbandoned(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	short := report(100, "", "", 2, 4)
	short.Header = knowing(1)
	short.Region.Peers = short.Region.Peers[:2]
	awaitReports := func(count uint64) {
		labtest.Await(t, func() error {
			if reported, _ := a.leader().Reports(); reported < count {
				return errors.New("the report has not reached the range map")
			}
			return nil
		})
	}
	before, _ := a.leader().Reports()
	live := a.send(short)
	awaitReports(before + 1)
	a.send(short)
	awaitReports(before + 2)
	a.heartbeatAll(1)
	change := a.next(live).ChangePeer.GetChangeType()
	want(t, "command", change, eraftpb.ConfChangeType_AddLearnerNode)
}

// PD issues 4769 and 7671. The new leader has the route at once, but commands only on a report made
// after the node knew of it; and then it does not wait.
func TestNewLeaderCommandsOnlyOnReportsMadeUnderItsFence(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	b := g.members[1]
	short := report(100, "", "", 2, 4)
	short.Header = knowing(1)
	short.Region.Peers = short.Region.Peers[:2]
	g.members[0].tell(short)
	b.lead()
	b.heartbeatAll(2)

	short.Region.RegionEpoch.ConfVer = 5
	stream := b.tell(short)
	fence, _ := protocol.FenceOf(b.next(stream).Header)
	want(t, "the fence that the stream tells first", fence.Term, 2)
	b.inspect(func(v *rangemap.Map, _ *planner.Planner) {
		want(t, "fresh ranges", v.FreshLen(), 0)
	})

	short.Header = knowing(2)
	short.Region.RegionEpoch.ConfVer = 6
	labtest.Must(t, stream.Send(short))
	want(t, "epoch of the first command", b.next(stream).RegionEpoch.ConfVer, 6)
}

func TestPolicyAndNodeStatesOutlastAFailoverAndRefusalsChangeNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	a.heartbeatAll(1)
	a.tell(three()...)
	l := a.leader()
	labtest.Must(t, l.ChangePolicy(g.ctx, func(p *planner.Policy) error {
		p.Paused = true
		return nil
	}))
	labtest.Must(t, l.Maintain(g.ctx, time.Hour, 2))
	_, err := l.Drain(g.ctx, 1)
	labtest.Must(t, err)

	_, stillAlive := l.GiveUp(g.ctx, nil, 6)
	_, tooMany := l.Drain(g.ctx, 3, 4, 5, 6)
	for what, err := range map[string]error{
		"an impossible rule": l.ChangePolicy(g.ctx, func(p *planner.Policy) error {
			p.Rules[0].Replicas = 7
			return nil
		}),
		"a drain that does not fit":  tooMany,
		"maintenance for a majority": l.Maintain(g.ctx, time.Hour, 3),
		"giving up a live node":      stillAlive,
	} {
		if !errors.Is(err, planner.ErrRefused) {
			t.Errorf("%s: got %v", what, err)
		}
	}
	check := func(v *rangemap.Map, p *planner.Planner) {
		want(t, "policy", []any{p.Policy().Paused, p.Policy().Rules},
			[]any{true, planner.DefaultPolicy().Rules})
		want(t,
			"nodes",
			[]any{
				v.Node(1).State, v.Node(2).Maintenance, v.Node(3).State,
				v.Node(3).Maintenance, v.Node(6).Lost,
			},
			[]any{rangemap.Draining, true, rangemap.Serving, false, false})
	}
	a.inspect(check)
	b.lead()
	b.inspect(check)
}

func TestScatterAndSplitRegionsSendCommands(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.heartbeatAll(1)
	labtest.Must(t, a.leader().ChangePolicy(g.ctx, func(p *planner.Policy) error {
		p.Paused = true
		return nil
	}))
	stream := a.tell(three()...)

	const bound = "k\x00\x00\x00\x00\x00\x00\x00\xf8"
	split := make(chan *pdpb.SplitRegionsResponse)
	go func() {
		answer, _ := a.pd.SplitRegions(g.ctx, &pdpb.SplitRegionsRequest{
			Header:    header(),
			SplitKeys: [][]byte{[]byte(bound)},
		})
		split <- answer
	}()
	want(t, "split", a.next(stream).SplitRegion, &pdpb.SplitRegion{
		Policy: pdpb.CheckPolicy_USEKEY,
		Keys:   [][]byte{[]byte(bound)},
	})
	stream = a.tell(report(200, "g", bound, 4, 1), report(400, bound, "p", 4, 1))
	want(t, "new regions", (<-split).GetRegionsId(), []uint64{400})

	scattered, err := a.pd.ScatterRegion(g.ctx, &pdpb.ScatterRegionRequest{
		Header:    header(),
		RegionsId: []uint64{400, 100, 999},
	})
	g.accepted(scattered, err)
	want(t, "not scattered", scattered.FailedRegionsId, []uint64{999})
	operator, err := a.pd.GetOperator(g.ctx, &pdpb.GetOperatorRequest{
		Header:   header(),
		RegionId: 400,
	})
	g.accepted(operator, err)
	want(t, "operator", string(operator.Desc), "scatter-region")
	for a.next(stream).ChangePeer == nil {
	}
}

func TestSplitRegionsCutsASuffixOffAnEncodedKey(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.heartbeatAll(1)
	labtest.Must(t, a.leader().ChangePolicy(g.ctx, func(p *planner.Policy) error {
		p.Paused = true
		return nil
	}))
	stream := a.tell(three()...)
	const encoded = "k\x00\x00\x00\x00\x00\x00\x00\xf8"
	go a.pd.SplitRegions(g.ctx, &pdpb.SplitRegionsRequest{
		Header: header(), SplitKeys: [][]byte{[]byte(encoded + "\x00")},
	})
	want(t, "the bound", a.next(stream).SplitRegion.GetKeys(), [][]byte{[]byte(encoded)})
}

func TestSplitRegionsRefusesABoundThatIsNoEncodedKey(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	request := &pdpb.SplitRegionsRequest{Header: header(), SplitKeys: [][]byte{[]byte("k")}}
	want(t, "the refusal", g.refusal(a.pd.SplitRegions(g.ctx, request)).GetType(),
		pdpb.ErrorType_INVALID_VALUE)
}

func TestASplitAtALongKeyIsRefused(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	long := []byte(strings.Repeat("k", rangemap.MaxKeyBytes+1))
	request := &pdpb.SplitRegionsRequest{Header: header(), SplitKeys: [][]byte{long}}
	want(t, "PD's call", g.refusal(a.pd.SplitRegions(g.ctx, request)).GetType(),
		pdpb.ErrorType_INVALID_VALUE)

	split := func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
		return p.Request(planner.Move{Range: 200, Kind: planner.Split, Key: long})
	}
	labtest.Await(t, func() error {
		for node := range uint64(6) {
			a.beat(header(), node+1, 1e12)
		}
		if err := a.leader().Inspect(g.ctx, split); !errors.Is(err, planner.ErrInvalid) {
			return fmt.Errorf("an operator's request ends with %v", err)
		}
		return nil
	})
}
