package safety

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Only node 2 has the last write, and after the restore only it knows that node 1's disk is old.
// That disk comes back at the address of node 2, which is still booting.
func TestAnOldDiskAtItsNotarysAddressGivesNoOldValue(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "old")
	s.awaitKeepers(3)
	backup := s.backUp()
	first := s.Stores[0]
	second := s.Stores[1]
	lagging := s.Stores[2]
	lagging.Kill()
	oldDisk, err := first.Snapshot()
	s.must(err)
	s.write("x", "old", "new")
	s.must(first.Reboot(), s.Members[0].Wipe())
	s.restoreNaming(backup, "a", ignoring([]*cluster.Node{first, lagging}))
	s.must(s.Members[0].Start())
	s.findLeader()
	s.watchFor(4*time.Second, "x", "new") // The new generation hears node 2 meanwhile.
	s.must(second.Reboot())
	soundDisk, err := second.Snapshot()
	s.must(err, second.Mount(oldDisk), second.Start(), lagging.Start())
	s.awaitLog(second, "storage node is up", 2)
	s.watchFor(10*time.Second, "x", "new")
	s.must(first.Mount(soundDisk), first.Start())
	s.awaitLog(second, "joining again as a new, empty node", 1)
	s.write("x", "new", "last")
}
