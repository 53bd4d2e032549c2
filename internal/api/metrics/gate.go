package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/meridian/internal/workgate"
)

// Gate is the metrics of a member's or a relay's work gate.
func Gate(gate *workgate.Gate) Source {
	return func(s Sheet) {
		for class, counts := range gate.Counts() {
			for outcome, count := range map[string]uint64{
				"started": counts.Started, "refused": counts.Refused, "abandoned": counts.Abandoned,
			} {
				s.write(prometheus.CounterValue, "gated_work_total",
					"Requests other than for timestamps, by class and outcome.", float64(count),
					[]string{"class", workgate.Class(class).String(), "outcome", outcome})
			}
		}
	}
}
