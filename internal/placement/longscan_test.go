package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The routes of a cluster of the full size take over 64 MiB, as these few with long keys do.
func TestAFollowerPassesOnAScanOfAllRoutes(t *testing.T) {
	labtest.Heavy(t)
	const ranges = 2200
	g := newGroup(t)
	bound := func(i int) string { return fmt.Sprintf("%04d", i) + strings.Repeat("k", 8000) }
	var reports []*pdpb.RegionHeartbeatRequest
	for i := range ranges {
		reports = append(reports, report(uint64(100+10*i), bound(i), bound(i+1), 2, 1))
	}
	g.members[0].tell(reports...)
	for _, m := range g.members[:2] {
		scan := &pdpb.ScanRegionsRequest{Header: header(), StartKey: []byte(bound(0))}
		var answer *pdpb.ScanRegionsResponse
		// On starved cores, the follower's probes can time out, and it then knows of no leader.
		err := labtest.ThroughElections(g.ctx, func() (err error) {
			//lint:ignore SA1019 Stock clients still make this call.
			answer, err = m.pd.ScanRegions(g.ctx, scan, grpc.MaxCallRecvMsgSize(1<<30))
			return err
		})
		if err != nil || len(answer.Regions) != ranges {
			t.Fatalf("%s gives %d routes, and %v", m.addr, len(answer.GetRegions()), err)
		}
	}
}
