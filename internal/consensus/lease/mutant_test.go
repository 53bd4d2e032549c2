package lease_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// These have the names of the controls in spec/lease.checks. The three that are missing are rules
// of other packages, and spec/README.md says where their mutants are.
func TestEachMissingRuleGivesAWrongTimestamp(t *testing.T) {
	const pkg = "internal/consensus/lease"
	for _, m := range []struct{ name, file, old, new string }{
		{"no-majority-for-claim", "claim.go", "len(c.promised)+1 < m.majority()", "false"},
		{"no-single-promise", "claim.go", "ballot > m.ballot", "ballot >= m.ballot"},
		{"no-own-check", "claim.go", "if m.mayPromise(c.ballot) {", "if m.takesPart() {"},
		{"no-own-bound", "claim.go", "max(c.above, m.safeBound())", "c.above"},
		{"no-highest-bound", "claim.go", "c.above = max(c.above, p.Old)", ""},
		{"no-bound-in-promise", "claim.go", "m.bound = p.New", ""},
		{"no-lowest-limit", "claim.go", "min(c.limit, p.New)", "max(c.limit, p.New)"},
		{"no-majority-for-raise", "member.go", "len(bounds)-m.majority()", "len(bounds)-1"},
		{"no-ballot-in-raise", "member.go", "m.highest = max(m.highest, r.Ballot)",
			"if m.tenure != nil { m.tenure.noted[from] = r.Bound; m.applyLimit() }"},
		{"no-ceiling", "member.go", "min(t.Limit, m.log.Ceiling)", "t.Limit"},
		{"no-abstaining", "member.go", "m.abstainsThrough = m.log.Stored.Number", ""},
		{"catch-up", "member.go", "m.handover.hear(from, r)",
			"m.handover.hear(from, r); if r.Holder != 0 { m.abstainsThrough = 0 }"},
		{"no-abstaining-by-disk", "member.go", "Through = m.log.Stored", "Through = m.log.Era"},
		{"no-era-on-disk", "member.go", "m.log.Stored == era.Entry", "true"},
		{"no-closing", "member.go", "Number, m.log.Stored.Number)", "Number)"},
		{"no-default-bound", "member.go", "m.log.Era.Sealed + leastRoom", "m.log.Era.Sealed"},
		{"no-majority-for-handover", "handover.go", "> len(h.oldVoters)/2", "> 0"},
		{"no-abstaining-in-handover", "member.go", " && !r.Abstains", ""},
		{"no-abstaining-proposer", "handover.go", " && !m.abstains()", ""},
		{"no-same-term", "handover.go", "Withdraw() { m.handover = nil }", "Withdraw() {}"},
	} {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: pkg + "/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./"+pkg, "TestNoOrderOfEvents", "P1: ", edit)
		})
	}
}

func TestEachLapseAboutDoubtedVotersIsCaught(t *testing.T) {
	const pkg = "internal/consensus/lease"
	for _, m := range []struct{ name, old, new, says string }{
		{"promise-kept", "slices.Contains(m.claim.promised, voter)", "false", "doubted word"},
		{"bound-kept", "delete(m.tenure.noted, voter)", "", "doubted word"},
		{"copy-counts", "m.highest = max(m.highest, r.Ballot)",
			"if m.tenure != nil { m.tenure.noted[from] = r.Bound }", "doubted word"},
		{"ballot-not-copied", "m.enter(r.Ballot)", "", "not been copied"},
		{"bound-not-copied", "m.bound = max(m.bound, r.Bound)", "", "not been copied"},
		{"claim-covered", "max(r.Ballot, r.Claims)", "r.Ballot", "open claim"},
		{"promise-covered", "max(r.Ballot, r.Claims)", "r.Claims", "later promise"},
		{"bound-covered", "r.Bound <= m.bound", "true", "higher bound"},
		{"promise-covers", "m.holder != 0 && ", "", "mere promise"},
	} {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: pkg + "/member.go", Old: m.old, New: m.new}
			mutant.Caught(t, "./"+pkg, "MayBeForgotten|Cover", m.says, edit)
		})
	}
}
