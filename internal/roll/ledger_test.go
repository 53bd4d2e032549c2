package roll

import (
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func TestALedgerKeepsTheSettledProtectionsThroughUnsettledRolls(t *testing.T) {
	l := Ledger{Latest: Roll{Protections: "saved"}, IsSettled: true}
	for range 2 {
		l, _ = LedgerIn(l.publishing(Roll{Protections: "new"}, leadership.State{}))
		if got := l.SettledProtections(); got != "saved" {
			t.Errorf("before the roll is settled, they are %q", got)
		}
	}
	l, _ = LedgerIn(l.settling())
	if got := l.SettledProtections(); got != "new" {
		t.Errorf("once the roll is settled, they are %q", got)
	}
}
