package port_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestHandshakesThatTakeNoTurnsAreCaught(t *testing.T) {
	mutant.Caught(t, "./internal/port", "TestAHandshakeNeedsATurn", "did not wait for a turn",
		mutant.Edit{
			File: "internal/port/handshake.go",
			Old:  "if c.turns == nil || err != nil {",
			New:  "if true {",
		})
}
