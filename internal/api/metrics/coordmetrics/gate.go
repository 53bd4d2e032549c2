package coordmetrics

import (
	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/workgate"
)

// Gate is the metrics of a member's or a relay's work gate.
func Gate(gate *workgate.Gate) metrics.Source {
	return func(s metrics.Sheet) {
		for class, counts := range gate.Counts() {
			for outcome, count := range map[string]uint64{
				"started": counts.Started, "refused": counts.Refused, "abandoned": counts.Abandoned,
			} {
				s.Counter("gated_work_total",
					"Requests other than for timestamps, by class and outcome.", count,
					"class", workgate.Class(class).String(), "outcome", outcome)
			}
		}
	}
}
