package placement_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Nodes 3 and 4 have one replica of three, but two of node 1's three seats.
func TestNodesInMaintenanceAreNeededUntilTheirSeatsHaveMoved(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	nodes := a.startSeatedNodes(1, 2, 3, 4)
	nodes.await(a, 2, 3, 4)
	a.tell(report(100, "", "", 3, 1))
	isNeeded := func() bool {
		quorum, err := a.leader().QuorumNeeding(4)
		labtest.Must(t, err)
		return quorum != nil && quorum.Owner == 1
	}
	labtest.Must(t, a.leader().Maintain(g.ctx, time.Hour, 3, 4))
	want(t, "needed at first", isNeeded(), true)
	nodes.await(a, seats.Log, 2, 3)
	want(t, "needed after the change", isNeeded(), false)
}

// The range is on nodes that keep no roll.
func TestMaintenanceIsRefusedIfNobodyCouldTakeOverTheRoll(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.startSeatedNodes(4, 5, 6)
	a.tell(report(100, "", "", 3, 1))
	keepers := []uint64{4, 5, 6}
	ledger, _ := json.Marshal(roll.Ledger{Latest: roll.Roll{Former: keepers, Keepers: keepers}})
	labtest.Must(t, a.Term().Commit(g.ctx, map[string][]byte{roll.LedgerKey: ledger}))
	a.service.NoteReachedKeepers(a.leader().Fence(), []uint64{4, 5})
	if err := a.leader().Maintain(g.ctx, time.Hour, 4); !errors.Is(err, placement.ErrRefused) {
		t.Errorf("maintenance beside a keeper that has yet to answer gives %v", err)
	}
	a.service.NoteReachedKeepers(a.leader().Fence(), keepers)
	a.service.NoteFailingKeepers(a.leader().Fence(), []uint64{6})
	if err := a.leader().Maintain(g.ctx, time.Hour, 4); !errors.Is(err, placement.ErrRefused) {
		t.Errorf("maintenance beside a keeper that stores nothing gives %v", err)
	}
	quorums, err := a.leader().Quorums()
	labtest.Must(t, err)
	want(t, "the keepers that status counts", quorums.All[0].Machines, []uint64{4, 5})
	a.service.NoteFailingKeepers(a.leader().Fence(), nil)
	labtest.Must(t, a.leader().Maintain(g.ctx, time.Hour, 4))
	if err := a.leader().Maintain(g.ctx, time.Hour, 5); !errors.Is(err, placement.ErrRefused) {
		t.Errorf("maintenance of two keepers of three gives %v", err)
	}
}

func TestTheChoosersLearnOfARuleOfFiveReplicas(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.heartbeatAll(1)
	labtest.Must(t, a.leader().ChangePolicy(g.ctx, func(p *planner.Policy) error {
		p.Rules[0].Replicas = 5
		return nil
	}))
	a.lead()
	needs, _ := a.service.Needs(a.leader().Fence())
	want(t, "two nodes must be spare", needs.TwoSpare, true)
}

func (s seatedNodes) say(m *member, node uint64, lists protocol.Serving) {
	beat := heartbeatOf(node, s.running[node])
	beat.Serving = &lists
	beat.ServingDigest = lists.Digest()
	m.accepted(m.pd.StoreHeartbeat(m.ctx, beat.Encode(header())))
}

func TestMaintenanceIsRefusedOnlyWhileACutIsStillReported(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	nodes := a.startSeatedNodes(1, 2, 3)
	a.tell(report(100, "", "", 3, 1))
	cut := protocol.Serving{Unheard: []uint64{3}}
	maintainWhileSaying := func(later protocol.Serving) error {
		nodes.say(a, 2, cut)
		outcome := make(chan error, 1)
		go func() { outcome <- a.leader().Maintain(g.ctx, time.Hour, 1) }()
		for len(outcome) == 0 {
			g.clock.Sleep(500 * time.Millisecond)
			nodes.say(a, 2, later)
			nodes.say(a, 3, protocol.Serving{})
		}
		return <-outcome
	}
	if err := maintainWhileSaying(cut); !errors.Is(err, planner.ErrReplicasApart) {
		t.Errorf("maintenance beside a cut link gives %v", err)
	}
	labtest.Must(t, maintainWhileSaying(protocol.Serving{}))
}

func TestAnUnreportedRangeIsServedOnlyIfItsRouteIsGiven(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	nodes := a.startSeatedNodes(1, 2, 3)
	a.tell(report(100, "", "", 3, 1))
	inNewTerm := func() (found availability.Availability) {
		a.lead()
		l := a.leader()
		nodes.say(a, 1, protocol.Serving{Served: []uint64{100}})
		look := func(m *rangemap.Map, p *planner.Planner, now time.Duration) error {
			r, _ := m.Range(100)
			found = availability.NodesOf(l, m, p, now).Assess(&r).Availability
			return nil
		}
		labtest.Must(t, l.Inspect(g.ctx, look))
		return found
	}
	want(t, "after a failover", inNewTerm(), availability.Served)
	g.recoveries.Add(1)
	want(t, "after a recovery", inNewTerm(), availability.Unknown)
}
