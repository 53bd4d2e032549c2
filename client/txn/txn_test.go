package txn

import (
	"runtime"
	"testing"
	"time"

	clientholds "github.com/ledgerline/meridian/client/holds"
)

func TestTheHoldOfADroppedTransactionEnds(t *testing.T) {
	var set clientholds.Set
	new(Txn).keep(set.Add(5))
	running := new(Txn)
	running.keep(set.Add(9))
	defer running.Rollback()
	for began := time.Now(); set.Oldest() != 9; runtime.GC() {
		if time.Since(began) > time.Minute {
			t.Fatalf("the oldest hold is %d", set.Oldest())
		}
	}
}
