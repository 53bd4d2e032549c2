//go:build openbugs

package scenes

// These scenes show open bugs, but need idle cores, minutes or luck. So they run only in
// `make open-bugs`.

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestProbesKeepGatewayCollapsed(t *testing.T) {
	knownbug.Expect(t, "probes-keep-gateway-collapsed", "90 s after the outage")
	play(t, "probes-keep-gateway-collapsed", maxPlays)
}

func TestOneNamePicksOtherCluster(t *testing.T) {
	knownbug.Expect(t, "one-name-picks-other-cluster", "got a timestamp below one")
	play(t, "one-name-picks-other-cluster", maxPlays)
}

func TestHotKeyStaysJammed(t *testing.T) {
	knownbug.Expect(t, "hot-key-stays-jammed", "the account took under a fifth")
	play(t, "hot-key-stays-jammed", maxPlays)
}

func TestLargeBatchesStarveCutRelay(t *testing.T) {
	knownbug.Expect(t, "large-batches-starve-cut-relay", "another identity's large batches")
	play(t, "large-batches-starve-cut-relay", maxPlays)
}

func TestUnroutedRangeBlocksAgentsLookups(t *testing.T) {
	knownbug.Expect(t, "unrouted-range-blocks-agents-lookups", "one range without a route keeps")
	play(t, "unrouted-range-blocks-agents-lookups", maxPlays)
}

func TestBalancerStallsEveryTwoMinutes(t *testing.T) {
	knownbug.Expect(t, "balancer-stalls-every-two-minutes", "behind the balancer waited over")
	play(t, "balancer-stalls-every-two-minutes", maxPlays)
}

func TestNoRouteTwoHopsFromLeader(t *testing.T) {
	knownbug.Expect(t, "no-route-two-hops-from-leader", "gets timestamps, but no routes")
	play(t, "no-route-two-hops-from-leader", maxPlays)
}

func TestNewLeaderNeedsDNS(t *testing.T) {
	knownbug.Expect(t, "new-leader-needs-dns", "but a timestamp was awaited for")
	play(t, "new-leader-needs-dns", maxPlays)
}

func TestSwappedNodesStayCrossed(t *testing.T) {
	knownbug.Expect(t, "swapped-nodes-stay-crossed", "FAULT: ")
	play(t, "swapped-nodes-stay-crossed", maxPlays)
}

func TestSwappedMembersPollThemselves(t *testing.T) {
	knownbug.Expect(t, "swapped-members-poll-themselves", "now give no timestamps")
	play(t, "swapped-members-poll-themselves", maxPlays)
}

func TestReadRangeKeepsItsLeader(t *testing.T) {
	knownbug.Expect(t, "read-range-keeps-its-leader", "FAULT: ")
	play(t, "read-range-keeps-its-leader", maxPlays)
}

func TestCutOffNodeHandsOverTooSlowly(t *testing.T) {
	knownbug.Expect(t, "cut-off-node-hands-over-too-slowly", "the cut-off node still led")
	play(t, "cut-off-node-hands-over-too-slowly", maxPlays)
}

func TestCollectionCrawlsBesideSyncs(t *testing.T) {
	knownbug.Expect(t, "collection-crawls-beside-syncs", "FAULT: the first search for locks")
	play(t, "collection-crawls-beside-syncs", maxPlays)
}

func TestTrickleSpoilsSavedRoutes(t *testing.T) {
	knownbug.Expect(t, "trickle-spoils-saved-routes", "a cold start gave no route")
	play(t, "trickle-spoils-saved-routes", maxPlays)
}

func TestMaintenanceForgetsDeadNode(t *testing.T) {
	knownbug.Expect(t, "maintenance-forgets-dead-node", "another node of the range was dead")
	play(t, "maintenance-forgets-dead-node", maxPlays)
}

func TestOwnNodesGetNoFirstRange(t *testing.T) {
	knownbug.Expect(t, "own-nodes-get-no-first-range", "never gets a first range")
	play(t, "own-nodes-get-no-first-range", maxPlays)
}

func TestRollbackBreaksHostSpread(t *testing.T) {
	knownbug.Expect(t, "rollback-breaks-host-spread", "its replica is not replaced")
	play(t, "rollback-breaks-host-spread", maxPlays, "OLD="+labtest.Release020.Programs(t))
}

func TestFullLinkNeverDrains(t *testing.T) {
	knownbug.Expect(t, "full-link-never-drains", "timestamps were still slow")
	play(t, "full-link-never-drains", maxPlays)
}

func TestFourthRelaySlowsFleet(t *testing.T) {
	knownbug.Expect(t, "fourth-relay-slows-fleet", "one more relay has raised")
	play(t, "fourth-relay-slows-fleet", maxPlays)
}

func TestShieldRisesBeforeTickets(t *testing.T) {
	knownbug.Expect(t, "shield-rises-before-tickets", "requests waited for over 110 ms")
	play(t, "shield-rises-before-tickets", maxPlays)
}

func TestDeadSessionsInflateFleet(t *testing.T) {
	knownbug.Expect(t, "dead-sessions-inflate-fleet", "FAULT: 300 gateways are counted")
	play(t, "dead-sessions-inflate-fleet", maxPlays)
}

func TestLargeFleetWaitsForDetour(t *testing.T) {
	knownbug.Expect(t, "large-fleet-waits-for-detour", "FAULT: a gateway that reaches")
	play(t, "large-fleet-waits-for-detour", maxPlays)
}

func TestBacklogKeepsSickLeader(t *testing.T) {
	knownbug.Expect(t, "backlog-keeps-sick-leader", "still leads after 45 s")
	play(t, "backlog-keeps-sick-leader", maxPlays)
}

func TestStarvedMembersDrownInOwnMessages(t *testing.T) {
	knownbug.Expect(t, "starved-members-drown-in-own-messages", "FAULT: a timestamp took")
	play(t, "starved-members-drown-in-own-messages", maxPlays)
}

func TestGatewayAuthorityExpiresUnannounced(t *testing.T) {
	knownbug.Expect(t, "gateway-authority-expires-unannounced", "status had not warned of it")
	play(t, "gateway-authority-expires-unannounced", maxPlays)
}

func TestRenewedGatewayCalledExpiring(t *testing.T) {
	knownbug.Expect(t, "renewed-gateway-called-expiring", "that had been renewed")
	play(t, "renewed-gateway-called-expiring", maxPlays)
}

func TestStatusUnderstatesOverload(t *testing.T) {
	knownbug.Expect(t, "status-understates-overload", "status never said more than")
	play(t, "status-understates-overload", maxPlays)
}

func TestStatusNeedsHairpin(t *testing.T) {
	knownbug.Expect(t, "status-needs-hairpin", "status fails at a member")
	play(t, "status-needs-hairpin", maxPlays)
}

func TestQuotaUnseenInContainer(t *testing.T) {
	knownbug.Expect(t, "quota-unseen-in-container", "and status does not say so")
	play(t, "quota-unseen-in-container", maxPlays)
}

func TestScatterNotKeptEven(t *testing.T) {
	knownbug.Expect(t, "scatter-not-kept-even", "were not kept even")
	play(t, "scatter-not-kept-even", maxPlays)
}

func TestRefusedSpreadHasSplit(t *testing.T) {
	knownbug.Expect(t, "refused-spread-has-split", "FAULT: the command exited with")
	play(t, "refused-spread-has-split", maxPlays)
}

func TestRawSpreadLeavesPartsEmpty(t *testing.T) {
	knownbug.Expect(t, "raw-spread-leaves-parts-empty", "keys lie in only")
	play(t, "raw-spread-leaves-parts-empty", maxPlays)
}

func TestBenchRestartRepeatsLookups(t *testing.T) {
	knownbug.Expect(t, "bench-restart-repeats-lookups", "errors are still counted")
	play(t, "bench-restart-repeats-lookups", maxPlays)
}

func TestNewerBackupHidesBypassingGroup(t *testing.T) {
	knownbug.Expect(t, "newer-backup-hides-bypassing-group", "both groups serve")
	play(t, "newer-backup-hides-bypassing-group", maxPlays)
}

func TestUntoldKeepersVouchForOldRoll(t *testing.T) {
	knownbug.Expect(t, "untold-keepers-vouch-for-old-roll", "both groups serve")
	play(t, "untold-keepers-vouch-for-old-roll", maxPlays)
}
