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

func TestASafePointCountsOnlyOnceItsRollIsSettled(t *testing.T) {
	l := Ledger{Latest: Roll{SafePoint: 10}, IsSettled: true}
	for _, next := range []uint64{20, 30} {
		l, _ = LedgerIn(l.publishing(Roll{SafePoint: next}, leadership.State{}))
		if got := l.SettledSafePoint(); got != 10 {
			t.Errorf("after an unsettled roll with %d, the settled safe point is %d", next, got)
		}
	}
	l, _ = LedgerIn(l.settling())
	if got := l.SettledSafePoint(); got != 30 {
		t.Errorf("after a settled roll with 30, the settled safe point is %d", got)
	}
}
