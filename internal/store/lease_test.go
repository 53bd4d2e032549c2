package store

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// leaseScene is node 1's ban check, on a clock that the test moves.
type leaseScene struct {
	*node
	t     *testing.T
	clock time.Duration
	// probes has the last probe that was sent to each node.
	probes map[uint64]message
}

func newLeaseScene(t *testing.T, listed ...*metapb.Store) *leaseScene {
	s := &leaseScene{node: new(node), t: t, clock: time.Hour, probes: map[uint64]message{}}
	s.id = 1
	send := func(to uint64, m message) { s.probes[to] = m }
	s.bans = newBanCheck(100, func() time.Duration { return s.clock }, send)
	s.learnRoll(listed)
	return s
}

func (s *leaseScene) nextSecond() {
	s.clock += time.Second
	for _, node := range s.bans.continueRound(s.id) {
		s.bans.probe(node)
	}
}

func (s *leaseScene) answer(from uint64, leaseLeft time.Duration) {
	s.bans.noteProbed(from, message{Index: s.probes[from].Index, Floor: uint64(leaseLeft)})
}

func (s *leaseScene) mustHaveLeft(want time.Duration, after string) {
	s.t.Helper()
	if got := s.bans.leaseLeft(); got != want {
		s.t.Errorf("after %s, the lease has %v left, and not %v", after, got, want)
	}
}

func TestLeaseNeedsEveryNodeOfTheRoll(t *testing.T) {
	s := newLeaseScene(t, &metapb.Store{Id: 1}, &metapb.Store{Id: 2}, &metapb.Store{Id: 3})
	s.nextSecond()
	s.answer(2, 0)
	s.nextSecond()
	s.mustHaveLeft(0, "a roll call that node 3 did not answer")
	s.answer(3, 0)
	s.nextSecond()
	s.mustHaveLeft(pdext.ServingLease-2*time.Second, "a whole roll call")
	for range pdext.ServingLease / time.Second {
		s.nextSecond()
		s.answer(2, 0)
	}
	s.mustHaveLeft(0, "node 3 fell silent")
}

func TestLeaseThatIsBorrowedEndsNoLaterThanTheLenders(t *testing.T) {
	s := newLeaseScene(t, &metapb.Store{Id: 1}, &metapb.Store{Id: 2}, &metapb.Store{Id: 3})
	s.nextSecond()
	s.clock += 4 * time.Second
	s.answer(2, 10*time.Second)
	s.mustHaveLeft(6*time.Second, "a late answer")
	s.answer(2, time.Hour)
	s.mustHaveLeft(pdext.ServingLease-4*time.Second, "a boast")

	earlier := s.probes[2]
	s.clock += time.Minute
	s.nextSecond()
	s.probes[2] = earlier
	s.answer(2, pdext.ServingLease)
	s.mustHaveLeft(0, "an answer to an earlier round")
}

func TestLeaseRollHasTheNodesThatAreUp(t *testing.T) {
	heardAt := int64(time.Hour)
	nodes := []*metapb.Store{
		{Id: 5, LastHeartbeat: heardAt - int64(absentAfter)},
		{Id: 1, LastHeartbeat: heardAt},
		{Id: 2, LastHeartbeat: heardAt, PhysicallyDestroyed: true},
		{Id: 3, LastHeartbeat: heardAt, State: metapb.StoreState_Tombstone},
		{Id: 4, LastHeartbeat: heardAt - int64(absentAfter) - 1},
	}
	s := newLeaseScene(t, nodes...)
	s.learnRoll(nil)
	s.learnRoll([]*metapb.Store{{Id: 1, PhysicallyDestroyed: true}, {Id: 6}})
	if roll := s.bans.lease.roll; !slices.Equal(roll, []uint64{1, 5}) {
		t.Errorf("the roll is %v, and not [1 5]", roll)
	}
}

// startOutage begins with a range on nodes 1 to 3, which know that a fourth node is up. The given
// hosts then lose the coordinator.
func startOutage(t *testing.T, hosts ...int) *cluster {
	c := newCluster(t, 4, 1)
	c.write(testKey(0), "", "a")
	for _, h := range c.hosts {
		c.await("a node knows of all four", func() (knows bool) {
			h.inspect(func(n *node) { knows = len(n.bans.lease.roll) == 4 })
			return knows
		})
	}
	for _, i := range hosts {
		c.cutOff.Store(c.hosts[i].id(), true)
		c.unanswered.Store(c.hosts[i].id(), true)
	}
	return c
}

// outlastLeases lets the time pass for which a lease from before the call can last.
func outlastLeases() { time.Sleep(pdext.ServingLease) }

func TestLeaseIsRenewedThroughAnOutageOfTheCoordinator(t *testing.T) {
	c := startOutage(t, 0, 1, 2, 3)
	outlastLeases()
	c.write(testKey(0), "a", "b")
}

// No roll call can succeed, since the roll has a node that never answers. The range's nodes have
// all lost the coordinator, but the fourth node has not.
func TestLeaseIsBorrowedFromANodeThatReachesTheCoordinator(t *testing.T) {
	c := startOutage(t, 0, 1, 2)
	for _, h := range c.hosts {
		h.inspect(func(n *node) {
			n.nodeList.length = 1 << 20 // No new list replaces this one.
			n.learnRoll(append(slices.Clone(n.coordinator.nodes()), &metapb.Store{Id: 1 << 40}))
		})
	}
	outlastLeases()
	c.write(testKey(0), "a", "b")
}

// Heartbeats are still accepted, so that nothing but the ban check itself refuses the requests.
func TestLeaseEndsForARangeThatIsCutOffAsAWhole(t *testing.T) {
	c := startOutage(t)
	c.hosts[3].side.Store(1)
	for node := range uint64(3) {
		c.unanswered.Store(node+1, true)
	}
	outlastLeases()
	for node := range uint64(3) {
		if value, err := c.readAt(c.routeTo(testKey(0)), node+1, testKey(0)); err == nil {
			t.Errorf("node %d read %q after its lease had ended", node+1, value)
		}
	}
	c.hosts[3].side.Store(0)
	c.write(testKey(0), "a", "b")
}

func TestEachRuleOfTheLeaseIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ test, file, old, replacement, failure string }{
		{"TestLeaseEndsForARange", "store/bancheck.go",
			"b.now() >= b.lease.endsAt", "false", "after its lease had ended"},
		{"TestLeaseNeedsEveryNode", "store/lease.go",
			"callsRoll && len(missing) == 0", "callsRoll && len(missing) < 2", "did not answer"},
		{"TestLeaseThatIsBorrowed", "store/lease.go",
			" && serial > l.roundAbove", "", "an earlier round"},
		{"TestLeaseThatIsBorrowed", "store/lease.go",
			"l.roundAt + time.Duration(", "b.now() + time.Duration(", "a late answer"},
		{"TestLeaseRollHas", "store/lease.go",
			"!slices.Contains(roll, n.id)", "false", "the roll is"},
		{"TestARebuildWaitsOut", "placement/rebuild/attempt.go",
			"bannedFor < leaseWait &&", "false &&", "did not wait"},
		{"TestARebuildWaitsOut", "placement/rebuild/plan.go",
			" || p.Source.Unfenced", "", "on a copy: the rebuild did not wait"},
	} {
		t.Run(m.test, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/" + m.file, Old: m.old, New: m.replacement}
			output := mutant.Caught(t, "./"+path.Dir(edit.File), "^"+m.test, edit)
			if !strings.Contains(output, m.failure) {
				t.Errorf("the mutant failed, but not with %q:\n%s", m.failure, output)
			}
		})
	}
}
