package placement_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The group's clock stands at one hour.
var (
	earlier = uint64(timestamp.At((50 * time.Minute).Milliseconds()))
	later   = uint64(timestamp.At((70 * time.Minute).Milliseconds()))
)

// found gives the log a record of its founding, and has a new leader read it.
func (m *member) found(key string, value any) {
	encoded, _ := json.Marshal(value)
	labtest.Must(m.t, m.Term().Commit(m.ctx, map[string][]byte{key: encoded}))
	m.resign()
	m.lead()
}

// newFoundedGroup returns the leader of a new cluster whose six nodes have only registered.
func newFoundedGroup(t *testing.T, floor uint64) *member {
	a := newEmptyGroup(t).members[0]
	a.found(leadership.OriginKey, leadership.Origin{Timestamp: timestamp.Timestamp(floor)})
	a.bootstrap()
	return a
}

// tellData returns why a heartbeat is refused, or "".
func (m *member) tellData(id uint64, ranges uint32, node protocol.Node) string {
	stats := &pdpb.StoreStats{StoreId: id, Capacity: 1e12, Available: 1e12, RegionCount: ranges}
	request := &pdpb.StoreHeartbeatRequest{
		Header: header(), Stats: protocol.Figures{Stats: stats, Node: node}.EncodeStats(),
	}
	return m.refusal(m.pd.StoreHeartbeat(m.ctx, request)).GetMessage()
}

// takes says whether a range that is reported, and then told of as a split, gets into the map.
func (m *member) takes(r *pdpb.RegionHeartbeatRequest) (isTaken bool) {
	m.send(r)
	m.refusal(m.pd.ReportBatchSplit(m.ctx,
		&pdpb.ReportBatchSplitRequest{Header: header(), Regions: []*metapb.Region{r.Region}}))
	time.Sleep(time.Second)
	m.inspect(func(v *rangemap.Map, _ *planner.Planner) {
		_, isTaken = v.Range(rangemap.RangeID(r.Region.Id))
	})
	return isTaken
}

// on moves a range's replicas to these nodes, of which the first leads.
func on(r *pdpb.RegionHeartbeatRequest, nodes ...uint64) *pdpb.RegionHeartbeatRequest {
	r.Region.Peers = r.Region.Peers[:len(nodes)]
	for i, node := range nodes {
		r.Region.Peers[i].StoreId = node
	}
	return r
}

func TestANodeWhoseDataMayBeAheadIsTurnedAway(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, c := range map[string]struct {
		floor, highest uint64
		ranges         uint32
		refusal        string
	}{
		"empty":                       {},
		"made up":                     {ranges: 9, highest: protocol.NoTimestamp},
		"earlier data":                {ranges: 9, highest: earlier, refusal: "has data up to"},
		"earlier data, with a floor":  {ranges: 9, highest: earlier, floor: earlier},
		"later data":                  {ranges: 9, highest: later, refusal: "has data up to"},
		"later data and no range":     {highest: later, refusal: "has data up to"},
		"later data, below the floor": {ranges: 9, highest: later, floor: later},
		"later data, above the floor": {highest: later, floor: earlier, refusal: "has data up to"},
		"untold data":                 {ranges: 9, refusal: "brings ranges"},
		"untold data, with a floor":   {ranges: 9, floor: earlier},
	} {
		t.Run(name, func(t *testing.T) {
			a := newFoundedGroup(t, c.floor)
			want(t, "node 1, which has the first range", a.tellData(1, 1, protocol.Node{}), "")
			said := a.tellData(2, c.ranges, protocol.Node{HighestTimestamp: c.highest})
			isLetIn := c.refusal == ""
			if (said == "") != isLetIn || !strings.Contains(said, c.refusal) {
				t.Fatalf("the heartbeat is answered with %q", said)
			}
			if !isLetIn && !strings.Contains(said, "meridian init --timestamps-above") {
				t.Errorf("the refusal has no remedy: %s", said)
			}
			a.takes(report(100, "", "g", 5, 5)) // The first range has split.
			want(t, "a range on the node is taken", a.takes(report(200, "g", "p", 5, 5)), isLetIn)
		})
	}
}

func TestANewcomerGivesNoRouteBeforeItsFirstHeartbeat(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	want(t, "its range is taken", a.takes(report(200, "g", "p", 5, 5)), false)
	if said := a.tellData(1, 0, protocol.Node{}); !strings.Contains(said, "brings ranges") {
		t.Errorf("a node that has shown a range and counts none is answered with %q", said)
	}
}

func TestANodeThatSeemedEmptyIsTurnedAwayOnceItShowsItsRanges(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, meanwhile := range map[string]func(a *member, backup map[string][]byte){
		"at once":          func(*member, map[string][]byte) {},
		"after a failover": func(a *member, _ map[string][]byte) { a.resign(); a.lead() },
		"after a restore":  (*member).restore,
	} {
		t.Run(name, func(t *testing.T) {
			a := newFoundedGroup(t, 0)
			backup := a.Records("")
			for id := range uint64(4) {
				want(t, "a node that counts none", a.tellData(id+1, 0, protocol.Node{}), "")
			}
			meanwhile(a, backup)
			isLetIn := func(id uint64, ranges uint32) bool {
				said := a.tellData(id, ranges, protocol.Node{})
				return !strings.Contains(said, "meridian init --timestamps-above")
			}
			want(t, "a brought range is taken", a.takes(report(200, "g", "p", 5, 5)), false)
			want(t, "the node that has reported it is let in", isLetIn(1, 0), false)
			want(t, "a node that counts ranges later is let in", isLetIn(4, 9), false)
		})
	}
}

// TiKV tells no timestamp, and must still begin a new database without a floor.
func TestNodesThatTellNoTimestampGrowANewDatabase(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	for id := range uint64(6) {
		want(t, "an empty node", a.tellData(id+1, 0, protocol.Node{}), "")
	}
	a.resign()
	a.lead()
	parts := []*metapb.Region{
		on(report(200, "", "g", 2, 1), 1).Region, on(report(100, "g", "", 2, 1), 1).Region,
	}
	want(t, "the first split", a.refusal(a.pd.ReportBatchSplit(a.ctx,
		&pdpb.ReportBatchSplitRequest{Header: header(), Regions: parts})), nil)
	want(t, "its node", a.tellData(1, 2, protocol.Node{}), "")
	a.resign()
	a.lead()
	want(t, "a range that has moved is taken", a.takes(on(report(300, "", "c", 3, 4), 2, 1)), true)
	want(t, "the node that it has moved to", a.tellData(2, 3, protocol.Node{}), "")
}

func TestAUsedFirstRangeHasNoRouteUntilItsNodeIsVetted(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newEmptyGroup(t).members[0]
	a.found(leadership.OriginKey, leadership.Origin{})
	used := report(100, "", "", 7, 1).Region
	used.Peers = used.Peers[:1]
	a.accepted(a.pd.Bootstrap(a.ctx,
		&pdpb.BootstrapRequest{Header: header(), Store: store(1), Region: used}))
	for range 2 {
		a.inspect(func(v *rangemap.Map, _ *planner.Planner) { want(t, "routes", v.Len(), 0) })
		want(t, "it is let in", a.tellData(1, 1, protocol.Node{}) == "", false)
		a.resign()
		a.lead()
	}
}

func TestWhatVettingHasFoundOutlastsAFailoverAndARestore(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	backup := a.Records("")
	want(t, "the empty node", a.tellData(2, 0, protocol.Node{}), "")
	a.tellData(1, 1, protocol.Node{})
	want(t, "it is given a range", a.takes(on(report(100, "", "", 1, 2), 1, 2)), true)
	want(t, "it counts that", a.tellData(2, 1, protocol.Node{}), "")
	want(t, "it is let in", a.tellData(3, 9, protocol.Node{}) == "", false)
	want(t, "it is let in", a.tellData(4, 9, protocol.Node{HighestTimestamp: later}) == "", false)
	check := func(when string) {
		want(t, when+", the node that has been given ranges", a.tellData(2, 9, protocol.Node{}), "")
		want(t, when+", node 3 is let in", a.tellData(3, 9, protocol.Node{}) == "", false)
	}
	a.resign()
	a.lead()
	check("after a failover")
	a.restore(backup)
	check("after a restore")

	want(t, "a forgotten node", a.put(store(7)), (*pdpb.Error)(nil))
	want(t, "it is let in on its own word", a.tellData(7, 9, protocol.Node{}) == "", false)
	a.takes(on(report(100, "", "", 1, 3), 2, 7))
	want(t, "its heartbeat, once our range is on it", a.tellData(7, 9, protocol.Node{}), "")
}

// A transaction that began at 60 minutes would miss a write from before the founding, which the old
// oracle has stamped with 70. That stays so when the clock has passed both.
func TestALaterNodeWaitsUntilNoOlderTransactionCanRead(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, earlier)
	isLetIn := func(id uint64) bool {
		return a.tellData(id, 1, protocol.Node{HighestTimestamp: later}) == ""
	}
	want(t, "before the clock has passed their data, they are let in",
		isLetIn(1) || isLetIn(2), false)
	a.oracleTime.Store(&[2]time.Duration{2 * time.Hour, 0})
	for _, safePoint := range []uint64{0, later - 1, later} {
		_, err := a.leader().RaiseSafePoint(a.ctx, safePoint)
		labtest.Must(t, err)
		want(t, "the node that was refused is let in", isLetIn(2), safePoint == later)
		want(t, "a node that comes late is let in", isLetIn(3), safePoint == later)
		want(t, "the node of the first range is let in", isLetIn(1), safePoint == later)
	}
}

func TestDataThatTheClusterHasStampedNeedsNoFloor(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	backup := a.Records("")
	stamped := protocol.Node{HighestTimestamp: earlier}
	want(t, "a write to the first range, before any heartbeat", a.tellData(1, 1, stamped), "")
	a.takes(on(report(100, "", "", 1, 2), 1, 2))
	want(t, "a node that its peers have written to", a.tellData(2, 9, stamped), "")
	want(t, "one whose range has not reported is let in", a.tellData(3, 9, stamped) == "", false)
	a.takes(on(report(100, "", "", 1, 3), 1, 3))
	want(t, "that node, once it has", a.tellData(3, 9, stamped), "")
	a.restore(backup)
	want(t, "a forgotten node", a.put(store(7)), nil)
	want(t, "it is let in on its own word", a.tellData(7, 9, stamped) == "", false)
	a.takes(on(report(100, "", "", 1, 4), 1, 7))
	want(t, "its heartbeat, once our range is on it", a.tellData(7, 9, stamped), "")
}

// Node 2 has foreign data that the clock has passed, and that the operator's floor has missed.
func TestAFloorThatIsTooLowIsNoticedBesideAnAcceptedNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, earlier-1)
	shared := on(report(200, "", "", 5, 5), 1, 2)
	want(t, "node 1", a.tellData(1, 9, protocol.Node{HighestTimestamp: earlier - 1}), "")
	want(t, "a range that is also on a newcomer is taken", a.takes(shared), false)
	for range 2 {
		said := a.tellData(2, 9, protocol.Node{HighestTimestamp: earlier})
		want(t, "node 2 is let in", said == "", false)
		want(t, "a range that is also on that node is taken", a.takes(shared), false)
	}
}

func TestAnUnsplitRangeWithAnIDOfTheOldCoordinatorIsVetted(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, floor := range map[string]uint64{"no floor": 0, "too low a floor": earlier - 1} {
		t.Run(name, func(t *testing.T) {
			a := newEmptyGroup(t).members[0]
			a.found(leadership.OriginKey,
				leadership.Origin{ID: 52000, Timestamp: timestamp.Timestamp(floor)})
			a.bootstrap()
			var data protocol.Node
			if floor != 0 {
				data.HighestTimestamp = earlier
			}
			want(t, "its node is let in", a.tellData(1, 1, data) == "", false)
			want(t, "it is taken", a.takes(on(report(100, "", "", 1, 1), 1)), false)
		})
	}
}

// The operator has said nothing of a database, and the node says just what an empty TiKV would.
func TestAnUnsplitRangeOfAnotherOracleHasNoRouteAfterAPlainInit(t *testing.T) {
	knownbug.Expect(t, "unsplit-range-moves-in-unvetted", "the range is taken: got true")
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	a.tellData(1, 1, protocol.Node{})
	brought := on(report(100, "", "", 1, 1), 1)
	brought.ApproximateKeys = 400_000
	want(t, "the range is taken", a.takes(brought), false)
}

func TestOnlyANodeThatIsLetInIsAskedToKeepTheRoll(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	var reader placement.RollReader
	publisher := roll.NewPublisher(leadership.Fence{Generation: 1, Term: 1}, nil)
	// No time passes for the publisher, so it must notice each verdict at once.
	newlyAsked := func() (nodes []uint64) {
		state := leadership.State{Generation: 1, Records: a.Records("")}
		state.FormatLevel = roll.FormatLevel
		contents, err := reader.Read(state)
		labtest.Must(t, err)
		for i := range contents.Nodes {
			contents.Nodes[i].IsForeign = false
		}
		_, calls := publisher.Step(time.Hour, state, contents)
		for _, call := range calls {
			nodes = append(nodes, call.Node.ID)
		}
		return nodes
	}
	want(t, "newcomers that are asked", newlyAsked(), nil)
	a.tellData(2, 9, protocol.Node{HighestTimestamp: later})
	want(t, "refused nodes that are asked", newlyAsked(), nil)
	a.tellData(3, 0, protocol.Node{})
	want(t, "accepted nodes that are asked", newlyAsked(), []uint64{3})
}

func TestANodeThatARestoreKnowsOnlyFromTheRollIsStillVetted(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	backup := a.Records("")
	want(t, "its registration", a.put(store(7)), nil)
	a.restore(backup)
	want(t, "it is let in", a.tellData(7, 9, protocol.Node{HighestTimestamp: later}) == "", false)
}

const ownFounding = 77

// newNamesake returns the leader of a cluster that was founded with a floor and a given ID.
func newNamesake(t *testing.T) *member {
	a := newEmptyGroup(t).members[0]
	a.found(leadership.OriginKey, leadership.Origin{
		Cluster: header().ClusterId, Founding: ownFounding, Timestamp: timestamp.Timestamp(earlier),
	})
	return a
}

func fencedBy(id uint64, founding protocol.Founding) *metapb.Store {
	node := store(id)
	protocol.AddFencedBy(node, founding)
	return node
}

func TestANodeOfAnEarlierMeridianClusterIsSentToRestore(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newNamesake(t)
	needsRestore := func(_ any, refusal *pdpb.Error) bool {
		return strings.Contains(refusal.GetMessage(), "meridian restore")
	}
	want(t, "the node of the bootstrap is refused", needsRestore(nil,
		a.refusal(a.pd.Bootstrap(a.ctx, &pdpb.BootstrapRequest{
			Header: header(), Store: fencedBy(1, protocol.UnnamedFounding),
			Region: report(100, "", "", 7, 1).Region,
		}))), true)
	a.bootstrap()
	backup := a.Records("")
	running := pdext.Claim{Incarnation: incarnation.Incarnation{Generation: 1, Number: 4, Run: 9}}
	restarted := asking(9)
	restarted.Above = 4
	check := func(when string) {
		for _, earlier := range []protocol.Founding{protocol.UnnamedFounding, ownFounding + 1} {
			want(t, when+", a running node is refused",
				needsRestore(a.claim(fencedBy(7, earlier), running)), true)
			want(t, when+", a restarted node is refused",
				needsRestore(a.claim(fencedBy(8, earlier), restarted)), true)
		}
		want(t, when+", a node that does not say is refused",
			needsRestore(a.claim(store(8), restarted)), true)
	}
	check("at first")
	a.restore(backup)
	check("after a restore")
	_, refusal := a.claim(fencedBy(7, ownFounding), running)
	want(t, "a node that the restore has forgotten", refusal, nil)
	want(t, "the nodes that status names", placement.InheritedNodes(a.leader()),
		[]rangemap.NodeID{8})
}

// Such a node numbers its own incarnations.
func TestOurNodeMovesInFromPDWithAFloor(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newNamesake(t)
	a.bootstrap()
	restarted := asking(9)
	restarted.Above = 52000
	_, refusal := a.claim(fencedBy(7, protocol.NoFounding), restarted)
	want(t, "its registration", refusal, nil)

	a.restore(a.Records(""))
	_, refusal = a.claim(fencedBy(8, protocol.NoFounding), restarted)
	want(t, "a registration after a restore", refusal, nil)
	want(t, "later data is let in after a restore",
		a.tellData(8, 9, protocol.Node{HighestTimestamp: later}) == "", false)
}

// Release 0.2.0 logged no origin, and no newcomers.
func TestAnUpgradedClusterTurnsNoNodeAway(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	want(t, "untold data", a.tellData(2, 9, protocol.Node{}), "")
	want(t, "later data", a.tellData(3, 9, protocol.Node{HighestTimestamp: later}), "")
}
