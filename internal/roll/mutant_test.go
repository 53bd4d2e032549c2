package roll_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

const (
	inRoll      = "./internal/roll"
	inSim       = "./internal/lab/sim/groupsim"
	inRecovery  = "./internal/recovery"
	inKeeper    = "./internal/rollkeeper"
	inPlacement = "./internal/placement"

	rollGo        = "internal/roll/roll.go"
	excuseGo      = "internal/roll/excuse.go"
	publisherGo   = "internal/roll/publisher.go"
	horizonGo     = "internal/consensus/leadership/horizon.go"
	deadlineGo    = "internal/consensus/leadership/deadline.go"
	floorGo       = "internal/consensus/leadership/floor.go"
	canvassGo     = "internal/consensus/leadership/canvass.go"
	planGo        = "internal/recovery/plan.go"
	loneClockGo   = "internal/consensus/leadership/loneclock.go"
	surveyGo      = "internal/recovery/roll.go"
	switchedOffGo = "internal/recovery/switchedoff.go"
	unattendedGo  = "internal/recovery/unattended.go"
	offByGo       = "internal/recovery/offby.go"
	callerGo      = "internal/recovery/caller.go"
	proofGo       = "internal/roll/proof.go"
	unprovenGo    = "internal/consensus/leadership/unproven.go"
)

// missingRule replaces old with new in a file. A test of pkg that matches by must then fail, with
// words that match says.
type missingRule struct{ name, pkg, by, says, file, old, new string }

func mustCatchEach(t *testing.T, mutants []missingRule) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			mutant.Caught(t, m.pkg, m.by, m.says, mutant.Edit{File: m.file, Old: m.old, New: m.new})
		})
	}
}

func TestEachMissingRuleOfTheRollIsCaught(t *testing.T) {
	mustCatchEach(t, []missingRule{
		{"a bare half answers a recovery", inRoll, "TestARecoveryHearsEnough", "recovery hears",
			rollGo, "len(unnamed) > mayBeSilent(list)", "len(unnamed) >= half(list)"},
		{"any survivor will do", inRoll, "TestARecoveryHearsEnough", "survive a rebuild",
			excuseGo, "len(left) <= mayBeSilent(list)", "len(left) == 0"},
		{"any keeper that is gone is excused", inRoll, "TestKeepersThatMayRun", "by any recovery",
			excuseGo, "if r.CanLose(mayRun) {", "if true {"},
		{"a member may miss the excuse", inRoll, "TestKeepersThatMayRun", "by that of a majority",
			excuseGo, "p.isOnEveryMember(p.publishedBy)", "true"},
		{"the last keepers may be silent", inRoll, "TestARecoveryWaitsForTheFew", "the verdict",
			rollGo, " || len(unnamed) >= r.needed(list)", ""},
		{"a named keeper stops the old group", inRecovery, "TestANamedKeeperDoesNot", "not asked",
			switchedOffGo, "c.missesNoRoll() &&", "c.IsConclusive &&"},
		{"a named keeper hides no hold", inRecovery, "TestANamedKeeperMayHide", "deletions go on",
			"internal/recovery/deletions.go", "c.missesNoRoll()", "c.IsConclusive"},
		{"a named keeper hides no time", inRecovery, "TestANamedKeeperMayHide", "below a write",
			surveyGo, " && c.missesNoRoll() }", " }"},
		{"the new keepers settle a change", inRoll, "TestBothLists", "one list settles",
			rollGo, "uint64) bool {\n\tfor _, list := range [][]uint64{r.Former, r.Keepers} {\n" +
				"\t\tcounted := r.counted(list)\n\t\tif len",
			"uint64) bool {\nfor _, list := range [][]uint64{r.Keepers} {\n" +
				"counted := r.counted(list)\nif len"},
		{"a new generation chooses its keepers", inRoll, "TestANewGeneration", "alone have moved",
			publisherGo, "if !ledger.IsInherited {", "if true {"},
		{"a certificate fills the seats", inRoll, "TestAStolenCertificate", "the thief has",
			"internal/roll/keepers.go", "byHolder[best.Holder] == limit", "limit < 0"},
		{"a keeper forgets its promise", inKeeper, "TestAKeeperStores", "after a promise",
			rollGo, "r.Version.Fence.Generation >= h.Promised", "true"},
		{"a log may lose an exclusion", inRoll, "TestKeepersRefuseARoll", "the roll was renewed",
			"internal/roll/putback.go", "r.Exclusions.Index < h.Exclusions.Index", "false"},
		{"an old log catches up", inRoll, "TestKeepersRefuseARoll", "the roll was renewed",
			"internal/roll/putback.go", "if l.IsSettled {", "if true {"},
		{"a keeper does not sync", inKeeper, "TestAKeeperStores", "with the records",
			"internal/store/keeperdisk/keeperdisk.go", "pebble.Sync", "pebble.NoSync"},
		{"anyone may sign", inRecovery, "TestAStorageNodeCannotForge", "its own certificate",
			"internal/pdext/keeper.go", "!signer.Is(trust.Member)", "false"},
		{"a revoked member may sign", inRecovery, "TestAStorageNodeCannotForge", "a revoked member",
			surveyGo, "!s.revoked.covers(signerOf(kept.Signed))", "true"},
		{"any records will do", inRecovery, "TestAStorageNodeCannotForge", "other records",
			surveyGo, "r.Digest == roll.DigestOf(kept.Records)", "true"},
		{"anyone may answer for a keeper", inRecovery, "TestAStorageNodeCannotForge", "the place",
			surveyGo, "if isImpostor ||", "if (isImpostor && false) ||"},
		{"promises are not awaited", inRecovery, "TestARestoreWaitsForEvery", "a promise of 0",
			surveyGo, "kept.Promised < s.promised", "false"},
		{"planted writes count", inRecovery, "TestAPlantedWrite", "claims a write",
			surveyGo, "withoutWrites.Timestamp = 0", ""},
		{"a guessed floor bounds time", inRecovery, "TestARollThatBegan", "below a true write",
			surveyGo, "&& !c.newest.FloorWasGuessed", ""},
		{"the floor ignores the horizon", inRecovery, "TestARestoreTakesIts", "just above",
			surveyGo, "return c.newest.HorizonMillis + 1 -", "return 0 *"},
		{"a guessed floor is used at once", inSim, "TestASecondRecoveryStarts", "P1",
			planGo, "if !call.missesNoRoll() {", "if false {"},
		{"any roll spares the wait", inSim, "TestARecoveryByTheClocks", `P\d`,
			planGo, "if !call.missesNoRoll() {", "if !call.hasRoll() {"},
		{"a guessed floor has no window", inSim, "TestARecoveryByTheRollLeaves", "P1",
			planGo, "oracle.CeilingAbove(0, clockMillis).Millis()",
			"clockMillis + map[bool]int64{true: oracle.WindowMillis}[call.IsConclusive]"},
		{"a guessed generation has no margin", inSim, "TestARecoveryByTheClocks", "P2",
			planGo, "e.generation, clockMillis, s.Nonce", "e.generation, wallMillis, s.Nonce"},
		{"a lone clock is believed at a start", inSim, "TestAnOnlyVoterTakesTheTime", "true time",
			loneClockGo, "agreedMillis), nil, 1)", "agreedMillis), walls, 1)"},
		{"a lone clock is believed later", inSim, "TestAnOnlyVoterNeverComes", "true time",
			loneClockGo, "n.Now, n.holdLoneClockBack(walls),", "n.Now, walls,"},
		{"doubted time has not passed", inSim, "TestAnOnlyVoterTakesTheTime", "true time",
			loneClockGo, "n.clock.Doubt(n.Now, walls[0])", "0"},
		{"a lone clock regroups", inSim, "TestOneWrongDateOfTwo/restore", "true time",
			loneClockGo, " || len(n.state.Participants) == 1", ""},
		{"the later of two clocks counts", inSim, "TestOneWrongDateOfTwo/recover", "true time",
			planGo, "agreed = reachedMillis(walls)", ""},
		{"a plan's wait takes no time", inSim, "TestARecoveredClockCounts", "true time",
			planGo, " + p.Wait.Milliseconds()", ""},
		{"a pause in that wait takes none", inSim, "TestARecoveredClockCounts", "true time",
			"internal/consensus/leadership/generation.go", "n.contacts.paused - r.pausedBefore",
			"0 * n.contacts.paused"},
		{"a generation begins far ahead", inSim, "TestARecoveryByTheRollLeaves", "P1",
			planGo, ", e.ceiling.Millis()+1)", ", wallMillis+marginMillis)"},
		{"a roll has no deadline", inSim, "TestAReplacedMajorityCounts", `P\d`,
			deadlineGo, "min(n.rollDeadline, reserveAt)", "reserveAt"},
		{"a restart renews the deadline", inSim, "TestAReplacedMajorityStaysSilent", `P\d`,
			"internal/consensus/leadership/node.go", "n.detector = newDetector(t.Now)",
			"n.detector = newDetector(t.Now); n.rollDeadline = t.Now + RollValidity"},
		{"no deadline is inherited", inSim, "TestAFailoverWaitsForNo", "no answer",
			deadlineGo, "m.RollLeft > 0", "false"},
		{"routes outlast the deadline", inSim, "TestRecoverBesideAMajority", "is confirmed",
			"internal/consensus/quorum/serving.go", "now >= s.ReplaceableAt", "false"},
		{"members that were all off give routes", inSim, "TestMembersThatWereAllOff", "give routes",
			deadlineGo, " && !n.state.isUnproven()", ""},
		{"a call outlasts the roll", inPlacement, "TestOnlyStorageNodesGetRoutes", "a call",
			"internal/placement/routes.go", "rr.quorum.confirmGeneration(ctx)", "nil"},
		{"a frame outlasts the roll", inPlacement, "TestOnlyStorageNodesGetRoutes", "a frame",
			"internal/placement/lookups.go", "rr.quorum.confirmGeneration(rr.ctx) != nil", "false"},
		{"IDs outrun the time", "./internal/consensus/member", "TestNoLoadTakesIDs", "have gained",
			floorGo, "time.Duration(ahead) *", "time.Duration(0*ahead) *"},
		{"IDs that are ahead stand still", inSim, "TestIDsThatAreAhead", "given again",
			floorGo, "n.state.CreptID(millis)", "0"},
		{"a recovery does not wait", inSim, "TestRecoverBesideAMajority", `P\d`,
			surveyGo, "if !c.hasRoll() {\n\t\treturn 0", "if true {\nreturn 0"},
		{"whoever answers has stopped", inSim, "TestARecoveryOutwaitsAnOnly", `P\d`,
			switchedOffGo, "c.IsConclusive || len(members) < 3", "len(members) < 3"},
		{"silent members are taken for dead", inSim, "TestRecoverRefusesWhile", "does not ask",
			switchedOffGo, "len(unnamed) > 0 && !stopsByItself", "!stopsByItself && false"},
		{"the horizon never runs out", inSim, "TestRecoverBesideAMajority", `P\d`,
			"internal/consensus/quorum/serving.go", "now < s.TimestampsEnd", "true"},
		{"a majority uses the reserve", inSim, "TestRecoverBesideAMajority", `P\d`,
			horizonGo, "heardAfter = min(heardAfter, p.confirmed)", ""},
		{"an only voter uses the reserve", inSim, "TestAnOnlyVoterHasNo", "a frontend answers",
			horizonGo, "len(voters) < leastForReserve", "len(voters) == 0"},
		{"a copy ends the reserve", inSim, "TestACopyOfOneMember", `P\d`,
			switchedOffGo, "s.silentAreFew(state, c)", "true"},
		{"any verified disk ends the reserve", inSim, "TestAMachineThatAMemberHasLeft", `P\d`,
			switchedOffGo, "s.silentAreFew(state, c)", "true"},
		{"the reserve goes by an unsettled roll", inSim, "TestASubstituteFor", `P\d`,
			"internal/roll/ledger.go", "horizon.Voters = nil",
			"horizon.Voters = horizonOf(next).Voters"},
		{"a roll that nobody kept binds", inSim, "TestARollThatNoKeeper", "has recovered beside",
			surveyGo, "c.IsConclusive && isAnyKept", "c.IsConclusive"},
		{"any old log ends the reserve", inSim, "TestTheReserveOutlastsSeconds", "no answer",
			canvassGo, "case isUnanimous:", "case isUnanimous && false:"},
		{"no old log ends the reserve", inSim, "TestARollbackIntoTheReserve", `P\d`,
			canvassGo, "len(voters) == len(n.peers.otherVoters())", "true"},
		{"one zone has most keepers", inSim, "TestTimestampsOutlastTheLargest", "no answer",
			"internal/roll/keepers.go", "outlastingAnyPlace(chosen, needs)", "chosen"},
		{"a thief's labels drop keepers", inRoll, "TestAThiefsLabels", "the thief has",
			"internal/roll/keepers.go", "!oneHolderHasHalf(fewer) ||", "true ||"},
		{"there is no reserve", inSim, "TestAWholeGroupServesFrom", "no answer",
			horizonGo, "return min(clockMillis, h.Millis-ReserveMillis-oracle.WindowMillis)",
			"return clockMillis + 0*oracle.WindowMillis"},
		{"an old log recovers by itself", inSim, "TestAMajorityRecoversBy", "with an old disk",
			unattendedGo, "if isBehind ||", "if (isBehind && false) ||"},
		{"IDs pass the horizon", inPlacement, "TestWhatARecoveryMustNot", "an ID does not wait",
			"internal/placement/ids.go", "first+n-1 > l.settler.HorizonID()", "false"},
		{"a rebuild does not wait", inPlacement, "TestWhatARecoveryMustNot", "a rebuild does not",
			"internal/placement/givenup.go", "return l.AwaitRoll(ctx)", "return nil"},
		{"a change does not wait", inPlacement, "TestWhatARecoveryMustNot", "a setting does not",
			"internal/placement/saved.go", "AfterCommit(l.AwaitDurable(ctx))", "nil"},
		{"a removal needs only the members", inPlacement, "TestWhateverWasTold", "a restore",
			"internal/placement/saved.go", "(l.AwaitRoll(ctx))", "(l.AwaitDurable(ctx))"},
		{"a missed roll is not read", inRoll, "TestALeaderTakesTheRevocations", "is lost",
			publisherGo, "p.mustShow(c, contents)", "false"},
		{"the roll has no maintenance", inPlacement, "TestARestoreKeepsJust", "of maintenance left",
			"internal/placement/roll.go", "later.MaintenanceTimes != nil", "false"},
		{"a node from the roll is TiKV", inPlacement, "TestANodeThatOnlyThe", "collection stops",
			"internal/placement/registry/abilities.go", "return r.Abilities().Has(ability)",
			"return r.Abilities().Has(ability) &&\n" +
				"(r.Incarnations.Incarnation.Run != 0 || ability&impliedByIncarnation == 0)"},
		{"readers do not wait", inPlacement, "TestWhateverWasTold", "a recovery",
			"internal/placement/leader.go", "if isShown {", "if isShown && false {"},
		{"a new leader shows what it inherits", inPlacement, "TestWhateverWasTold", "a recovery",
			"internal/placement/leader.go", "l.shownCommits.begun.Store(1)", ""},
		{"a minority recovers by itself", inSim, "TestAMinorityNever", "one member of three",
			unattendedGo, "!members.CanRecoverWith(survives)", "false"},
	})
}

func TestEachQuestionThatARecoveryLeavesOutIsCaught(t *testing.T) {
	mustCatchEach(t, []missingRule{
		{"a site that is off never returns", inSim, "TestASiteThatWasTrulyStopped", `P\d`,
			switchedOffGo, "!c.IsConclusive && len(c.witnesses) > 0", "false"},
		{"half of the keepers may be off", inSim, "TestASiteThatWasTrulyOff/3_of_6", `P\d`,
			switchedOffGo, "len(c.witnesses) > 0", "2*len(c.witnesses) > len(c.newest.Keepers)"},
		{"named keepers mislead nobody", inSim, "TestARestoreBesideOnlyThe", "the hold is lost",
			switchedOffGo, "!c.IsConclusive && len(c.witnesses) > 0", "false"},
		{"members that are off never return", inSim, "TestMembersThatWereTrulyOff", `P\d`,
			switchedOffGo, "if !c.missesNoRoll() ||", "if false ||"},
		{"most keepers bind the old members", inRecovery, "TestWithoutTheLatestRoll", "not asked",
			switchedOffGo, "if !c.missesNoRoll() ||", "if !c.IsConclusive ||"},
		{"one witness is not heeded", inRecovery, "TestOneWitness", "is not asked",
			switchedOffGo, " || c.isDisputed", ""},
		{"no member has joined since", inRecovery, "TestWithoutTheLatestRoll", "not asked",
			switchedOffGo, "!slices.Contains(s.MembersLost, LaterMembers)", "false"},
		{"no majority is suspended", inSim, "TestASuspendedMajorityMust", `P\d`,
			switchedOffGo, "s.silentAreFew(state, c)", "true"},
		{"no only voter is suspended", inSim, "TestASuspendedOnlyVoter.*/that_show", `P\d`,
			switchedOffGo, "2*len(silent) > len(voters)", "len(silent) < 0"},
		{"old logs show who votes", inSim, "TestASuspendedOnlyVoter.*/from_before", `P\d`,
			switchedOffGo, "state.Generation < c.newest.Version.Fence.Generation", "false"},
		{"learners replace a voter unasked", inSim, "TestLearnersDoNotRecover", `P\d`,
			switchedOffGo, "&& !mayHaveMostVotes", "&& (s.Unattended || !mayHaveMostVotes)"},
		{"every promotion was committed", inRecovery, "TestAPromotionThatMay", "not asked for",
			switchedOffGo, "haveMostOf(s.committedVoters)", "false"},
		{"the clocks tell the time", inRecovery, "TestWithoutARollNoClock", "not asked for",
			offByGo, "	storedMillis, storedIn,",
			"if s.OffByMillis == 0 { return clockMillis, 0 }\nstoredMillis, storedIn,"},
		{"the stated time is ignored", inSim, "TestBesideNamedKeepersSlowClocks", "P1",
			offByGo, "return max(clockMillis, offByMillis), wait", "return clockMillis, 0*wait"},
		{"the stated time has come", inSim, "TestATimeThatHasYetToCome", "ahead",
			offByGo, "offByMillis), wait", "offByMillis), 0 * wait"},
		{"no time is too early", inRecovery, "TestAStatedTimeMustFit", "before a write",
			offByGo, "offByMillis < storedMillis-maxBehindStoredMillis", "false"},
		{"no time is too late", inRecovery, "TestAStatedTimeMustFit", "another time zone",
			offByGo, "aheadMillis > maxAheadMillis", "false"},
		{"the member knows every revocation", inRecovery, "TestARevokedAdmin", "beside the",
			callerGo, "s.revoked[entry] || ", ""},
		{"any plan knows every revocation", inRecovery, "TestOneRefusalAsks", "the member at",
			callerGo, "!p.HasLatestRoll", "false"},
	})
}

func TestEachMissingRuleForResumingIsCaught(t *testing.T) {
	const besideRestart = "TestAMemberThatIsPutBackBeside"
	mustCatchEach(t, []missingRule{
		{"no log is unproven", inSim, "TestARegroupedLog", "goes on without",
			unprovenGo, "if n.horizon.current() == nil {", "if true {"},
		{"decisions are not compared", inSim, "TestARegroupedLog", "goes on without",
			proofGo, "f.newest.Decisions != f.decisions", "false"},
		{"a sound log is overwritten", inSim, "TestOneSoundDisk", "the sound log is lost",
			"internal/consensus/leadership/lostrolls.go", "order < 0", "order < -1"},
		{"half of the keepers will do", inSim, "TestHalfOfTheKeepers", "a frontend answers",
			proofGo, "r.Judge(without(r.Counted(), silent), nil).IsConclusive",
			"r.IsSettledBy(without(r.Counted(), silent))"},
		{"a keeper has only a wall clock", inSim, besideRestart, "P1",
			proofGo, "keptMillis += (", "keptMillis += 0 * ("},
		{"the keepers' time always does", inSim, besideRestart, "P1",
			proofGo, " && !(hasLostRolls && hasLostTime)", ""},
		{"an old log outgrows the roll", inSim, "TestALogThatHasRegrouped", "the recovery ends",
			unattendedGo, "hasLost(state, c.newest)", "false"},
		{"any survivors will do", inSim, "TestMembersThatKnowTheirDisks", "the recovery ends",
			unattendedGo, " && info.Log.MayBeIntact(state.Generation)", ""},
		{"an abandoned roll binds", inRecovery, "TestARollThatALater", "of 2 certificates",
			surveyGo, " && !s.isAbandoned(c.newest, source)", " && true"},
		{"old disks vouch for a roll", inRecovery, "TestKeepersWhoseDisks", "two old disks",
			surveyGo, "if !kept.HasOldDisk {", "if true {"},
		{"a keeper has no marker", inKeeper, "TestAKeeperOnAnOldDisk", "that it forgot",
			"internal/rollkeeper/marker.go", "json.Unmarshal(data, &last)", "data"},
	})
}
