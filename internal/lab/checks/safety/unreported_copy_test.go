package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// After `meridian recover`, a lookup fails for a range that has not reported. This range cannot
// report before it has a leader, and for that a voter which skipped its split must take a copy.
func TestAVoterTakesTheCopyThatItsRangeNeedsToReportAfterARecovery(t *testing.T) {
	labtest.Heavy(t)
	for name, secured := range map[string]bool{"control": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1, TLS: secured})
			s.awaitRanges(3)
			survivor, _, others := s.leaderOf("z")
			late := others[0]
			dead := others[1]
			deadID := fmt.Sprint(s.nodeID(dead))
			s.must(late.Stop())
			s.mustRun("range", "split", "--key", "m")
			s.write("z", "", "kept")
			// The left part outgrows its log, so the late node never sees the split.
			for key := range 24 {
				s.write(string(rune('A'+key)), "", strings.Repeat("v", 1<<20))
			}
			time.Sleep(3 * time.Second)
			dead.Kill()
			// Both start before the recovery, or they would wait for the dead node to verify their
			// disks. But they do not meet while the coordinator has a leader.
			s.must(survivor.Stop(), late.Start())
			s.awaitLog(late, "storage node is up", 2)
			late.Freeze()
			s.must(survivor.Start())
			s.awaitLog(survivor, "storage node is up", 2)

			s.Members[1].Kill()
			s.Members[2].Kill()
			late.Thaw()
			labtest.Await(t, func() error {
				_, err := labtest.RunNaming(t, "recover", "--yes",
					"--addr", s.Members[0].Addr, "--certs", s.Members[0].Flag("--certs"))
				return err
			})
			// The others would wait for the dead node to say whether it took part in a rebuild.
			s.mustRun("node", "remove", deadID, "--yes")
			conn, err := s.GRPC(s.Members[0])
			s.must(err)
			defer conn.Close()
			s.pd = pdpb.NewPDClient(conn)
			if err := s.readsBackWithin(time.Minute, "z", "kept"); err != nil {
				t.Errorf("two of a range's three nodes are up, and it is not served: %v", err)
			}
		})
	}
}
