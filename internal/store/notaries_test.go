package store

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// saveMachine takes a snapshot of the node's disk and of its machine's memory, and returns the
// function that puts both back once the node has stopped.
//
// A test cannot put a process's memory back, so the restored process crashes at once. The
// coordinator must keep no stamps. The next start then finds a rollback marker that matches the
// disk, and takes part with no verification, as the restored process would have.
func (h *host) saveMachine() (putBack func()) {
	disk := h.disk
	memory := h.t.TempDir()
	h.inspect(func(*node) {
		disk = h.saveDisk()
		h.must(os.CopyFS(memory, os.DirFS(h.bootDir)))
	})
	return func() {
		h.disk = disk
		h.bootDir = memory
	}
}

// watch fails if any replica, at any time in 20 s, reads something else than want.
func (c *cluster) watch(r route, key []byte, want string) {
	c.t.Helper()
	for range 200 {
		time.Sleep(tickInterval)
		for _, p := range r.Region.Peers {
			if got, err := c.readAt(r, p.StoreId, key); err == nil && got != want {
				c.t.Fatalf("key %q reads %q, want %q", key, got, want)
			}
		}
	}
}

// The write is on nodes 1 and 2. One of them is put back with its memory and the other dies, and
// the coordinator has had no heartbeat since the snapshot. So no peer and no stamp can expose it.
func TestARollbackOfMemoryThatOnlyADeadNodeCouldExposeLosesNoWrite(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, i := range map[string]int{"the leader": 0, "the follower": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			key := testKey(0)
			restored := c.hosts[i]
			dead := c.hosts[1-i]
			c.forget()
			c.lead(key, 1)
			c.write(key, "", "old")
			r := c.routeTo(key)
			c.hosts[2].stop()
			putBack := restored.saveMachine()
			c.write(key, "old", "new")
			dead.stop()
			restored.stop()
			putBack()
			c.hosts[2].start()
			restored.launch()
			c.watch(r, key, "new")
			c.await("the old disk is set aside", func() bool { return restored.id() > 3 })
			dead.start()
			c.expect(key, "new")
		})
	}
}

// mute cuts nodes off from their only notary. See newClusterForPartitions.
func (c *cluster) mute(nodes ...uint64) {
	for _, node := range nodes {
		c.unanswered.Store(node, true)
	}
}

// isRaft is code for mutants. It picks out one type of Raft's messages, and calls it countersigned.
// The type is the first field of the body, after a tag of one byte.
const isRaft = `func(m *wire.Message, raftType byte) bool {
	m.IsCountersigned = true
	return m.Kind == wire.KindRaft && m.Body[1] == raftType
}`

// Whatever a node says while its notaries are silent could be forgotten without a trace. All three
// voters are up, since their agreement is no excuse once the range has outgrown them.
func TestNothingCountsThatTheNotariesHaveNotAnswered(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	key := testKey(0)
	at := func(h *host, act func(*node, *replica)) {
		h.inspect(func(n *node) { act(n, n.replicaAt(key)) })
	}
	commits := func(p func(*cluster, *replica) wire.Proposal) func(*cluster) func() bool {
		return func(c *cluster) func() bool {
			var isCommitted atomic.Bool
			at(c.hosts[0], func(n *node, r *replica) {
				n.propose(r, p(c, r), func(o outcome) { isCommitted.Store(o.err == nil) })
			})
			return isCommitted.Load
		}
	}
	write := commits(func(_ *cluster, r *replica) wire.Proposal {
		return wire.Proposal{Version: versionOf(r.Region), Write: anyWrite(key)}
	})
	change := commits(func(_ *cluster, r *replica) wire.Proposal {
		return wire.Proposal{Change: &rangedesc.Change{
			Kind: rangedesc.Remove, Epoch: r.Region.RegionEpoch, Peer: r.PeerOn(3),
		}}
	})
	elect := func(c *cluster) func() bool {
		at(c.hosts[1], func(n *node, r *replica) {
			n.wake(r)
			n.stepLocally(r, r.PeerOn(1).Id, raftpb.MsgTimeoutNow, new(raftpb.Message))
		})
		return func() bool { return c.hosts[1].count((*replica).leads) > 0 }
	}
	read := func(c *cluster) func() bool {
		done := make(chan readResult, 1)
		at(c.hosts[0], func(n *node, r *replica) {
			n.beginRead(r, read{version: versionOf(r.Region), done: done})
		})
		return func() bool {
			select {
			case v := <-done:
				return v.err == nil && v.snapshot.Close() == nil
			default:
				return false
			}
		}
	}
	for name, s := range map[string]struct {
		muted []uint64
		begin func(*cluster) (counts func() bool)
	}{
		"an append":                   {[]uint64{1}, write},
		"an acknowledgement":          {[]uint64{2, 3}, write},
		"that of a change":            {[]uint64{2, 3}, change},
		"a vote":                      {[]uint64{1, 3}, elect},
		"a candidate's own vote":      {[]uint64{2}, elect},
		"a leader's word for a read":  {[]uint64{1}, read},
		"a follower's word for reads": {[]uint64{2, 3}, read},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterForPartitions(t, 3, 1)
			c.lead(key, 1)
			c.write(key, "", "old")
			c.awaitEqualLogs(c.hosts...)
			c.mute(s.muted...)
			counts := s.begin(c)
			if within(time.Second, counts) {
				t.Fatalf("%s has counted without the notaries", name)
			}
			c.unanswered.Clear()
			if !within(time.Second, counts) && seeded.Simulated() {
				t.Fatalf("%s does not count with them either", name)
			}
		})
	}
}

// A leader takes the verdict on a copy for an acknowledgement, and may promote the learner by it.
func TestACopyIsNotCalledInstalledBeforeTheNotariesHaveAnswered(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterForPartitions(t, 4, 1)
	key := testKey(0)
	c.lead(key, 1)
	learner := c.hosts[3].id()
	c.beforeProbe.Store(learner, func() bool {
		return c.hosts[3].count(func(*replica) bool { return true }) > 0
	})
	c.insist(key, func(route) command { return c.addLearner(learner) }, func(r route) bool {
		return r.PeerOn(learner) != nil
	})
	counts := func() bool {
		return c.hosts[0].count(func(r *replica) bool {
			return r.group != nil && r.group.matched()[r.PeerOn(learner).Id] > 0
		}) > 0
	}
	if within(2*time.Second, counts) {
		t.Fatal("the copy has counted without the notaries")
	}
	c.beforeProbe.Clear()
	c.await("the copy counts", counts)
}

// Its links stay up, so its quiesced followers have no reason of their own to wake.
func TestRangesLeaveALeaderWhoseNotariesAreSilent(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterForPartitions(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.write(key, "", "old")
	c.awaitQuiescence()
	c.mute(1)
	c.within("another node leads", func() bool { return c.routeTo(key).leader != 1 })
	c.write(key, "old", "new")
	c.unanswered.Clear()
	c.lead(key, 1)
	c.expect(key, "new")
}

// No disk is old, and no operator does anything.
func TestRangesServeAfterAPowerCutBesideADeadNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const ranges = 3
	for nodes := 3; nodes <= 7; nodes++ {
		for name, rebooted := range map[string]int{"one node": 1, "every node": nodes - 1} {
			t.Run(fmt.Sprintf("%s of %d", name, nodes), func(t *testing.T) {
				c := newCluster(t, nodes, ranges)
				for i := range ranges {
					c.write(testKey(i), "", "old")
				}
				for _, h := range c.hosts[:1+rebooted] {
					h.cutPower()
					h.reboot()
				}
				for _, h := range c.hosts[1 : 1+rebooted] {
					h.start()
				}
				for i := range ranges {
					c.write(testKey(i), "old", "new")
				}
			})
		}
	}
}

// The same, but the write is only on the dead node and on one whose disk is then put back.
func TestAnOldDiskAmongTheSurvivorsOfAPowerCutLosesNoWrite(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for nodes := 3; nodes <= 7; nodes++ {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := newCluster(t, nodes, 1)
			key := testKey(0)
			c.forget()
			c.write(key, "", "old")
			r := c.routeTo(key)
			c.hosts[2].stop()
			saved := c.hosts[1].saveDisk()
			c.write(key, "old", "new")
			for i, h := range c.hosts {
				if i != 2 {
					h.cutPower()
				}
				h.reboot()
			}
			c.hosts[1].disk = saved
			for _, h := range c.hosts[1:] {
				h.launch()
			}
			c.watch(r, key, "new")
			c.hosts[0].start()
			c.expect(key, "new")
		})
	}
}

// The write is on nodes 1 and 2, and only node 1 and the log have node 2's mark of it.
func TestARestoredLogDoesNotVerifyAnOldDisk(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.forget()
	c.write(key, "", "old")
	r := c.routeTo(key)
	c.hosts[2].stop()
	saved := c.hosts[1].saveDisk()
	c.write(key, "old", "new")
	c.hosts[0].stop()
	c.hosts[1].stop()
	unlock := c.locked()
	c.fence.Generation++
	clear(c.marks)
	unlock()
	c.hosts[1].disk = saved
	c.hosts[1].reboot()
	c.hosts[1].launch()
	c.hosts[2].start()
	c.watch(r, key, "new")
	c.hosts[0].start()
	c.expect(key, "new")
}

// The notaries know nothing of what a node promised before it had them.
func TestADiskFromFormatLevel1StillWaitsForItsPeers(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, key := loseAWrite(t)
	r := c.routeTo(key)
	c.setFormatLevel(2)
	old := c.hosts[1]
	for range 2 { // At the second start it has notaries, and they accept it.
		old.reboot()
		old.start()
		c.watch(r, key, "new")
		old.cutPower()
	}
	old.start()
	c.hosts[0].start()
	c.await("the old disk is set aside", func() bool { return old.id() > 3 })
	c.expect(key, "new")
}

// Node 2 has yet to hear of level 2, so only its leader's record could expose its disk.
func TestALeaderWithNotariesStoresTheStampOfAFollowerWithout(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.write(key, "", "old")
	c.hosts[2].stop()
	c.cutOff.Store(uint64(2), true)
	unlock := c.locked()
	c.seating.onlyLog = true
	unlock()
	c.setFormatLevel(2)
	leader := c.hosts[0]
	c.await("the leader has notaries", func() (has bool) {
		leader.inspect(func(n *node) { has = n.notaries.IsActive() })
		return has
	})
	synced := make(chan bool, 1)
	leader.inspect(func(n *node) {
		r := n.replicaAt(key)
		n.propose(r, wire.Proposal{Version: versionOf(r.Region), Write: anyWrite(key)},
			func(outcome) {
				before := n.disk.Writes
				n.afterCommit(func() { synced <- n.disk.Writes > before })
			})
	})
	if !<-synced {
		t.Fatal("the write was acknowledged before the follower's stamp was synced")
	}
}

// Each mark would cost the coordinator a round of consensus.
func TestAHealthyNodeDoesNotAskTheLog(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 5, 1)
	var probes atomic.Int32
	c.write(testKey(0), "", "old")
	time.Sleep(2 * time.Second)
	for _, h := range c.hosts {
		c.beforeProbe.Store(h.id(), func() bool { return probes.Add(1) < 0 })
	}
	for range 20 {
		c.must(c.tryPut(context.Background(), testKey(0), []byte("new")))
	}
	if probes.Load() > 0 && seeded.Simulated() {
		t.Errorf("the log was asked %d times", probes.Load())
	}
}

func TestEachUseOfNotariesIsMissedWhenRemoved(t *testing.T) {
	labtest.Heavy(t)
	const nothingCounts = "TestNothingCountsThatTheNotaries"
	unheld := func(kind raftpb.MessageType, says string) mutant.Mutant {
		return mutant.Mutant{
			File: "countersign/notaries.go", Old: "if e.Message.IsHint() {",
			New:  fmt.Sprintf("if e.Message.IsHint() || %s(&e.Message, %d) {", isRaft, kind),
			Says: says + " has counted without the notaries",
		}
	}
	for name, c := range map[string]struct {
		test string
		mutant.Mutant
	}{
		"appends": {nothingCounts, unheld(raftpb.MsgApp, "an append")},
		"acknowledgements": {
			nothingCounts, unheld(raftpb.MsgAppResp, "acknowledgement"),
		},
		"acknowledgements of changes": {
			nothingCounts, unheld(raftpb.MsgAppResp, "of a change"),
		},
		"votes":     {nothingCounts, unheld(raftpb.MsgVoteResp, "a vote")},
		"own votes": {nothingCounts, unheld(raftpb.MsgVote, "own vote")},
		"a leader's reads": {nothingCounts, mutant.Mutant{
			File: "read.go", Old: "if !n.notaries.Passed(q.round) {", New: "if false {",
			Says: "word for a read has counted",
		}},
		"a follower's replies": {nothingCounts, mutant.Mutant{
			File: "receive.go", Old: "n.notaries.SendAfterRound(", New: "n.sendNow(",
			Says: "word for reads has counted",
		}},
		"copies": {"TestACopyIsNotCalledInstalled", mutant.Mutant{
			File: "install.go", Old: "p.notaries.Await(ctx, p.notaries.AfterPromises())",
			New: "nil", Says: "the copy has counted",
		}},
		"marks": {"TestARollbackOfMemoryThatOnly", mutant.Mutant{
			File: "countersign/notaries.go", Old: "isPromise := d.MustSync && ",
			New:  "isPromise := false && ",
			Says: `reads "old", want "new"`,
		}},
		"an only voter": {"TestAnOnlyVoterAnswersNoWrite", mutant.Mutant{
			File: "onlyvoter.go", Old: "!r.isOnlyVoter()", New: "true",
			Says: `reads "old", want "new"`,
		}},
		"the writes of a mute leader": {"TestAWriteEndsWhen", mutant.Mutant{
			File: "node.go", Old: "n.failWritesIfStalled()", New: "", Says: "still waits",
		}},
		"a mute leader": {"TestRangesLeaveALeaderWhose", mutant.Mutant{
			File: "following.go", Old: "isMute := n.notaries.IsStalled()", New: "isMute := false",
			Says: "it is not so that another node leads",
		}},
		"forwarding": {"TestACutOffLeaderOfThreeNodes", mutant.Mutant{
			File: "countersign/notaries.go", Old: "s.askToForward(probe)", New: "",
			Says: "gave up waiting until a write",
		}},
		"a disk of level 1": {"TestADiskFromFormatLevel1", mutant.Mutant{
			File: "incarnate.go", Old: "!countersign.HasNotaries(d)", New: "st.seating.IsZero()",
			Says: `reads "old", want "new"`,
		}},
		"a follower of level 1": {"TestALeaderWithNotariesStores", mutant.Mutant{
			File: "receive.go", Old: "n.storeStampsFor(r, m)", New: "",
			Says: "before the follower's stamp was synced",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.File = "internal/store/" + c.File
			c.CaughtBy(t, "./internal/store", "^"+c.test)
		})
	}
}
