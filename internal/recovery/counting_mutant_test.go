package recovery

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachGuardAgainstOvercountingIsMissedWhenTakenOut(t *testing.T) {
	const here = "internal/recovery"
	for _, m := range []struct{ dir, test, file, old, new, says string }{
		{here, "TestAMemberCountsOnce", "plan.go", "counted[self] = true", "", "member is counted"},
		{here, "TestANodeCountsOnce", "lone.go", "n.Cluster != 0 && n.Node == 0", "true",
			"node is counted"},
		{here, "TestANodeDoesNotBear", "lone.go", "counted[s.keyOf(addr)] = true", "", "believed"},
		{here, "TestHalfOfTheClocks", "offby.go", "max(p.earlierWallMillis,", "max(p.wallMillis,",
			"theirs is ahead"},
		{here, "TestAKeeperThatCannot", "roll.go", `n.WriteFailure != "" &&`, "false &&",
			"full keeper is counted"},
		{"internal/rollkeeper", "TestATrialWriteReaches", "../store/keeperdisk/keeperdisk.go",
			"batch.LogData(nil, nil)", "error(nil)", "nothing was written"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			mutant.Mutant{File: path.Join(m.dir, m.file), Old: m.old, New: m.new, Says: m.says}.
				CaughtBy(t, "./"+m.dir, "^"+m.test)
		})
	}
}
