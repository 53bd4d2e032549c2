package main

import (
	"fmt"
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
func (s scenario) beginsWithPrevious() bool { return s.name == twoReleases }

// hasData is false for a cluster that has keepers in place of storage nodes.
func (s scenario) hasData() bool { return s.storeCount > 0 }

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
	{"sites-lists", 5, 7, true, false, never, append(
		steps(once(useThreeZones), once(openRestingBank)),
		powerCutsAmidVotes...)},
	{"sites-lists-five", 5, 7, true, false, never, append(
		steps(once(useTwoNearZones), once(openRestingBank)), powerCutsAmidVotes...)},
	{"sites-together", 5, 7, true, false, never, steps(once(useTwoNearZones), once(collectEagerly),
		once(startAgents), once(restartGateways), loseZoneInFlood("east", cutOff),
		loseZoneInFlood("west", dead), loseZoneInFlood("far", frozen))},
	{"keepers", 3, 0, true, false, never, steps(replaceKeepers, storm)},
	{"keepers-restore", 3, 0, false, false, never, steps(restoreWithKeepers, finish)},
	{"stranded-nodes", 3, 5, true, false, never, steps(strandNodes, finish)},
	{"tickets", 3, 3, true, true, never,
		steps(once(restartGateways), startWithoutTCP, rebindPorts, revokeTickets, storm)},
	{"agents", 3, 3, true, true, never,
		steps(once(startAgents), failAgentsAndLeaders, loseTwo, storm, awaitAgents)},
	{"saved-routes", 3, 4, true, true, never, steps(once(useRealDisks), once(watchRoutes),
		once(restartGateways), cutPowerUnderRoutes, cutPowerUnderRoutes, damageMembers,
		awaitRoutes, finish)},
	{"gc-lifetime", 3, 4, true, true, 5 * second, steps(once(collectEagerly),
		abandonTransfers(storm), abandonTransfers(stutterStores), abandonTransfers(recoverAlone))},
	{"old-disk-six", 3, 6, true, false, 5 * second, steps(oldDiskBesideDeadNode(true),
		cutPowerBesideDeadNode, oldDiskBesideDeadNode(false), finish)},
	{"total-loss", 3, 6, false, false, never,
		steps(rebuildBesideWholeRanges(false), rebuildBesideWholeRanges(true))},
	{"routes-restore", 3, 4, true, true, 10 * second, steps(once(watchRoutes), once(watchPins),
		recoverAlone, awaitRoutes, restoreTwice, awaitRoutes, recoverAndReturn, awaitRoutes)},
	{"slow-copies", 3, 4, false, false, 5 * second,
		steps(repairFullRange(230, 1, "20mbit"), finish)},
	{"pins-laggard", 3, 7, true, false, never, steps(watchPins, changeBehindHolder, finish)},
	{"gc-dead-nodes", 3, 5, false, false, never,
		steps(collectEagerly, stopPayees, abandonTransfers(collectBesideDeadNode), finish)},
	{"gc-holds", 3, 3, false, false, never,
		steps(collectEagerly, holdThroughFailovers, stepAllClocks, finish)},
	{"long-outage", 3, 6, true, false, 10 * second,
		steps(loseNodeDuringOutage, loseNodeBeforeOutage)},
	{"hasty-calls", 3, 3, false, false, never,
		steps(deliverFirstTries, deleteHastily, getBatchesHastily, finish)},
	{"rebuild-churn", 3, 3, true, true, never, steps(rebuildFromCurrent, rebuildFromLaggard)},
	{"gc-deletes", 3, 4, false, true, 5 * second, steps(deleteBeforeGC, finish)},
	{"unnamed-nodes", 3, 3, true, false, never, steps(returnUnnamedNodes, finish)},
	{"pins-churn", 3, 5, true, true, never, steps(once(watchPins), serveBesideSilentNodes, storm)},
	{"rebuild", 3, 5, false, false, never, steps(rebuildFromCurrent, rebuildFromLaggard)},
	{"sites-leaders", 5, 6, true, false, never,
		steps(useTwoNearZones, loseLeadingZone(frozen), finish)},
	{"relay-proofs", 3, 3, true, false, never, steps(crowd, reachOnlyRelay,
		isolateRelayWithLeader, relayReachesOneFollower, stutter, relaySleepsThroughRecover)},
	{"relay-links", 3, 3, true, false, never, steps(trustRelays,
		loseFrontends, hideLeader, chain, cutRelay, blockUDP, lossyLeader)},
	{"fleet-relays", 3, 3, true, false, never, steps(loseAllRelays, finish)},
	{"lost-commits", 3, 6, false, false, never, steps(askAboutLostCommits, finish)},
	{"recover", 3, 3, false, true, never, steps(recoverOnBoth, recoverAlone, oldDiskAfterRecover)},
	{"restore", 3, 4, true, true, 10 * second, steps(restoreTwice, recoverAndReturn)},
	{"sites-lost", 3, 6, true, false, 3 * second,
		steps(watchPins, loseEachZone, waitForDeadZone, finish)},
	{"suspended-ranges", 3, 6, false, false, never, steps(rebuildBesideSuspendedRanges, finish)},
	{"lost-primaries", 3, 6, true, false, never, steps(losePrimaries, finish)},
	{"stale-map", 3, 5, false, false, 10 * second, steps(recoverWithStaleMap, finish)},
	{"gc", 3, 3, false, false, never,
		steps(watchSafePoint, collectBesideDeadGateways, repeatCommitAfterGC, storm, finish)},
	{threeZones, 3, 6, true, false, never, steps(useRealDisks, cutPowerAndMissZone, finish)},
	{"damaged-stores", 3, 3, false, false, 5 * second, steps(damageStoreFiles, finish)},
	{"old-disk-three", 3, 3, false, false, 5 * second, steps(oldDiskBesideDeadNode(false),
		cutPowerBesideDeadNode, oldDiskBesideDeadNode(true), finish)},
	{"rebuild-money", 3, 6, false, false, never, steps(commitAcrossRebuild, finish)},
	{"cut-and-dead", 3, 5, false, false, 10 * second, steps(repairBesideCutOffNode, finish)},
	{"routes-failovers", 3, 4, true, true, never,
		steps(once(watchRoutes), lookUpThroughFailovers, silenceFeeders, awaitRoutes)},
	{"unknown-successor", 3, 5, true, false, never, steps(freezeLeaderAfterMoves, finish)},
	{"sites-rules", 3, 6, false, false, never, steps(
		loseZoneAmidRule(twoNearOneFar+"east,west", "2+2+1", 5),
		loseZoneAmidRule("rule set default --zones east=1,west=2,far=2", "1+2+2", 5),
		loseZoneAmidRule("rule set default --yes --zones east=1,west=1,far=1", "1+1+1", 3),
		finish)},
	{"member-disks-five", 5, 3, true, false, never, steps(damageMembers, hardCase(2*second))},
	{"sites-cut-off", 5, 6, true, false, never,
		steps(useTwoNearZones, loseLeadingZone(cutOff), finish)},
	{"rebuild-twice", 3, 3, false, false, never, steps(rebuildTwice, finish)},
	{"restore-old-rebuild", 3, 3, false, false, never, steps(restoreBeforeRebuild, finish)},
	{"fleet-liars", 3, 3, true, false, never, steps(robAllRelays, finish)},
	{"gc-rebuild", 3, 4, false, false, never,
		steps(collectEagerly, abandonTransfers(rebuildFromCurrent), finish)},
	{"reboots", 3, 3, false, false, never, steps(rebootBesideDeadMember, rebootBesideDeadStore)},
	{"congested-return", 3, 3, true, false, never,
		steps(saveState, returnThroughCongestion, finish)},
	{"stale-digest", 3, 7, false, false, never, steps(recoverBesideDeposedNode, finish)},
	{"recover-five", 5, 3, true, false, never, steps(recoverAlone, recoverOnBoth)},
	{"rebuild-after-recover", 3, 4, false, false, never, steps(rebuildWithOldRoutes, finish)},
	{"pins-rebuild", 3, 4, true, false, never,
		steps(watchPins, watchRoutes, rebuildBesideLivePair, awaitRoutes, finish)},
	{"outage-bystanders", 3, 7, true, false, never, steps(loseBystandersInOutage, finish)},
	{"routes-majority", 3, 4, true, true, never, steps(once(watchRoutes), isolateRelayWithLeader,
		wakeAlone, loseTwo, stutter, storm, awaitRoutes)},
	{"one-clock", 3, 3, false, false, never, steps(stepOneClock(300*day), stepOneClock(-time.Hour),
		stepOneClock(20*second), recoverBesideWrongClock, finish)},
	{"status", 3, 3, false, false, never, steps(loseTwoStores, splitStores, hideStores, powerCut)},
	{"false-routes", 3, 4, true, true, never, steps(lieAboutRoutes, finish)},
	{"odd-fields", 3, 3, false, false, never, steps(sendOddFields, finish)},
	{"restore-no-witness", 3, 3, false, false, never, steps(restoreWithoutWitness, finish)},
	{"roll-restore", 3, 3, false, false, never, steps(restoreAnHourSlow, finish)},
	{"most-nodes", 3, 7, false, false, 3 * second, steps(loseMostNodes, finish)},
	{"links", 3, 3, false, false, never, steps(hideLeader, chain, cutRelay, blockUDP, lossyLeader)},
	{"forged-commands", 3, 3, false, false, never, steps(forgeCommands, finish)},
	{"drain-and-restore", 3, 3, false, false, never, steps(restoreAmidDrain, finish)},
	{"all-clocks", 3, 3, false, false, never, steps(stepAllClocks, finish)},
	{"full-disks", 3, 4, false, true, never, steps(fillMemberDisks)},
	{twoReleases, 3, 3, true, true, never, steps(once(saveState), upgradeAndRollBack, finish)},
	{"hung-disks", 3, 3, true, false, never, steps(hangDisks, hangLeadersDisk, finish)},
	{"rebuild-suspended", 3, 3, false, false, never, steps(rebuildBesideSuspendedPair)},
	{"roll-keepers", 3, 3, true, false, never, steps(loseKeepers, finish)},
	{"moved-member", 3, 3, true, false, never, steps(moveAndMoveBack, revoke, damageMembers)},
	{"no-majority", 3, 3, false, false, never, steps(splitAll, isolateLeader, wakeAlone, loseTwo)},
	{"power-cut-missing", 3, 5, true, true, never, steps(once(useRealDisks), cutPowerAndMissNode)},
	{"returned-node", 3, 4, false, false, never, steps(returnRemovedNode, finish)},
	{"store-disks", 3, 4, false, true, 5 * second, steps(oldStoreMeetsLaggard, damageStore)},
	{"member-rules", 3, 3, true, false, never,
		steps(finalizeBesideAbsentMember, swapMemberInHaste, finish)},
	{"dead-outsider", 3, 4, false, false, never, steps(loseOutsiderDuringOutage, finish)},
	{"rebuild-live-pair", 3, 4, false, false, never, steps(rebuildBesideLivePair)},
	{"hard-case", 3, 3, false, false, never, steps(hardCase(2*second), hardCase(14*second))},
	{"saved-state", 3, 4, true, false, never,
		steps(once(saveState), once(watchSafePoint), changeAndFail, damageMembers, storm)},
	{"member-disks", 3, 3, false, true, never, steps(damageMembers, cloneMember, lonelyMember)},
	{"held-repair", 3, 4, false, false, 3 * second, steps(holdRepairBack, startEmptyByMistake)},
	{"store-mistakes", 3, 4, true, true, 5 * second, steps(impostors, cloneHungStore, loseStore)},
	{"rebuild-handovers", 3, 3, false, false, never, steps(rebuildAmidHandovers, finish)},
	{"suspended-cluster", 3, 3, false, false, never, steps(rebuildBesideSuspendedRanges, finish)},
	{"stock-crowd", 3, 3, false, false, never, steps(crowd, stutter, loseFrontends, wakeAlone)},
	{"placement", 3, 4, false, false, 10 * second, steps(failOverCalmly)},
	{"one-prefix", 3, 4, false, false, 5 * second, steps(fillOnePrefix, finish)},
	{"bad-entries", 3, 3, true, false, never, steps(commitBadEntries, finish)},
	{"refused-route", 3, 7, true, false, never,
		steps(lieAfterMove(false, false), lieAfterMove(true, false), finish)},
	{"lossy-appends", 3, 3, true, false, never, steps(appendOverLossyLink, finish)},
	{"lost-cluster", 3, 3, false, false, never, steps(rebuildBesideWholeCluster, finish)},
	{"stranger", 3, 5, false, false, never, steps(meetStranger, finish)},
	{"four-voters", 3, 4, false, false, never, steps(loseTwoOfFourVoters, finish)},
	{"store-clones", 3, 4, false, false, 5 * second, steps(cloneHungStore, cloneSplitStore)},
	{"late-copies", 3, 3, false, false, never,
		steps(deliverLateCopies, transferWithLateCopies, calm, killStores, finish)},
	{"unheard-ranges", 3, 6, false, false, never, steps(serveBesideOutsiders, finish)},
	{"roll-recover", 3, 5, false, false, never, steps(recoverAnHourSlow, finish)},
	{"unreadable-values", 3, 3, false, false, never, steps(failReadsOfOldValues, finish)},
	{"slow-reboot", 3, 3, false, false, never, steps(restoreAfterSlowReboot, finish)},
	{"storm", 3, 5, false, true, 5 * second, steps(storm)},
	{"contention", 3, 3, true, false, never, steps(contendForAccounts, finish)},
	{"stolen-store", 3, 3, true, false, never, steps(stealStore, finish)},
	{"dead-node", 3, 4, false, false, never, steps(moveBesideDeadNode, finish)},
	{"roll-majority", 3, 3, false, false, never, steps(recoverBesideCutOffMajority, finish)},
	{"client-outage", 3, 5, false, false, never, steps(serveInOutage, finish)},
	{"former-replica", 3, 7, true, false, never,
		steps(lieAfterMove(false, true), lieAfterMove(true, true), finish)},
	{"careless", 3, 3, false, true, never, steps(misuseCommands, initWipedMajority)},
	{"wrapped-deadlines", 3, 3, false, false, never,
		steps(callWrappedWithDeadlines, calm, storm, finish)},
	{"restore-unmounted", 3, 3, false, false, never, steps(restoreBesideUnmountedNode, finish)},
	{"restore-dead-node", 3, 3, false, false, never, steps(restoreBesideDeadNode, finish)},
	{"membership", 3, 3, true, false, never, steps(replaceMember, growAndShrink)},
	{"forgotten-node", 3, 3, false, false, never, steps(startBesideForgottenNode, finish)},
	{"all-clear", 3, 3, false, false, never,
		steps(awaitAllClear, storm, awaitAllClear, replaceLiveMember, awaitAllClear, finish)},
	{"ban-check", 3, 3, true, false, never, steps(serveWithoutCoordinator, handOverBesideDeadNode)},
	{"storm-five", 5, 4, true, true, 5 * second, steps(storm)},
	{"scans", 3, 3, false, false, never, steps(once(scanAmidChurn), calm, killStores)},
	{"long-keys", 3, 4, true, false, 5 * second, steps(useLongKeys, loseTwoInTurn, finish)},
	{"new-addresses", 3, 4, false, false, never,
		steps(rotateStores, rotateStores, rotateMembers, finish)},
	{"repair", 3, 4, false, false, 5 * second, steps(repairOnBudget, swapStore)},
	{"repair-handovers", 3, 4, false, false, 5 * second, steps(repairAmidHandovers)},
	{byNames, 3, 3, false, false, never, steps(reconnectWithoutNames, finish)},
	{"operator", 3, 3, false, false, never,
		steps(purgeRoutes, auditActions, preferMember, removeLiveMember, finish)},
	{"elections", 3, 3, true, false, never, steps(callThroughElections, finish)},
	{"refusals", 3, 3, false, false, never, steps(refuseCommands, finish)},
	{"rolling-restart", 3, 3, true, false, never, steps(restartOneByOne, askReadyWhenCutOff)},
	{"certificates", 3, 3, true, false, never, steps(renewCertificates, steerStockClients, finish)},
	{"restore-reused", 3, 3, false, false, never, steps(restoreBesideReusedAddress, finish)},
	{"unreadable-tables", 3, 3, true, false, never, steps(failReadInApply, finish)},
	{"slow-clocks", 3, 3, false, false, never, steps(restoreUnderSlowClocks, finish)},
	{"bad-backups", 3, 3, true, false, never, steps(restoreWrongly, finish)},
	{"thief-replies", 3, 6, true, false, never, steps(lieToClient, finish)},
	{"lying-node", 3, 3, true, false, never, steps(lieToRestore, finish)},
	{"single-keys", 3, 3, false, false, never,
		steps(once(writeSingleKeys), killStores, pauseMembersBesideDeadStore)},
	{"remove-after-restore", 3, 3, false, false, never, steps(removeUnrouted, finish)},
	{"deposed-store", 3, 3, false, false, never, steps(deposeBesideCoordinator)},
	{"http-routes", 3, 3, false, false, never, steps(recoverWithOldRoutes, finish)},
	{"nested-requests", 3, 3, true, false, never, steps(sendNestedRequests, finish)},
	{"stolen-relay", 3, 3, true, false, never, steps(stealRelay, finish)},
	{"outgrown-peers", 1, 3, false, false, never, steps(outgrowFounder, finish)},
	{"shuffle-stores", 3, 4, false, true, 5 * second, steps(shuffleStores)},
	{"single-keys-churn", 3, 4, false, true, 5 * second, steps(once(writeSingleKeys), storm)},
	{"slow-survivor", 3, 4, false, false, 3 * second, steps(holdRepairBesideSlowDisk, finish)},
	{"router-detour", 3, 3, true, false, never, steps(routeByRelay, finish)},
	{"stolen-gateway", 3, 3, true, false, never, steps(stealGateway, finish)},
	{"damaged-members", 3, 3, false, false, never, steps(once(saveState), damageMemberFiles)},
	{"refused-calls", 3, 3, false, false, never, steps(switchClientGo, refuseRawWrites, finish)},
	{"shuffle-members", 3, 3, false, true, never, steps(shuffleMembers)},
	{sharedRacks, 3, 6, false, false, never, steps(loseRackAmidMoves)},
	{"challenges", 3, 4, false, true, never, steps(stutterStores)},
	{"pd-writes", 3, 3, true, false, never, steps(writeAsPDCtl, finish)},
	{"lookup-storm", 3, 3, true, false, never, steps(floodWithLookups, finish)},
	{"takeovers", 3, 3, true, false, never, steps(takeOver((*machine).pause, (*machine).resume, 0),
		takeOver((*machine).pause, (*machine).resume, 2*second),
		takeOver((*machine).unplug, (*machine).plugIn, 2*second),
		takeOver((*machine).kill, (*machine).start, 2*second))},
	{"hiccups", 3, 3, false, false, never, steps(rebootAfterHiccups)},
	{"options", 3, 3, true, false, never, steps(tryOptions, finish)},
	{"deleted-primaries", 3, 3, false, false, never, steps(deletePrimaries, finish)},
	{"limits", 3, 3, false, false, never, steps(exceedLimits, deleteSpan, sendNoise, finish)},
	{"power-cuts", 3, 3, false, false, never, steps(once(useRealDisks), dropUnsyncedWrites)},
	{"foreign-cluster", 3, 3, false, false, never, steps(reuseAddress, finish)},
	{"reused-snapshots", 3, 3, false, false, never, steps(readAroundCommits, finish)},
	{"large-packets", 3, 3, true, false, never, steps(dropLargePackets, finish)},
	{"slow-members", 3, 3, false, false, never, steps(cutPowerOverSlowLinks, finish)},
	{"memory-rolled-back", 3, 3, false, false, never, steps(rollMemoryBack, finish)},
	{"forked-log", 3, 3, false, false, never, steps(returnWithForkedLog, finish)},
	{"known-change", 3, 3, false, false, never, steps(rollBackSavedChange, finish)},
	{liveControl, 3, 3, false, false, never, steps(rollEverythingBack, foundRivals)},
	{"recover-unreached", 3, 3, false, false, never, steps(recoverBesideUnreachedGroup, finish)},
	{"members-rolled-back", 3, 3, false, false, never, steps(rollMembersBack, finish)},
	{"purge-failover", 3, 3, true, false, never, steps(failOverAfterPurge, finish)},
	{"raw-bounds", 3, 5, false, false, never, steps(splitRawKeys, keepFiveReplicas, finish)},
	{"recover-beside-live", 3, 3, false, false, never, steps(recoverBesideLiveGroup, finish)},
	{"rights", 3, 3, true, false, never, steps(tryEveryRole, finish)},
	{"binary-names", 3, 3, false, false, never, steps(useBinaryNames, finish)},
	{"only-voter-copied", 1, 3, false, false, never, steps(copyOnlyVoter, finish)},
	{"odd-bounds", 3, 3, false, false, never, steps(scanOddBounds, finish)},
	{"raw-bound-scans", 3, 3, false, false, never, steps(scanAcrossRawBound, finish)},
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
