package port_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestFaultsInTheCutOffOfHandshakesAreCaught(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{Old: "deadline.Add(-timeToFinish)", New: "deadline", Says: "a late handshake"},
		{
			Old: "c.claim.hasBegun = true\n\tc.claim.deadline = deadline",
			New: "c.claim.hasBegun = true", Says: "a timely handshake",
		},
	} {
		m.File = "internal/port/handshake.go"
		m.CaughtBy(t, "./internal/port", "^TestAHandshakeBeginsOnly")
	}
}
