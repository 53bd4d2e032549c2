package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachSafeguardIsMissedWhenRemoved(t *testing.T) {
	t.Parallel()
	for test, edit := range map[string]mutant.Edit{
		"TestWriteOvertakenByASplitIsNotApplied": {File: "apply.go", Old: "n.checkVersion(r, p.Version); err != nil", New: "error(nil); err != nil"},
		"TestFenceOutlastsARestart":              {File: "step.go", Old: "case s.fence.Before(n.fence):", New: "case false:"},
		"TestStepMustLeaveAHealthyMajority":      {File: "step.go", Old: "return after.Majority(healthy)", New: "return true"},
		"TestDeposedLeaderServesNoRead":          {File: "read.go", Old: " && r.Majority(q.counts)", New: ""},
		"TestLargeCopyReplacesLeftovers":         {File: "install.go", Old: "n.disk.deleteData(m.Shape)", New: ""},
		"TestOldDiskIsExposedByTheMark":          {File: "doubt.go", Old: "if ok && marked > n.disk.writes", New: "if false"},
		"TestOldDiskAfterARebootWaits":           {File: "doubt.go", Old: "return n.doubted && ", New: "return false && "},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			edit.File = "internal/store/" + edit.File
			mutant.Caught(t, "./internal/store", "^"+test, edit)
		})
	}
}
