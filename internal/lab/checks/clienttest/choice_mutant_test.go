package clienttest

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestAHastyChoiceOfAClusterIsCaught(t *testing.T) {
	caught := func(run, says, old, edited string) {
		mutant.Caught(t, clientModule+"/fastlane", run, says,
			mutant.Edit{File: "client/fastlane/cluster.go", Old: old, New: edited})
	}
	caught("TestTheChoiceDepends", "chose cluster",
		"unheard := c.unheard()", "var unheard []string")
	caught("TestAVoterThatLeaves", "before the seeds", "if ctx.Err() == nil {", "if true {")
}
