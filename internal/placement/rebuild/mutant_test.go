package rebuild

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachRuleOfTheChoiceIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ test, file, old, replacement, says string }{
		{"TestAnOldRoute", "attempt.go", "if !hasLatest && !r.Fresh {", "if hasLatest && false {",
			"may have left long ago"},
		{"TestALaterReplica", "attempt.go", "dispute; d != nil", "dispute; d != nil && false",
			"it may be a thief: got"},
		{"TestThePlanTakes", "plan.go", "if r.Absorbed != nil {", "if false {",
			"a merge.*: the plan is"},
		{"TestThePlanTakes", "plan.go", "slices.Contains(leader.Followers, r.Node)", "false",
			"behind a split: the plan is"},
		{"TestARebuildNeedsTheOperators", "switchedoff.go", "len(missing) > 0", "len(missing) < 0",
			"rebuilt: true"},
		{"TestARebuildNeedsTheOperators", "../../seats/seats.go", "unaware++", "_ = unaware",
			"rebuilt: true"},
		{"TestTheNotariesAreJudgedAgain", "attempt.go",
			"until it was given up.\n\tif err := a.checkSwitchedOff(); err != nil {",
			"\n\tif false {", "that the node had left"},
		{"TestARebuildNeedsTheOperatorsWordIfARestore", "switchedoff.go",
			"slices.Contains(keepers, n.ID)", "len(keepers) < 0", "rebuilt: true"},
		{"TestANodeWithoutNotaries", "switchedoff.go",
			"== 0 && hasTotalLoss", "== 0 && hasTotalLoss && false", "true, rebuilt: true"},
	} {
		t.Run(m.test, func(t *testing.T) {
			t.Parallel()
			const dir = "internal/placement/rebuild"
			edit := mutant.Edit{File: path.Join(dir, m.file), Old: m.old, New: m.replacement}
			mutant.Caught(t, "./"+dir, m.test, m.says, edit)
		})
	}
}
