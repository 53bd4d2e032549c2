package rebuild

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachRuleOfTheChoiceIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ test, file, old, replacement string }{
		{"TestAnOldRoute", "attempt.go", "if !hasLatest && !r.Fresh {", "if hasLatest && false {"},
		{"TestALaterReplica", "attempt.go", "dispute; d != nil", "dispute; d != nil && false"},
		{"TestThePlanTakes", "plan.go", "if r.Absorbed != nil {", "if false {"},
		{"TestThePlanTakes", "plan.go", "slices.Contains(leader.Followers, r.Node)", "false"},
	} {
		t.Run(m.test, func(t *testing.T) {
			t.Parallel()
			const dir = "internal/placement/rebuild"
			edit := mutant.Edit{File: dir + "/" + m.file, Old: m.old, New: m.replacement}
			mutant.Caught(t, "./"+dir, m.test, edit)
		})
	}
}
