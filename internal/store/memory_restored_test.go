package store

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Node 2 is put back with its memory, and reaches only node 3, which lacks the last write. Node 1
// is down. The coordinator has node 2's later stamp, and node 3 reaches the coordinator.
//
// A test cannot put a process's memory back. So node 2 starts on its old disk, and is then made to
// forget that it has started.
func TestANodeThatIsPutBackWithItsMemoryElectsNoStaleLeader(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, key := loseAWrite(t)
	restored := c.hosts[1]
	c.cutOff.Store(uint64(2), true)
	restored.reboot()
	restored.start()
	c.unanswered.Store(uint64(2), true)
	restored.inspect(func(n *node) {
		n.diskState.IDFloor = 0
		defer c.locked()()
		c.stamps[2] = n.history.Secret.Sign(n.history.Current, n.disk.Writes+1000)
	})
	c.await("there has been time for elections", func() (long bool) {
		if got, err := c.readAt(c.routeTo(key), 3, key); err == nil && got != "new" {
			t.Fatalf("key %q reads %q, want %q", key, got, "new")
		}
		c.hosts[2].inspect(func(n *node) { long = n.now > 20*electionTicks })
		return long
	})
}

// The same, but node 2 was restarted after the snapshot, as for an upgrade. So the coordinator's
// stamp is of an incarnation that neither node has heard of.
func TestANodeThatIsPutBackToBeforeItsRestartElectsNoStaleLeader(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, _ := loseAWrite(t)
	restored := c.hosts[1]
	lagging := c.hosts[2]
	c.cutOff.Store(uint64(2), true)
	restored.reboot()
	restored.start()
	c.awaitCutOff(2)
	var process *node
	restored.inspect(func(n *node) {
		defer c.locked()()
		later := n.history.Current
		later.Number++
		later.Run += 2
		c.stamps[2] = n.history.Secret.Sign(later, n.disk.Writes+1000)
		n.diskState.IDFloor = 0
		process = n
	})
	c.await("the restored process stops", func() bool {
		if lagging.count((*replica).leads)+restored.count((*replica).leads) > 0 {
			t.Fatal("a replica that lacks the write was elected")
		}
		return process.backgroundCtx.Err() != nil
	})
}

// A grant is in the coordinator's log, so no failover forgets it as it may the stamps.
func TestALaterGrantFailsTheStampCheckWhicheverNodeAsks(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	nodes := map[uint64]*node{}
	for _, h := range c.hosts {
		h.inspect(func(n *node) { nodes[n.id] = n })
	}
	c.awaitCutOff(2)
	c.await("a check passes", func() bool {
		return nodes[3].stamps.Check(t.Context(), 2) == nil
	})
	unlock := c.locked()
	c.grants[2] = c.grants[2].Granted(nodes[2].history.Current.Generation, 2, 0)
	unlock()
	for asker, peer := range map[uint64]uint64{2: 3, 3: 2} {
		if nodes[asker].stamps.Check(t.Context(), peer) == nil {
			t.Errorf("the check was passed when node %d asked", asker)
		}
	}
}

func TestAPeerCannotStopANodeWithAStampThatProvesNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newFirstLevelCluster(t, 1, 0).hosts[0].inspect(func(n *node) {
		current := n.history.Current
		later := incarnation.Incarnation{Generation: current.Generation + 1, Run: current.Run + 2}
		for name, stamp := range map[string]incarnation.Stamp{
			"forged":            {Incarnation: later, Writes: 1 << 40},
			"a forged count":    {Incarnation: current, Writes: 1 << 40},
			"its own barrier":   n.history.Secret.Sign(current.Barrier(later.Generation), 0),
			"made for the peer": n.history.Secret.For(2).Sign(current, 1<<40),
		} {
			holding := pdext.Holding{Incarnation: later, Stamp: stamp}
			_, _ = n.stamps.Answer(t.Context(), 2, pdext.AppendHolding(nil, holding))
			if n.backgroundCtx.Err() != nil {
				t.Errorf("%s: the node has stopped", name)
			}
		}
	})
}

// As in the first test, but the link to node 3 has had no break, and the coordinator answers
// questions about node 2. So the check that the vote waits for must expose it.
func TestAVoteExposesANodeThatIsPutBackWithItsMemory(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, key := loseAWrite(t)
	restored := c.hosts[1]
	lagging := c.hosts[2]
	c.cutOff.Store(uint64(2), true)
	restored.reboot()
	restored.start()
	c.await("the two have checked each other", func() bool {
		return restored.hasChecked(3) && lagging.hasChecked(2)
	})
	c.awaitCutOff(2)
	restored.forgetHeartbeats(1000)
	restored.inspect(func(n *node) { n.diskState.IDFloor = 0 })
	c.await("the old disk is set aside", func() bool {
		if lagging.count((*replica).leads)+restored.count((*replica).leads) > 0 {
			t.Fatal("a replica that lacks the write was elected")
		}
		return restored.id() > 3
	})
	c.hosts[0].start()
	c.expect(key, "new")
}

func (h *host) hasChecked(peer uint64) (checked bool) {
	h.inspect(func(n *node) {
		_, isHeard := n.peers.heardAt[peer]
		isInDoubt := n.stamps.IsInDoubt(peer)
		checked = isHeard && !isInDoubt
	})
	return checked
}

// forgetHeartbeats leaves the coordinator with a stamp that the node does not remember sending.
// The node must be cut off, and the stamp is so many writes ahead of its disk.
func (h *host) forgetHeartbeats(writes uint64) {
	h.inspect(func(n *node) {
		defer h.locked()()
		h.stamps[n.id] = n.history.Secret.Sign(n.history.Current, n.disk.Writes+writes)
	})
}

// awaitCutOff returns once a node has given up asking the coordinator for stamps itself.
func (c *cluster) awaitCutOff(id uint64) {
	c.cutOff.Store(id, true)
	c.await("the node knows that it is cut off", func() (knows bool) {
		c.hostOf(id).inspect(func(n *node) { knows = n.stamps.IsCutOff.Load() })
		return knows
	})
}

// awaitSilence returns once the connection from one node to another has been silent for too long.
func (c *cluster) awaitSilence(from, at uint64) {
	c.await("a node is silent", func() (isLong bool) {
		c.hostOf(at).inspect(func(n *node) {
			silence, _ := n.mesh.Silence(from, n.Machine.Now())
			isLong = silence > longSilence+time.Second
		})
		return isLong
	})
}

// within is await, but gives up after 15 s of node 1's ticks, so that a mutant fails soon.
func (c *cluster) within(what string, happened func() bool) {
	c.t.Helper()
	var began tick
	c.hosts[0].inspect(func(n *node) { began = n.now })
	c.await(what, func() bool {
		isLate := false
		c.hosts[0].inspect(func(n *node) { isLate = n.now > began+15*ticksPerSecond })
		if isLate && !happened() {
			c.t.Fatalf("it is not so that %s", what)
		}
		return happened()
	})
}

// No election takes place, so only the end of the silence can bring the check about.
func TestAPeerThatWasAwayShowsARestoredNodeTheCoordinatorsStamp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	restored := c.hostOf(2)
	away := c.hostOf(3)
	c.lead(testKey(0), 1)
	away.side.Store(1)
	c.awaitCutOff(2)
	c.awaitSilence(2, 3)
	restored.forgetHeartbeats(1000)
	away.side.Store(0)
	c.within("the old disk is set aside", func() bool { return restored.id() > 3 })
}

// Node 3 may have been deposed while it was away, by node 1 and a node 2 that has forgotten it.
func TestALeaderThatWasAwayDoesNotServeOnTheWordOfAnUncheckedNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 3)
	c.write(key, "", "a")
	c.awaitQuiescence()
	route := c.routeTo(key)
	c.hostOf(1).stop()
	c.awaitSilence(1, 3)
	c.expect(key, "a")
	c.unanswered.Store(uint64(2), true)
	// A silence would also make it give up the lead, unless its clock had stood still.
	c.hostOf(3).inspect(func(n *node) { n.checkResumed(t.Context(), 2) })
	if _, err := c.readAt(route, 3, key); err == nil {
		t.Fatal("it served on the word of a node that is in doubt")
	}
	c.unanswered.Clear()
	c.expect(key, "a")
}

func TestARestoredLeaderServesNothingBeforeItsNextHeartbeat(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 1, 0)
	key := testKey(0)
	c.write(key, "", "old")
	route := c.routeTo(key)
	c.cutOff.Store(route.leader, true)
	c.hosts[0].forgetHeartbeats(1000)
	if got, err := c.readAt(route, route.leader, key); err == nil {
		t.Fatalf("it read %q", got)
	}
}

func TestARestoredNodeIsExposedAlthoughItHasWrittenPastTheStamp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	restored := c.hostOf(3)
	c.awaitCutOff(3)
	restored.forgetHeartbeats(10)
	for range 100 {
		restored.inspect(func(n *node) { n.disk.MustSync = true })
	}
	time.Sleep(3 * protocol.HeartbeatInterval)
	c.cutOff.Clear()
	c.within("the old disk is set aside", func() bool { return restored.id() > 3 })
}

func TestAWholeRangeElectsALeaderWithoutTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "a")
	route := c.routeTo(key)
	for id := range uint64(3) {
		c.cutOff.Store(id+1, true)
		c.unanswered.Store(id+1, true)
	}
	c.awaitQuiescence()
	c.hostOf(route.leader).inspect(func(n *node) { n.depose(n.replicas[route.Region.Id]) })
	c.await("a later leader is elected", func() bool {
		leadsLater := func(r *replica) bool { return r.leads() && r.Term > route.term }
		return c.hosts[0].count(leadsLater)+c.hosts[1].count(leadsLater)+
			c.hosts[2].count(leadsLater) > 0
	})
}

// Without the coordinator, a candidate that one voter refuses cannot win. The voter must not wait
// for Raft's timeout, which the next such candidate would restart.
func TestAVoterWithALongerLogCampaignsSoonWithoutTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	c.write(testKey(0), "", "a")
	c.awaitQuiescence()
	c.awaitCutOff(2)
	var state raft.StateType
	c.hostOf(2).inspect(func(n *node) {
		clear(n.peers.silent)
		n.peers.silent[1] = true // So no other voter has its turn first.
		for _, r := range n.replicas {
			candidate := r.PeerOn(3)
			n.stepRaft(r, candidate, &raftpb.Message{
				Type: raftpb.MsgVote.Enum(), From: &candidate.Id, To: &r.self.Id,
				Term: new(r.Term + 1), Context: []byte("CampaignTransfer"), // No lease delays it.
			}, 0)
			n.advance(r)
			n.now += heartbeatTicks
			n.tickFollower(r)
			state = r.group.raft.BasicStatus().RaftState
		}
	})
	if state != raft.StatePreCandidate {
		t.Fatalf("the voter is in %v", state)
	}
}

// A voter cannot tell whether the candidate reaches the coordinator, so it does the same although
// its own node does. But it leaves a candidate time to win, and does not disturb one that has.
func TestAVoterWithALongerLogCampaignsSoonUnlessTheCandidateWins(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	cases := []struct {
		name             string
		waited           tick
		isSecond, hasWon bool
		want             raft.StateType
	}{
		{"the candidate has not won", heartbeatTicks, false, false, raft.StatePreCandidate},
		{"the candidate has had no time", heartbeatTicks - 1, false, false, raft.StateFollower},
		{"the candidate has won", heartbeatTicks, false, true, raft.StateFollower},
		{"the first voter has not won", 2 * heartbeatTicks, true, false, raft.StatePreCandidate},
		{"the first voter has had no time", 2*heartbeatTicks - 1, true, false, raft.StateFollower},
		{"the second voter has a leader", 2 * heartbeatTicks, true, true, raft.StateFollower},
	}
	c := newFirstLevelCluster(t, 3, len(cases))
	for i := range cases {
		c.write(testKey(i), "", "a")
	}
	c.awaitQuiescence()
	for i, each := range cases {
		region := c.routeTo(testKey(i)).Region
		inTurn := slices.SortedFunc(slices.Values(region.Peers), func(a, b *metapb.Peer) int {
			return cmp.Compare(a.Id, b.Id)
		})
		c.hostOf(inTurn[1].StoreId).inspect(func(n *node) {
			clear(n.peers.silent)
			if !each.isSecond {
				n.peers.silent[inTurn[0].StoreId] = true // So no other voter has its turn first.
			}
			n.stamps.IsCutOff.Store(false)
			r := n.replicas[region.Id]
			candidate := r.PeerOn(inTurn[2].StoreId)
			term := r.Term + 1
			receive := func(what raftpb.MessageType, context string) {
				n.stepRaft(r, candidate, &raftpb.Message{
					Type: &what, From: &candidate.Id, To: &r.self.Id, Term: &term,
					Context: []byte(context),
				}, 0)
				n.advance(r)
			}
			receive(raftpb.MsgVote, "CampaignTransfer") // No lease delays it.
			if each.hasWon {
				receive(raftpb.MsgHeartbeat, "")
			}
			n.now += each.waited
			n.tickFollower(r)
			if state := r.group.raft.BasicStatus().RaftState; state != each.want {
				t.Errorf("%s: the voter is in %v, want %v", each.name, state, each.want)
			}
		})
	}
}

// Only node 2 can be elected, and only node 3 can fetch the stamps.
func TestANodeThatIsCutOffIsElectedBesideADeadOne(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.hostOf(3).stop()
	c.write(key, "", "a")
	c.awaitCutOff(2)
	c.hostOf(1).stop()
	c.hostOf(3).start()
	c.await("node 3 leads", func() bool { return c.routeTo(key).leader == 3 })
	c.expect(key, "a")
}

func TestEachStampCheckIsMissedWhenRemoved(t *testing.T) {
	labtest.Heavy(t)
	const stays = "it is not so that the old disk is set aside"
	mutant.EachCaught(t, "internal/store", map[string]mutant.Mutant{
		"TestAPeerThatWasAway": {
			File: "link/mesh.go", Old: "-waitingSince > suspicion.DeadAfter",
			New: "-waitingSince < 0", Says: stays,
		},
		"TestALeaderThatWasAway": {
			File: "receive.go", Old: "case n.doubts(r, from.StoreId, m):", New: "case false:",
			Says: "it served on the word of a node that is in doubt",
		},
		"TestAVoteExposes": {
			File: "receive.go", Old: " && !n.holdsVote(r, from, m, inner)", New: "",
			Says: "a replica that lacks the write was elected",
		},
		"TestANodeThatIsPutBackToBefore": {
			File: "incarnate.go", Old: "if isLater && ", New: "if false && isLater && ",
			Says: "a replica that lacks the write was elected",
		},
		"TestALaterGrantFails": {
			File: "stampcheck/checker.go", Old: "if err == nil && h.Inc", New: "if false && h.Inc",
			Says: "the check was passed",
		},
		"TestARestoredLeaderServesNothing": {
			File: "bancheck.go", Old: " && p.checkOwnStamp(holding.Stamp) == nil", New: "",
			Says: `it read "old"`,
		},
		"TestARestoredNodeIsExposedAlthough": {
			File: "heartbeat.go", Old: "if s.unansweredStamp == nil {", New: "if true {",
			Says: stays,
		},
	})
}
