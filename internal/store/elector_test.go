package store

import (
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/listvote"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

func wasWoken(r *replica) bool { return r.group != nil || r.Last > initialIndex }

// hear gives r a line from its replica on another node, whose log is the same.
func hear(n *node, r *replica, from uint64, step listvote.Step, term uint64) {
	l := listvote.Line{Step: step, Range: r.id(), From: r.PeerOn(from).Id, Last: r.Last, Term: term}
	m := wire.Message{Kind: wire.KindVotes, Body: l.Append(nil), IsCountersigned: true}
	n.deliver(&metapb.Peer{StoreId: from}, m, nil)
}

func (c *cluster) awaitRoutes(what string, holds func(route) bool) {
	c.t.Helper()
	c.await(what, func() bool {
		return !slices.ContainsFunc(c.routes(), func(r route) bool { return !holds(r) })
	})
}

func TestANodeIsLostAndReturnsWithoutWakingARange(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const ranges = 800 // The seeded runtime has no room for a map of 900 pointers.
	c := newClusterForPartitions(t, 3, ranges)
	c.hostOf(1).side.Store(1)
	c.awaitRoutes("others lead", func(r route) bool { return r.leader != 1 })
	time.Sleep(2 * time.Duration(headStartTicks) * tickInterval)

	c.hostOf(1).side.Store(0)
	c.await("the old leader follows", func() bool {
		for _, survivor := range c.hosts[1:] {
			if survivor.count(func(r *replica) bool { return r.leads() && !r.serves() }) > 0 {
				t.Fatal("a range that kept its majority has stopped")
			}
		}
		isUnsettled := func(r *replica) bool { return r.leads() || !r.mayStayQuiesced }
		return c.hostOf(1).count(isUnsettled) == 0
	})
	c.awaitRoutes("none is behind", func(r route) bool { return len(r.down)+len(r.pending) == 0 })
	c.awaitQuiescence()
	for _, h := range c.hosts {
		if woken := h.count(wasWoken); woken > 0 && seeded.Simulated() {
			t.Errorf("%d replicas were woken", woken)
		}
	}
	c.expect(testKey(0), "")
	c.write(testKey(0), "", "a")
}

func TestNoListIsVotedOnBeforeTheUpgradeIsFinalized(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterWith(t, 3, 3, func(p *fakeCoordinator) { p.setFormatLevel(listVoteLevel - 1) })
	c.hostOf(1).stop()
	c.awaitRoutes("others lead", func(r route) bool { return r.leader != 1 })
	lacksItsEntry := func(r *replica) bool { return r.Term > initialTerm && !wasWoken(r) }
	if c.hostOf(2).count(lacksItsEntry) > 0 {
		t.Error("a leader was elected in a list")
	}
}

func TestARestingRangeIsHandedOverInAListOrElseByRaft(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	time.Sleep(2 * time.Second) // The followers' lists reach the leader.
	c.lead(key, 2)
	c.awaitQuiescence()
	if c.hostOf(2).count(wasWoken) > 0 && seeded.Simulated() {
		t.Error("the range was woken")
	}
	c.hostOf(3).inspect(func(n *node) { n.replicaAt(key).recovery = new(logRecovery) })
	c.within("the target that ignores lists leads", func() bool {
		r := c.routeTo(key)
		c.send(c.stamp(r, transfer(r, 3)))
		return r.leader == 3
	})
}

func TestAVoteInAListWaitsForTheDiskAndTheNotaries(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for says, muted := range map[string][]uint64{"a request": {2}, "a vote": {1, 3}} {
		t.Run(says, func(t *testing.T) {
			c := newClusterForPartitions(t, 3, 1)
			c.mute(muted...)
			c.hostOf(2).inspect(func(n *node) {
				hear(n, n.replicaAt(testKey(0)), 1, listvote.HandOver, initialTerm)
				if !n.disk.MustSync {
					t.Error("its own vote is not synced")
				}
			})
			time.Sleep(time.Second)
			if c.hostOf(2).count((*replica).leads) > 0 {
				t.Errorf("%s has counted without the notaries", says)
			}
			c.hostOf(2).cutPower()
			c.unanswered.Clear()
			c.hostOf(2).start()
			if c.hostOf(2).count(func(r *replica) bool { return r.Term == initialTerm }) > 0 {
				t.Error("it has forgotten its vote")
			}
		})
	}
}

func TestOnlyAPlainReplicaVotesInAList(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newCluster(t, 3, 1).hostOf(2).inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		third := r.PeerOn(3)
		for state, enter := range map[string]func(){
			"awake":               func() { r.group = new(group) },
			"behind in applying":  func() { r.Last++ },
			"in a merge":          func() { r.Merge = new(rangedesc.Merge) },
			"beside a learner":    func() { third.Role = metapb.PeerRole_Learner },
			"in joint consensus":  func() { third.Role = metapb.PeerRole_DemotingVoter },
			"sealed":              func() { r.sealed = true },
			"under the old guard": func() { r.recovery = new(logRecovery) },
		} {
			before := r.progress
			enter()
			hear(n, r, 1, listvote.Request, r.Term+1)
			if r.Term != before.Term {
				t.Errorf("it votes while it is %s", state)
			}
			r.progress = before
			r.group = nil
			r.Merge = nil
			r.sealed = false
			r.recovery = nil
			third.Role = metapb.PeerRole_Voter
		}

		term := r.Term
		request := listvote.Line{
			Step: listvote.Request, Range: r.id(), From: third.Id, Last: r.Last, Term: term + 1,
		}
		n.elector.take(3, wire.Message{Body: request.Append(nil)})
		if r.Term != term {
			t.Error("it votes for a node without notaries")
		}
		hear(n, r, 3, listvote.Request, maxLogPosition)
		if r.Term != term {
			t.Error("it votes in a term that may overflow")
		}
		hear(n, r, 3, listvote.Request, term+1)
		if r.Vote != third.Id {
			t.Error("a plain replica does not vote")
		}

		flood := wire.Message{IsCountersigned: true}
		for range 100 {
			request.Term++
			flood.Body = request.Append(flood.Body)
		}
		n.elector.take(3, flood)
		if r.Term == request.Term {
			t.Error("it heeds a list of any length")
		}
	})
}

func TestALateAnswerToAListEndsNoDoubtOfALeader(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newCluster(t, 3, 1).hostOf(1).inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		r.behind = []uint64{r.PeerOn(3).Id}
		n.waking.scheduleWake(r)
		hear(n, r, 3, listvote.Following, r.Term)
		if r.mayStayQuiesced {
			t.Error("the leader rests, though it does not serve")
		}
	})
}

func TestABacklogOfListsHoldsWakingBackForAWhile(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newCluster(t, 3, 4).hostOf(2).inspect(func(n *node) {
		reached := n.replicaAt(testKey(0))
		waiting := n.replicaAt(testKey(3))
		isHeldAfter := func(waited tick) bool {
			n.waking.scheduleWake(reached)
			reached.inLists.heldSince = n.now - waited
			waiting.inLists.heldSince = n.now - waited
			hear(n, reached, 1, listvote.Leading, reached.Term)
			return n.elector.holdsBack(waiting)
		}
		n.now += 2 * maxHeldTicks
		if !isHeldAfter(2 * headStartTicks) {
			t.Error("a replica is woken while lists are on their way to it")
		}
		if isHeldAfter(maxHeldTicks) {
			t.Error("a peer's lists can hold a replica back for ever")
		}
	})
}

func TestEachRuleOfTheElectorIsMissedWhenRemoved(t *testing.T) {
	const (
		lost  = "TestANodeIsLostAndReturns"
		plain = "TestOnlyAPlainReplicaVotes"
		waits = "TestAVoteInAListWaits"
	)
	for _, m := range []struct{ by, says, file, old, new string }{
		{"TestABacklogOfLists", "while lists", "elector.go", "now < e.busyUntil", "false"},
		{"TestABacklogOfLists", "for ever", "elector.go", " && waited < maxHeldTicks", ""},
		{lost, "were woken", "waking.go", "n.elector.holdsBack(r) || ", ""},
		{lost, "has stopped", "waker.go",
			"case keepsMajority:\n		w.scheduleTurn(r)",
			"case keepsMajority:\nw.scheduleWake(r)"},
		{lost, "that kept its majority", "waker.go",
			"case w.mayHaveBeenLeftBy(r, p.peer, since):", "case since != 0:"},
		{"TestNoListIsVotedOn", "in a list", "elector.go",
			"e.n.formatLevel() >= listVoteLevel && ", ""},
		{"TestARestingRangeIsHandedOver", "ignores lists", "elector.go",
			"return n.now < r.inLists.handsOverUntil", "return true"},
		{waits, "a vote has counted", "countersign/notaries.go", "if e.Message.IsHint() {",
			"if e.Message.IsCountersigned = true; e.Message.Range == 0 {"},
		{waits, "not synced", "elector.go", "n.disk.MustSync || isPromise", "n.disk.MustSync"},
		{waits, "forgotten its vote", "elector.go", "	r.saveProgress(n.disk)\n", ""},
		{plain, "is awake", "elector.go", "r.group == nil && ", ""},
		{plain, "behind in applying", "replica.go", "r.Applied == r.Last && ", ""},
		{plain, "in a merge", "replica.go", " && r.Merge == nil", ""},
		{plain, "joint consensus", "replica.go", " && r.Outgoing() == nil", ""},
		{plain, "a learner", "elector.go", "r.All(rangedesc.Votes)", "rangedesc.Votes(r.self)"},
		{plain, "is sealed", "elector.go", "!e.n.mustAbstain(r)", "true"},
		{plain, "the old guard", "elector.go", "r.recovery == nil", "true"},
		{plain, "without notaries", "elector.go", " || n.needsStamps(m)", ""},
		{plain, "any length", "elector.go", "room < 0", "false"},
		{plain, "may overflow", "elector.go", " || l.Term >= maxLogPosition", ""},
		{"TestALateAnswerToAList", "not serve", "elector.go", "if !r.serves() {", "if false {"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/store/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/store", m.by, m.says, edit)
		})
	}
}
