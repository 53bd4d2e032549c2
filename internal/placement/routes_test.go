//lint:file-ignore SA1019 ScanRegions is deprecated, and older clients still call it.

package placement_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func three() []*pdpb.RegionHeartbeatRequest {
	return []*pdpb.RegionHeartbeatRequest{
		report(100, "", "g", 3, 1), report(200, "g", "p", 3, 1), report(300, "p", "", 3, 1),
	}
}

func idsOf(routes []*pdpb.Region) (ids []uint64) {
	for _, route := range routes {
		ids = append(ids, route.Region.Id)
	}
	return ids
}

func (m *member) everything() []*pdpb.Region {
	m.t.Helper()
	answer, err := m.pd.ScanRegions(m.ctx, &pdpb.ScanRegionsRequest{Header: header()})
	m.accepted(answer, err)
	return answer.Regions
}

func want[T any](t *testing.T, what string, got, expected T) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(expected) {
		t.Fatalf("%s: got %v, want %v", what, got, expected)
	}
}

func TestEveryKindOfLookup(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)

	previous, err := a.pd.GetPrevRegion(g.ctx, &pdpb.GetRegionRequest{
		Header:    header(),
		RegionKey: []byte("p"),
	})
	g.accepted(previous, err)
	want(t, "before p", previous.Region.Id, 200)
	byID, err := a.pd.GetRegionByID(g.ctx, &pdpb.GetRegionByIDRequest{
		Header:   header(),
		RegionId: 300,
	})
	g.accepted(byID, err)
	want(t, "leader of 300", byID.Leader.Id, 301)

	scan, err := a.pd.ScanRegions(g.ctx, &pdpb.ScanRegionsRequest{
		Header:   header(),
		StartKey: []byte("f"),
		EndKey:   []byte("p"),
	})
	g.accepted(scan, err)
	want(t, "scan", idsOf(scan.Regions), []uint64{100, 200})
	spans := []*pdpb.KeyRange{
		{StartKey: []byte("a"), EndKey: []byte("b")},
		{StartKey: []byte("c"), EndKey: []byte("d")},
		{StartKey: []byte("x")},
	}
	batch, err := a.pd.BatchScanRegions(g.ctx, &pdpb.BatchScanRegionsRequest{
		Header:             header(),
		Ranges:             spans,
		ContainAllKeyRange: true,
	})
	g.accepted(batch, err)
	want(t, "batch scan", idsOf(batch.Regions), []uint64{100, 300})

	queries, err := a.pd.QueryRegion(g.ctx)
	labtest.Must(t, err)
	keys := [][]byte{[]byte("a"), []byte("z")}
	labtest.Must(t, queries.Send(&pdpb.QueryRegionRequest{
		Header:   header(),
		Keys:     keys,
		PrevKeys: keys,
		Ids:      []uint64{9},
	}))
	query, err := queries.Recv()
	g.accepted(query, err)
	want(t, "query", []any{query.KeyIdMap, query.PrevKeyIdMap, len(query.RegionsById)},
		[]any{[]int{100, 300}, []int{0, 200}, 3})

	// Half a split has reported, so the other half's keys have no route.
	a.tell(report(300, "p", "t", 4, 1))
	want(t, "route in a gap", a.route("x"), nil)
	batch, _ = a.pd.BatchScanRegions(g.ctx, &pdpb.BatchScanRegionsRequest{
		Header:             header(),
		Ranges:             spans,
		ContainAllKeyRange: true,
	})
	want(t, "batch scan over a gap", batch.Header.Error.GetType(),
		pdpb.ErrorType_REGIONS_NOT_CONTAIN_ALL_KEY_RANGE)
}

func TestSplitTakesNewIDsAndIsRoutedAtOnce(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	ids, err := a.pd.AskBatchSplit(g.ctx, &pdpb.AskBatchSplitRequest{
		Header:     header(),
		Region:     a.route("h"),
		SplitCount: 2,
	})
	g.accepted(ids, err)
	want(t, "IDs above all reported ones", ids.Ids, []*pdpb.SplitID{
		{NewRegionId: 304, NewPeerIds: []uint64{305, 306, 307}},
		{NewRegionId: 308, NewPeerIds: []uint64{309, 310, 311}},
	})
	before := a.route("h")
	parts := []*metapb.Region{
		report(304, "g", "k", 4, 1).Region, report(200, "k", "p", 4, 1).Region,
	}
	g.accepted(a.pd.ReportBatchSplit(g.ctx, &pdpb.ReportBatchSplitRequest{
		Header:  header(),
		Regions: parts,
	}))
	want(t, "routes", idsOf(a.everything()), []uint64{100, 304, 200, 300})
	again, _ := a.pd.AskBatchSplit(g.ctx, &pdpb.AskBatchSplitRequest{
		Header:     header(),
		Region:     before,
		SplitCount: 1,
	})
	want(t, "a stale split is refused", again.Header.Error != nil, true)
}

func TestBadReportsAreRejectedWithAReasonAndChangeNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	stream := a.tell(three()...)
	before := a.everything()
	change := func(edit func(*pdpb.RegionHeartbeatRequest)) *pdpb.RegionHeartbeatRequest {
		r := report(200, "g", "p", 9, 9)
		edit(r)
		return r
	}
	for reason, bad := range map[string]*pdpb.RegionHeartbeatRequest{
		"inverted bounds":    report(200, "p", "g", 9, 9),
		"overlaps range 100": report(400, "a", "h", 2, 1),
		"is at epoch (3,1)":  report(200, "g", "p", 2, 1),
		"is in Raft term 5":  change(func(r *pdpb.RegionHeartbeatRequest) { r.Term = 4 }),
		"unknown storage node 9": change(func(r *pdpb.RegionHeartbeatRequest) {
			r.Region.Peers[2].StoreId = 9
		}),
		"two replicas on node 1": change(func(r *pdpb.RegionHeartbeatRequest) {
			r.Region.Peers[2].StoreId = 1
		}),
		"absurd size": change(func(r *pdpb.RegionHeartbeatRequest) {
			r.ApproximateSize = 1 << 63
		}),
		"has no leader": change(func(r *pdpb.RegionHeartbeatRequest) { r.Leader = nil }),
		"has no ID":     change(func(r *pdpb.RegionHeartbeatRequest) { r.Region = nil }),
	} {
		labtest.Must(t, stream.Send(bad))
		rejection, err := stream.Recv()
		labtest.Must(t, err)
		if got := rejection.Header.Error.GetMessage(); !strings.Contains(got, reason) {
			t.Errorf("got the reason %q, want %q", got, reason)
		}
	}
	_, err := a.send(change(func(r *pdpb.RegionHeartbeatRequest) { r.Header.ClusterId++ })).Recv()
	want(t, "another cluster's report", status.Code(err), codes.FailedPrecondition)
	want(t, "routes", a.everything(), before)
}

// leadThenFallBehind has a member give out three routes as the leader, and then cuts it off, so
// that it misses whatever happens next.
func (m *member) leadThenFallBehind() {
	m.lead()
	m.tell(three()...)
	m.resign()
	m.deafen()
}

// client-go issue 1398. The new leader was cut off when the split was given out, so it must ask the
// others first.
func TestEpochNeverGoesBackInAnswersAfterFailoverToAStaleMember(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	c := g.members[2]
	// c gave the old route out itself, so it knows that a majority has that. Only its catching up
	// from the other members can keep it from giving it out again.
	c.leadThenFallBehind()
	a.lead()
	a.tell(report(200, "g", "k", 4, 1))
	a.stop()
	c.lead()
	// A lookup that begins after the cut has healed may find that c has caught up already. This one
	// begins before.
	held := make(chan *pdpb.GetRegionResponse, 1)
	go func() {
		answer, _ := c.pd.GetRegion(g.ctx, &pdpb.GetRegionRequest{
			Header:    header(),
			RegionKey: []byte("h"),
		})
		held <- answer
	}()
	c.answersNothing(4)
	c.deaf.Store(false)
	want(t, "version", c.route("h").RegionEpoch.Version, 4)
	want(t, "version for the held lookup", (<-held).GetRegion().GetRegionEpoch().GetVersion(), 4)
}

// Only a and b have the split. Then b loses its disk, and a dies before b has its routes again.
func TestMemberThatLostItsRoutesDoesNotPassAStaleOneOffAsCurrent(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, lose := range map[string]func(old *vfs.MemFS) *vfs.MemFS{
		"empty": func(*vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
		"old":   func(old *vfs.MemFS) *vfs.MemFS { return old },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			a := g.members[0]
			b := g.members[1]
			c := g.members[2]
			c.leadThenFallBehind()
			a.lead()
			a.tell(report(100, "", "g", 3, 2))
			old := b.disk.CrashClone(vfs.CrashCloneCfg{})
			a.tell(report(200, "g", "k", 4, 1))
			a.stop()
			b.stop()
			b.disk = lose(old)
			b.start()
			c.deaf.Store(false)
			c.lead()
			lookUp := func(key string) (*metapb.Region, error) {
				answer, err := c.pd.GetRegion(g.ctx, &pdpb.GetRegionRequest{
					Header:    header(),
					RegionKey: []byte(key),
				})
				if err == nil && answer.Header.Error != nil {
					err = errors.New(answer.Header.Error.Message)
				}
				return answer.GetRegion(), err
			}
			if route, err := lookUp("h"); err == nil {
				t.Fatalf("answered %v", route)
			}

			// A range that reports gets its route at once. The others must wait until a is back.
			c.send(report(300, "p", "", 3, 1))
			labtest.Await(t, func() error { _, err := lookUp("q"); return err })
			a.start()
			labtest.Await(t, func() error { _, err := lookUp("h"); return err })
			want(t, "version", c.route("h").RegionEpoch.Version, 4)
		})
	}
}

// The other half of that promise: what no follower has could be lost with the leader, so it is not
// given out.
func TestRouteIsHeldBackUntilAMajorityHasIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	a.deafen()
	// The stream is in order, so once the second report is rejected the first is in the range map.
	_, err := a.send(report(200, "g", "k", 4, 1), report(400, "g", "p", 2, 1)).Recv()
	labtest.Must(t, err)
	a.answersNothing(0)
	want(t, "a route that a majority has", a.route("a").Id, 100)
	a.deaf.Store(false)
	want(t, "version", a.route("h").RegionEpoch.Version, 4)
}

// answersNothing checks that a lookup of "h" is held, or at least gets this version. No event shows
// that an answer will not come, so it gives one some time.
func (m *member) answersNothing(unlessVersion uint64) {
	m.t.Helper()
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	go func() {
		m.clock.Sleep(500 * time.Millisecond)
		cancel()
	}()
	answer, err := m.pd.GetRegion(ctx, &pdpb.GetRegionRequest{
		Header:    header(),
		RegionKey: []byte("h"),
	})
	if err == nil &&
		(unlessVersion == 0 || answer.Region.GetRegionEpoch().GetVersion() != unlessVersion) {
		m.t.Fatalf("answered %v", answer)
	}
}

func many(n int, version uint64) (reports []*pdpb.RegionHeartbeatRequest) {
	for i := range n {
		reports = append(reports,
			report(uint64(100+10*i), fmt.Sprintf("%06d", i), fmt.Sprintf("%06d", i+1), version, 1))
	}
	reports[0].Region.StartKey = []byte{}
	reports[n-1].Region.EndKey = []byte{}
	return reports
}

// PD issue 10666. No history is kept that a follower could fall off the end of.
func TestFollowerThatFellFarBehindCatchesUp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	c := g.members[2]
	c.deafen()
	for version := range uint64(4) {
		a.tell(many(3000, 2+version)...)
	}
	last := a.everything()
	// With b gone, a's next answer shows that c has caught up.
	b.stop()
	c.deaf.Store(false)
	a.tell(report(100, "", "000001", 5, 2))
	known := a.knownRoutes()
	a.stop()
	b.disk = vfs.NewCrashableMem()
	b.start()
	c.lead()
	want(t, "the range map", c.knownRoutes(), known)
	// Only a can show that b has forgotten nothing newer.
	a.start()
	labtest.Await(t, func() error {
		_, err := c.pd.GetRegion(g.ctx, &pdpb.GetRegionRequest{Header: header()})
		return err
	})
	want(t, "routes", c.everything()[1:], last[1:])
}

// knownRoutes is the routes that a leader has, whether or not it may give them out.
func (m *member) knownRoutes() (routes []string) {
	m.leader().Sweep(nil, nil, func(r *rangemap.Range) bool {
		routes = append(routes, fmt.Sprint(protocol.RegionOf(*r), r.Leader, r.Term))
		return true
	})
	return routes
}

func TestRoutesSurviveAPowerCutOfTheWholeGroup(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(many(3000, 2)...)
	before := a.everything()
	for _, m := range g.members {
		m.losePower()
	}
	for _, m := range g.members[1:] {
		m.start()
	}
	g.members[2].lead()
	want(t, "routes", g.members[2].everything(), before)
}

// A reboot also loses the rollback markers. Routes do not depend on those, because each route file
// says for itself how new it is.
func TestRoutesSurviveARebootOfTheWholeGroup(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(many(3000, 2)...)
	before := a.everything()
	for _, m := range g.members {
		m.losePower()
		m.bootDir = t.TempDir()
	}
	for _, m := range g.members {
		m.start()
	}
	g.members[2].lead()
	want(t, "routes", g.members[2].everything(), before)
}

// TiKV issue 15184 and PD issue 5586. A flood is held back by the transport: none of it is refused,
// so none comes again.
func TestFloodIsAbsorbedWithoutRetries(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	reports := many(20_000, 2)
	for part := range slices.Chunk(reports, 2000) {
		go a.send(protocol.Pack(knowing(1), part), protocol.Pack(knowing(1), part))
	}
	labtest.Await(t, func() error {
		if n := len(a.everything()); n != len(reports) {
			return fmt.Errorf("%d routes", n)
		}
		return nil
	})
	_, rejected := a.leader().Reports()
	want(t, "rejected", rejected, 0)
}

func TestDeposedLeaderAnswersNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	h := header()
	stream := a.tell(three()...)
	region := a.route("h")
	g.members[1].lead()

	pd := a.pd
	kv := etcdpb.NewKVClient(a.conn)
	second := func(_ any, err error) error { return err }
	queries, _ := pd.QueryRegion(g.ctx)
	labtest.Must(t, queries.Send(&pdpb.QueryRegionRequest{Header: h}))
	for call, err := range map[string]error{
		"IsBootstrapped": second(
			pd.IsBootstrapped(g.ctx, &pdpb.IsBootstrappedRequest{Header: h}),
		),
		"AllocID":   second(pd.AllocID(g.ctx, &pdpb.AllocIDRequest{Header: h})),
		"Bootstrap": second(pd.Bootstrap(g.ctx, &pdpb.BootstrapRequest{Header: h})),
		"PutStore": second(pd.PutStore(g.ctx, &pdpb.PutStoreRequest{
			Header: h,
			Store:  store(1),
		})),
		"GetStore": second(
			pd.GetStore(g.ctx, &pdpb.GetStoreRequest{Header: h, StoreId: 99}),
		),
		"GetAllStores": second(pd.GetAllStores(g.ctx, &pdpb.GetAllStoresRequest{Header: h})),
		"StoreHeartbeat": second(pd.StoreHeartbeat(g.ctx, &pdpb.StoreHeartbeatRequest{
			Header: h,
			Stats:  &pdpb.StoreStats{StoreId: 1},
		})),
		"GetRegion":     second(pd.GetRegion(g.ctx, &pdpb.GetRegionRequest{Header: h})),
		"GetPrevRegion": second(pd.GetPrevRegion(g.ctx, &pdpb.GetRegionRequest{Header: h})),
		"GetRegionByID": second(pd.GetRegionByID(g.ctx, &pdpb.GetRegionByIDRequest{
			Header:   h,
			RegionId: 100,
		})),
		"ScanRegions": second(pd.ScanRegions(g.ctx, &pdpb.ScanRegionsRequest{Header: h})),
		"BatchScanRegions": second(
			pd.BatchScanRegions(g.ctx, &pdpb.BatchScanRegionsRequest{Header: h}),
		),
		"QueryRegion": second(queries.Recv()),
		"AskBatchSplit": second(pd.AskBatchSplit(g.ctx, &pdpb.AskBatchSplitRequest{
			Header:     h,
			Region:     region,
			SplitCount: 1,
		})),
		"ReportBatchSplit": second(
			pd.ReportBatchSplit(g.ctx, &pdpb.ReportBatchSplitRequest{Header: h}),
		),
		"GetGCSafePoint": second(
			pd.GetGCSafePoint(g.ctx, &pdpb.GetGCSafePointRequest{Header: h}),
		),
		"UpdateGCSafePoint": second(
			pd.UpdateGCSafePoint(g.ctx, &pdpb.UpdateGCSafePointRequest{Header: h}),
		),
		"etcd Range": second(kv.Range(g.ctx, &etcdpb.RangeRequest{Key: []byte("k")})),
		"etcd Put":   second(kv.Put(g.ctx, &etcdpb.PutRequest{Key: []byte("k")})),
	} {
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "not leader") {
			t.Errorf("%s: got %v", call, err)
		}
	}
	a.resign()
	_, err := stream.Recv()
	want(t, "the report stream", status.Code(err), codes.Unavailable)
}

// loseASplit fills every disk while range 200 splits, and then restarts every member with space.
func (g *group) loseASplit(leader *member) {
	for _, m := range g.members {
		m.full.Store(true)
	}
	leader.send(report(100, "", "g", 3, 2))
	for _, m := range g.members {
		labtest.Await(leader.t, func() error {
			if !m.failedToWrite.Load() {
				return errors.New("the member has not found that its disk is full")
			}
			return nil
		})
	}
	leader.tell(report(200, "g", "k", 4, 1))
	for _, m := range g.members {
		m.stop()
	}
	for _, m := range g.members {
		m.full.Store(false)
		m.start()
	}
}

func TestRoutesDoNotGoBackAfterFullDisksAndARestart(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	a.tell(three()...)
	g.loseASplit(a)
	b.lead()
	b.refusesOrGives(4)
	b.send(report(200, "g", "k", 4, 1))
	labtest.Await(t, func() error {
		_, err := b.pd.GetRegion(g.ctx, &pdpb.GetRegionRequest{
			Header:    header(),
			RegionKey: []byte("h"),
		})
		return err
	})
	want(t, "version", b.route("h").RegionEpoch.Version, 4)
}

// Member b moves to another machine and saves a split there. It then moves back to its old disk and
// its old rollback marker. Only a has the split then, and a is dead.
func TestRoutesDoNotGoBackWhenAMemberMovesAndMovesBack(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	c := g.members[2]
	c.leadThenFallBehind()
	a.lead()
	a.tell(report(100, "", "g", 3, 2))
	b.stop()
	oldDisk := b.disk
	oldBootDir := b.bootDir
	b.disk = oldDisk.CrashClone(vfs.CrashCloneCfg{})
	b.bootDir = t.TempDir()
	b.start()
	a.tell(report(200, "g", "k", 4, 1))
	a.stop()
	b.stop()
	b.disk = oldDisk
	b.bootDir = oldBootDir
	b.start()
	c.deaf.Store(false)
	c.lead()
	c.refusesOrGives(4)
}

// Member c misses two splits, of which only the second's left half reports. No live route of a's
// overlaps the range that c still has for "x".
func TestRoutesDoNotGoBackWhereTheLeaderHadAGap(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	c := g.members[2]
	c.leadThenFallBehind()
	a.lead()
	a.tell(report(200, "g", "", 4, 1))
	want(t, "version", a.route("x").RegionEpoch.Version, 4)
	a.tell(report(200, "g", "k", 5, 1))
	a.stop()
	c.deaf.Store(false)
	c.lead()
	want(t, "the route", c.route("x"), nil)
}

// refusesOrGives waits for the answer to a lookup of "h", which may not have an older version.
func (m *member) refusesOrGives(version uint64) {
	m.t.Helper()
	answer, err := m.pd.GetRegion(m.ctx, &pdpb.GetRegionRequest{
		Header:    header(),
		RegionKey: []byte("h"),
	})
	if err == nil && answer.Region.GetRegionEpoch().GetVersion() != version {
		m.t.Fatalf("answered %v", answer)
	}
}

// The members have all lost a split. The range's deposed leader has yet to learn of it.
func TestUncheckedReportDoesNotCountWhereRoutesWereLost(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	a.tell(report(200, "g", "p", 3, 1))
	g.loseASplit(a)
	b.lead()
	b.refusesOrGives(4)
	stale := report(200, "g", "p", 3, 1)
	stale.Header = knowing(2)
	protocol.MarkUnchecked(stale.Header)
	digest := digestOf(2, stale)
	digest.Header = stale.Header
	stream := b.send(digest, stale)
	labtest.Await(t, func() error {
		if reported, _ := b.leader().Reports(); reported == 0 {
			return errors.New("the report has not been absorbed")
		}
		return nil
	})
	b.refusesOrGives(4)
	message, err := stream.Recv()
	labtest.Must(t, err)
	want(t, "a demand for quorum checks", protocol.DemandsChecks(message), true)
}

// Earlier versions split ranges at keys of any length. Those ranges need routes to be repaired.
func TestRangesWithLongBoundsKeepTheirRoutesThroughAFailover(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	low := strings.Repeat("g", rangemap.MaxBoundBytes)
	high := strings.Repeat("p", rangemap.MaxBoundBytes)
	a.tell(report(100, "", low, 3, 1), report(200, low, high, 3, 1), report(300, high, "", 3, 1))
	b.lead()
	want(t, "ranges", idsOf(b.everything()), []uint64{100, 200, 300})
	if r := b.route("k"); string(r.StartKey) != low || string(r.EndKey) != high {
		t.Errorf("the bounds have %d and %d bytes", len(r.StartKey), len(r.EndKey))
	}
}
