package zoneloss

import (
	"encoding/json"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The benchmark fails at any wrong balance, so this also checks transfers through elections in
// lists, under TLS.
func TestPaymentsAreCheckedThroughAZonesLossAndReturn(t *testing.T) {
	labtest.NeedNamespaces(t)
	printed, err := labtest.Run(t, "bench", "zone-loss", "--faults", "cut-off", "--stores", "3",
		"--replicas", "300", "--rate", "10", "--away", "5s", "--back", "3s", "--json")
	labtest.Must(t, err)
	var reports []Report
	labtest.Must(t, json.Unmarshal([]byte(printed), &reports))
	if len(reports) != 1 || min(reports[0].Loss.Transfers, reports[0].Return.Transfers) == 0 {
		t.Fatalf("the reports are %v", reports)
	}
}
