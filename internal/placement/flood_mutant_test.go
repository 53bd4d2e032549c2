package placement_test

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestRemovedGuardsOfReportsAreCaught(t *testing.T) {
	for test, m := range map[string]mutant.Mutant{
		"TestARefusedLookupAsksForItsRange": {
			File: "internal/placement/wanted.go",
			Old:  "Wanted: wanted", New: "Wanted: wanted[1:]",
			Says: "wanted ranges",
		},
		"TestTheFirstRangeDoesNotReturnAfterAPurgeAndAnElection": {
			File: "internal/placement/leader.go",
			Old:  "m.Len() == 0 && isNewCluster", New: "m.Len() == 0 && (isNewCluster || true)",
			Says: "routes: got 1",
		},
		"TestDigestsWaitWhileRoutesComeIn": {
			File: "internal/placement/routesyncer/warmup.go",
			Old:  "p.hasMore || p.warming", New: "p.warming",
			Says: "every range is made to report",
		},
		"TestUrgentReportsOvertakeABacklog": {
			File: "internal/store/reportqueue/queue.go",
			Old:  "q.getsReceipts = true", New: "",
			Says: "it was ready: true",
		},
		"TestNeitherANewStreamNorASlowLeaderMakesAllRangesReport": {
			File: "internal/store/takeover.go",
			Old:  "n.reports.ranges.AwaitsReceipt(c.serial)", New: "false",
			Says: "yet to come to the digest",
		},
		"TestAReturnedZoneIsNotReplacedBeforeItsRangesHaveReported": {
			File: "internal/placement/planner/repair.go",
			Old:  "p.mayBeBack(r, n, sinceReport)", New: "false",
			Says: "soon after the return",
		},
		"TestASlowCountDelaysNobodyAndClaimsNothingOutOfDate": {
			File: "internal/api/health/rangecount.go",
			Old:  "now.nodes.ReplicasOnWorse(c.nodes)", New: "0",
			Says: "once a node is silent",
		},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./"+path.Dir(m.File), test)
		})
	}
}
