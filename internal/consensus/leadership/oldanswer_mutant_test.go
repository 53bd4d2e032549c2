package leadership_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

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
