package roll

import (
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func TestALedgerKeepsTheSettledProtectionsThroughUnsettledRolls(t *testing.T) {
	l := Ledger{Latest: Roll{Protections: "saved"}, IsSettled: true}
	for range 2 {
		l, _ = LedgerIn(l.publishing(Roll{Protections: "saved"}, leadership.State{}))
		if got := l.SettledProtections(); got != "saved" {
			t.Errorf("after a renewal, the settled protections are %q", got)
		}
	}
}

// A backup or a keeper may have the roll in between, and a restore would go by that.
func TestProtectionsThatWereChangedAndChangedBackMustBeSettledAgain(t *testing.T) {
	l := Ledger{Latest: Roll{Protections: "saved"}, IsSettled: true}
	for _, next := range []string{"new", "new", "saved", "saved", "new"} {
		l, _ = LedgerIn(l.publishing(Roll{Protections: next}, leadership.State{}))
		if got := l.SettledProtections(); got != "" {
			t.Errorf("after an unsettled roll with %q, %q pass for settled", next, got)
		}
	}
	l, _ = LedgerIn(l.settling())
	if got := l.SettledProtections(); got != "new" {
		t.Errorf("the settled protections are %q", got)
	}
}
