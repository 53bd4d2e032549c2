package safety

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The copy sends 12 MB at a slot's rate of 250 kB/s. So it needs 49 s of grants, and no stretch
// between two outages gives it that. Each outage also outlasts the nodes' serving leases.
func TestACopyGoesOnAfterEachOutageOfTheCoordinator(t *testing.T) {
	labtest.Heavy(t)
	s, gateway := startWithRowRange(t)
	s.fillRowRange(gateway, 3_000, paddedStatement)
	spare := s.addMachine()
	spare.SetFlag("--labels", "rack=r3")
	s.must(spare.Start())
	to := s.nodeID(spare)
	s.mustRun("settings", "set", "target.bytes_per_s=1MB")
	s.mustRun("range", "move", "--key", string(rowKey(0)), "--from", "3", "--to", fmt.Sprint(to),
		"--no-wait")
	for range 3 {
		time.Sleep(15 * time.Second)
		ranges := routedRanges(t, s.Cluster)
		if last := ranges[len(ranges)-1]; votersExcept(last, to) < votersExcept(last, 0) {
			return
		}
		for _, m := range s.Members {
			m.Kill()
		}
		time.Sleep(45 * time.Second)
		for _, m := range s.Members {
			s.must(m.Start())
		}
		s.findLeader()
	}
	t.Fatal("the copy has had about 90 s of grants, and has not finished")
}
