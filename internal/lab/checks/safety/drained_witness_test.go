package safety

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A rebuild's survivor is drained onto nodes that joined later, so only its directory tells of the
// rebuild. The backup is from before that. The operator starts the survivor, and gives it up only
// if it will not run.
func TestADrainedSurvivorStillTellsOfItsRebuildAfterARestore(t *testing.T) {
	labtest.AtFirstLevel(t) // With a roll, no restore goes on while these keepers are off.
	labtest.Heavy(t)
	drainSurvivorAndRestore(t, (*storage).restoreBeforeStarting)
}

func TestADrainedSurvivorStillTellsOfItsRebuildAfterARestoreByTheRoll(t *testing.T) {
	labtest.Heavy(t)
	drainSurvivorAndRestore(t, (*storage).restoreAfterStarting)
}

// restorer restores a backup while all of its nodes are off, and starts the member and some nodes.
type restorer func(s *storage, backup string, nodes ...*cluster.Node)

func (s *storage) restoreBeforeStarting(backup string, nodes ...*cluster.Node) {
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	for _, n := range nodes {
		s.must(n.Start())
	}
}

// restoreAfterStarting requires that the restore is refused until the nodes, which are over half of
// the keepers, run. The other keepers are then named as switched off.
func (s *storage) restoreAfterStarting(backup string, nodes ...*cluster.Node) {
	s.must(s.Members[0].Wipe())
	s.restoreMustAskForDisks(backup, "1,2,3")
	for _, n := range nodes {
		s.must(n.Start())
	}
	s.restoreBeforeStarting(backup)
}

func drainSurvivorAndRestore(t *testing.T, restore restorer) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	backup := s.backUp()
	founders := slices.Clone(s.Stores)
	lost := founders[:2]
	survivor := founders[2]
	routes := s.routesTo("x", lost)
	for _, n := range lost {
		n.Kill()
	}
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("z", "", "rebuilt")
	for _, founder := range founders {
		heir := s.addMachine()
		heir.SetFlag("--labels", founder.Flag("--labels"))
		s.must(heir.Start())
		s.nodeID(heir)
	}
	s.mustRun("resume")
	s.awaitRanges(3)
	s.mustRun("drain", "3", "--yes")
	s.awaitLog(survivor, "was removed", 1)
	survivor.Kill()

	restore(s, backup, lost...)
	s.awaitSaying("wait for node 3")
	s.must(survivor.Start())
	labtest.Await(t, func() error {
		if s.logged(survivor, "node remove 3") > 0 {
			s.mustRun("node", "remove", "3", "--yes")
		} else if s.logged(survivor, "storage node is up") < 2 {
			return errors.New("the survivor has neither come up nor said what to do")
		}
		return nil
	})
	s.mustNotTakeFirstWrite(routes, "z", 10*time.Second)
	s.mustHold("z", "rebuilt")
}
