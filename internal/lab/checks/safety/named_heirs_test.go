package safety

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A whole range is cut off, and is rebuilt on other nodes without any --switched-off. Those others
// are then truly off for a restore, which needs some. None is a peer of the old range.
func TestARangeThatWasRebuiltElsewhereWaitsForNodesThatAreOnlySwitchedOff(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 2, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	lost := slices.Clone(s.Stores)
	others := []*cluster.Node{s.addMachine(), s.addMachine(), s.addMachine(), s.addMachine()}
	for _, n := range others {
		s.must(n.Start())
		s.nodeID(n)
	}
	s.awaitKeepers(6)
	ids := s.idsOf(others)
	labtest.AwaitNotaries(t, s.Cluster)
	backup := s.backUp()
	cluster.Partition(lost, cluster.Except(s.Nodes(), lost...))
	s.mustRun("range", "recover", "--yes", "--accept-total-loss", "1", "2")
	s.write("x", "", "rebuilt")
	for _, n := range others {
		n.Kill()
	}
	s.must(s.Members[0].Wipe())
	s.Heal()
	s.restoreMustAskForDisks(backup, ids)
	s.must(others[0].Start(), others[1].Start(), others[2].Start())
	s.restoreNaming(backup, "a,"+strings.Split(ids, ",")[3])
	s.must(s.Members[0].Start())
	s.findLeader()
	s.watchFor(40*time.Second, "x", "rebuilt")
	s.must(others[3].Start())
	s.write("x", "rebuilt", "restored")
}

// The survivor's disk is truly lost, but the range had been repaired onto two heirs, which are only
// switched off.
func TestHeirsThatAreOnlySwitchedOffOutlastTheSurvivorsDisk(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	lost := slices.Clone(s.Stores[:2])
	survivor := s.Stores[2]
	heirs := []*cluster.Node{s.addMachine(), s.addMachine()}
	for i, n := range heirs {
		n.SetFlag("--labels", lost[i].Flag("--labels"))
		s.must(n.Start())
		s.nodeID(n)
	}
	s.awaitKeepers(5)
	ids := s.idsOf(heirs)
	labtest.AwaitNotaries(t, s.Cluster)
	backup := s.backUp()
	cluster.Partition(lost, cluster.Except(s.Nodes(), lost...))
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("x", "old", "rebuilt")
	s.mustRun("resume")
	s.awaitRanges(3)
	s.awaitQuiescence()
	for _, n := range append(heirs, survivor) {
		n.Kill()
	}
	s.must(survivor.Wipe(), s.Members[0].Wipe())
	s.Heal()
	s.restoreMustAskForDisks(backup, ids, "--disk-lost", "3")
	s.must(heirs[0].Start(), heirs[1].Start())
	s.restoreNaming(backup, "a", "--disk-lost", "3")
	s.must(s.Members[0].Start())
	s.findLeader()
	s.watchFor(20*time.Second, "x", "rebuilt")
	s.mustRun("node", "remove", "3", "--yes")
	s.watchFor(20*time.Second, "x", "rebuilt")
	s.mustHold("x", "rebuilt")
}

// idsOf lists running nodes as a flag wants them.
func (s *storage) idsOf(nodes []*cluster.Node) string {
	var ids []string
	for _, n := range nodes {
		ids = append(ids, fmt.Sprint(s.nodeID(n)))
	}
	return strings.Join(ids, ",")
}
