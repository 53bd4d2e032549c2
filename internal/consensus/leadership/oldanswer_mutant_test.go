package leadership_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestGoingOnPastABrokenInvariantIsCaught(t *testing.T) {
	const dir = "internal/consensus/"
	mutant.Caught(t, "./"+dir+"leadership", "TestAMemberThatBreaks", "did not stop",
		mutant.Edit{File: dir + "leadership/node.go", Old: "\tassertInvariants(n)\n", New: ""})
	mutant.Caught(t, "./"+dir+"quorum", "TestACheckIsSettledOnly", "was not refused",
		mutant.Edit{
			File: dir + "quorum/poller.go", Old: "c.settled || !grant.Granted", New: "false",
		})
}

func TestMembersThatBelieveOldAnswersAreCaught(t *testing.T) {
	const dir = "internal/consensus/leadership"
	mutant.Caught(t, "./"+dir, "TestAnAnswerFromBeforeAPause", "forget its pause", mutant.Edit{
		File: dir + "/timekeeping.go",
		Old:  "m.Echo+supportFor)\n", New: "m.Echo+supportFor)\n}\n{\n",
	})
	mutant.Caught(t, "./"+dir, "TestAnAnswerToAForgottenMessageConfirms", "has not sent",
		mutant.Edit{
			File: dir + "/peer.go", Old: " && !n.contacts.sendings.excludes(m.Echo)", New: "",
		})
}
