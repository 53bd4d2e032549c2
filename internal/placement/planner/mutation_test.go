package planner_test

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// Each safeguard is edited out, and the simulator must then find the very harm that it is there to
// prevent.
func TestRemovedSafeguardsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name, file, old, new string
		test, harm           string
	}{
		{"freshness gate", "safety.go", "return r.Fresh && r.Leader != 0", "return r.Leader != 0",
			"TestScenarios/failover-flood", "stale commands"},
		{"digest of health", "../../../nodekit/model/digest.go",
			"b = append(b, replica.Condition())",
			"b = append(b, 0)",
			"TestDigestsFindEveryChange", "false confirmations"},
		{"digest of sizes", "../../../nodekit/model/digest.go",
			"b = binary.AppendUvarint(b, RoundedSize(r.Bytes))", "",
			"TestDigestsFindEveryChange", "false confirmations"},
		{"comparison of digests", "../rangemap/confirm.go", "b.sum != sum || !trusted",
			"sum == 1 || !trusted",
			"TestDigestsFindEveryChange", "stale commands"},
		{"another sender", "cutlink.go", "if p.shouldTryOtherSender(r, t) {", "if false {",
			"TestALinkThatStopsOnlyCopies", "still has its replica"},
		{"memory of a blocked link", "slowcopy.go", "now+pinFor)", "now)",
			"TestOnlyTheFirstCopiesWait", "not repaired"},
		{"a sender in a barred zone", "cutlink.go", "standing == fitButBarred", "false",
			"TestABarredZoneSends", "not repaired"},
		{"a target's own fault", "cutlink.go", "t.keepsSenderUntil = p.now + pinFor", "",
			"TestATargetThatTakesNoCopy", "the lead moved"},
		{"majority check", "safety.go", "return healthy > voters/2", "return true",
			"TestNoMajorityIsLeftAlone", "unsafe steps"},
		{"inherited copies", "takeover.go", "p.now-p.ranges.TermStart() < grantLapsesWithin",
			"false",
			"TestBudgetsHoldJustAfterAFailover", "budget breaches"},
		{"size of an inherited copy", "takeover.go", "a.assume(Budget{c.BytesPerS, c.Bytes})",
			"a.assume(Budget{c.BytesPerS, 1})",
			"TestCopyThatCannotBeAdoptedIsCharged", "budget breaches"},
		{"size of an adopted copy", "takeover.go", "p.node(c.To), Budget{c.BytesPerS, c.Bytes})",
			"p.node(c.To), Budget{c.BytesPerS, 1})",
			"TestLargeCopyIsChargedInFullAfterAFailover", "budget breaches"},
		{"copies of a silent sender", "takeover.go", "p.isUnlisted(n) && !hasNoLearner",
			"false && hasNoLearner",
			"TestLargeCopyIsChargedInFullAfterAFailover", "budget breaches"},
		{"largest range", "budget.go", "max(a.limit.BytesInFlight, rangeBytes)",
			"a.limit.BytesInFlight",
			"TestLargeCopyIsChargedInFullAfterAFailover", "budget breaches"},
		{"rate of an adopted copy", "planner.go", "p.topUpRates()", "",
			"TestFailoversDoNotStarveThrottledCopies", "crowd the budget"},
		{"throttling of an adopted copy", "throttle.go", "m.Reason.Cause == Adopted", "false",
			"TestFailoversDoNotStarveCopiesThatHaveNoRoomToGrow", "starved"},
		{"split before a new reservation", "advance.go", "m.reservation != nil && p.tooLarge(r)",
			"false",
			"TestRangeThatOutgrowsItsMoveIsSplitBeforeItIsCopied", "over split_bytes"},
		{"reservation of an abandoned copy", "move.go", "p.mayStillCopy(t.id, m.reservation)",
			"false",
			"TestAbandonedCopyKeepsItsBudgetUntilItsGrantLapses", "budget breaches"},
		{"release at last", "grant.go", "p.now < reserved.lapsedBy", "true",
			"TestAbandonedCopyThatNeverEndsDoesNotStopOtherRepairs", "not repaired"},
		{"release without a majority", "grant.go", "p.now < reserved.lapsedBy", "true",
			"TestRangeWithoutAMajorityGivesBackItsBudget", "still waits"},
		{"share of a long copy", "share.go", "p.confineCopies(othersWait)", "",
			"TestAThiefsCopiesLeaveAShareOfEveryBudget", "still short"},
		{"share of a huge copy", "share.go", "return 2", "return 0",
			"TestOneStoreCertificateCannotHoldUpTheRepairOfOtherRanges", "held up"},
		{"a node's own word on its disk", "weight.go", "own+onItsWay)", "1e9+onItsWay)",
			"TestAThiefsCopiesLeaveAShareOfEveryBudget", "still short"},
		{"break for a sender", "budget.go", "source.dominance.isOnBreak", "false",
			"TestAThiefsCopiesLeaveAShareOfEveryBudget", "still short"},
		{"term of a grant", "../../lab/sim/placesim/storage.go", "r.term != step.Term", "false",
			"TestLateGrantIsRefusedByALeaderThatHasReturned", "began"},
		{"lapse of a grant", "../../lab/sim/placesim/storage.go", "w.now >= c.lapsesAt", "false",
			"TestAbandonedCopyThatNeverEndsDoesNotStopOtherRepairs", "budget breaches"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{
				File: path.Join("internal/placement/planner", c.file),
				Old:  c.old,
				New:  c.new,
			}
			mutant.Caught(t, "./internal/lab/sim/placesim", c.test, c.harm, edit)
		})
	}
}

func TestRemovedRulesOfSlicesAreCaught(t *testing.T) {
	for _, c := range []struct{ name, file, old, new, says string }{
		{"one stride wakes all", "task.go", "w.next = new(t.wakeKey())",
			"return false", "not every range has been woken"},
		{"nodes that join in a pause", "pace.go", "if p.hasNewNodes() {", "if false {",
			"nil pointer"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			const dir = "internal/placement/planner"
			edit := mutant.Edit{File: dir + "/" + c.file, Old: c.old, New: c.new}
			mutant.Caught(t, "./"+dir, "TestEveryRangeOfADeadZone", c.says, edit)
		})
	}
}

func TestRemovedRulesOfZonesAreCaught(t *testing.T) {
	for _, c := range []struct{ name, file, old, new, test, harm string }{
		{"wait for a zone", "absence.go", "case n.zone.silent &&", "case false &&",
			"TestASilentZoneIsWaitedFor", "needlessly"},
		{"wait after the return", "repair.go", "if !n.zone.silent {", "if false {",
			"TestAZoneHasTimeToComeBack", "needlessly"},
		{"handoff of that wait", "handoff.go", "p.inheritZones(h.SinceZoneSilent, madeAt)", "",
			"TestAZoneHasTimeToComeBack", "needlessly"},
		{"unheard is not silent", "absence.go",
			"z.silent && t.isSilentZone(z, isLongMissing, repairWait)",
			"_ = isLongMissing; z.silent",
			"TestFailoversDoNotPassForTheSilenceOfZones", "not repaired"},
		{"ranges at risk", "zone.go", "len(slowSince) <= c.spare()", "true",
			"TestBesideASilentZoneOnlyRangesAtRisk", "were at risk"},
		{"lasting slowness", "zone.go", "min(p.now-since, away)", "max(p.now-since, away)",
			"TestBesideASilentZoneOnlyRangesAtRisk", "needlessly"},
		{"the zone keeps its place", "leaver.go", "|| keepsPlace {", "|| (keepsPlace && false) {",
			"TestBesideASilentZoneNodesAreDrained", "lost its share"},
		{"maintenance keeps its place", "leaver.go", "keepsPlace := p.isExcused(r, voter) ||",
			"keepsPlace := false ||", "TestADrainGoesOnBesideMaintenance", "against maintenance"},
		{"apart from an absent replica", "target.go", "v.staying = v.others", "",
			"TestADrainKeepsApartFromAReplica", "a second replica in the rack"},
		{"a zone that has just gone", "leaver.go", "n.overdue && p.wentWithZone(n)",
			"n.overdue && false", "TestADrainJustAfterAZoneIsLost", "the zone lost"},
		{"heat in an outage", "zone.go", "t == nil || !t.need.hold.Cause.keepsPlace()", "true",
			"TestBesideASilentZoneHotNodesAreCooled", "busiest node"},
		{"counts in the penalty", "zonecounts.go",
			"penalty -= pairPenalty[0] * n.countInZone(others)", "",
			"TestZonesGetTheirCounts", "not placed"},
		{"several values", "rules.go", "r.RequireAny.Admit(n.Labels)", "true",
			"TestARuleAllowsSeveralValues", "not placed"},
		{"leaders in an outage", "need.go", `if lead.Kind != "" {`,
			`if lead.Kind != "" && c.live == c.voters {`,
			"TestLeadersFollowTheOrder", "not placed"},
		{"settling", "leading.go", "case p.untilSettled(next) > 0:", "case false:",
			"TestLeadersFollowTheOrder", "too soon"},
		{"a new rule in an outage", "check.go", "old.LeaderZones = r.LeaderZones", "",
			"TestLeadersCanBeChangedDuringAnOutage", "ignored"},
		{"a slow node before a barred zone", "leading.go", "return sickButListed",
			"return unfitToLead", "TestABarredZoneLeads", "barred zone has"},
		{"pace of leaders", "leading.go", "n.pacedTransfers < maxPacedTransfers", "true",
			"TestLeadersGoToABetterZoneAtABoundedPace", "pace is wrong"},
		{"heat within a zone", "weight.go", "if byZone {", "if byZone && false {",
			"TestTheLeadingZoneSharesItsHeat", "hot node stays"},
		{"breaches behind another task", "queue.go", "p.assess(r, t.move)",
			"[]Reason{t.need.Reason}",
			"TestProgressShowsEveryRangeThatBreaksItsRule", "shows nothing"},
		{"the review of a new rule", "compliance.go", "n.mayBreakRules = true", "_ = n",
			"TestProgressShowsEveryRangeThatBreaksItsRule", "shows nothing"},
		{"a review across a failover", "handoff.go", "p.nodes.reviewUnderNewRules()", "",
			"TestASuccessorFinishesTheReviewOfANewRule", "shows nothing"},
		{"a review without a handoff", "explain.go", " || p.awaitsScan()", "",
			"TestASuccessorWithoutAHandoffClaimsNothing", "shows nothing"},
		{"a node that does not answer", "health.go", "case h.isUnanswering:", "case false:",
			"TestANodeThatDoesNotAnswerGetsNoCopies", "should have been still"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{
				File: path.Join("internal/placement/planner", c.file), Old: c.old, New: c.new,
			}
			mutant.Caught(t, "./internal/lab/sim/placesim", c.test, c.harm, edit)
		})
	}
}

// These also show that each of the simulator's judgements of orders can fail.
func TestRemovedRespectForOrdersIsCaught(t *testing.T) {
	for _, c := range []struct{ name, file, old, new, test, harm string }{
		{"a hard spread", "leaver.go", "narrow(func(n *node) bool { return !p.spreadNeeds(r, n) })",
			"", "TestRandomOrders/281", "against a spread"},
		{"a pause", "queue.go", "!p.policy.Paused || t.request != nil", "true",
			"TestRandomOrders/400", "against a pause"},
		{"maintenance", "leaver.go", "keepsPlace := p.isExcused(r, voter)", "keepsPlace := false",
			"TestAMoveDropsItsOwnLeaver", "against maintenance"},
		{"a request", "leaver.go", " || p.namedLeaver(r) == m.From", "",
			"TestACopyStandsInForARepair", "against a request"},
		{"counts", "held.go", " breaches: p.breaches,", "", "TestRandomOrders/400", "miscounted"},
		{"whole ranges", "drain.go", "shortfallOfWhole(after, free, largestBytes)", "int64(0)",
			"TestADrainIsAcceptedOnlyIfWhole", "no refusal"},
		{"many small copies", "slowcopy.go", "n.copySpeed.earned+3", "0",
			"TestSmallRangesAreRepairedNearly", "took too long"},
		{"a window for copies", "slowcopy.go", "largeCopies+n.copySpeed.earned", "copySlots",
			"TestSlowHardwareIsNotGivenMany", "each other's way"},
		{"hot spans of a predecessor", "handoff.go", "p.hotSpans.inherit(h.HotSpans, madeAt)", "",
			"TestAHotKeyIsLeftAloneThroughFailovers", "should have been still"},
		{"no merge in a deal", "deal.go", "func(each *dealing) bool { return each.has(r) }",
			"func(*dealing) bool { return false }",
			"TestPartsAreMergedOnlyOnceTheirTimeIsUp", "was merged"},
		{"no dealing in a pause", "dealing.go", "!d.policy.Paused", "true",
			"TestASpanIsNotDealtWhilePlanningIsPaused", "should have been still"},
		{"a drain", "assess.go", "case n.State == rangemap.Draining:", "case false:",
			"TestRandomOrders/581", "not drained"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{
				File: path.Join("internal/placement/planner", c.file), Old: c.old, New: c.new,
			}
			mutant.Caught(t, "./internal/lab/sim/placesim", c.test, c.harm, edit)
		})
	}
}

// The counts are looked at when a target is chosen, and again while its copy runs.
func TestRemovedZoneCountsOfADrainAreCaught(t *testing.T) {
	const dir = "internal/placement/planner/"
	mutant.Caught(t, "./internal/lab/sim/placesim", "TestADrainDoesNotExceed", "not placed",
		mutant.Edit{
			File: dir + "target.go", Old: "v.keepsCounts && n.zone != v.from.zone", New: "false",
		},
		mutant.Edit{File: dir + "supervise.go", Old: "p.wouldBreakZoneCounts(r, m)", New: "false"})
}
