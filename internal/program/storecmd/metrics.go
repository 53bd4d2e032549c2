package storecmd

import (
	"context"

	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store"
)

// nodeMetrics is the metrics of a storage node, which are its counts and what it would say in a
// heartbeat.
func nodeMetrics(
	ask func(context.Context) (pdext.Heartbeat, error), counts *store.Counts,
) metrics.Source {
	return func(s metrics.Sheet) {
		commands, unprompted, copiedInBytes := counts.Totals()
		s.Counter("store_commands_total", "Commands for ranges that this node led.", commands)
		s.Counter("store_commands_unprompted_total",
			"Commands from a coordinator leader to which the range had not yet reported. "+
				"Promise P5 says that there are none.",
			unprompted)
		s.Counter("store_copied_in_bytes_total",
			"Bytes of replica copies received, by the sizes that their ranges report.",
			copiedInBytes)
		ctx, cancel := context.WithTimeout(context.Background(), metrics.InspectTimeout)
		defer cancel()
		heartbeat, err := ask(ctx)
		s.Flag("store_serving",
			"Whether this storage node has joined its cluster and is not stuck on its disk.",
			err == nil)
		if err != nil {
			return
		}
		stats := heartbeat.Stats
		s.Gauge("store_id", "The ID by which the coordinator knows this storage node.",
			float64(stats.StoreId))
		s.Gauge("store_replicas", "Replicas held here.", float64(stats.RegionCount))
		s.Gauge("store_used_bytes", "The total size that the replicas held here report.",
			float64(stats.UsedSize))
		s.Gauge("store_capacity_bytes", "The total size of replicas that this node can hold.",
			float64(stats.Capacity))
		s.Gauge("store_copies_in", "Replicas being received.", float64(stats.ReceivingSnapCount))
		s.Gauge("store_copies_out", "Replicas being sent.", float64(stats.SendingSnapCount))
		s.Gauge("store_slow_score", "How slow the disk's syncs are, from 1 to 100.",
			float64(stats.SlowScore))
		s.Gauge("store_latency_seconds", "The recent p99 of clients' requests.",
			heartbeat.Latency.Seconds())
	}
}
