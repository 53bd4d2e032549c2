package safety

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A disk dies, its node is removed, and the machine joins again, empty. The backup is older.
func TestANodeAtARetiredNodesAddressOutlivesARestore(t *testing.T) {
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "kept")
	s.mustRun("resume")
	backup := s.backUp()
	machine := s.Stores[0]
	s.must(machine.Wipe())
	labtest.Await(t, func() error {
		_, err := s.run("node", "remove", "1", "--yes")
		return err
	})
	replace := func(old uint64) (heir uint64) {
		s.must(machine.Start())
		labtest.Await(t, func() error {
			heir = s.nodeID(machine)
			for _, p := range s.awaitRanges(3)[0].Peers {
				if p.StoreId == heir && heir != old {
					return nil
				}
			}
			return fmt.Errorf("no node has taken the place of node %d", old)
		})
		return heir
	}
	heir := replace(1)
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustHold("x", "kept")

	// Two nodes are now listed at the address, and an empty one must still be let in there.
	s.must(machine.Wipe())
	replace(heir)
}

// A node takes its ID, is refused for its address, and joins only after a rebuild. The backup is
// from before all that, so only the survivor's muster tells of the rebuild.
func TestANodeThatJoinedLateIsNotShutOutByARebuildThatARestoreForgot(t *testing.T) {
	labtest.AtFirstLevel(t)
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "old")
	s.awaitQuiescence()
	backup := s.backUp()
	late := s.joinAfterARebuild()

	s.must(late.Stop())
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	time.Sleep(3 * time.Second) // A node that is heard at once is spared.
	s.must(late.Start())
	s.write("x", "old", "new")
}

// A node has moved since the backup. After the restore its machine starts once without its disk.
func TestANodeThatMovedAfterTheBackupTakesItsAddressBackFromAnEmptyOne(t *testing.T) {
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "kept")
	backup := s.backUp()
	former := s.Stores[0]
	s.must(former.Stop())
	moved := s.addMachine()
	s.copyDisk(moved, former)
	s.must(moved.Start())
	s.awaitLog(moved, "storage node is up", 1)
	s.mustHold("x", "kept")
	s.must(moved.Stop(), moved.SaveDisk(), moved.Wipe())

	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.must(moved.Start())
	s.awaitLog(moved, "storage node is up", 2)
	s.must(moved.Stop(), moved.PutBackDisk(), moved.Reboot(), moved.Start())
	s.awaitLog(moved, "storage node is up", 3)
	s.mustHold("x", "kept")
}
