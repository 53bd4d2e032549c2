package gc_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachMissingRuleOfGarbageCollectionIsCaught(t *testing.T) {
	type tests struct{ pkg, run string }
	follows := tests{"./internal/placement", "TestTheSafePointFollowsTheLifetime"}
	failover := tests{"./internal/placement", "TestANewLeaderWaitsForHolds"}
	upgraded := tests{"./internal/placement", "TestAnUpgradedClusterKeepsOldVersions"}
	stock := tests{"./internal/placement", "TestTheSafePointStaysBesideANode"}
	joins := tests{"./internal/placement", "TestAStockNodeThatJoins"}
	held := tests{"./internal/placement", "TestNothingIsDeletedUntil"}
	collector := tests{"./internal/store/collector", "Test"}
	blocks := tests{"./internal/store/mvcc", "TestRowsAtRest"}
	frontend := tests{"./internal/tso/frontend", "TestMembersDoNotKeepEachOthersHolds"}
	const (
		schedule = "internal/gc/schedule.go"
		leader   = "internal/placement/autogc.go"
		locks    = "internal/store/collector/locks.go"
		versions = "internal/store/collector/versions.go"
	)
	for name, m := range map[string]struct {
		tests
		file, old, new, says string
	}{
		"gateways hold nothing": {follows, schedule,
			"oldest.Timestamp != 0", "false", "not at the gateway's hold"},
		"gateways hold for ever": {follows, schedule,
			"max(oldest.Timestamp, limit)", "max(oldest.Timestamp, 0*limit)", "beyond the limit"},
		"backups hold nothing": {follows, leader,
			"points.raise(uint64(allowed))",
			"points.Collected = max(points.Collected, uint64(allowed))", "the backup's hold"},
		"timestamps measure the lifetime": {follows, schedule,
			"s.Due(now.Uptime)", "timestamp.At(now.Timestamp.Millis() - s.Lifetime.Milliseconds())",
			"a leap"},
		"a new leader does not wait": {failover, leader,
			"isDue && !c.awaitsHolds(record.Policy)", "isDue", "has passed a hold"},
		"a search outlasts a recovery": {failover, leader,
			"record.ClearedIn == c.fence.Generation", "true", "believes an earlier search"},
		"an upgraded cluster has a lifetime": {upgraded, leader,
			"record.MaxHold = gc.DefaultPolicy.MaxHold", "record.Policy = gc.DefaultPolicy",
			"collects unasked"},
		"stock nodes are overlooked": {stock, leader,
			"hasStockNodes || err != nil", "hasStockNodes && err != nil", "a stock node may"},
		"a stock node that joins is told the safe point": {joins, leader,
			"safePoint <= record.MovedTo", "safePoint < record.MovedTo", "a stock node may"},
		"a lost hold is passed": {held, "internal/placement/safepoint.go",
			"if p.mayLackHolds {", "if false {", "deletions do not wait"},
		"nodes collect while deletions are held": {held, "internal/placement/clearance.go",
			"if points.mayLackHolds {", "if false {", "is told to collect"},
		"a hold is confirmed before the roll has it": {
			tests{"./internal/placement", "TestAHoldOrALife"}, "internal/placement/deletions.go",
			"AfterCommit(l.AwaitRoll(ctx))", "nil", "unnoticed"},
		"members echo holds": {frontend, "internal/tso/frontend/holds.go",
			"if fromFollowerToLeader {", "if true {", "has not lapsed"},
		"an attempt to resolve clears a range": {collector, locks,
			"lock.LockVersion < safePoint", "lock.LockVersion < 0*safePoint", "has passed a lock"},
		"a pass outlasts its generation": {collector, "nodekit/locksearch/locksearch.go",
			"s.fence.Generation != generation", "generation == 0", "nil pointer"},
		"young locks hide old ones": {collector, locks,
			"len(locks) < locksPerRead", "true", "has passed a lock"},
		"an undecided lock is rolled back": {collector, "internal/store/kvapi/settle.go",
			"err != nil || !outcome.IsDecided", "err != nil", "has passed a lock"},
		"heartbeats hold for ever": {collector, "internal/store/kvapi/abandoned.go",
			"txn.StartTS < ranges.SafePoint()", "false", "has left the locks"},
		"a failed removal counts": {collector, versions,
			"c.collect(ctx, p, safePoint); err != nil", "c.collect(ctx, p, safePoint); false",
			"never removed"},
		"a merge inherits progress": {collector, versions,
			" && endsBy(r.End, known[j].End)", "", "counts as collected"},
		"no outcome is kept": {collector, "internal/store/mvcc/garbage.go",
			"a.keepCommit(position, stored, req.KeepFrom)", "", "the commit is at"},
		"a laggard needs no outcome": {collector, "internal/store/collector/ownlocks.go",
			" || c.CheckCurrent(ctx) != nil", "", "that is behind"},
		"a silent node needs no outcome": {
			tests{"./internal/placement", "TestOutcomesAreKept"}, "internal/placement/clearance.go",
			"!node.KeepsNoLists", "node.NeedsOutcomesFrom.Load() != 0", "are kept from"},
		"slow checks are no work": {collector, "internal/store/collector/collector.go",
			"queued = took - fastest", "queued = 0", "after a slow check"},
		"every block is read": {blocks, "internal/store/mvcc/garbage.go",
			"blocksWrittenIn(s.Since,", "blocksWrittenIn(0,", "reads too much"},
	} {
		t.Run(name, func(t *testing.T) {
			mutant.Mutant{File: m.file, Old: m.old, New: m.new, Says: m.says}.
				CaughtBy(t, m.pkg, m.run)
		})
	}
}
