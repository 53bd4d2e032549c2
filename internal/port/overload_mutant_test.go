package port_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestAPortWithoutOneOfItsBudgetsIsCaught(t *testing.T) {
	caught := func(disturbance, says, file, old, edited string) {
		mutant.Caught(t, "./internal/port", "TestAPortOutlastsOverload/"+disturbance, says,
			mutant.Edit{File: "internal/port/" + file, Old: old, New: edited})
	}
	caught("burst", "was not told", "rights.go", "ctx, refuseIfBusy(ctx)", "ctx, nil")
	caught("values", "a large value was cut off", "large.go",
		"paced(method.Handler)", "method.Handler")
	caught("pages", "a slow reader was cut off", "budget.go",
		" && !c.table.budget.isNearlySpent(answers)", "")
	caught("unread", "over its budget", "memory.go",
		"heldByIdentity > 0 && c.table.budget.isOverspent(k)", "false")
	caught("callers", "no descriptors", "descriptors.go",
		"table.(*connTable).shrink()", "_ = table")
}

func TestAPortThatSparesFrozenCallersIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/port", "TestFrozenCallersKeepNobody", "was held up",
		mutant.Edit{File: "internal/port/stalled.go", Old: "s.closeStalled(waiting)", New: ""})
}
