package safety

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// One voter misses a write, its own replacement, and the drain of a second. The third is put back
// to before all that, the coordinator is restored, and both new voters are down. So only the
// drained node can expose the old disk. The operator starts it, and gives it up only if it will not
// run.
func TestADrainedNodeStillExposesAnOldDiskAfterARestore(t *testing.T) {
	labtest.AtFirstLevel(t) // With a roll, no restore goes on while these keepers are off.
	labtest.Heavy(t)
	putBackBesideADrainedNode(t, (*storage).restoreBeforeStarting)
}

func TestADrainedNodeStillExposesAnOldDiskAfterARestoreByTheRoll(t *testing.T) {
	labtest.Heavy(t)
	putBackBesideADrainedNode(t, (*storage).restoreAfterStarting)
}

func putBackBesideADrainedNode(t *testing.T, restore restorer) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	drained := s.Stores[0]
	rolledBack := s.Stores[1]
	behind := s.Stores[2]
	s.write("x", "", "old")
	s.awaitQuiescence()
	backup := s.backUp()
	behind.Kill()
	s.must(rolledBack.Stop(), rolledBack.SaveDisk(), rolledBack.Start())
	s.awaitLog(rolledBack, "storage node is up", 2)
	s.write("x", "old", "new")
	var heirs []*cluster.Node
	for _, founder := range []*cluster.Node{behind, drained} {
		heir := s.addMachine()
		heir.SetFlag("--labels", founder.Flag("--labels"))
		s.must(heir.Start())
		s.nodeID(heir)
		heirs = append(heirs, heir)
	}
	s.mustRun("settings", "set", "repair_wait=2s", "rack_wait=2s")
	s.mustRun("resume")
	s.mustRun("drain", "1", "--yes")
	s.awaitLog(drained, "was removed", 1)
	for _, n := range append(heirs, drained, rolledBack) {
		n.Kill()
	}

	s.must(rolledBack.PutBackDisk(), rolledBack.Reboot())
	restore(s, backup, rolledBack, behind)
	s.awaitLog(rolledBack, "storage node is up", 3)
	s.must(drained.Start())
	labtest.Await(t, func() error {
		if s.logged(drained, "node remove 1") > 0 {
			s.mustRun("node", "remove", "1", "--yes")
		} else if s.logged(drained, "storage node is up") < 2 {
			return errors.New("the drained node has neither come up nor said what to do")
		}
		return nil
	})
	s.watchFor(15*time.Second, "x", "new")
	s.must(heirs[0].Start(), heirs[1].Start())
	s.mustRun("node", "remove", "2", "--yes")
	s.mustHold("x", "new")
	s.awaitLog(drained, "was removed", 2)
}
