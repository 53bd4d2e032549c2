package store

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// newRestingCluster has two quiesced ranges, which node 1 leads.
func newRestingCluster(t *testing.T, build func(*testing.T, int, int) *cluster) *cluster {
	c := build(t, 3, 2)
	for i := range 2 {
		c.lead(testKey(i), 1)
		c.write(testKey(i), "", "a")
	}
	c.awaitQuiescence()
	return c
}

func (c *cluster) awaitTakeover(old route, key []byte) {
	c.awaitTakeoverWithin(1100*time.Millisecond, old, key)
}

// awaitTakeoverWithin asks the followers as a gateway does while its call to node 1 is late. The
// limit is in simulated time.
func (c *cluster) awaitTakeoverWithin(limit time.Duration, old route, key []byte) {
	began := time.Now()
	c.await("a follower serves", func() bool {
		_, second := c.readAt(old, 2, key)
		_, third := c.readAt(old, 3, key)
		return second == nil || third == nil
	})
	if took := time.Since(began); took > limit && seeded.Simulated() {
		c.t.Errorf("the takeover took %v", took)
	}
}

func TestOnlyARangeInUseReplacesASuspectAtOnce(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, fail := range map[string]func(*cluster){
		"cut off":          func(c *cluster) { c.hosts[0].side.Store(1) },
		"without notaries": func(c *cluster) { c.mute(1) },
		"hung":             func(c *cluster) { c.t.Cleanup(c.hangDisks(c.hosts[0])) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRestingCluster(t, newClusterForPartitions)
			old := c.routeTo(testKey(0))
			fail(c)
			c.awaitTakeover(old, testKey(0))
			isLedByFirst := func(r *replica) bool { return r.leaderNode() == 1 }
			if c.hosts[1].count(isLedByFirst) != 1 && seeded.Simulated() {
				t.Error("the idle range has had an election too")
			}
		})
	}
}

func TestAnEarlierFreezeDoesNotHideTheNextFailure(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRestingCluster(t, newClusterForPartitions)
	var frozen sync.WaitGroup
	for _, h := range c.hosts {
		frozen.Go(func() { h.inspect(func(*node) { time.Sleep(maxExtraTimeout) }) })
	}
	frozen.Wait()
	time.Sleep(time.Second)
	c.awaitQuiescence()
	old := c.routeTo(testKey(0))
	c.hosts[0].side.Store(1)
	began := time.Now()
	c.awaitTakeoverWithin(3*time.Second, old, testKey(0))
	c.await("the idle range has a new leader", func() bool {
		return c.routeTo(testKey(1)).leader > 1
	})
	if took := time.Since(began); took > 7*time.Second && seeded.Simulated() {
		t.Errorf("the idle range kept its leader for %v", took)
	}
}

func TestASuccessorWithAShortLogMakesWayAtOnce(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRestingCluster(t, newClusterForPartitions)
	old := c.routeTo(testKey(0))
	successor := c.hostOf(old.Region.Peers[1+old.Region.Id%2].StoreId)
	successor.deafTo.Store(-1)
	c.write(testKey(0), "a", "b")
	c.hosts[0].stop()
	successor.deafTo.Store(0)
	c.awaitTakeover(old, testKey(0))
}

// Its link is not silent, since it still answers the probes that each read causes.
func TestANodeWhoseLoopHangsLosesItsIdleRangesToo(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRestingCluster(t, newCluster)
	old := c.routeTo(testKey(0))
	defer c.hangDisks(c.hosts[0])()
	c.awaitTakeover(old, testKey(0))
	for began := time.Now(); c.routeTo(testKey(1)).leader == 1; time.Sleep(tickInterval) {
		c.awaitTakeover(old, testKey(0))
		if time.Since(began) > time.Minute {
			t.Fatal("the idle range has kept its leader")
		}
	}
}

func TestALeaderThatOnlyOneFollowerSuspectsStays(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRestingCluster(t, newClusterForPartitions)
	old := c.routeTo(testKey(0))
	c.hosts[1].deafTo.Store(1)
	c.expectNoTakeover(old)
}

// The coordinator's log is every node's only notary here, so all of them pause together.
func TestAPauseOfEveryonesNotariesCausesNoElection(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRestingCluster(t, newClusterForPartitions)
	old := c.routeTo(testKey(0))
	c.mute(1, 2, 3)
	time.AfterFunc(1500*time.Millisecond, func() {
		c.unanswered.Delete(uint64(2))
		c.unanswered.Delete(uint64(3))
		time.Sleep(tickInterval)
		c.unanswered.Clear()
	})
	c.expectNoTakeover(old)
}

func (c *cluster) expectNoTakeover(old route) {
	for range 100 {
		for _, node := range []uint64{2, 3} {
			if _, err := c.readAt(old, node, testKey(0)); err == nil && seeded.Simulated() {
				c.t.Fatalf("node %d has needlessly taken over", node)
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestEachRuleAboutSuspectsIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ by, says, file, old, new string }{
		{"TestOnlyARangeInUse", "the takeover took", "suspects.go",
			"n.formatLevel() < challengeLevel", "true"},
		{"TestASuccessorWithAShortLog", "the takeover took", "suspects.go",
			" || g.refusedIn == r.Term", ""},
		{"TestANodeWhoseLoopHangs", "the idle range has kept", "peerhealth.go",
			"h.suspicion.IsHung(node)", "false"},
		{"TestAPauseOfEveryones", "needlessly", "suspects.go", "n.notaries.IsLate()", "false"},
	} {
		t.Run(m.by, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/store/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/store", m.by, m.says, edit)
		})
	}
}
