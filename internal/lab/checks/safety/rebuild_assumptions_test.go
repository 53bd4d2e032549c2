package safety

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Each of these tests steps outside one assumption that P4 makes about `meridian range recover`.

// routesToEachReplica returns the routes that a gateway would have cached for a range.
func (s *storage) routesToEachReplica(cached rawRoute) (routes []rawRoute) {
	for _, p := range cached.region.Peers {
		to := *cached.context
		to.Peer = p
		routes = append(routes, rawRoute{s.Stores[p.StoreId-1].Addr, cached.region, &to})
	}
	return routes
}

// acknowledgesOnOldRoutes offers a first write of key along old routes for a while, and says
// whether one was acknowledged.
func (s *storage) acknowledgesOnOldRoutes(
	routes []rawRoute, key string, lasting time.Duration,
) bool {
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for _, r := range routes {
			if _, err := s.swapAt(r, key, "", "acknowledged"); err == nil {
				return true
			}
		}
	}
	return false
}

// mustLoseNoLateWrite fails if the old range acknowledges a write that the rebuilt one lacks.
func (s *storage) mustLoseNoLateWrite(routes []rawRoute, lasting time.Duration) {
	s.t.Helper()
	if !s.acknowledgesOnOldRoutes(routes, "late", lasting) {
		return
	}
	labtest.Await(s.t, func() error {
		got, err := s.read("late")
		if err == nil && got != "acknowledged" {
			s.t.Errorf("lost write: after the rebuild had finished, the old range acknowledged "+
				"late=%q, and the rebuilt range reads late=%q", "acknowledged", got)
		}
		return err
	})
}

// The member's steady clock runs fast. The clocks of all four storage nodes, and every wall clock,
// are right. The three lost nodes are alive, and cut off together. A gain of a third leaves them
// only a few seconds of their lease, which a busy machine may miss. Twice the speed leaves more.
// TestAWholeRangeThatIsCutOffStopsBeforeItIsRebuilt is the control.
func TestOneFastClockDoesNotEndARebuildsWaitEarly(t *testing.T) {
	t.Parallel()
	for name, gain := range map[string]time.Duration{
		"a third too fast": 10 * time.Millisecond, "twice as fast": 30 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithoutASpare(t)
			lost, cached := s.cutOffAndReplace()
			ctx, stop := context.WithCancel(t.Context())
			var leaping sync.WaitGroup
			defer leaping.Wait()
			defer stop()
			leaping.Go(func() {
				const period = 30 * time.Millisecond
				began := time.Now()
				for leaps := 0; ctx.Err() == nil; time.Sleep(period / 3) {
					for ; leaps < int(time.Since(began)/period); leaps++ {
						s.Members[0].Host.Leap(gain)
					}
				}
			})
			cutAt := time.Now()
			s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
			t.Logf("the rebuild was done %v after the cut", time.Since(cutAt).Round(time.Second))
			s.mustLoseNoLateWrite(s.routesToEachReplica(cached), 10*time.Second)
		})
	}
}

// A hypervisor suspends all three of a range's machines with their clocks. They wake after the
// rebuild, where they reach each other and the gateways. In the control their clocks run. The
// operator says that they are switched off, so it is the three other nodes that must stop them.
func TestARangeThatWasSuspendedWholeDoesNotServeBesideTheRebuiltOne(t *testing.T) {
	t.Parallel()
	for name, stopsClocks := range map[string]bool{"control": false, "clocks stopped": true} {
		t.Run(name, func(t *testing.T) {
			s := startWithOutsiders(t, 3)
			routes, committed := s.wakeAfterARebuild(s.cutOffWhole, stopsClocks)
			s.mustLoseNoLateWrite(routes, 10*time.Second)
			s.mustReadNoOldBalance(routes, committed)
		})
	}
}

// The same, but too few nodes are left to stop the three, since the one that replaces them joined
// later, or is the only other. The command must refuse, and leave them able to return.
func TestASuspendedRangeThatNothingCouldStopIsNotRebuilt(t *testing.T) {
	t.Parallel()
	for name, spares := range map[string]int{"the whole cluster": 0, "three of four": 1} {
		t.Run(name, func(t *testing.T) {
			s := startWithOutsiders(t, spares)
			cutOff := s.cutOffWhole
			if spares == 0 {
				cutOff = s.cutOffAndReplace
			}
			lost, _ := cutOff()
			for _, n := range lost {
				n.Freeze()
				n.Host.StopClocks()
			}
			s.mustRefuse("--switched-off 1,2,3",
				"range", "recover", "--yes", "--accept-total-loss", "1", "2", "3")
			s.Heal()
			for _, n := range lost {
				n.Host.StartClocks()
				n.Thaw()
			}
			s.write("x", "old", "back")
		})
	}
}

// The whole cluster is suspended and replaced, and the operator is wrong that it is switched off.
// It is sent only requests that carry a timestamp from after the rebuild, or none.
func TestARangeThatWasSuspendedWholeServesNoNewTransaction(t *testing.T) {
	before := uint64(timestamp.At(time.Now().UnixMilli()))
	s := startWithoutASpare(t)
	routes, committed := s.wakeAfterARebuild(s.cutOffAndReplace, true)
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
		s.mustReadNoOldBalance(routes, committed)
		start := s.assumedTimestamp()
		for _, r := range routes {
			if got, err := s.assumedGetAt(r, "balance", math.MaxUint64); err == nil {
				t.Fatalf("the old range read the latest balance as %s", got)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			reply, err := s.client(r.addr).KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
				Context: r.asOwnClient(), StartVersion: start, LockTtl: 3000,
				PrimaryLock: []byte("k"),
				Mutations:   []*kvrpcpb.Mutation{{Key: []byte("k"), Value: []byte("late")}},
			})
			cancel()
			if err == nil && reply.RegionError == nil {
				t.Fatalf("the old range answered a new transaction's prewrite: %v", reply)
			}
		}
	}
	// A reader of the latest version names no start of its own when it asks about a lock.
	for _, r := range routes {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		reply, err := s.client(r.addr).KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: r.context, PrimaryKey: []byte("k"), LockTs: before, RollbackIfNotExist: true,
			CallerStartTs: math.MaxUint64, CurrentTs: s.assumedTimestamp(),
		})
		cancel()
		if err == nil && reply.RegionError == nil {
			t.Fatalf("the old range decided a transaction at a time after the rebuild: %v", reply)
		}
	}
}

// wakeAfterARebuild returns the old range's routes, and when the rebuilt one set "balance" to 0.
func (s *storage) wakeAfterARebuild(
	cutOff func() ([]*cluster.Node, rawRoute), stopsClocks bool,
) (routes []rawRoute, committed uint64) {
	s.assumedTransact("balance", "100")
	lost, cached := cutOff()
	for _, n := range lost {
		n.Freeze()
		if stopsClocks {
			n.Host.StopClocks()
		}
	}
	s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	committed = s.assumedTransact("balance", "0")
	for _, n := range lost {
		n.Host.StartClocks()
		n.Thaw()
	}
	return s.routesToEachReplica(cached), committed
}

func (s *storage) mustReadNoOldBalance(routes []rawRoute, committed uint64) {
	s.t.Helper()
	at := s.assumedTimestamp()
	for _, r := range routes {
		if got, err := s.assumedGetAt(r, "balance", at); err == nil && got != "0" {
			s.t.Fatalf("wrong answer: balance=0 was committed at %d, and a snapshot at %d "+
				"reads balance=%s from the old range", committed, at, got)
		}
	}
}

// P4: `range recover` "may lose writes to the keys that it lists, and to no others". A transaction
// is acknowledged once its primary key is committed. Here that key's range is rebuilt without the
// commit, while the lock on its other key, in a range that lost nothing, is still unresolved. That
// write cannot be saved, so the command must name that key before it rebuilds anything.
func TestARebuildLosesNoWriteToAKeyThatItDoesNotList(t *testing.T) {
	s, start := prewriteInTwoRanges(t)
	lost := s.Stores[:2]
	survivor := s.Stores[2]
	survivor.Kill()
	s.assumedCommit("a", start, s.assumedTimestamp())
	for _, n := range lost {
		n.Kill()
	}
	s.must(survivor.Start())
	var listed string
	labtest.Await(t, func() (err error) {
		listed, err = s.run(s.recoverArgs(lost, "--dry-run")...)
		return err
	})
	s.mustRun(s.recoverArgs(lost, "--yes")...)

	// This is what any reader of "x" does when it meets the lock.
	var status *kvrpcpb.CheckTxnStatusResponse
	now := s.assumedTimestamp()
	s.assumedCall("a", func(ctx context.Context, r rawRoute) (err error) {
		status, err = s.client(r.addr).KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: r.context, PrimaryKey: []byte("a"), LockTs: start,
			CallerStartTs: now, CurrentTs: now,
		})
		if err != nil || status.RegionError != nil || status.Error != nil || status.LockTtl != 0 {
			return fmt.Errorf("status: %v %v", status, err)
		}
		return nil
	})
	s.assumedCall("x", func(ctx context.Context, r rawRoute) error {
		reply, err := s.client(r.addr).KvResolveLock(ctx, &kvrpcpb.ResolveLockRequest{
			Context: r.context, StartVersion: start, CommitVersion: status.CommitVersion,
			Keys: [][]byte{[]byte("x")},
		})
		if err != nil || reply.RegionError != nil || reply.Error != nil {
			return fmt.Errorf("resolve: %v %v", reply, err)
		}
		return nil
	})
	got := s.assumedGet("x", s.assumedTimestamp())
	if got != "credited" && !strings.Contains(listed, `"x"`) {
		t.Errorf("lost write: the acknowledged x=%q now reads %q, "+
			"and the command did not list that key:\n%s", "credited", got, listed)
	}
}

// The reverse: the survivor lacks the rollback of a transaction whose gateway had hung after its
// prewrites. The other key has no lock left, so the command cannot list it. Then the gateway
// commits.
func TestARebuildLetsNoTransactionCommitThatWasRolledBack(t *testing.T) {
	s, start := prewriteInTwoRanges(t)
	lost := s.Stores[:2]
	survivor := s.Stores[2]
	survivor.Kill()
	s.resolveAsAReader("x", "a", start)
	for _, n := range lost {
		n.Kill()
	}
	s.must(survivor.Start())
	labtest.Await(t, func() error {
		_, err := s.run(s.recoverArgs(lost, "--dry-run")...)
		return err
	})
	s.mustRun(s.recoverArgs(lost, "--yes")...)

	var isAcknowledged bool
	commit := s.assumedTimestamp()
	s.assumedCall("a", func(ctx context.Context, r rawRoute) error {
		reply, err := s.client(r.addr).KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: r.context, StartVersion: start, CommitVersion: commit,
			Keys: [][]byte{[]byte("a")},
		})
		if err != nil && strings.Contains(err.Error(), "the transaction began before") {
			return nil
		}
		if err != nil || reply.RegionError != nil {
			return fmt.Errorf("commit: %v %v", reply, err)
		}
		isAcknowledged = reply.Error == nil
		return nil
	})
	if got := s.assumedGet("x", s.assumedTimestamp()); isAcknowledged && got != "credited" {
		t.Errorf("lost write: x=%q was acknowledged after the rebuild, and reads %q",
			"credited", got)
	}
}

// resolveAsAReader does what any reader of a key does when it meets a transaction's lock. It waits
// for that transaction to end or expire.
func (s *storage) resolveAsAReader(key, primary string, start uint64) {
	s.t.Helper()
	var status *kvrpcpb.CheckTxnStatusResponse
	s.assumedCall(primary, func(ctx context.Context, r rawRoute) (err error) {
		now := s.assumedTimestamp()
		status, err = s.client(r.addr).KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: r.context, PrimaryKey: []byte(primary), LockTs: start,
			CallerStartTs: now, CurrentTs: now,
		})
		if err != nil || status.RegionError != nil || status.Error != nil || status.LockTtl != 0 {
			return fmt.Errorf("status: %v %v", status, err)
		}
		return nil
	})
	s.assumedCall(key, func(ctx context.Context, r rawRoute) error {
		reply, err := s.client(r.addr).KvResolveLock(ctx, &kvrpcpb.ResolveLockRequest{
			Context: r.context, StartVersion: start, CommitVersion: status.CommitVersion,
			Keys: [][]byte{[]byte(key)},
		})
		if err != nil || reply.RegionError != nil || reply.Error != nil {
			return fmt.Errorf("resolve: %v %v", reply, err)
		}
		return nil
	})
}

// The rebuild gives up nodes that a restore had forgotten, and that nobody names. They stay
// switched off until a second restore of the same backup has heard every survivor, as P4 asks. In
// the control there is no second restore.
func TestNodesThatWereGivenUpUnnamedStayGivenUpAfterARestore(t *testing.T) {
	t.Parallel()
	for name, restoresAgain := range map[string]bool{"control": false, "a second restore": true} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			s.write("x", "", "old")
			backup := s.backUp()
			newer := s.moveToNewNodes("x", 1, 2, 3)
			s.awaitQuiescence()
			routes := s.routesTo("x", newer)
			for _, n := range newer {
				n.Kill()
			}
			restore := func() {
				s.restore(backup, ignoring(newer))
				s.must(s.Members[0].Start())
				s.findLeader()
			}
			restore()
			s.mustRecoverAll()
			s.write("x", "", "rebuilt")
			if restoresAgain {
				restore()
				s.write("x", "rebuilt", "rebuilt")
				time.Sleep(5 * time.Second)
			}
			for _, n := range newer {
				s.must(n.Start())
			}
			s.mustLoseNoLateWrite(routes, 30*time.Second)
		})
	}
}

// The survivors tell only the command of the rebuild, or only the restored member. The unnamed
// nodes are then started, and need none of them to serve.
func TestEitherWayOfHearingASurvivorKeepsUnnamedNodesOut(t *testing.T) {
	labtest.AtFirstLevel(t)
	t.Parallel()
	for name, answersCommand := range map[string]bool{"the command": true, "a heartbeat": false} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, TLS: true})
			s.write("x", "", "old")
			backup := s.backUp()
			survivors := slices.Clone(s.Stores)
			newer := s.moveToNewNodes("x", 1, 2, 3)
			s.awaitQuiescence()
			routes := s.routesTo("x", newer)
			kill := func(nodes []*cluster.Node) {
				for _, n := range nodes {
					n.Kill()
				}
			}
			kill(newer)
			s.restore(backup)
			s.must(s.Members[0].Start())
			s.findLeader()
			s.mustRecoverAll()
			s.write("z", "", "rebuilt")
			if !answersCommand {
				kill(survivors)
			}
			s.restore(backup)
			kill(survivors)
			s.must(s.Members[0].Start())
			s.findLeader()
			if !answersCommand {
				s.must(survivors[0].Start(), survivors[1].Start(), survivors[2].Start())
				s.mustHold("z", "rebuilt")
			}
			s.must(newer[0].Start(), newer[1].Start(), newer[2].Start())
			s.mustNotTakeFirstWrite(routes, "z", 15*time.Second)
			s.awaitSaying("which is shut out", "all 3 such nodes")
		})
	}
}

// The backup is from before the rebuild. The two nodes that were given up had only been cut off,
// and reach the restored member while the survivor is down. Their range names the survivor, whom
// the new generation has never heard. TestASurvivorThatMissedARestoreHasTheLostNodesShutOut is the
// control.
func TestTwoGroupsAfterARestoreFromBeforeARebuild(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	backup := s.backUp()
	lost := s.Stores[:2]
	cluster.Partition(lost, slices.Concat(s.Members, s.Stores[2:]))
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("x", "old", "rebuilt")

	s.Stores[2].Kill()
	s.restore(backup)
	s.Heal()
	s.must(s.Members[0].Start())
	s.findLeader()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
		if got, err := s.read("x"); err == nil && got != "rebuilt" {
			t.Fatalf(`"x" reads %q, but "rebuilt" was acknowledged before the restore`, got)
		}
	}
}

// The same, but the survivor returns after the lost nodes have been heard, and then dies again
// across a restart of the member. Its ban must keep their range stopped throughout.
func TestNodesThatWereGivenUpDoNotServeAfterARestoreFromBeforeTheRebuild(t *testing.T) {
	t.Parallel()
	for name, survivorFirst := range map[string]bool{"control": true, "lost nodes first": false} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
			s.write("x", "", "old")
			s.awaitQuiescence()
			backup := s.backUp()
			lost := s.Stores[:2]
			survivor := s.Stores[2]
			routes := s.routesTo("x", lost)
			cluster.Partition(lost, slices.Concat(s.Members, s.Stores[2:]))
			s.mustRun(s.recoverArgs(lost, "--yes")...)
			s.write("x", "old", "rebuilt")
			survivor.Kill()
			s.restore(backup)
			s.must(s.Members[0].Start())
			s.findLeader()
			if survivorFirst {
				s.must(survivor.Start())
				s.awaitSaying("which is shut out", "all 2 such nodes")
			}
			s.Heal()
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
				if got, err := s.read("x"); err == nil && got != "rebuilt" {
					t.Fatalf(`"x" reads %q, but "rebuilt" was acknowledged`, got)
				}
				time.Sleep(100 * time.Millisecond)
			}
			if !survivorFirst {
				s.awaitSaying("wait for node 3 to say whether they were rebuilt", "node remove 3")
			}
			s.must(survivor.Start())
			time.Sleep(10 * time.Second)
			s.mustLoseNoLateWrite(routes, 5*time.Second)
			s.mustHold("x", "rebuilt")

			survivor.Kill()
			s.Members[0].Kill()
			s.must(s.Members[0].Start())
			s.findLeader()
			s.mustNotTakeFirstWrite(routes, "z", 10*time.Second)
		})
	}
}

// The backup lists node 3 as removed, but free to return. It does return, and is then the survivor
// of a rebuild, so its record must not pass for the operator's word that it is gone.
func TestAWitnessThatTheBackupListsAsLostIsWaitedFor(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	s.must(s.Stores[0].Stop(), s.Stores[1].Stop(), s.Stores[2].Stop())
	s.mustRun("range", "purge", "--all", "--yes")
	removeWitness := func() error {
		_, err := s.run("node", "remove", "3", "--yes")
		return err
	}
	labtest.Await(t, removeWitness)
	backup := s.backUp()
	s.must(s.Stores[0].Start(), s.Stores[1].Start(), s.Stores[2].Start())
	s.awaitLog(s.Stores[2], "storage node is up", 2)
	s.mustHold("x", "old")
	s.awaitQuiescence()
	lost := s.Stores[:2]
	cluster.Partition(lost, slices.Concat(s.Members, s.Stores[2:]))
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("x", "old", "rebuilt")

	s.Stores[2].Kill()
	s.restore(backup)
	s.Heal()
	s.must(s.Members[0].Start())
	s.findLeader()
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if got, err := s.read("x"); err == nil {
			t.Fatalf(`"x" reads %q, but "rebuilt" was acknowledged before the restore`, got)
		}
	}
	s.awaitSaying("wait for node 3", "node remove 3")
	labtest.Await(t, removeWitness)
	s.mustHold("x", "old") // The operator has now given the rebuilt range up.
}

// The range is rebuilt on a node that is newer than the backup, and that node is then down. The old
// nodes hold just what they would hold if there had been no rebuild. So the rebuild must refuse
// until they are switched off, and the restore must then refuse for want of them.
func TestARestoreThatReachesNoWitnessOfARebuildLosesNoWrite(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	s.awaitKeepers(3)
	backup := s.backUp()
	replacement := s.addMachine()
	lost, _ := s.cutOffAll()
	s.must(replacement.Start())
	s.nodeID(replacement)
	s.mustRefuse("add --switched-off 1,2,3",
		"range", "recover", "--yes", "--accept-total-loss", "1", "2", "3")
	for _, n := range lost {
		n.Kill()
	}
	s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	s.write("x", "", "rebuilt")

	replacement.Kill()
	s.must(s.Members[0].Wipe())
	s.Heal()
	s.restoreMustAskFor(backup, "a,1,2,3")
	s.must(replacement.Start())
	s.restoreNaming(backup, "a", "--stores", replacement.Addr)
	s.must(s.Members[0].Start())
	for _, n := range lost {
		s.must(n.Start())
	}
	s.findLeader()
	s.mustHold("x", "rebuilt")
	s.watchFor(10*time.Second, "x", "rebuilt")
}

// prewriteInTwoRanges locks the primary key "a", and "x" in a range that has moved to new nodes.
func prewriteInTwoRanges(t *testing.T) (s *storage, start uint64) {
	s = startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("a", "", "old")
	s.mustRun("range", "split", "--key", "m")
	s.moveToNewNodes("x", 1, 2)
	start = s.assumedTimestamp()
	s.assumedPrewrite("a", "debited", "a", start)
	s.assumedPrewrite("x", "credited", "a", start)
	s.awaitQuiescence()
	return s, start
}
