package keeper

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachSafeguardOfKeepersIsMissedWhenRemoved(t *testing.T) {
	const registry = "internal/placement/registry"
	for _, m := range []struct{ dir, test, file, old, new, says string }{
		{"internal/keeper", "TestADiskRemembers", "disk.go", "noted := d.state()",
			"noted := state{}", "the disk holds"},
		{"internal/keeper", "TestADiskFinds", "disk.go", "s.Rebuild > s.Muster.Ballot()", "false",
			"and not .99"},
		{registry, "TestAKeeperIsAccounted", "witness.go", "t.letsInExcluded(muster) {",
			"muster.Excludes(0) && false {", "gave node 2 up"},
		{registry, "TestAKeeperIsAccounted", "witness.go", " && !record.Can(protocol.KeepsRoll)",
			"", "tells nothing"},
		{registry, "TestASettledMuster", "witness.go", "t.lacksMuster(record, muster) {", "false {",
			"under the next leader"},
		{registry, "TestAKeeperThatKnowsOnly", "bans.go", " || namesNobody(lists.Muster)", "",
			"it accuses"},
		{registry, "TestAKeeperThatKnowsOnly", "witness.go",
			"!t.hasSettledRebuild(node.Lists.Muster.Ballot())", "false", "before any node"},
		{"internal/recovery", "TestARollThatAGroupMay", "roll.go", "s.isRestore && !hasRoll",
			"hasRoll && false", "a backup without a roll"},
		{"internal/recovery", "TestARollThatAGroupMay", "roll.go", "n.IsRemoved &&", "false &&",
			"a removed keeper"},
		{"internal/keeper", "TestADirectoryThat", "disk.go",
			"crc32.ChecksumIEEE(f.State) != f.Checksum", "false", "is damaged"},
		{registry, "TestAKeeperIsNever", "admit.go", "record.Keeper != j.IsKeeper()", "false",
			"becomes a storage node"},
		{registry, "TestAKeeperIsNever", "incarnations.go", "case record.Keeper && ",
			"case false && ", "a copy"},
		{registry, "TestAKeeperIsNever", "addresses.go", " && t[holder].Record.Keeper", "",
			"displaces a storage node"},
		{"internal/roll", "TestKeepersWithoutData", "publisher.go", "keepers >= MinKeepers",
			"keepers > 0", "2 keepers"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			mutant.Mutant{File: m.dir + "/" + m.file, Old: m.old, New: m.new, Says: m.says}.
				CaughtBy(t, "./"+m.dir, "^"+m.test)
		})
	}
}
