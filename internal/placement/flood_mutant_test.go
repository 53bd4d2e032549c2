package placement_test

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestRemovedRulesOfItemsAreCaught(t *testing.T) {
	for name, m := range map[string]mutant.Mutant{
		"any node confirms": {
			File: "itemize.go", Old: "r.Leader != node", New: "r.ID == 0",
			Says: "for another node",
		},
		"any fingerprint confirms": {
			File: "itemize.go", Old: " || r.Fingerprint() != item.Fingerprint", New: "",
			Says: "unconfirmed: got",
		},
		"later changes are confirmed too": {
			File: "report.go", Old: "s.freshIn = 0", New: "",
			Says: "after a stale report",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/placement/rangemap/" + m.File
			m.CaughtBy(t, "./internal/placement", "TestItemsConfirmOnly")
		})
	}
}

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
		"TestANodeThatWasGivenUpConfirmsNothing": {
			File: "internal/placement/takeover.go",
			Old:  "CheckNotBanned(); err != nil", New: "CheckNotBanned(); false",
			Says: "made its old route fresh",
		},
		"TestReceiptsOfAllStreamsShareOneRate": {
			File: "internal/placement/session.go",
			Old:  "s.leader.receipts.Reserve().Delay()", New: "0",
			Says: "receipts took only",
		},
		"TestATombstoneEvictsOlderRoutesThatCameAfterAPurge": {
			File: "internal/placement/rangemap/tombstone.go",
			Old:  "leaf.reached = 0", New: "",
			Says: "outlived a later tombstone",
		},
		"TestUrgentReportsOvertakeABacklog": {
			File: "nodekit/reportqueue/queue.go",
			Old:  "q.getsReceipts = true", New: "",
			Says: "it was ready: true",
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

func TestFaultsInTheMapsIndexesAreCaught(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{File: "index.go", Old: "s.place(behind)", New: "s.entries[i] = behind", Says: "0 by ID"},
		{File: "node.go", Old: "i += 1 << 16", New: "i += 1 << 30", Says: "where its node lists"},
	} {
		m.File = "internal/placement/rangemap/" + m.File
		m.CaughtBy(t, "./internal/placement/rangemap", "TestManyRangesStayFound")
	}
}
