package revocation

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestANoticeHasEntriesOnlyIfNothingElseHasChanged(t *testing.T) {
	before := revision{list: []trust.Revocation{"relay/b"}}
	now := revision{list: []trust.Revocation{"relay/a", "relay/b", "relay/c"}}
	added, isRenewal := now.changesSince(before)
	if !slices.Equal(added, []string{"relay/a", "relay/c"}) || isRenewal {
		t.Errorf("added %v, and renewed is %v", added, isRenewal)
	}
	now.signature = "another"
	if _, isRenewal := now.changesSince(before); !isRenewal {
		t.Error("the entries would hide a new certificate")
	}
	now.rest = "another generation"
	if added, isRenewal := now.changesSince(before); added != nil || isRenewal {
		t.Errorf("the entries %v would hide a new key", added)
	}
}

func TestMutantsOfANoticesEntriesAreCaught(t *testing.T) {
	const words = "client/contact/words.go"
	for _, m := range []struct{ dir, file, old, new, says string }{
		{"./internal/revocation", "internal/revocation/word.go", "e.rest != before.rest", "false",
			"hide a new key"},
		{"./client/contact", words, "e.contents.Revocations != notice.Since", "false",
			"has hidden"},
		{"./client/contact", words, "isNews || isKeyDue", "isNews", "never applies"},
		{"./client/contact", words, "AskedAt: e.appliedAt", "AskedAt: time.Now()", "a fresh word"},
		{"./client/contact", words, " || e.additions >= maxAdditions", "", "Notices have added"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			mutant.Caught(t, m.dir, "^TestANotice", m.says,
				mutant.Edit{File: m.file, Old: m.old, New: m.new})
		})
	}
}
