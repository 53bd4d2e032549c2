package clienttest

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

const clientModule = "github.com/ledgerline/meridian/client"

func TestRedialsThatFeedAStormAreCaught(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, clientModule+"/fastlane", run, says,
			mutant.Edit{File: "client/fastlane/" + file, Old: old, New: edited})
	}
	caught("TestAGatewayKeepsItsPlace", "left the queue", "link.go",
		"handshakeTime = patience", "handshakeTime = lateAfter")
	caught("TestAGatewayKeepsItsPlace", "still awaited", "link.go",
		"l.reportDown(errLate)", "_ = errLate")
	caught("TestRedialsSlowDown", "attempts", "redial.go", "r.wasted++", "r.wasted = 0")
	caught("TestRedialsStayPrompt", "a dead frontend", "redial.go",
		`failure.Op == "dial"`, "false")
	caught("TestRedialsStayPrompt", "a frozen frontend", "redial.go", "widened-took", "widened")
}

func TestFaultsInTheBudgetOfHedgesAreCaught(t *testing.T) {
	caught := func(run, says, old, edited string) {
		mutant.Caught(t, clientModule, run, says,
			mutant.Edit{File: "client/hedgebudget.go", Old: old, New: edited})
	}
	caught("TestColdRouters", "too much", "cost = hedgeCost", "cost = 0")
	caught("TestTheBudgetLets", "of 1 lookups took", "b.spent = min(b.spent, 0)", "")
	caught("TestTheBudgetLets", "of 12 lookups took", "b.quickAt = time.Now()", "")
	caught("TestALookupWithoutTokens", "the lookup took",
		"time.Since(h.sentAt) >= h.unpaidDelay", "false")
}
