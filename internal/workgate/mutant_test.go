package workgate_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestMutantsOfTheGateAreCaught(t *testing.T) {
	for name, m := range map[string]struct{ run, file, old, new, says string }{
		"no budget": {"TestTheBudget", "gate.go", "g.tokens -= work.Cost", "", "the shares are"},
		"a late process keeps its budget": {"TestTheBudgetGrows", "budget.go",
			"case lateBy > tooLate:", "case false:", "after a few late samples"},
		"a starting fleet gets the least budget": {"TestALateProcess", "budget.go",
			"[Admissions].cost > 0", "[Admissions].cost < 0", "the budget is 0.5"},
		"no weights": {"TestTheBudget", "queue.go",
			"weights[work.Class])", "weights[0])", "the shares are"},
		"identities multiply a class's share": {"TestTheBudget", "queue.go",
			"work.Cost*flows", "work.Cost*min(flows, 1)", "the shares are"},
		"one identity fills a class": {"TestAFullQueue", "gate.go",
			"own > g.budgetOf(maxOwnBacklog)", "false", "identity 0 has queued"},
		"a full class refuses everyone": {"TestAFullQueue", "gate.go",
			"own > 0 && ", "", "other work has waited"},
		"the turnstile ignores the scheduler": {"TestFewOfThousands", "turnstile.go",
			"runtime.Gosched()", "_ = runtime.Gosched", "callers went ahead"},
		"departed callers are served": {"TestWorkWhoseCaller", "gate.go",
			"if next.job.HasLeft() {", "if false {", "have held one up"},
	} {
		t.Run(name, func(t *testing.T) {
			edit := mutant.Edit{File: "internal/workgate/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/workgate", m.run, m.says, edit)
		})
	}
}

func TestAQueueThatKeepsItsCallersContextsIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/workgate", "TestTheQueueKeepsNothing", "still reachable",
		mutant.Edit{
			File: "internal/workgate/gate.go",
			Old:  "g.Submit(work, caller)",
			New:  "g.Submit(work, struct{ Job; context.Context }{caller, ctx})",
		})
}
