package placement_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The bounds are on the members' own clock, so they hold however slowly the test runs.
func TestUnheardForCountsFromTheLastHeartbeatOrTheStartOfTheTerm(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	m := g.members[0]
	for m.leader().UnheardFor(1, 2) < 2*time.Second {
		time.Sleep(50 * time.Millisecond)
	}
	beforeHeartbeat := g.clock.Now()
	_, refusal := m.beatWith(2, incarnation.Stamp{})
	if refusal != nil {
		t.Fatal(refusal)
	}
	if got := m.leader().UnheardFor(1, 2); got > g.clock.Now()-beforeHeartbeat {
		t.Errorf("after a heartbeat, the nodes have been unheard for %v", got)
	}

	// The next term does not begin at an uptime of 0.
	g.mu.Lock()
	g.records["placement/uptime"] = []byte(fmt.Sprint(int64(time.Hour)))
	g.mu.Unlock()
	beforeTerm := g.clock.Now()
	next := g.members[1]
	next.lead()
	next.leader()
	g.skipped.Add(int64(time.Hour))
	// A jump of the clock counts as one step of the uptime.
	if got := next.leader().UnheardFor(); got > g.clock.Now()-beforeTerm+2*time.Second {
		t.Errorf("in a new term, the nodes have been unheard for %v", got)
	}
}

func TestAForgottenNodeIsNotTakenBackAfterARebuild(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	labtest.Must(t, g.members[0].leader().GiveUpUnknown(g.ctx, 9))
	m := g.members[1]
	m.lead()
	m.leader()
	restart := pdext.Claim{Incarnation: incarnation.Incarnation{Run: 5}, Above: 3}
	for range 2 {
		_, refusal := m.claim(store(7), restart)
		if refusal.GetType() != pdpb.ErrorType_STORE_TOMBSTONE {
			t.Fatalf("a forgotten node was taken back: %v", refusal)
		}
	}
	founder := store(70)
	protocol.SetJoin(founder, protocol.Join{IDFloor: 100})
	labtest.Must(t, m.leader().GiveUpUnknown(g.ctx, 71))
	if _, refusal := m.claim(founder, asking(7)); refusal == nil {
		t.Error("a node that lays out ranges was taken back")
	}
	if node, err := m.leader().Node(g.ctx, 7); err != nil || !node.Lost {
		t.Errorf("the forgotten node is listed as %+v, %v", node, err)
	}
	for id, claim := range map[uint64]pdext.Claim{1: restart, 8: asking(6), 71: restart} {
		g.skipped.Add(int64(3 * time.Second))
		if _, refusal := m.claim(store(id), claim); refusal != nil {
			t.Errorf("node %d, which is known or new, was refused: %v", id, refusal)
		}
	}
}

// giveUp gives up node 3, which has long been silent, while nodes 1 and 2 run.
func (m *member) giveUp() (mayReturn bool) {
	m.skipped.Add(int64(time.Minute))
	labtest.Await(m.t, func() error {
		m.beat(header(), 1, 1e12)
		m.beat(header(), 2, 1e12)
		returning, err := m.leader().GiveUp(m.ctx, nil, 3)
		mayReturn = len(returning) > 0
		return err
	})
	return mayReturn
}

func TestANodeIsGivenUpForGoodOnlyIfTheRoutesShowThatNoRangeNeedsIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, c := range map[string]struct {
		// prepare returns the member that leads afterwards.
		prepare   func(g *group) *member
		mayReturn bool
	}{
		"all ranges have reported": {func(g *group) *member { return g.members[0] }, false},
		"a route was purged": {func(g *group) *member {
			labtest.Must(g.t, g.members[0].leader().Purge(g.ctx, []byte("g"), []byte("p")))
			return g.members[0]
		}, true},
		"no range has reported since a failover": {func(g *group) *member {
			ours := store(3)
			protocol.AddAbilities(ours, protocol.AllAbilities)
			want(g.t, "registering", g.members[0].put(ours), nil)
			g.members[1].lead()
			return g.members[1]
		}, true},
		"a learner may have been promoted by the dead leader": {func(g *group) *member {
			moving := report(200, "g", "p", 3, 2)
			moving.Leader = moving.Region.Peers[2]
			moving.Region.Peers = append(moving.Region.Peers,
				&metapb.Peer{Id: 204, StoreId: 4, Role: metapb.PeerRole_Learner})
			g.members[0].tell(moving)
			return g.members[0]
		}, true},
		"a rebuild has given it up, and a route was purged": {func(g *group) *member {
			g.skipped.Add(int64(time.Minute))
			labtest.Must(g.t, g.members[0].leader().GiveUpForGood(g.ctx, 3))
			labtest.Must(g.t, g.members[0].leader().Purge(g.ctx, []byte("g"), []byte("p")))
			return g.members[0]
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			g.members[0].tell(three()...)
			leader := c.prepare(g)
			want(t, "it may return", leader.giveUp(), c.mayReturn)
			want(t, "it is taken back", leader.put(store(3)) == nil, c.mayReturn)
		})
	}
}

func TestANewNodeWhoseIDIsOlderThanARebuildIsToldToTakeAnother(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	m := g.members[0]
	labtest.Must(t, m.leader().GiveUpUnknown(g.ctx, 9))
	for id, isOutdated := range map[uint64]bool{1: false, 8: true, 10: false} {
		node := store(id)
		protocol.AddTakenIn(node, 1)
		refusal := m.startAtItsAddress(node)
		if strings.Contains(refusal.GetMessage(), protocol.OutdatedID) != isOutdated {
			t.Errorf("node %d gets %v", id, refusal)
		}
	}
}

// No term is as long as the wait, and the last begins after the leases have ended.
func TestTheWaitOfARebuildIsCarriedAcrossTerms(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	first := g.members[0].leader()
	g.skipped.Add(int64(time.Minute))
	labtest.Must(t, first.GiveUpForGood(g.ctx, 3))
	labtest.Await(t, func() error {
		if len(g.Records("placement/uptime")) == 0 {
			return errors.New("the uptime is not logged during the wait")
		}
		return nil
	})
	g.members[0].stop()
	g.mu.Lock()
	g.records["placement/uptime"] = []byte(fmt.Sprint(int64(time.Hour)))
	g.mu.Unlock()
	g.members[1].lead()
	next := g.members[1].leader()
	labtest.Must(t, next.GiveUpForGood(g.ctx, 3))
	if got := next.UnheardFor(3); got < 30*time.Minute {
		t.Errorf("the wait has begun again: the node has been unheard for %v", got)
	}
	if got := next.UnheardFor(2, 3); got > 30*time.Minute {
		t.Errorf("a node that was not given up has been unheard for %v", got)
	}
	g.mu.Lock()
	g.records["placement/last-give-up"] = []byte(`{"generation":7,"nodes":[3]}`)
	g.mu.Unlock()
	if got := next.UnheardFor(3); got > 30*time.Minute {
		t.Errorf("another generation's wait counts: the node has been unheard for %v", got)
	}
}

// The uptime is not logged while nothing depends on it. A leader that went on from the logged one
// could carry no wait until it had caught up with the give-up.
func TestAGiveUpLogsTheUptimeThatItIsTimedBy(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	first := g.members[0].leader()
	g.skipped.Add(int64(time.Minute))
	labtest.Must(t, first.GiveUpForGood(g.ctx, 3))
	var giveUp struct {
		At time.Duration `json:"at_ns"`
	}
	var uptime time.Duration
	records := g.Records("placement/")
	labtest.Must(t, json.Unmarshal(records["placement/last-give-up"], &giveUp))
	if err := json.Unmarshal(records["placement/uptime"], &uptime); uptime < giveUp.At {
		t.Fatalf("the give-up is at %v, and the logged uptime is %v, %v", giveUp.At, uptime, err)
	}
	labtest.Await(t, func() error {
		if bytes.Equal(g.Records("placement/")["placement/uptime"], records["placement/uptime"]) {
			return errors.New("the logged uptime does not advance during the wait")
		}
		return nil
	})
}

// Node 3 was last heard just after a restore, when timestamps were 10 s ahead of the clock, and its
// own clock leapt by 10 s. So its lease covers timestamps for a minute, and the wait can end after
// 55 s. The next leader, whose ceiling is later, must not begin that minute again.
func TestARebuildWaitsUntilTheLeasesHaveEndedByTheOraclesTimeToo(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	setClock := func(clock, lead time.Duration) {
		g.oracleTime.Store(&[2]time.Duration{time.Hour + clock, time.Hour + clock + lead})
	}
	setClock(0, 10*time.Second)
	if _, refusal := g.members[0].beatWith(3, incarnation.Stamp{}); refusal != nil {
		t.Fatal(refusal)
	}
	setClock(10*time.Second, 3*time.Second)
	g.skipped.Add(int64(time.Minute))
	labtest.Must(t, g.members[0].leader().GiveUpForGood(g.ctx, 3))
	g.members[0].stop()
	g.mu.Lock()
	g.records["placement/uptime"] = []byte(fmt.Sprint(int64(time.Hour)))
	g.mu.Unlock()
	setClock(55*time.Second, 3*time.Second)
	g.members[1].lead()
	next := g.members[1].leader()
	if next.UnheardFor(3) >= pdext.LeaseWait {
		t.Error("the wait is over while the lease covers the timestamps of the next 5 s")
	}
	setClock(61*time.Second, 3*time.Second)
	if got := next.UnheardFor(3); got < pdext.LeaseWait {
		t.Errorf("the lease has ended, but the node has been unheard for only %v", got)
	}
}
