package port_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestHandshakesThatTakeNoPermitsAreCaught(t *testing.T) {
	mutant.Caught(t, "./internal/port", "TestAHandshakeNeedsAPermit", "did not wait for a permit",
		mutant.Edit{
			File: "internal/port/handshake.go",
			Old:  "err := c.permits.take(c.claim)\n\tc.hasPermit = err == nil",
			New:  "var err error",
		})
}

func TestFaultsInTheQueueOfHandshakesAreCaught(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, "./internal/port", run, says,
			mutant.Edit{File: "internal/port/" + file, Old: old, New: edited})
	}
	caught("TestPermitsGoTo", "in the order", "permits.go",
		"{&q.begun, &q.fresh}", "{&q.fresh, &q.begun}")
	caught("TestPermitsGoTo", "in the order", "permits.go", "if t.wasMembers {", "if false {")
	caught("TestAFullQueueRefuses", "ended with", "permits.go",
		"if !queue.hasRoom(c.host, t.places) {", "if false {")
	caught("TestACallerThatFinds", "was only told", "handshake.go",
		"fastlane.BusyAlert)", "fastlane.BusyAlert[:0])")
	caught("TestAQueuedCaller", "had left was served", "handshake.go",
		"if c.hasHungUp() {", "if false {")
	caught("TestAnApplicantWaits", "passed the gate by", "handshake.go",
		"isApplicant := c.applicants != nil &&", "isApplicant := false &&")
	caught("TestAnApplicantWaits", "is not told", "applicants.go",
		"if len(a.places) > 0 ||", "if false ||")
	caught("TestAQueuedCaller", "wrong queue", "handshake.go",
		"c.claim.isMember = slices.Contains(hints, memberHint)", "c.claim.isMember = false")
}

func TestAnIntakeThatIgnoresTheLeaderIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/port", "TestAFleetWaitsUntil", "were let in", mutant.Edit{
		File: "internal/port/intake.go", Old: "if hasLeader {", New: "if true {",
	})
}

func TestAServerWithoutOneOfItsGuardsIsCaught(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, "./internal/port", run, says,
			mutant.Edit{File: "internal/port/" + file, Old: old, New: edited})
	}
	caught("TestAnOrdinaryRequestIsCharged", "were charged", "meter.go",
		"protolimit.Overhead(", "protolimit.Excess(")
	caught("TestAnAdminsGRPCCall", "the log had only", "servers.go", ", auditActions)", ")")
	caught("TestNoServerActs", "status 200", "servers.go",
		"checkingOrigins(handler, refuseAllPages)", "handler")
	caught("TestObserversAre", "/new is answered wrongly", "servers.go",
		"confiningObservers(handler)", "handler")
	caught("TestObserversAre", "ours is answered wrongly", "port.go",
		"trust.Observer && !l.replay", "trust.Observer && false")
	caught("TestObserversAre", "Tso is answered wrongly", "rights.go",
		`Tso":            readers`, `Tso": trust.Roles`)
	caught("TestGatewaysCannotTake", "the connections are", "conns.go",
		"spared = append(spared, role)", "")
}

func TestSkippingTheTurnstileForGoodIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/port", "TestOnlyOneReadSkips", "a second read passed",
		mutant.Edit{File: "internal/port/turnstile.go", Old: "c.skipsTurnstile = false"})
}
