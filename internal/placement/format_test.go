package placement_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// heartbeatOf is a heartbeat of this release.
func heartbeatOf(node uint64, from incarnation.Incarnation) pdext.Heartbeat {
	return pdext.Heartbeat{
		Figures: protocol.Figures{
			Stats: &pdpb.StoreStats{StoreId: node},
		},
		Stamp:          incarnation.Stamp{Incarnation: from},
		MaxFormatLevel: version.MaxFormatLevel,
	}
}

// registrationOf is a registration of this release.
func registrationOf(s *metapb.Store, claim pdext.Claim) *pdpb.PutStoreRequest {
	r := pdext.Registration{Store: s, Claim: claim, MaxFormatLevel: version.MaxFormatLevel}
	return r.Encode(header())
}

// startOlderProcess registers node 7 as reading an older level. Release 0.1.1 names none.
func (m *member) startOlderProcess(run uint64, maxLevel int) *pdpb.Error {
	m.leader()
	m.skipped.Add(int64(3 * time.Second)) // Any earlier process has fallen silent.
	m.listeners.Store(store(7).Address, pdext.ProbeReply{Run: run})
	r := pdext.Registration{Store: store(7), Claim: asking(run), MaxFormatLevel: maxLevel}
	return m.refusal(m.pd.PutStore(m.ctx, r.Encode(header())))
}

// heartbeatReading sends a heartbeat of node 7, and returns the active level from the answer.
func (m *member) heartbeatReading(from incarnation.Incarnation, maxLevel int) (int, *pdpb.Error) {
	beat := heartbeatOf(7, from)
	beat.MaxFormatLevel = maxLevel
	answer, err := m.pd.StoreHeartbeat(m.ctx, beat.Encode(header()))
	refusal := m.refusal(answer, err)
	return pdext.DecodeHeartbeatReply(answer).FormatLevel, refusal
}

func TestFinalizingWaitsForEveryNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t) // Nodes 1 to 6 have no incarnations, like TiKV, and hold nothing up.
	g.unfinalized.Store(true)
	a := g.members[0]
	b := g.members[1]
	expectRefusal := func(m *member, why string) {
		t.Helper()
		err := m.leader().FinalizeUpgrade(g.ctx)
		if err == nil || !strings.Contains(err.Error(), why) || !g.unfinalized.Load() {
			t.Fatalf("want the refusal %q, got %v", why, err)
		}
	}

	// The node is upgraded, and then rolled back.
	if _, refusal := a.startProcess(store(7)); refusal != nil {
		t.Fatal(refusal)
	}
	if refusal := a.startOlderProcess(11, version.MaxFormatLevel-1); refusal != nil {
		t.Fatal(refusal)
	}
	expectRefusal(a, "storage node 7 cannot read")

	grant, refusal := a.startProcess(store(7))
	if refusal != nil {
		t.Fatal(refusal)
	}
	b.lead()
	expectRefusal(b, "has not heard storage node 7")

	if _, refusal := b.heartbeatReading(grant.Incarnation, version.MaxFormatLevel); refusal != nil {
		t.Fatal(refusal)
	}
	if err := b.leader().FinalizeUpgrade(g.ctx); err != nil {
		t.Fatal(err)
	}
	level, _ := b.heartbeatReading(grant.Incarnation, version.MaxFormatLevel)
	if level != version.MaxFormatLevel {
		t.Fatalf("the node is told level %d, want %d", level, version.MaxFormatLevel)
	}
}

func TestAnOlderNodeIsTurnedAway(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	const remedy = "run the newer version"
	if refusal := a.startOlderProcess(11, 2); !strings.Contains(refusal.GetMessage(), remedy) {
		t.Fatalf("an older process got in, or is not told why: %v", refusal)
	}
	grant, refusal := a.startProcess(store(7))
	if refusal != nil {
		t.Fatal(refusal)
	}
	_, refusal = a.heartbeatReading(grant.Incarnation, 2)
	if !strings.Contains(refusal.GetMessage(), remedy) {
		t.Fatalf("an older process got in by a heartbeat: %v", refusal)
	}
}

func TestANodeOfLevel1IsTurnedAwayEvenBeforeFinalizing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.unfinalized.Store(true)
	refusal := g.members[0].startOlderProcess(11, 0)
	if !strings.Contains(refusal.GetMessage(), "upgrade through 0.2.0") {
		t.Fatalf("a node of release 0.1.1 got in, or is not told why: %v", refusal)
	}
}

func TestFinalizingNamesAReplicaThatMayBeLeftOverFromTheFirstRelease(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	grant, refusal := a.startProcess(store(7))
	if refusal != nil {
		t.Fatal(refusal)
	}
	finalizeAfter := func(said pdext.Leftovers) error {
		g.unfinalized.Store(true)
		beat := heartbeatOf(7, grant.Incarnation)
		beat.Leftovers = said
		request := beat.Encode(header())
		if refusal := a.refusal(a.pd.StoreHeartbeat(a.ctx, request)); refusal != nil {
			t.Fatal(refusal)
		}
		return a.leader().FinalizeUpgrade(g.ctx)
	}
	err := finalizeAfter(pdext.Leftovers{HasOldTombstones: true, Range: 42})
	if err == nil || !strings.Contains(err.Error(), "range 42") || !g.unfinalized.Load() {
		t.Fatalf("finalizing does not name the leftover: %v", err)
	}
	for _, harmless := range []pdext.Leftovers{{HasOldTombstones: true}, {Range: 42}} {
		if err := finalizeAfter(harmless); err != nil {
			t.Errorf("after %+v: %v", harmless, err)
		}
	}
}

func TestAPolicyForZonesWaitsForFinalizing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.unfinalized.Store(true)
	change := func() error {
		return g.members[0].leader().ChangePolicy(g.ctx, func(p *planner.Policy) error {
			p.Settings.ZoneWait = time.Hour
			return nil
		})
	}
	if err := change(); err == nil || !strings.Contains(err.Error(), "upgrade finalize") {
		t.Errorf("before finalizing, the change gives %v", err)
	}
	g.unfinalized.Store(false)
	if err := change(); err != nil {
		t.Error(err)
	}
}

func TestFinalizingIsRefusedBesideANodeThatHasStopped(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.unfinalized.Store(true)
	a := g.members[0]
	grant, _ := a.startProcess(store(7))
	_, refusal := a.heartbeatReading(grant.Incarnation, version.MaxFormatLevel)
	want(t, "the last heartbeat's refusal", refusal, nil)
	g.skipped.Add(int64(time.Second))
	err := a.leader().FinalizeUpgrade(g.ctx)
	if err == nil || !strings.Contains(err.Error(), "has not heard storage node 7") {
		t.Errorf("finalizing ends with: %v", err)
	}
}

func TestTheAdmissionOfClientGoOutlastsARollback(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.unfinalized.Store(true)
	a := g.members[0]
	labtest.Must(t, a.leader().ChangePolicy(g.ctx, func(p *planner.Policy) error {
		p.Settings.AdmitClientGo = true
		return nil
	}))
	rewritten, err := json.Marshal(planner.DefaultPolicy()) // So release 0.1.1 leaves it.
	labtest.Must(t, err)
	labtest.Must(t, a.Term().Commit(g.ctx, map[string][]byte{"placement/policy": rewritten}))
	a.lead()
	labtest.Must(t, a.leader().FinalizeUpgrade(g.ctx))
	a.lead()
	if refuse, err := a.leader().NodesRefuseClientGo(); refuse || err != nil {
		t.Errorf("client-go is no longer admitted (%v)", err)
	}
}
