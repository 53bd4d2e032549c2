package bancheck_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachRuleIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ test, file, old, replacement, failure string }{
		{"TestTheLeaseCoversOnly", "lease.go",
			"request.Millis != 0", "true", "time 0 passes on the word of peers: true"},
		{"TestTheLeaseCoversOnly", "lease.go",
			" && request.Millis <= g.lease.endsMillis.Load()", "", "on the word of peers: true"},
		{"TestLeaseOfTheLeader", "lease.go",
			" && g.HoldsLease()", "", "passed after its lease had ended"},
		{"TestNothingStandsIn", "gate.go",
			"if verdict == Unanswered {", "if false {", "without the notaries"},
		{"TestNotariesWithoutLeases", "gate.go",
			"!isConfirmed && verdict != Vouched", "false", "leases had ended"},
		{"TestAMajorityOfTheRange", "gate.go",
			"!isConfirmed && !g.haveAnswered(check, region)", "false", "were enough"},
		{"TestOnlyEvidenceFromAfter", "evidence.go",
			"return e.serial > arrival", "return e.serial >= arrival", "on an earlier"},
		{"TestOnlyEvidenceFromAfter", "evidence.go",
			"g.probes.SerialOf(number)", "number", "on an earlier probe"},
		{"TestOnlyEvidenceFromAfter", "evidence.go",
			"if ask() {", "if ask() || true {", "the coordinator refused"},
		{"TestWithoutNotaries", "level1_outsiders.go",
			"if len(region.Peers) == 1 || slices", "if slices", "had not confirmed it"},
		{"TestWithoutNotaries", "level1_outsiders.go",
			"{ return !hasAnswered(p.StoreId) }", "{ return false }", "a rebuild's survivor"},
		{"TestAWriteNeedsMost", "level1_outsiders.go",
			"passed > len(all)/2", "passed > 0", "answer: passes true"},
		{"TestOneCertificateIsOne", "level1_outsiders.go",
			"c.holder = holder", "_ = holder", "the thief's word was enough"},
		{"TestTheCoordinatorSpeaksOnly", "witness.go",
			"covers(w.since)", "covers(0)", "from before the restore"},
		{"TestNotariesSpeakOnly", "gate.go",
			"case slices.ContainsFunc(", "case isConfirmed && slices.ContainsFunc(", "survivor"},
		{"TestAnAccountDoesNotCount", "witness.go",
			"if !g.isLetIn(nodes) {", "if false {", "the request passes: true"},
	} {
		t.Run(m.test, func(t *testing.T) {
			t.Parallel()
			const dir = "internal/store/bancheck"
			edit := mutant.Edit{File: dir + "/" + m.file, Old: m.old, New: m.replacement}
			mutant.Caught(t, "./"+dir, "^"+m.test, m.failure, edit)
		})
	}
}

func TestTheProbesNonceIsMissedWhenRemoved(t *testing.T) {
	mutant.Mutant{
		File: "internal/nonce/nonce.go", Old: "drawn := New(now)", New: "drawn := serial",
		Says: "the other branch's probe",
	}.CaughtBy(t, "./internal/store/bancheck", "^TestAnAnswerToAnotherBranch")
}
