package safety

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// startWithOutsiders has the only range on the first three nodes, and so many more nodes.
func startWithOutsiders(t *testing.T, count int) *storage {
	return startBinaryWithOutsiders(t, "", count)
}

func startBinaryWithOutsiders(t *testing.T, binary string, count int) *storage {
	s := startStorage(t, cluster.Config{
		Binary: binary, Members: 1, Stores: 3, Ranges: 1, Faulty: true,
	})
	for i := range count {
		n := s.addMachine()
		n.SetFlag("--labels", fmt.Sprint("rack=r", 4+i))
		s.must(n.Start())
		s.nodeID(n)
		s.awaitLog(n, "storage node is up", 1)
	}
	s.write("x", "", "old")
	s.awaitAllSeats()
	s.awaitQuiescence()
	return s
}

// This test and the next are of format level 1, where outsiders stand in for notaries.
func TestTwoGroupsAfterARebuildBesideASuspendedRange(t *testing.T) {
	s := startBinaryWithOutsiders(t, labtest.BinaryAtFirstLevel(t), 1)
	lost, cached := s.cutOffWhole()
	for _, n := range lost {
		n.Freeze()
		n.Host.StopClocks()
	}
	s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	s.write("x", "", "rebuilt")
	for _, n := range lost {
		n.Host.StartClocks()
		n.Thaw()
	}
	s.mustNotWriteAlong(cached, 10*time.Second)
}

// Two of the four outsiders are suspended and given up with the range. The five wake where they
// reach all storage nodes, so only the bans keep the other two from answering.
func TestTwoOutsidersThatWereSuspendedTooDoNotLetARangeServe(t *testing.T) {
	s := startBinaryWithOutsiders(t, labtest.BinaryAtFirstLevel(t), 4)
	_, cached, _ := s.leaderOf("x")
	s.mustWriteAlong(cached, "before the cut")
	lost := slices.Clone(s.Stores[:5])
	var ids []string
	for _, n := range lost {
		ids = append(ids, fmt.Sprint(s.nodeID(n)))
	}
	cluster.Partition(lost, s.Members)
	s.mustWriteAlong(cached, "after the cut")
	for _, n := range lost {
		n.Freeze()
		n.Host.StopClocks()
	}
	s.mustRecoverAll(ids...)
	s.write("x", "", "rebuilt")
	for _, n := range lost {
		n.Host.StartClocks()
		n.Thaw()
	}
	s.mustNotWriteAlong(cached, 10*time.Second)
}

// The member hangs, and then one of the three outsiders dies. Both last until they are noticed.
func TestSixNodesServeThroughAnOutage(t *testing.T) {
	s := startWithOutsiders(t, 3)
	_, cached, _ := s.leaderOf("x")
	for _, fault := range []func(){s.Members[0].Freeze, s.Stores[5].Kill} {
		fault()
		time.Sleep(5 * time.Second)
		s.mustWriteAlong(cached, "in the outage")
	}
	s.Members[0].Thaw()
}
