package scenes

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

func TestBatchReadsKeepNodeHot(t *testing.T) {
	knownbug.Expect(t, "batch-reads-keep-node-hot", "FAULT: ")
	play(t, "batch-reads-keep-node-hot")
}

func TestCrashLoopGoesUnnoticed(t *testing.T) {
	knownbug.Expect(t, "crash-loop-goes-unnoticed", "FAULT: ")
	play(t, "crash-loop-goes-unnoticed")
}

func TestDrainAcceptedWithoutRoom(t *testing.T) {
	knownbug.Expect(t, "drain-accepted-without-room", "FAULT: ")
	play(t, "drain-accepted-without-room")
}

func TestDrainRefusedBesideSilentZone(t *testing.T) {
	knownbug.Expect(t, "drain-refused-beside-silent-zone", "FAULT: ")
	play(t, "drain-refused-beside-silent-zone")
}

func TestDrainStallsBesideLargeZone(t *testing.T) {
	knownbug.Expect(t, "drain-stalls-beside-large-zone", "FAULT: ")
	play(t, "drain-stalls-beside-large-zone")
}

func TestDrainStallsBesideZoneInMaintenance(t *testing.T) {
	knownbug.Expect(t, "drain-stalls-beside-zone-in-maintenance", "FAULT: ")
	play(t, "drain-stalls-beside-zone-in-maintenance")
}

func TestMaintenanceHangsAfterTwoReboots(t *testing.T) {
	knownbug.Expect(t, "maintenance-hangs-after-two-reboots", "FAULT: ")
	play(t, "maintenance-hangs-after-two-reboots")
}

func TestMaintenanceStartsRepairOfRebootedNode(t *testing.T) {
	knownbug.Expect(t, "maintenance-starts-repair-of-rebooted-node", "FAULT: ")
	play(t, "maintenance-starts-repair-of-rebooted-node")
}

func TestQuietGatewayStaysAbroad(t *testing.T) {
	knownbug.Expect(t, "quiet-gateway-stays-abroad", "FAULT: ")
	play(t, "quiet-gateway-stays-abroad")
}

func TestRaisedBudgetIgnored(t *testing.T) {
	knownbug.Expect(t, "raised-budget-ignored", "FAULT: ")
	play(t, "raised-budget-ignored")
}

func TestStockStartBesideCutRelay(t *testing.T) {
	knownbug.Expect(t, "stock-start-beside-cut-relay", "FAULT: ")
	play(t, "stock-start-beside-cut-relay")
}

func TestZoneWithEmptyNodeIsRepaired(t *testing.T) {
	knownbug.Expect(t, "zone-with-empty-node-is-repaired", "FAULT: ")
	play(t, "zone-with-empty-node-is-repaired")
}
