package stampcheck

import (
	"context"
	"testing"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
)

// A node that is cut off from the coordinator goes by what its peer has fetched.
func TestANodeThatIsCutOffJudgesItselfByItsPeersAnswer(t *testing.T) {
	current := incarnation.Incarnation{Generation: 1, Number: 1, Run: 7}
	later := incarnation.Incarnation{Generation: 1, Number: 2, Run: 8}
	for name, c := range map[string]struct {
		holding pdext.Holding
		failure error
		passes  bool
	}{
		"its own grant":   {holding: pdext.Holding{Incarnation: current}, passes: true},
		"a later grant":   {holding: pdext.Holding{Incarnation: later}},
		"an unsent stamp": {holding: pdext.Holding{Stamp: incarnation.Stamp{Writes: 9}}},
		"no answer":       {failure: context.DeadlineExceeded},
	} {
		checker := New(Config{
			Self:    1,
			Current: current,
			Ask: func(context.Context, uint64, []byte) ([]byte, error) {
				return pdext.AppendHolding(nil, c.holding), c.failure
			},
			CheckOwnStamp: func(stamp incarnation.Stamp) error {
				if stamp.Writes > 0 {
					return incarnation.ErrOldDisk
				}
				return nil
			},
		})
		checker.IsCutOff.Store(true)
		if err := checker.Check(t.Context(), 2); (err == nil) != c.passes {
			t.Errorf("with %s, the check ends with %v", name, err)
		}
	}
}

func TestACheckSettlesNoDoubtThatAroseAfterItBegan(t *testing.T) {
	checker := New(Config{})
	checker.Doubt(2)
	settle := checker.Prepare(2)
	checker.Doubt(2)
	settle()
	if !checker.IsInDoubt(2) {
		t.Fatal("a check from before the second break has settled it")
	}
	checker.Prepare(2)()
	if checker.IsInDoubt(2) {
		t.Error("a later check has not settled it")
	}
}
