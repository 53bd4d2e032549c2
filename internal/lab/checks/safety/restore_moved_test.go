package safety

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Nodes 1 and 2 have changed places since the backup, and run on through the restore.
func TestRunningNodesCorrectTheirAddressesAfterARestore(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "kept")
	backup := s.backUp()
	first := s.Stores[0]
	second := s.Stores[1]
	spare := s.addMachine()
	move := func(from, to *cluster.Node, start int) {
		s.must(from.Stop())
		s.copyDisk(to, from)
		s.must(to.Start())
		s.awaitLog(to, "storage node is up", start)
	}
	move(first, spare, 1)
	move(second, first, 2)
	move(spare, second, 2)
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	labtest.Await(t, func() error {
		for id, machine := range map[int]*cluster.Node{1: second, 2: first} {
			shown, err := s.run("node", "show", fmt.Sprint(id))
			if err != nil || !strings.Contains(shown, machine.Addr) {
				return fmt.Errorf("node %d is at %s, but listed as %s (%v)",
					id, machine.Addr, shown, err)
			}
		}
		return nil
	})
	s.write("x", "kept", "new")
}

// The backup has the node at its successor's address, and no peer is left to tell the old process.
// At format level 2 the log's mark would stop it first.
func TestASupersededProcessThatWakesAfterARestoreStops(t *testing.T) {
	s := startStorage(t, cluster.Config{
		Binary: labtest.BinaryAtFirstLevel(t), Members: 1, Stores: 3, Ranges: 1,
	})
	s.write("x", "", "kept")
	original := s.Stores[0]
	s.startClone(s.addMachine(), original)
	s.restore(s.backUp())
	s.must(s.Members[0].Start())
	s.findLeader()
	for _, n := range s.Stores[1:] {
		n.Kill()
	}
	original.Thaw()
	s.awaitLog(original, "another process runs as this node", 1)
}
