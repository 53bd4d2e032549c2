package safety

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The pair that a rebuild gave up is heard first after a restore, and waits for the survivor, whose
// disk has been lost since. The other nodes that took part then tell of the rebuild. Neither the
// command that `status` prints nor an empty node in the survivor's place may now start the pair.
func TestGivingUpAWitnessDoesNotStartARangeThatOthersSayWasRebuilt(t *testing.T) {
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	backup := s.backUp()
	lost := slices.Clone(s.Stores[:2])
	survivor := s.Stores[2]
	routes := s.routesTo("x", lost)
	heirs := []*cluster.Node{s.addMachine(), s.addMachine()}
	cluster.Partition(lost, cluster.Except(s.Nodes(), lost...))
	for i, n := range heirs {
		n.SetFlag("--labels", lost[i].Flag("--labels"))
		s.must(n.Start())
		s.nodeID(n)
	}
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("z", "", "rebuilt")
	s.mustRun("resume")
	s.awaitRanges(3)
	s.awaitQuiescence()

	for _, n := range append(heirs, survivor) {
		n.Kill()
	}
	s.must(survivor.Wipe())
	s.restore(backup)
	s.Heal()
	s.must(s.Members[0].Start())
	s.findLeader()
	s.awaitSaying("ranges of nodes 1 and 2 wait for node 3", "node remove 3")
	s.must(heirs[0].Start(), heirs[1].Start())
	s.awaitSaying("two groups may serve its keys", "all 2 such nodes")
	s.mustRefuse("were rebuilt", "node", "remove", "3", "--yes")
	s.must(survivor.Start())
	s.nodeID(survivor)
	s.mustNotTakeFirstWrite(routes, "z", 10*time.Second)

	for _, n := range lost {
		n.Kill()
	}
	labtest.Await(t, func() error {
		_, err := s.run("node", "remove", "1", "2", "3", "--yes")
		return err
	})
	s.must(lost[0].Start(), lost[1].Start())
	s.mustHold("z", "rebuilt")
	s.mustNotTakeFirstWrite(routes, "z", 5*time.Second)
}

// A node takes its ID, is refused for its address, and is stopped. It joins only after a rebuild,
// so its ID is older than that although it was never given up.
func TestANodeThatJoinedLateIsNotShutOutByARebuildThatTheLogKnows(t *testing.T) {
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "old")
	s.awaitQuiescence()
	late := s.joinAfterARebuild()

	s.must(late.Stop())
	s.restore(s.backUp(), "--ignore-store", late.Addr) // It is one of two keepers.
	s.must(s.Members[0].Start())
	s.findLeader()
	time.Sleep(3 * time.Second) // A node that is heard at once is spared.
	s.must(late.Start())
	s.write("x", "old", "new")
}

// A rebuild after the restore of an older backup gives up nodes that it cannot name. A newer backup
// has their records, and is restored next. Every survivor answers that command.
func TestNodesThatWereGivenUpUnnamedStayOutThoughTheBackupKnowsThem(t *testing.T) {
	labtest.AtFirstLevel(t)
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "old")
	older := s.backUp()
	unnamed := s.moveToNewNodes("x", 1, 2, 3)
	s.awaitQuiescence()
	routes := s.routesTo("x", unnamed)
	newer := s.backUp()
	for _, n := range unnamed {
		n.Kill()
	}
	s.restore(older)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustRecoverAll()
	s.write("z", "", "rebuilt")
	s.restore(newer)
	s.must(unnamed[0].Start(), unnamed[1].Start(), unnamed[2].Start(), s.Members[0].Start())
	s.findLeader()
	s.mustNotTakeFirstWrite(routes, "z", 20*time.Second)
	s.mustHold("z", "rebuilt")
}

// The pair is suspended with its clocks, so it wakes after the restore with its leases intact. That
// must not pass for a recovery which was too quick for a rebuild.
func TestASuspendedPairWaitsForItsWitnessAfterARestore(t *testing.T) {
	labtest.AtFirstLevel(t) // With a roll, no restore goes on while these keepers are off.
	labtest.Heavy(t)
	s := wakePairAfterARestore(t, func(s *storage, backup string, _ ...*cluster.Node) {
		s.restoreBeforeStarting(backup)
	})
	s.awaitSaying("wait for node 3", "node remove 3")
}

// With a roll it is the restore that waits for the witness.
func TestASuspendedPairStaysOutAfterARestoreByTheRoll(t *testing.T) {
	labtest.Heavy(t)
	wakePairAfterARestore(t, (*storage).restoreAfterStarting).mustHold("z", "rebuilt")
}

// wakePairAfterARestore gives restore the witness, as the node that it may start.
func wakePairAfterARestore(t *testing.T, restore restorer) *storage {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	backup := s.backUp()
	lost := s.Stores[:2]
	routes := s.routesTo("x", lost)
	for _, n := range lost {
		n.Freeze()
		n.Host.StopClocks()
	}
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("z", "", "rebuilt")
	s.Stores[2].Kill()
	restore(s, backup, s.Stores[2])
	for _, n := range lost {
		n.Host.StartClocks()
		n.Thaw()
	}
	s.mustNotTakeFirstWrite(routes, "z", 20*time.Second)
	return s
}

// joinAfterARebuild returns a node that took its ID before a rebuild, and joined after it.
func (s *storage) joinAfterARebuild() *cluster.Node {
	lost := slices.Clone(s.Stores[:2])
	late := s.addMachine()
	late.SetFlag("--advertise", lost[0].Addr)
	s.must(late.Start())
	s.awaitLog(late, "duplicate address", 1)
	late.Kill()
	for _, n := range lost {
		n.Kill()
	}
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	late.SetFlag("--advertise", late.Addr)
	s.must(late.Start())
	s.nodeID(late)
	s.mustRun("resume")
	s.awaitRanges(2)
	return late
}
