package store

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/lab/mutant"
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
	h.inspect(func(n *node) { n.bans.renewLease(n.Machine.Now() - pdext.ServingLease) })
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
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "a")
	c.loseCoordinator(1, 2, 3)
	c.hostOf(3).endLease()
	c.mustServeNoRead(testKey(0), "a follower's lease had ended")
	err := c.hostOf(3).running.Load().ranges.with(func(n *node) error {
		return n.checkReady(t.Context())
	})
	if err == nil {
		t.Error("a node without a lease is ready")
	}
	c.regainCoordinator()
	c.write(testKey(0), "a", "b")
}

// The leader itself still reaches the coordinator.
func TestLeaseOfAFollowerIsNotNeededWithTheCoordinatorsWord(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.loseCoordinator(3)
	c.hostOf(3).endLease()
	c.write(testKey(0), "", "a")
	c.expect(testKey(0), "a")
}

// The lease is judged when the answer is given, and not only when the request arrives.
func TestLeaseOfTheLeaderEndsOnTime(t *testing.T) {
	c := newCluster(t, 3, 1)
	region := c.routeTo(testKey(0)).Region
	now := time.Hour
	b := newBanCheck(100, func() time.Duration { return now }, func(uint64, message) {})
	b.renewLease(now)
	b.probe(2)
	b.noteProbed(2, 101)
	b.noteProbed(3, 101)
	now += pdext.ServingLease - 1
	if _, ok := b.judge(100, region, 1); !ok {
		t.Error("a leader with a lease was refused")
	}
	now++
	if _, ok := b.judge(100, region, 1); ok {
		t.Error("a leader passed after its lease had ended")
	}
}

// A copy of its disk may have been started meanwhile, and no other node could say so.
func TestLoneReplicaServesOnlyOnTheCoordinatorsWord(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.write(testKey(0), "", "a")
	c.unanswered.Store(c.hosts[0].id(), true)
	c.mustServeNoRead(testKey(0), "the coordinator had not confirmed it")
	c.regainCoordinator()
	c.expect(testKey(0), "a")
}

func TestEachRuleOfTheLeaseIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ test, file, old, replacement, failure string }{
		{"TestLeaseOfAFollowerIsNeeded", "store/bancheck.go",
			"	if b.holdsLease() {", "	if true {", "a follower's lease had ended"},
		{"TestLeaseOfTheLeader", "store/bancheck.go",
			" || !b.holdsLease() {", " {", "passed after its lease had ended"},
		{"TestLoneReplica", "store/bancheck.go",
			"if len(region.Peers) == 1 || ", "if ", "had not confirmed it"},
		{"TestARebuildWaitsOut", "placement/rebuild/attempt.go",
			"unheardFor < leaseWait", "false", "did not wait"},
		{"TestUnheardFor", "placement/nodes.go",
			"node.acceptedAt = l.uptime.now()", "", "after a heartbeat"},
		{"TestUnheardFor", "placement/givenup.go",
			"latest := l.beganAt", "latest := -time.Hour", "in a new term"},
		{"TestAForgottenNode", "placement/givenup.go",
			"return j.ID < below, err", "return below < 0, err", "was taken back"},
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
