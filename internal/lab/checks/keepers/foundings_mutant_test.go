package keepers

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachGuardAgainstAnotherFoundingIsMissedWhenTakenOut(t *testing.T) {
	const (
		member   = "internal/consensus/member"
		recovery = "internal/recovery"
		keeper   = "internal/rollkeeper"
	)
	for _, m := range []struct{ dir, test, file, old, new, says string }{
		{member, "TestAnIDIsFree", "orphans.go", "o.calls[cluster] = call", "", "between two"},
		{member, "TestAnIDIsFree", "orphans.go", "now-o.listeningSince < orphansCallWithin",
			"false", "could have called"},
		{recovery, "TestARestoreHearsOnly", "nodes.go", "if isOurID &&", "if !isOurID &&",
			"the founding 78"},
		{recovery, "TestARecoveryChoosesNoLog", "plan.go", "best != nil && founding !=",
			"false && founding !=", "goes by either"},
		{keeper, "TestAKeeperTakesNoRoll", "../pdext/keeper.go",
			"!leadership.FoundingsDiffer(a.Founding,", "!leadership.FoundingsDiffer(0,",
			"another founding's roll"},
		{keeper, "TestAMarkerBinds", "marker.go", "last = markerContent{}", "", "marker of 77"},
		{keeper, "TestAMarkerBinds", "keeper.go", "k.marker.founding != self.Founding", "false",
			"marker of 77"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			mutant.Mutant{File: path.Join(m.dir, m.file), Old: m.old, New: m.new, Says: m.says}.
				CaughtBy(t, "./"+m.dir, "^"+m.test)
		})
	}
}
