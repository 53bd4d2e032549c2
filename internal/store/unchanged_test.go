package store

import (
	"flag"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

var simSlowWakes = flag.Bool("sim.slow-wakes", false, "for TestSimulatorWithSlowWakes alone")

func TestRangesThatWaitTheirTurnAfterAPowerCutNeedNoNewEntry(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const waiting = 300
	ranges := maxWakeWindow + waiting
	c := newCluster(t, 3, ranges)
	c.write(testKey(0), "", "a")
	c.awaitQuiescence()
	for _, h := range c.hosts {
		h.cutPower()
	}
	for _, h := range c.hosts {
		h.start()
	}
	for _, h := range c.hosts {
		c.await("the node is ready", h.isReady)
	}
	c.write(testKey(0), "a", "b")
	isUntouched := func(r *replica) bool { return r.Last == initialIndex }
	if c.hosts[0].count(isUntouched) == 0 {
		t.Error("every range was woken")
	}
}

func TestALeaderStaysQuiescedOnlyOnTheFreshWordOfEveryLiveFollower(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.write(testKey(0), "", "a")
	c.awaitSeats()
	c.awaitQuiescence()
	c.hostOf(c.routeTo(testKey(0)).leader).inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		var followers []uint64
		for _, p := range r.Region.Peers {
			if p != r.self {
				followers = append(followers, p.StoreId)
			}
		}
		now := func() uint64 { return n.unchanged.asked.Draw(n.unchanged.id, 0) }
		old := func() uint64 { return n.unchanged.asked.Draw(n.unchanged.id-1, 0) }
		counted := func() uint64 { return n.unchanged.id }
		servesAfter := func(end logEnd, number func() uint64, from ...uint64) bool {
			n.waking.scheduleWake(r)
			n.unchanged.ask(r)
			n.unchanged.send()
			m := wire.Message{Kind: wire.KindUnchanged, Index: number(), Body: end.append(nil)}
			m.IsCountersigned = true
			for _, node := range from {
				n.deliver(&metapb.Peer{StoreId: node}, m, nil)
			}
			return r.serves()
		}
		own := r.logEnd()
		wrongly := map[string]bool{
			"one follower":  servesAfter(own, now, followers[0]),
			"old answers":   servesAfter(own, old, followers...),
			"a mere count":  servesAfter(own, counted, followers...),
			"a later term":  servesAfter(logEnd{own.id, own.term + 1, own.last}, now, followers...),
			"a shorter log": servesAfter(logEnd{own.id, own.term, own.last - 1}, now, followers...),
		}
		r.Last++
		servesAfter(r.logEnd(), now, followers...)
		wrongly["an entry that is not applied"] = r.mayStayQuiesced
		r.Last--
		for what, stays := range wrongly {
			if stays {
				t.Errorf("the leader stays quiesced after %s", what)
			}
		}
		if !servesAfter(own, now, followers...) {
			t.Error("true answers do not count")
		}
	})
}

func TestRemovedRulesOfRestAreCaught(t *testing.T) {
	const staying = "TestALeaderStaysQuiescedOnly"
	for _, m := range []struct{ by, says, file, old, new string }{
		{staying, "after one follower", "unchanged.go", "|| !n.peers.alive(p) }", "|| true }"},
		{staying, "after old answers", "unchanged.go", "listID < check.id", "listID == 0"},
		{staying, "after a mere count", "unchanged.go",
			"u.asked.SerialOf(m.Index)", "m.Index"},
		{staying, "after a later term", "unchanged.go", "r.logEnd() != theirs", "false"},
		{staying, "after a shorter log", "replica.go", "r.Applied >= r.servesFrom", "true"},
		{staying, "is not applied", "replica.go", "r.Applied == r.Last", "true"},
		{"TestAnIdleNodeAsksNoReplica", "has changed in its rest", "resting.go",
			"case p.outlook != before:", "case false:"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/store/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/store", m.by, m.says, edit)
		})
	}
}

// A simulated node has too few replicas for any to wait for its turn, unless it wakes them slowly.
//
//suite:long
func TestSimulatorWithSlowWakes(t *testing.T) {
	seeds := *simSeeds
	if seeds == ciSeeds {
		seeds = ciStrainedSeeds
	}
	b := seeded.Build(t, "./internal/store", mutant.Edit{
		File: "internal/store/waker.go",
		Old:  "w.wakeScheduled()",
		New:  "if w.n.now%7 == 0 { w.wakeScheduled() }",
	})
	reached := simulate(t, b, seeds, "-sim.slow-wakes")["a range needs no waking"]
	t.Logf("a leader stayed quiesced in %d seeds", reached)
	if reached == 0 {
		t.Fail()
	}
}
