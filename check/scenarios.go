package main

import (
	"fmt"
	"strings"
	"time"
)

// scenario is a cluster and its faults. Every step is played once, and then the steps repeat until
// the run's duration is over. A step begins and ends with a healthy cluster.
type scenario struct {
	name                    string
	memberCount, storeCount int
	tls, churns             bool
	repairWait              time.Duration
	steps                   []func(*lab)
}

const (
	second = time.Second

	// long outlasts every timer that the documents name for a silent process: 10 s until a member
	// is demoted, 15 s for a session, 18 s for a flapping link, and a stock client's 30 s.
	long = 36 * second

	never = time.Hour // As a repair_wait, this outlasts the run.

	// liveControl breaks the promises' assumptions on purpose, so it must have findings.
	liveControl = "control"

	sharedRacks = "racks"
	threeZones  = "power-cut-zone"

	// firstHeavy and the scenarios after it need several cores each, so they wait for the others,
	// unless the flag -first sets the order.
	firstHeavy = "many-ranges"

	twoReleases = "upgrade"
)

// beginsWithPrevious says that it needs the binary of the flag -previous, or else is skipped.
func (s scenario) beginsWithPrevious() bool { return strings.HasPrefix(s.name, twoReleases) }

func steps(all ...func(*lab)) []func(*lab) { return all }

// once makes a step that does nothing when the steps repeat, such as one that starts clients.
func once(step func(*lab)) func(*lab) {
	return func(l *lab) {
		if l.round < len(l.steps) {
			step(l)
		}
	}
}

// finish is the last step of a scenario that cannot be repeated. Its cluster may end unhealthy.
func finish(l *lab) { l.isOver = true }

// The scenarios start in this order, so the longest come first, apart from the heavy ones.
var scenarios = []scenario{
	{"slow-copies", 3, 4, false, false, 5 * second,
		steps(repairFullRange(230, 1, "20mbit"), finish)},
	{"upgrade-secret", 3, 3, true, false, never, steps(outlastSharedSecret, finish)},
	{"sites-leaders", 5, 6, true, false, never,
		steps(useTwoNearZones, loseLeadingZone(frozen), finish)},
	{"sites-cut-off", 5, 6, true, false, never,
		steps(useTwoNearZones, loseLeadingZone(cutOff), finish)},
	{"sites-rules", 3, 6, false, false, never, steps(
		loseZoneAmidRule(twoNearOneFar+"east,west", "2+2+1", 5),
		loseZoneAmidRule("rule set default --zones east=1,west=2,far=2", "1+2+2", 5),
		loseZoneAmidRule("rule set default --yes --zones east=1,west=1,far=1", "1+1+1", 3),
		finish)},
	{"sites-lost", 3, 6, true, false, 3 * second,
		steps(watchPins, loseEachZone, waitForDeadZone, finish)},
	{"routes-majority", 3, 4, true, true, never, steps(once(watchRoutes), isolateRelayWithLeader,
		wakeAlone, loseTwo, stutter, storm, awaitRoutes)},
	{"routes-failovers", 3, 4, true, true, never,
		steps(once(watchRoutes), lookUpThroughFailovers, silenceFeeders, awaitRoutes)},
	{"routes-restore", 3, 4, true, true, 10 * second, steps(once(watchRoutes), once(watchPins),
		recoverAlone, awaitRoutes, restoreTwice, awaitRoutes, recoverAndReturn, awaitRoutes)},
	{"false-routes", 3, 4, true, true, never, steps(lieAboutRoutes, finish)},
	{"gc-lifetime", 3, 4, true, true, 5 * second, steps(once(collectEagerly),
		abandonTransfers(storm), abandonTransfers(stutterStores), abandonTransfers(recoverAlone))},
	{"gc-dead-nodes", 3, 5, false, false, never,
		steps(collectEagerly, stopPayees, abandonTransfers(collectBesideDeadNode), finish)},
	{"gc-holds", 3, 3, false, false, never,
		steps(collectEagerly, holdThroughFailovers, stepAllClocks, finish)},
	{"gc-rebuild", 3, 4, false, false, never,
		steps(collectEagerly, abandonTransfers(rebuildFromCurrent), finish)},
	{"pins-laggard", 3, 7, true, false, never, steps(watchPins, changeBehindHolder, finish)},
	{"pins-churn", 3, 5, true, true, never, steps(once(watchPins), serveBesideSilentNodes, storm)},
	{"pins-rebuild", 3, 4, true, false, never,
		steps(watchPins, watchRoutes, rebuildBesideLivePair, awaitRoutes, finish)},
	{"former-replica", 3, 7, true, false, never,
		steps(lieAfterMove(false), lieAfterMove(true), finish)},
	{"hung-disks", 3, 3, true, false, never, steps(hangDisks, hangLeadersDisk, finish)},
	{"challenges", 3, 4, false, true, never, steps(stutterStores)},
	{"unknown-successor", 3, 5, true, false, never, steps(freezeLeaderAfterMoves, finish)},
	{"lookup-storm", 3, 3, true, false, never, steps(floodWithLookups, finish)},
	{byNames, 3, 3, false, false, never, steps(reconnectWithoutNames, finish)},
	{"large-packets", 3, 3, true, false, never, steps(dropLargePackets, finish)},
	{"new-addresses", 3, 4, false, false, never,
		steps(rotateStores, rotateStores, rotateMembers, finish)},
	{"rebuild-money", 3, 6, false, false, never, steps(commitAcrossRebuild, finish)},
	{"old-disk-three", 3, 3, false, false, 5 * second, steps(oldDiskBesideDeadNode(false),
		cutPowerBesideDeadNode, oldDiskBesideDeadNode(true), finish)},
	{"old-disk-six", 3, 6, true, false, 5 * second, steps(oldDiskBesideDeadNode(true),
		cutPowerBesideDeadNode, oldDiskBesideDeadNode(false), finish)},
	{"power-cut-missing", 3, 5, true, true, never, steps(once(useRealDisks), cutPowerAndMissNode)},
	{threeZones, 3, 6, true, false, never, steps(useRealDisks, cutPowerAndMissZone, finish)},
	{"roll-restore", 3, 3, false, false, never, steps(restoreAnHourSlow, finish)},
	{"roll-recover", 3, 5, false, false, never, steps(recoverAnHourSlow, finish)},
	{"roll-majority", 3, 3, false, false, never, steps(recoverBesideCutOffMajority, finish)},
	{"roll-keepers", 3, 3, true, false, never, steps(loseKeepers, finish)},
	{"rebuild-twice", 3, 3, false, false, never, steps(rebuildTwice, finish)},
	{"rebuild-handovers", 3, 3, false, false, never, steps(rebuildAmidHandovers, finish)},
	{"one-clock", 3, 3, false, false, never, steps(stepOneClock(300*day), stepOneClock(-time.Hour),
		stepOneClock(20*second), recoverBesideWrongClock, finish)},
	{"all-clocks", 3, 3, false, false, never, steps(stepAllClocks, finish)},
	{"slow-clocks", 3, 3, false, false, never, steps(restoreUnderSlowClocks, finish)},
	{"cut-and-dead", 3, 5, false, false, 10 * second, steps(repairBesideCutOffNode, finish)},
	{"gc-deletes", 3, 4, false, true, 5 * second, steps(deleteBeforeGC, finish)},
	{"forged-commands", 3, 3, false, false, never, steps(forgeCommands, finish)},
	{"all-clear", 3, 3, false, false, never,
		steps(awaitAllClear, storm, awaitAllClear, replaceLiveMember, awaitAllClear, finish)},
	{"wrapped-deadlines", 3, 3, false, false, never,
		steps(callWrappedWithDeadlines, calm, storm, finish)},
	{"gc", 3, 3, false, false, never,
		steps(watchSafePoint, collectBesideDeadGateways, repeatCommitAfterGC, storm, finish)},
	{"damaged-stores", 3, 3, false, false, 5 * second, steps(damageStoreFiles, finish)},
	{"restore-dead-node", 3, 3, false, false, never, steps(restoreBesideDeadNode, finish)},
	{"restore-old-rebuild", 3, 3, false, false, never, steps(restoreBeforeRebuild, finish)},
	{"restore-no-witness", 3, 3, false, false, never, steps(restoreWithoutWitness, finish)},
	{"members-rolled-back", 3, 3, false, false, never, steps(rollMembersBack, finish)},
	{"long-outage", 3, 6, true, false, 10 * second,
		steps(loseNodeDuringOutage, loseNodeBeforeOutage)},
	{"total-loss", 3, 6, false, false, never,
		steps(rebuildBesideWholeRanges(false), rebuildBesideWholeRanges(true))},
	{"unnamed-nodes", 3, 3, true, false, never, steps(returnUnnamedNodes, finish)},
	{"suspended-ranges", 3, 6, false, false, never, steps(rebuildBesideSuspendedRanges, finish)},
	{"suspended-cluster", 3, 3, false, false, never, steps(rebuildBesideSuspendedRanges, finish)},
	{"lost-cluster", 3, 3, false, false, never, steps(rebuildBesideWholeCluster, finish)},
	{"unheard-ranges", 3, 6, false, false, never, steps(serveBesideOutsiders, finish)},
	{"dead-outsider", 3, 4, false, false, never, steps(loseOutsiderDuringOutage, finish)},
	{"most-nodes", 3, 7, false, false, 3 * second, steps(loseMostNodes, finish)},
	{"lost-primaries", 3, 6, true, false, never, steps(losePrimaries, finish)},
	{"client-outage", 3, 5, false, false, never, steps(serveInOutage, finish)},
	{"outage-bystanders", 3, 7, true, false, never, steps(loseBystandersInOutage, finish)},
	{"four-voters", 3, 4, false, false, never, steps(loseTwoOfFourVoters, finish)},
	{"stranger", 3, 5, false, false, never, steps(meetStranger, finish)},
	{"returned-node", 3, 4, false, false, never, steps(returnRemovedNode, finish)},
	{"no-majority", 3, 3, false, false, never, steps(splitAll, isolateLeader, wakeAlone, loseTwo)},
	{"hard-case", 3, 3, false, false, never, steps(hardCase(2*second), hardCase(14*second))},
	{"membership", 3, 3, true, false, never, steps(replaceMember, growAndShrink)},
	{"status", 3, 3, false, false, never, steps(loseTwoStores, splitStores, hideStores, powerCut)},
	{"links", 3, 3, false, false, never, steps(hideLeader, chain, cutRelay, blockUDP, lossyLeader)},
	{"recover", 3, 3, false, true, never, steps(recoverOnBoth, recoverAlone, oldDiskAfterRecover)},
	{"recover-five", 5, 3, true, false, never, steps(recoverAlone, recoverOnBoth)},
	{"restore", 3, 4, true, true, 10 * second, steps(restoreTwice, recoverAndReturn)},
	{"reboots", 3, 3, false, false, never, steps(rebootBesideDeadMember, rebootBesideDeadStore)},
	{"hiccups", 3, 3, false, false, never, steps(rebootAfterHiccups)},
	{"takeovers", 3, 3, true, false, never, steps(takeOver((*machine).pause, (*machine).resume, 0),
		takeOver((*machine).pause, (*machine).resume, 2*second),
		takeOver((*machine).unplug, (*machine).plugIn, 2*second),
		takeOver((*machine).kill, (*machine).start, 2*second))},
	{"member-disks", 3, 3, false, true, never, steps(damageMembers, cloneMember, lonelyMember)},
	{"member-disks-five", 5, 3, true, false, never, steps(damageMembers, hardCase(2*second))},
	{"moved-member", 3, 3, true, false, never, steps(moveAndMoveBack, revoke, damageMembers)},
	{"store-disks", 3, 4, false, true, 5 * second, steps(oldStoreMeetsLaggard, damageStore)},
	{"store-clones", 3, 4, false, false, 5 * second, steps(cloneHungStore, cloneSplitStore)},
	{"store-mistakes", 3, 4, true, true, 5 * second, steps(impostors, cloneHungStore, loseStore)},
	{"careless", 3, 3, false, true, never, steps(misuseCommands, initWipedMajority)},
	{"placement", 3, 4, false, false, 10 * second, steps(failOverCalmly)},
	{"repair", 3, 4, false, false, 5 * second, steps(repairOnBudget, swapStore)},
	{"full-disks", 3, 4, false, true, never, steps(fillMemberDisks)},
	{"shuffle-members", 3, 3, false, true, never, steps(shuffleMembers)},
	{"shuffle-stores", 3, 4, false, true, 5 * second, steps(shuffleStores)},
	{"storm", 3, 5, false, true, 5 * second, steps(storm)},
	{"storm-five", 5, 4, true, true, 5 * second, steps(storm)},
	{"rebuild", 3, 5, false, false, never, steps(rebuildFromCurrent, rebuildFromLaggard)},
	{"rebuild-churn", 3, 3, true, true, never, steps(rebuildFromCurrent, rebuildFromLaggard)},
	{"rebuild-live-pair", 3, 4, false, false, never, steps(rebuildBesideLivePair)},
	{"relay-proofs", 3, 3, true, false, never, steps(crowd, reachOnlyRelay,
		isolateRelayWithLeader, relayReachesOneFollower, stutter, relaySleepsThroughRecover)},
	{"relay-links", 3, 3, true, false, never, steps(trustRelays,
		loseFrontends, hideLeader, chain, cutRelay, blockUDP, lossyLeader)},
	{"stock-crowd", 3, 3, false, false, never, steps(crowd, stutter, loseFrontends, wakeAlone)},
	{"repair-handovers", 3, 4, false, false, 5 * second, steps(repairAmidHandovers)},
	{sharedRacks, 3, 6, false, false, never, steps(loseRackAmidMoves)},
	{"rebuild-suspended", 3, 3, false, false, never, steps(rebuildBesideSuspendedPair)},
	{"ban-check", 3, 3, true, false, never, steps(serveWithoutCoordinator, handOverBesideDeadNode)},
	{"deposed-store", 3, 3, false, false, never, steps(deposeBesideCoordinator)},
	{"rolling-restart", 3, 3, true, false, never, steps(restartOneByOne, askReadyWhenCutOff)},
	{"scans", 3, 3, false, false, never, steps(once(scanAmidChurn), calm, killStores)},
	{"single-keys", 3, 3, false, false, never,
		steps(once(writeSingleKeys), killStores, pauseMembersBesideDeadStore)},
	{"single-keys-churn", 3, 4, false, true, 5 * second, steps(once(writeSingleKeys), storm)},
	{"late-copies", 3, 3, false, false, never,
		steps(deliverLateCopies, transferWithLateCopies, calm, killStores, finish)},
	{"hasty-calls", 3, 3, false, false, never,
		steps(deliverFirstTries, deleteHastily, getBatchesHastily, finish)},
	{"refused-calls", 3, 3, false, false, never, steps(switchClientGo, refuseRawWrites, finish)},
	{"reused-snapshots", 3, 3, false, false, never, steps(readAroundCommits, finish)},
	{"unreadable-values", 3, 3, false, false, never, steps(failReadsOfOldValues, finish)},
	{"unreadable-tables", 3, 3, true, false, never, steps(failReadInApply, finish)},
	{"drain-and-restore", 3, 3, false, false, never, steps(restoreAmidDrain, finish)},
	{"deleted-primaries", 3, 3, false, false, never, steps(deletePrimaries, finish)},
	{"odd-bounds", 3, 3, false, false, never, steps(scanOddBounds, finish)},
	{"restore-reused", 3, 3, false, false, never, steps(restoreBesideReusedAddress, finish)},
	{"restore-unmounted", 3, 3, false, false, never, steps(restoreBesideUnmountedNode, finish)},
	{"long-keys", 3, 4, true, false, 5 * second, steps(useLongKeys, loseTwoInTurn, finish)},
	{"raw-bounds", 3, 5, false, false, never, steps(splitRawKeys, keepFiveReplicas, finish)},
	{"one-prefix", 3, 4, false, false, 5 * second, steps(fillOnePrefix, finish)},
	{"limits", 3, 3, false, false, never, steps(exceedLimits, deleteSpan, sendNoise, finish)},
	{"odd-fields", 3, 3, false, false, never, steps(sendOddFields, finish)},
	{"nested-requests", 3, 3, true, false, never, steps(sendNestedRequests, finish)},
	{"binary-names", 3, 3, false, false, never, steps(useBinaryNames, finish)},
	{"saved-state", 3, 4, true, false, never,
		steps(once(saveState), once(watchSafePoint), changeAndFail, damageMembers, storm)},
	{"refusals", 3, 3, false, false, never, steps(refuseCommands, finish)},
	{"operator", 3, 3, false, false, never,
		steps(purgeRoutes, auditActions, preferMember, removeLiveMember, finish)},
	{"purge-failover", 3, 3, true, false, never, steps(failOverAfterPurge, finish)},
	{"rights", 3, 3, true, false, never, steps(tryEveryRole, finish)},
	{"member-rules", 3, 3, true, false, never,
		steps(finalizeBesideAbsentMember, swapMemberInHaste, finish)},
	{"pd-writes", 3, 3, true, false, never, steps(writeAsPDCtl, finish)},
	{"elections", 3, 3, true, false, never, steps(callThroughElections, finish)},
	{"bad-backups", 3, 3, true, false, never, steps(restoreWrongly, finish)},
	{"bad-entries", 3, 3, true, false, never, steps(commitBadEntries, finish)},
	{"options", 3, 3, true, false, never, steps(tryOptions, finish)},
	{"stolen-relay", 3, 3, true, false, never, steps(stealRelay, finish)},
	{"stolen-gateway", 3, 3, true, false, never, steps(stealGateway, finish)},
	{"stolen-store", 3, 3, true, false, never, steps(stealStore, finish)},
	{"thief-replies", 3, 6, true, false, never, steps(lieToClient, finish)},
	{"router-detour", 3, 3, true, false, never, steps(routeByRelay, finish)},
	{"forgotten-node", 3, 3, false, false, never, steps(startBesideForgottenNode, finish)},
	{"http-routes", 3, 3, false, false, never, steps(recoverWithOldRoutes, finish)},
	{"lying-node", 3, 3, true, false, never, steps(lieToRestore, finish)},
	{"certificates", 3, 3, true, false, never, steps(renewCertificates, steerStockClients, finish)},
	{"held-repair", 3, 4, false, false, 3 * second, steps(holdRepairBack, startEmptyByMistake)},
	{"slow-survivor", 3, 4, false, false, 3 * second, steps(holdRepairBesideSlowDisk, finish)},
	{"damaged-members", 3, 3, false, false, never, steps(once(saveState), damageMemberFiles)},
	{"power-cuts", 3, 3, false, false, never, steps(once(useRealDisks), dropUnsyncedWrites)},
	{"slow-members", 3, 3, false, false, never, steps(cutPowerOverSlowLinks, finish)},
	{"dead-node", 3, 4, false, false, never, steps(moveBesideDeadNode, finish)},
	{"foreign-cluster", 3, 3, false, false, never, steps(reuseAddress, finish)},
	{"remove-after-restore", 3, 3, false, false, never, steps(removeUnrouted, finish)},
	{"rebuild-after-recover", 3, 4, false, false, never, steps(rebuildWithOldRoutes, finish)},
	{"recover-beside-live", 3, 3, false, false, never, steps(recoverBesideLiveGroup, finish)},
	{"memory-rolled-back", 3, 3, false, false, never, steps(rollMemoryBack, finish)},
	{"forked-log", 3, 3, false, false, never, steps(returnWithForkedLog, finish)},
	{"only-voter-copied", 1, 3, false, false, never, steps(copyOnlyVoter, finish)},
	{"outgrown-peers", 1, 3, false, false, never, steps(outgrowFounder, finish)},
	{"recover-unreached", 3, 3, false, false, never, steps(recoverBesideUnreachedGroup, finish)},
	{"slow-reboot", 3, 3, false, false, never, steps(restoreAfterSlowReboot, finish)},
	{"raw-bound-scans", 3, 3, false, false, never, steps(scanAcrossRawBound, finish)},
	{twoReleases, 3, 3, true, true, never, steps(once(saveState), upgradeAndRollBack, finish)},
	{liveControl, 3, 3, false, false, never, steps(rollEverythingBack, foundRivals)},
	{firstHeavy, 3, 3, false, false, 5 * second, steps(crowdNodes, finish)},
	{"padded-range", 3, 4, false, false, 5 * second, steps(repairFullRange(1500, 16, ""), finish)},
}

// rollEverythingBack puts back every server together with its memory, which cannot be detected.
//
// A register shows that only if its old value is read before a new write replaces it, so writes
// wait for such a read. The old value must also have been read before the snapshot. Otherwise it
// could be that of a write with an unknown outcome, which may take effect at any later time.
func rollEverythingBack(l *lab) {
	servers := without(l.machines, l.relay)
	var disks, memories []string
	l.direct.withoutWrites(func() {
		l.awaitReads(registers)
		each(servers, (*machine).pause)
		for _, m := range servers {
			disks = append(disks, l.copyOf(m.disk))
			memories = append(memories, l.copyOf(m.memory))
		}
		each(servers, (*machine).resume)
	})
	l.settle() // This waits for an acknowledged write to every register.
	l.operate(20*second, "range merge --key k1")
	l.operate(20*second, "member handover")
	l.hold(5*second, "the cluster goes on")
	l.direct.withoutWrites(func() {
		each(l.machines, (*machine).kill)
		for i, m := range servers {
			m.useDisk(disks[i])
			m.memory = memories[i]
		}
		each(l.machines, (*machine).start)
		l.awaitReads(1)
	})
	l.hold(15*second, "everything was put back")
}

// foundRivals has the probes take IDs from two new clusters. A rollback no longer repeats any,
// since a new leader's IDs start from the time.
func foundRivals(l *lab) {
	for i := range 2 {
		m := l.newMachine(fmt.Sprint("rival", i), "member")
		m.flags = []string{"--peers", peerList([]*machine{m})}
		m.start()
		l.insist("init --addr %s", m.addr())
		l.probe(m)
	}
	l.hold(5*second, "two more clusters give IDs")
}
