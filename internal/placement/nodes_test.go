package placement_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func (g *group) refusal(a answer, err error) *pdpb.Error {
	g.t.Helper()
	labtest.Must(g.t, err)
	return a.GetHeader().GetError()
}

func (m *member) put(s *metapb.Store) *pdpb.Error {
	return m.refusal(m.pd.PutStore(m.ctx, &pdpb.PutStoreRequest{Header: header(), Store: s}))
}

func (m *member) beat(h *pdpb.RequestHeader, node, capacity uint64) *pdpb.Error {
	stats := &pdpb.StoreStats{StoreId: node, Capacity: capacity, UsedSize: 1e9}
	stats.Available = capacity - min(stats.UsedSize, capacity)
	return m.refusal(m.pd.StoreHeartbeat(m.ctx, &pdpb.StoreHeartbeatRequest{
		Header: h,
		Stats:  stats,
	}))
}

func TestBootstrapHappensOnce(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newEmptyGroup(t)
	a := g.members[0]
	b := g.members[1]
	want(t, "before bootstrap", a.put(store(1)).GetType(), pdpb.ErrorType_NOT_BOOTSTRAPPED)
	request := &pdpb.BootstrapRequest{
		Header: header(),
		Store:  store(1),
		Region: report(100, "", "", 1, 1).Region,
	}
	g.accepted(a.pd.Bootstrap(g.ctx, request))
	a.stop()
	b.lead()
	want(t, "again", g.refusal(b.pd.Bootstrap(g.ctx, request)).GetType(),
		pdpb.ErrorType_ALREADY_BOOTSTRAPPED)
	want(t, "the first range", b.route("k").Id, 100)
}

// The other node's disk is intact, so to remove it would throw good replicas away.
func TestNodesThatSwapAddressesAreToldAWayThatWorks(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	move := func(id uint64, to string) string {
		return a.put(&metapb.Store{Id: id, Address: to}).GetMessage()
	}
	refusal := move(1, store(2).Address)
	for _, advice := range []string{"at a free address first", "node 2 only if its disk is gone"} {
		if !strings.Contains(refusal, advice) {
			t.Errorf("the refusal %q lacks %q", refusal, advice)
		}
	}
	want(t, "the detour", move(1, "free:1"), "")
	want(t, "the other node", move(2, store(1).Address), "")
	want(t, "the first node", move(1, store(2).Address), "")
}

func TestBadNodesAreRefusedWithAReason(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	for reason, refusal := range map[string]*pdpb.Error{
		"duplicate address": a.put(&metapb.Store{Id: 9, Address: store(2).Address}),
		"needs an ID":       a.put(nil),
		"node 9 not found":  a.beat(header(), 9, 1e12),
		"absurd size":       a.beat(header(), 1, 1<<63),
		"store 9 has not registered yet": g.refusal(a.pd.GetStore(g.ctx, &pdpb.GetStoreRequest{
			Header:  header(),
			StoreId: 9,
		})),
	} {
		if !strings.Contains(refusal.GetMessage(), reason) {
			t.Errorf("got %v, want %q", refusal, reason)
		}
	}
	all, err := a.pd.GetAllStores(g.ctx, &pdpb.GetAllStoresRequest{Header: header()})
	g.accepted(all, err)
	want(t, "nodes", len(all.Stores), 6)
}

func TestNodeWithANewDiskReplacesItsOldSelfForGood(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	a.tell(three()...)
	reborn := &metapb.Store{Id: 9, Address: store(6).Address}
	protocol.SetJoin(reborn, protocol.Join{Replaces: 6})
	want(t, "joining", a.startAtItsAddress(reborn), nil)
	labtest.Await(t, func() error {
		if node, err := a.leader().Node(g.ctx, 6); node.State != "removed" {
			return fmt.Errorf("the old self is %s: %v", node.State, err)
		}
		return nil
	})
	b.lead()
	want(t, "the old self's heartbeat", b.beat(header(), 6, 1e12).GetType(),
		pdpb.ErrorType_STORE_TOMBSTONE)
	want(t, "the old self joining", b.put(store(6)).GetType(), pdpb.ErrorType_STORE_TOMBSTONE)
}

func TestReplacedNodeReturnsOnItsDiskUnlessItWasGivenUp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	a.tell(three()...)
	standIn := &metapb.Store{Id: 9, Address: store(3).Address}
	protocol.SetJoin(standIn, protocol.Join{Replaces: 3})
	want(t, "an empty disk joining", a.startAtItsAddress(standIn), nil)
	b.lead()
	want(t, "the right disk returning", b.startAtItsAddress(store(3)), nil)
	want(t, "its heartbeat", b.beat(header(), 3, 1e12), nil)
	refusal := b.beat(header(), 9, 1e12)
	if !strings.Contains(refusal.GetMessage(), "must register again") ||
		refusal.GetType() == pdpb.ErrorType_STORE_TOMBSTONE {
		t.Errorf("the stand-in's heartbeat got %v", refusal)
	}

	standIn.Id = 10
	want(t, "another empty disk joining", b.startAtItsAddress(standIn), nil)
	g.skipped.Add(int64(time.Minute))
	labtest.Await(t, func() error {
		b.beat(header(), 1, 1e12)
		b.beat(header(), 2, 1e12)
		_, err := b.leader().GiveUp(g.ctx, nil, 3)
		return err
	})
	want(t, "the right disk returning too late", b.put(store(3)).GetType(),
		pdpb.ErrorType_STORE_TOMBSTONE)
}

func TestSilenceOutlastsAFailover(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	g.skipped.Add(int64(4 * time.Minute))
	labtest.Await(t, func() error {
		if len(g.Records("placement/silences")) == 0 {
			return fmt.Errorf("no silence is in the log")
		}
		return nil
	})
	a.stop()
	b.lead()
	want(t, "heartbeat", b.beat(knowing(2), 1, 1e12), nil)
	nodes, err := b.leader().Nodes(g.ctx)
	labtest.Must(t, err)
	want(t, "silent for 4 minutes",
		[]bool{nodes[0].Silence >= 4*time.Minute, nodes[1].Silence >= 4*time.Minute},
		[]bool{false, true})
}

func TestNodeReportsAgainIfItNamedAPeerTooEarlyAndCouldNotBeTold(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	session := a.leader().OpenSession(trust.Caller{})
	for _, r := range many(1000, 2) {
		r.Region.Peers[2].StoreId = 7
		session.Report(protocol.RangeOfReport(r))
	}
	labtest.Await(t, func() error {
		if _, rejected := a.leader().Reports(); rejected < 1000 {
			return fmt.Errorf("%d rejected", rejected)
		}
		return nil
	})
	want(t, "joining", a.put(store(7)), nil)
	<-session.Done()
	want(t, "why the session ended", session.Err(), placement.ErrReportAgain)
}

func TestSafePointOnlyRisesAndRespectsServiceSafePoints(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	raise := func(m *member, to uint64) uint64 {
		answer, err := m.pd.UpdateGCSafePoint(g.ctx, &pdpb.UpdateGCSafePointRequest{
			Header:    header(),
			SafePoint: to,
		})
		g.accepted(answer, err)
		return answer.NewSafePoint
	}
	setServicePoint := func(m *member, at uint64, seconds int64) uint64 {
		request := &pdpb.UpdateServiceGCSafePointRequest{
			Header:    header(),
			ServiceId: []byte("backup"),
			SafePoint: at,
			TTL:       seconds,
		}
		answer, err := m.pd.UpdateServiceGCSafePoint(g.ctx, request)
		g.accepted(answer, err)
		return answer.MinSafePoint
	}
	want(t, "raised", raise(a, 10), 10)
	want(t, "a service safe point that comes too late", setServicePoint(a, 5, 1000), 10)
	want(t, "a service safe point", setServicePoint(a, 20, 1000), 20)
	b.lead()
	want(t, "lowered", raise(b, 5), 10)
	want(t, "held", raise(b, 30), 20)
	setServicePoint(b, 0, 0)
	want(t, "released", raise(b, 30), 30)
}

func TestEtcdKeysAreServedByEveryMember(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	labtest.Must(t, g.members[0].leader().ChangePolicy(g.ctx, func(p *planner.Policy) error {
		p.Settings.AdmitClientGo = true
		return nil
	}))
	key := []byte("/tidb/store/gcworker/saved_safe_point")
	_, err := etcdpb.NewKVClient(g.members[1].conn).Put(g.ctx, &etcdpb.PutRequest{
		Key:   key,
		Value: []byte("42"),
	})
	labtest.Must(t, err)
	for _, m := range g.members {
		kv := etcdpb.NewKVClient(m.conn)
		got, err := kv.Range(g.ctx, &etcdpb.RangeRequest{Key: key})
		labtest.Must(t, err)
		want(t, "value", string(got.Kvs[0].Value), "42")
		got, err = kv.Range(g.ctx, &etcdpb.RangeRequest{Key: []byte("/tidb")})
		labtest.Must(t, err)
		want(t, "keys under another name", got.Count, 0)
	}
}

func TestANodeWhoseDescriptionIsNotUTF8IsRefused(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	for _, node := range []*metapb.Store{
		{Id: 9, Address: "node\xf1:1"},
		{Id: 9, Address: "node9:1", Version: "\xf1"},
		{Id: 9, Address: "node9:1", Labels: []*metapb.StoreLabel{{Key: "rack", Value: "\xf1"}}},
		{Id: 9, Address: "node9:1", Labels: []*metapb.StoreLabel{{Key: "\xf1", Value: "r1"}}},
	} {
		if refusal := a.put(node); !strings.Contains(refusal.GetMessage(), "must be UTF-8") {
			t.Errorf("%v got %v", node, refusal)
		}
	}
}

func TestTiKVsOtherAddressesAndItsFullDiskAreKnown(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	tikv := store(1)
	tikv.StatusAddress = "status:1"
	tikv.PeerAddress = "peer:1"
	want(t, "the refusal", a.put(tikv).GetMessage(), "")
	// Other files have filled the disk.
	full := &pdpb.StoreStats{StoreId: 1, Capacity: 1e12, UsedSize: 1e9, Available: 0}
	beat := &pdpb.StoreHeartbeatRequest{Header: header(), Stats: full}
	g.accepted(a.pd.StoreHeartbeat(g.ctx, beat))
	got, err := a.pd.GetStore(g.ctx, &pdpb.GetStoreRequest{Header: header(), StoreId: 1})
	g.accepted(got, err)
	want(t, "the status address", got.Store.StatusAddress, tikv.StatusAddress)
	want(t, "the peer address", got.Store.PeerAddress, tikv.PeerAddress)
	want(t, "the bytes in use", got.Stats.UsedSize, full.Capacity)
}
