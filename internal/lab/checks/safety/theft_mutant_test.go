package safety

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// These are the safeguards that keep one stolen key from passing for a group.
func TestMutantsOfTheGuardsAgainstOneStolenKey(t *testing.T) {
	const revoked = "github.com/ledgerline/meridian/client/revoked"
	for _, m := range []struct{ name, pkg, test, file, old, new, says string }{
		{"addresses are a second word", revoked, "TestOneNameIsASecondWord",
			"client/revoked/second.go", "if w.tally.trustsLoneMember {", "if true {",
			"one name is misjudged"},
		{"addresses confirm a list", revoked, "TestAThiefConfirmsNothing",
			"client/revoked/tally.go", "t.trustsLoneMember && t.areMost", "t.areMost",
			"one holder has confirmed"},
		{"addresses name the cluster", revoked, "TestAThiefAtMostAddresses",
			"client/revoked/home.go", " || !s.tally.areEnough(holders, seeds)",
			" || holders == nil",
			"believes the thief against a member"},
		{"revoke waits for no word to lapse", "./internal/cli", "TestRevokeWaitsOut",
			"internal/cli/revoke.go", "Add(clientrevoked.WordLifetime + wordSlack)", "Add(0)",
			"returns too early"},
	} {
		t.Run(m.name, func(t *testing.T) {
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			mutant.Caught(t, m.pkg, m.test, m.says, edit)
		})
	}
}
