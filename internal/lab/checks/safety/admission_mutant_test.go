package safety

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// These are the safeguards that let a gateway use a contact which it does not trust.
func TestMutantsOfTheAdmission(t *testing.T) {
	const pkg = "github.com/ledgerline/meridian/client/admission"
	for _, m := range []struct{ name, test, old, new, says string }{
		{"the key is public", "TestAContactCannotRead",
			"sha256.New, shared,", "sha256.New, shared[:0],", "the contact reads"},
		{"changed contents pass", "TestAContactCannotChange",
			"len(card):], nil)\n\tif err != nil {", "len(card):], nil)\n\tif err != nil && false {",
			"a change at byte"},
		{"an application has no nonce", "TestAContactCannotReplay",
			"rand.Read(nonce[:])", "rand.Read(nil)", "passes for a fresh one"},
		{"an admission fits any application", "TestAContactCannotReplay",
			"Sum256(application)", "Sum256(nil)", "passes for a fresh one"},
		{"an admission fits any card", "TestNobodyCanAdopt",
			"Sum256(card)", "Sum256(nil)", "pass for another's"},
		{"an application needs no signature", "TestAContactCannotApply",
			"signed.Check(signer); err != nil", "signed.Check(signer); err != nil && false",
			"has put in its own key"},
		{"a card needs no signature", "TestARelayCannotPose",
			"signed.Check(signer); err != nil", "signed.Check(signer); err != nil && false",
			"passes for a member's"},
		{"any statement is an application", "TestNoOtherStatement",
			"!hasLabel ||", "(!hasLabel && false) ||", "of another kind passes"},
		{"an observer is admitted", "TestOnlyRolesThat",
			"nonceSize, applicantRoles,", `nonceSize, append(applicantRoles, "observer"),`,
			"observer. is misjudged"},
		{"any role admits", "TestOnlyFrontendsAdmit",
			"publicSize, frontendRoles,", "publicSize, applicantRoles,", "is misjudged"},
	} {
		t.Run(m.name, func(t *testing.T) {
			edit := mutant.Edit{File: "client/admission/admission.go", Old: m.old, New: m.new}
			mutant.Caught(t, pkg, m.test, m.says, edit)
		})
	}
}
