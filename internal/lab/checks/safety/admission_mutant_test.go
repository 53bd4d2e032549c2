package safety

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// These are the safeguards that let a gateway use a contact which it does not trust.
func TestMutantsOfTheAdmission(t *testing.T) {
	const pkg = "github.com/ledgerline/meridian/client/admission"
	t.Run("the key is public", func(t *testing.T) {
		mutant.Caught(t, pkg, "TestAContactCannotRead", "the contact reads", mutant.Edit{
			File: "client/proof/recipient.go",
			Old:  "sha256.New, shared,", New: "sha256.New, shared[:0],",
		})
	})
	for _, m := range []struct{ name, test, old, new, says string }{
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

// These are the safeguards of the gateway's tickets, and of the desk that gives them out.
func TestMutantsOfFirstContact(t *testing.T) {
	const (
		wallet   = "client/contact/wallet.go"
		words    = "client/contact/words.go"
		contents = "client/contact/contents.go"
		desk     = "internal/contactdesk/desk.go"
	)
	for _, m := range []struct{ name, test, file, old, new, says string }{
		{"a refused frontend's ticket is kept", "TestAForwardedAdmission", wallet,
			"if !o.isDirect && w.config.Refuses(", "if false && w.config.Refuses(", "is misjudged"},
		{"any host's ticket is kept", "TestAForwardedAdmission", contents,
			"DNSName: host, ", "", "another host's admission"},
		{"a remembered chain never expires", "TestAnExpiredMember", contents,
			"return now.After(cert.NotAfter)", "return false", "is still heard"},
		{"any ticket replaces one that works", "TestAContactCannotSpoil", wallet,
			"isWanted := o.isDirect ||", "isWanted := true ||", "has replaced it"},
		{"a ticket outlasts the frontend's certificate", "TestATicketEndsWith", wallet,
			", time.Until(cert.NotAfter))", ")", "if member is brief"},
		{"a ticket outlasts the gateway's certificate", "TestATicketEndsWith", desk,
			".Certificate, expiresAt)", ".Certificate, expiresAt.AddDate(1, 0, 0))",
			"if gateway is brief"},
		{"a gateway ends no ticket", "TestATicketEndsWith", wallet,
			"e.endsAt.Sub(now) < gap {", "false {", "the ticket ends after"},
		{"each Gone costs a handshake", "TestForgedRefusals", wallet,
			" || time.Now().Before(e.doubtAt)", "", "a minute of refusals"},
		{"any version is a word", "TestAnAnswerIsAWord", words,
			"return e.version == e.contents.Revocations && ", "return ", "an outdated answer"},
		{"a Notice is a word", "TestAnAnswerIsAWord", words,
			"e.askedAt = askedAt", "e.askedAt = time.Now()", "a Notice is a word"},
		{"a file needs no key", "TestASavedFile", "client/contact/saved.go",
			"sha256.New, private,", "sha256.New, private[:0],", "without the private key"},
		{"a saved ticket is not bound", "TestAStateDirectoryLets", "client/contact/saved.go",
			"if f == nil || !c.isBindable() {", "if true {", "can pose as a member"},
		{"a binding changes no key", "TestAStateDirectoryLets", "client/fastlane/opening.go",
			"ticket.Secret[:], ticket.agreed)", "ticket.Secret[:])", "can pose as a member"},
		{"an old member's ticket is saved", "TestATicketThatIsNot", "client/contact/saved.go",
			"e.chain != nil && e.contents.isBindable()", "e.chain != nil", "with an old member"},
		{"a file of 0.3.0 is used", "TestAFileOfTheRelease", "client/contact/saved.go",
			" || !t.Contents.isBindable()", "", "is used"},
		{"an upgrade saves the old ticket", "TestATicketThatIsNot", wallet,
			"&& isBoundAlike &&", "&& (isBoundAlike || true) &&", "after its upgrade"},
		{"anyone signs an issuer's key", "TestATicketIsBoundOnly", "client/admission/issuerkey.go",
			"Check(frontend); err != nil", "Check(frontend); err != nil && false", "has signed"},
		{"a saved chain is not checked", "TestASavedFile", contents,
			"checkedChain{config.RootCAs,", "checkedChain{nil,", "outlasts the trust"},
		{"a contact calls any address", "TestAContactCallsNo", desk,
			"return listed, unlisted", "return append(listed, unlisted...), nil", "has aimed"},
		{"applications have no bound", "TestAConnectionHasFew", desk,
			"from.own+change > maxOpen", "false", "were open at once"},
		{"nothing is withdrawn", "TestWorkWhoseCaller", desk,
			"\t\t\twithdraw()\n", "", "has done the work"},
		{"a ticket is given under any certificate", "TestNoTicketIsGiven", desk,
			"!own.Leaf.Equal(issuer)", "false", "passes for the new one's"},
	} {
		t.Run(m.name, func(t *testing.T) {
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/contactdesk", m.test, m.says, edit)
		})
	}
}

func TestMutantsOfRememberedChainsAndOfHearsay(t *testing.T) {
	const chains = "internal/trust/chains.go"
	mutant.Mutant{
		File: chains, Old: "time.Now().Before(known.expiresAt)", New: "known.leaf != nil",
		Says: "an expired chain",
	}.CaughtBy(t, "./internal/trust", "TestARememberedChain")
	mutant.Mutant{
		File: chains, Old: "id.revoked.check(good.leaf)", New: "nil", Says: "a revoked chain",
	}.CaughtBy(t, "./internal/trust", "TestARememberedChain")
	mutant.Mutant{
		File: "client/revoked/applicant.go", Old: "h.IsDirect || h.IsByRelay", New: "true",
		Says: "are misjudged",
	}.CaughtBy(t, "github.com/ledgerline/meridian/client/revoked", "TestAdmissionsAreAFirstWord")
}
