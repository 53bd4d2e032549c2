package keeper

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachSafeguardOfKeepersIsMissedWhenRemoved(t *testing.T) {
	const registry = "internal/placement/registry"
	for _, m := range []struct{ dir, test, file, old, new, says string }{
		{"internal/keeper", "TestADiskRemembers", "disk.go", "max(next.Rebuild, rebuild)",
			"rebuild", "the disk holds"},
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
