package calls

import (
	"encoding/json"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The benchmark fails at any wrong balance, so this also runs checked transfers in 2+2+1.
//
//suite:quiet
func TestTransactionsAreTimedWithAndWithoutAZone(t *testing.T) {
	labtest.NeedNamespaces(t)
	printed, err := labtest.Run(t, "bench", "zones", "--duration", "1s", "--json")
	labtest.Must(t, err)
	var timings []Timing
	labtest.Must(t, json.Unmarshal([]byte(printed), &timings))
	if len(timings) != 6 {
		t.Fatalf("the timings are %v", timings)
	}
	// No machine is fast enough to reach the far zone sooner.
	if got := timings[3]; got.Call != "timestamp, west frozen" || got.P50Ms < 30 {
		t.Errorf("without west, a timestamp did not need the far zone: %v", got)
	}
}
