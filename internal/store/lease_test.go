package store

import (
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// loseCoordinator has the coordinator answer these nodes no more, and waits until they notice.
func (c *cluster) loseCoordinator(nodes ...uint64) {
	awaitConnected := func(want bool) {
		for _, id := range nodes {
			c.await("a node has found or lost the coordinator", func() (has bool) {
				c.hostOf(id).inspect(func(n *node) { has = n.connectivity.isConnected(n.now) })
				return has == want
			})
		}
	}
	awaitConnected(true)
	for _, id := range nodes {
		c.cutOff.Store(id, true)
		c.unanswered.Store(id, true)
	}
	awaitConnected(false)
}

func (c *cluster) regainCoordinator() {
	c.cutOff.Clear()
	c.unanswered.Clear()
}

func (h *host) endLease() {
	h.inspect(func(n *node) {
		_, millis := n.bans.LeaseEnd()
		n.bans.RenewLease(n.Machine.Now()-pdext.ServingLease, millis)
	})
}

func (h *host) readiness() error {
	return h.running.Load().ranges.with(func(n *process) error {
		return n.checkReady(h.t.Context())
	})
}

func (c *cluster) mustServeNoRead(key []byte, why string) {
	c.t.Helper()
	r := c.routeTo(key)
	for _, p := range r.Region.Peers {
		if value, err := c.readAt(r, p.StoreId, key); err == nil {
			c.t.Errorf("node %d read %q although %s", p.StoreId, value, why)
		}
	}
}

func TestLeaseOfAFollowerIsNeededToServe(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	atBothLevels(t, func(c *cluster) {
		c.lead(testKey(0), 1)
		c.write(testKey(0), "", "a")
		c.loseCoordinator(1, 2, 3)
		c.hostOf(3).endLease()
		c.mustServeNoRead(testKey(0), "a follower's lease had ended")
		c.await("node 3 is unready for want of a lease", func() bool {
			err := c.hostOf(3).readiness()
			if err == nil {
				c.t.Fatal("a node without a lease is ready")
			}
			return strings.Contains(err.Error(), "mend its way")
		})
		c.regainCoordinator()
		c.write(testKey(0), "a", "b")
	})
}

// The leader itself still reaches the coordinator.
func TestLeaseOfAFollowerIsNotNeededWithTheCoordinatorsWord(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.loseCoordinator(3)
	c.hostOf(3).endLease()
	c.write(testKey(0), "", "a")
	c.expect(testKey(0), "a")
}

// The coordinator looks at a heartbeat, and then holds back its answer.
func TestLeaseCountsFromWhenTheHeartbeatWasSent(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	var running *node
	c.hostOf(1).inspect(func(n *node) { running = n })
	const delay = 200 * time.Millisecond
	var arrivedAt atomic.Int64
	var answered atomic.Int32
	hook := func() {
		if end, _ := running.bans.LeaseEnd(); answered.Load() > 0 {
			excess := end - time.Duration(arrivedAt.Load()) - pdext.ServingLease
			if excess > 0 {
				t.Errorf("a late answer made the lease %v longer", excess)
			}
		}
		arrivedAt.Store(int64(running.Machine.Now()))
		time.Sleep(delay)
		answered.Add(1)
	}
	c.beforeHeartbeat.Store(uint64(1), hook)
	defer c.beforeHeartbeat.Clear()
	c.await("several heartbeats are answered", func() bool { return answered.Load() > 3 })
}

// A copy of its disk may have been started meanwhile, and no other node could say so.
func TestLoneReplicaServesOnlyOnTheCoordinatorsWord(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 1, 0)
	c.write(testKey(0), "", "a")
	c.unanswered.Store(c.hosts[0].id(), true)
	c.mustServeNoRead(testKey(0), "the coordinator had not confirmed it")
	c.loseCoordinator(c.hosts[0].id())
	if c.hosts[0].readiness() == nil {
		t.Error("a node whose only range has stopped is ready")
	}
	c.regainCoordinator()
	c.expect(testKey(0), "a")
}

func TestANodeTimesTheWaitAgainForEachNewLossAndGeneration(t *testing.T) {
	var w leaseWait
	for i, step := range []struct {
		generation uint64
		lost       []rangemap.NodeID
		want       time.Duration
	}{
		{1, nil, pdext.LeaseWait},
		{1, nil, 0},
		{1, []rangemap.NodeID{2}, pdext.LeaseWait},
		{1, []rangemap.NodeID{2}, 0},
		{2, []rangemap.NodeID{2}, pdext.LeaseWait},
	} {
		now := time.Duration(i+1) * pdext.LeaseWait
		if got := w.left(now, step.generation, step.lost); got != step.want {
			t.Errorf("survey %d leaves %v, and not %v", i, got, step.want)
		}
	}
}

func TestEachRuleOfTheLeaseIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ test, file, old, replacement, failure string }{
		{"TestLeaseOfAFollowerIsNeeded", "store/bancheck.go",
			"\tif p.bans.HoldsLease() {", "	if true {", "a follower's lease had ended"},
		{"TestLeaseOfAFollowerIsNeeded", "store/countersign/notaries.go",
			"if s.Rounds.Vouched(milestone) {", "if s.Rounds.Passed(milestone) {",
			"lease had ended"},
		{"TestANotaryVouchesOnly", "store/countersign/notaries.go",
			"!s.HoldsLease() || ", "", "holdsLease:false"},
		{"TestANotaryVouchesOnly", "store/countersign/notaries.go",
			"() || !s.Rounds.IsVerified()", "()", "isVerified:false"},
		{"TestFourNodesOrMoreServe", "store/bancheck.go",
			" Round: n.notaries.RoundAfterNow(),", "", "not served in the outage"},
		{"TestNewNodesThatNoOtherReaches", "store/heartbeat.go",
			"n.offerSeating(reply.Seating)", "n.takeSeating(reply.Seating)",
			"stopped the old ones"},
		{"TestNoLostNodeAnswers", "store/survey.go", "n.mesh.Ban(node)", "", "of the old group"},
		{"TestARebuildWaitsOut", "placement/rebuild/attempt.go",
			"unheardFor < leaseWait", "false", "did not wait"},
		{"TestUnheardFor", "placement/nodes.go",
			"node.AcceptedAt = l.uptime.now()", "", "after a heartbeat"},
		{"TestARebuildWaitsOut", "placement/rebuild/attempt.go",
			"UnheardFor(givenUp...)", "UnheardFor()", "did not wait"},
		{"TestAPeerThatHasNoRecord", "placement/rebuild/attempt.go",
			"if accounted[id] {", "if true {", "overlooks node 9"},
		{"TestUnheardFor", "placement/uptime.go",
			"l.beganAt = l.loggedUptime", "", "in a new term"},
		{"TestLeaseCountsFrom", "store/heartbeat.go",
			"RenewLease(sent.at,", "RenewLease(max(sent.at, p.Machine.Now()),", "a late answer"},
		{"TestLeaseOfAFollowerIsNeeded", "store/readiness.go",
			"case lacksLease:", "case false && lacksLease:", "is ready"},
		{"TestABanShutsOut", "placement/registry/bans.go",
			"case record.HeardIn == generation:", "case false:", "node 3 gets"},
		{"TestABanShutsOut", "placement/registry/bans.go",
			"record.BannedBy = accuser\n", "\n", "node 2 gets <nil>"},
		{"TestABanOutlasts", "placement/registry/bans.go",
			"= accuser // Without", "= 0 // Without", "is let in"},
		{"TestABanMeets", "placement/registry/admit.go",
			"j.mayHoldKeys() && t.Generation", "false && t.Generation", "is let in"},
		{"TestHalfOfTheLiveNodes", "placement/rebuild/attempt.go",
			"left > outcome.Wait", "false", "did not wait"},
		{"TestAWitnessIsAccountedFor", "placement/registry/bans.go",
			"record.BansPending = true", "", "is let in"},
		{"TestARebuildWaitsUntilTheLeases", "placement/givenup.go",
			"clockMillis < endMillis", "false && clockMillis < endMillis", "the wait is over"},
	} {
		t.Run(m.test, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/" + m.file, Old: m.old, New: m.replacement}
			// Package countersign is tested on whole nodes.
			pkg := strings.TrimSuffix("./"+path.Dir(edit.File), "/countersign")
			mutant.Caught(t, pkg, "^"+m.test, m.failure, edit)
		})
	}
}

// The coordinator may fail just after a node's first heartbeat, which is then its only lease.
func TestTheFirstLeaseCoversThePresentTimestamps(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	h := c.hostOf(1)
	h.stop()
	c.hasSlowOracle.Store(true)
	h.start()
	var endsMillis int64
	c.await("the node holds a lease", func() bool {
		h.inspect(func(n *node) { _, endsMillis = n.bans.LeaseEnd() })
		return endsMillis != 0
	})
	if ends := time.UnixMilli(endsMillis); ends.Year() == 1970 {
		t.Errorf("the first lease covers timestamps up to %v", ends)
	}
}
