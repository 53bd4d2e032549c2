package metrics

import (
	"context"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/pdext"
)

// StorageNode is the metrics of a storage node, as it would give them in a heartbeat.
func StorageNode(ask func(context.Context) (*pdpb.StoreStats, error)) Source {
	return func(s Sheet) {
		ctx, cancel := context.WithTimeout(context.Background(), inspectTimeout)
		defer cancel()
		stats, err := ask(ctx)
		s.Flag("store_serving", "Whether this storage node has joined its cluster and is not stuck on its disk.", err == nil)
		if err != nil {
			return
		}
		s.Gauge("store_id", "The ID by which the coordinator knows this storage node.", float64(stats.StoreId))
		s.Gauge("store_replicas", "Replicas held here.", float64(stats.RegionCount))
		s.Gauge("store_used_bytes", "The size that they declare.", float64(stats.UsedSize))
		s.Gauge("store_capacity_bytes", "The size that fits here.", float64(stats.Capacity))
		s.Gauge("store_copies_in", "Replicas being received.", float64(stats.ReceivingSnapCount))
		s.Gauge("store_copies_out", "Replicas being sent.", float64(stats.SendingSnapCount))
		s.Gauge("store_slow_score", "How slow the disk's syncs are, from 1 to 100.", float64(stats.SlowScore))
		s.Gauge("store_latency_seconds", "The recent p99 of clients' requests.", pdext.NodeOf(stats).Latency.Seconds())
	}
}
