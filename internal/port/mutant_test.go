package port_test

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestHandshakesThatTakeNoTurnsAreCaught(t *testing.T) {
	output := mutant.Caught(t, "./internal/port", "TestAHandshakeNeedsATurn", mutant.Edit{
		File: "internal/port/handshake.go",
		Old:  "if c.turns == nil || err != nil {",
		New:  "if true {",
	})
	if !strings.Contains(output, "did not wait for a turn") {
		t.Errorf("the mutant failed for another reason:\n%s", output)
	}
}
