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
	caught("TestAGatewayKeepsItsPlace", "left the queue", "keeper.go",
		"handshakeTime = patience", "_ = patience")
	caught("TestAGatewayKeepsItsPlace", "still awaited", "keeper.go",
		"l.publish(nil, errLate)", "_ = errLate")
	caught("TestARoundTripThatSets", "reports", "pacing.go",
		"least != 0 && p.latest >= least", "least >= 0")
	caught("TestRedialsSlowDown", "attempts", "redial.go", "r.wasted++", "r.wasted = 0")
	caught("TestRedialsStayPrompt", "a dead frontend", "redial.go",
		`failure.Op == "dial"`, "false")
	caught("TestRedialsStayPrompt", "a frozen frontend", "redial.go", "widened-took", "widened")
}

func TestBacklogsThatFeedThemselvesAreCaught(t *testing.T) {
	mutant.Caught(t, clientModule, "TestRequestsSendNoRetries", "each request sent", mutant.Edit{
		File: "client/timestamp.go", Old: "isOverdue && c.waker.sharesLoop()",
		New: "isOverdue && false",
	})
	mutant.Caught(t, clientModule+"/eventloop", "TestAnswersThatQueue", "while answers queued",
		mutant.Edit{File: "client/eventloop/loop.go", Old: "timers = 1", New: "_ = timers"})
}

func TestFaultsInTheUpkeepOfALinkAreCaught(t *testing.T) {
	for _, m := range []struct{ run, file, old, new, says string }{
		{"TestALinkReopens", "ticketed.go", "s.replace()", "", "one that is gone"},
		{"TestALinkReopens", "callersession.go", "s.sendSealed(Frame{Kind: Goodbye})", "",
			"farewell"},
		{"TestALinkLeavesADead", "ticketed.go", "!alsoAside", "true", "another port"},
		{"TestALinkConnectsWhile", "keeper.go", "k.tries >= firstTryConnect\n\t}", "false\n\t}",
			"a connection"},
		{"TestALinkConnectsWhile", "check.go", "connected.End()", "", "end of the connection"},
		{"TestALinkReplaces", "check.go", "> stuckAfter", "> time.Hour", "while datagrams pass"},
		{"TestALinkReplaces", "keeper.go", ">= s.probeWait()", ">= time.Hour", "when it is asked"},
		{"TestALinkRepeats", "check.go", "current.check(nil)\n", "", "a roster"},
		{"TestALinkConnectsForA", "errand.go",
			"retries.again.done != nil || c.prefers", "c.prefers", "0 routes"},
		{"TestALinkAsksAgain", "errand.go", "case retries.areNeedless():", "case false:",
			"0 routes"},
		{"TestALinkDoesNot", "connect.go", "c.link.withdraw(d)", "", "still wanted"},
		{"TestALinkTakesNo", "check.go", "s.checkIns-f.Serial >= uint64(s.unanswered.Load())",
			"false", "with replays"},
		{"TestALinkTakesNo", "ticketed.go", "f.Serial <= s.notices", "false", "with replays"},
		{"TestALinkIsDown", "ticketed.go", "s.ID != f.Session", "false", "cannot see the session"},
		{"TestALinkIsDown", "ticketed.go", "s.endFor(errBounced)", "", "outlived its frontend"},
		{"TestALinkFollows", "keeper.go", "k.dropTicketed(errNoTicketLeft)", "",
			"without a ticket"},
		{"TestALinkDropsThe", "keeper.go", "!c.Certificate().Equal(s.Certificate())", "false",
			"end of the old connection"},
		{"TestALinkServesNo", "keeper.go", "refusal != nil || !isNeeded", "!isNeeded",
			"was refused"},
		{"TestALateOpened", "keeper.go", "isProbeLost || ", "isProbeLost && ", "thrown away"},
		{"TestALinkBacksOff", "keeper.go", "now.Sub(k.tryAt) > longest", "true", "of 0 tries"},
		{"TestALinkOpensEver", "keeper.go", "now.Sub(k.tryAt) > longest", "true", "has opened"},
		{"TestALinkWaitsLonger", "lateness.go", "l.worst = delay", "", "a late answer"},
		{"TestAFrontendThatReturns", "keeper.go", "!needsConnection || !mayHaveReturned",
			"true || mayHaveReturned", "met a handshake"},
		{"TestAServerTakes", "check.go", "s.link.caller.Rebind()", "", "another port"},
		{"TestAServerTakes", "check.go", "!ok || f.Kind != Pong || !s.Session.Open(packet, &f)",
			"ok && f.Kind == Ping", "all UDP is blocked"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "client/fastlane/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, clientModule+"/fastlane", "^"+m.run, m.says, edit)
		})
	}
}

func TestWhatSlowsTheLeavingOfAFlowIsCaught(t *testing.T) {
	mutant.EachCaught(t, "client/gateway", map[string]mutant.Mutant{
		"TestAPacedGatewayDoubts": {
			File: "gateway.go", Old: "waited < g.hedger.patience", New: "false",
			Says: "doubted after",
		},
		"TestARetryGoesToTheSession": {
			File: "sessions.go", Old: "isUp(f) && g.retries > 0", New: "false",
			Says: "the retry has gone",
		},
	})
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
	caught("TestASlowAnswerOfLongAgo", "the lookup took", "time.Since(b.lastAt) > delay", "false")
	mutant.Mutant{
		File: "client/lookup.go", Old: "p.isListedInDoubt && p.leader", New: "false && p.leader",
		Says: "the frozen leader was asked",
	}.CaughtBy(t, clientModule, "TestALeaderThatHasLostALookup")
	mutant.Mutant{
		File: "client/lookup.go", Old: "min(time.Since(began)/4, maxPause)",
		New: "min(time.Since(began)/4, 0)", Says: "has looked for a hedge",
	}.CaughtBy(t, clientModule, "TestALookupThatWaitsLong")
}

func TestGatewaysThatFeedASaturationAreCaught(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, clientModule+"/gateway", run, says,
			mutant.Edit{File: "client/gateway/" + file, Old: old, New: edited})
	}
	caught("TestAPauseOfSaturated", "doubts", "hedge.go",
		"max(h.patience, pacedPatience)", "h.patience")
	caught("TestAStandingQueue", "doubts", "hedge.go", "min(2*roundTrip, maxFleetRetryGap)", "0")
	caught("TestEquallySaturated", "extra messages", "race.go",
		"case c.isAsBusy(f):", "case false:")
	caught("TestASilentSubstitute", "its messages", "gateway.go",
		"g.choice.noteLateSubstitute(now, g.substituted)", "")
	caught("TestASilentSubstitute", "repeats", "gateway.go", "standby == g.substituted", "false")
	caught("TestAFrozenFrontendCosts", "the stall beside a pause", "gateway.go",
		"noteRoundTrip(untilArrival)", "noteRoundTrip(costOf(untilArrival))")
	caught("TestALateReader", "batches", "gateway.go", "now - outcome.Unread", "now")
	caught("TestGatewaysLeaveASlowFrontendAt", "its share", "race.go",
		"c.waits.recent <= interval && ", "")
}
