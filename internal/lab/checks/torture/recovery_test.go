package torture

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// With keepers, `recover` asks for nobody's disk. This seed loses two members of three, and brings
// both back on the disks that they had.
const oldDisksFlags = "--seed 3 --relays 1 --stores 0 --keepers 3 --once --duration 10m " +
	"--longest 0s --faults recover"

//suite:quiet
func TestMembersThatMissedARecoveryReturnOnTheirDisks(t *testing.T) {
	t.Parallel()
	report := runCommand(t, labtest.Binary(t), oldDisksFlags)
	if report.Violations > 0 || report.Operations == 0 || report.Reached[returnOnOldDisk] != 2 {
		t.Fatalf("rerun with: meridian-lab torture %s", oldDisksFlags)
	}
}

//suite:quiet
func TestTimestampsOutlastFaultsOfKeepers(t *testing.T) {
	t.Parallel()
	const flags = "--seed 1 --relays 1 --stores 0 --keepers 3 --once --duration 10m " +
		"--longest 0s --faults keeper-disk,kill,partition,full-disk,blackout"
	report := runCommand(t, labtest.Binary(t), flags)
	if report.Violations > 0 || report.Operations == 0 || report.ByFault["keeper-disk"] != 1 {
		t.Fatalf("rerun with: meridian-lab torture %s", flags)
	}
}

// A member that was emptied has no generation to leave, so only an old disk shows this mutant. It
// is caught when recoveryTimeout has passed.
func TestTortureCatchesAMemberThatStaysInItsOldGeneration(t *testing.T) {
	t.Parallel()
	binary := mutant.Binary(t, mutant.Edit{
		File: "internal/consensus/leadership/peer.go",
		Old:  "n.leaveGeneration(m.Cluster, m.Generation)",
		New:  "",
	})
	report := runCommand(t, binary, oldDisksFlags)
	expectViolation(t, report, "liveness", "has not joined the new generation")
}
