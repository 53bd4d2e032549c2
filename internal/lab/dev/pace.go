package dev

import (
	"context"
	"fmt"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// A small cluster is for watching, so it repairs within a minute: its ranges only declare their size, and
// can be copied at any rate. A larger one is for measuring, and keeps the shipped defaults.
const mostRangesToWatch = 10_000

var briskSettings = map[string]string{
	"repair_wait": "10s", "rack_wait": "30s",
	"source.bytes_per_s": "2GB", "target.bytes_per_s": "2GB", "rack.bytes_per_s": "4GB", "cluster.bytes_per_s": "8GB",
}

// briskStoreFlags gives each node room for about three times its share, so that its fullness can be seen to change.
func briskStoreFlags(stores, ranges int) []string {
	const gigabyte = 1_000_000_000
	if ranges > mostRangesToWatch {
		return nil
	}
	capacity := max(150, ranges/max(stores, 1)) * gigabyte
	return []string{"--capacity-bytes", fmt.Sprint(capacity), "--copy-bytes-per-s", fmt.Sprint(4 * gigabyte)}
}

// makeBrisk leaves alone a cluster whose settings anyone has changed, and says whether it changed them.
func makeBrisk(ctx context.Context, c *cluster.Cluster) (changed bool, err error) {
	client := admin.NewClient(c.Addrs(), c.Dialer())
	err = cluster.Await(ctx, func() error {
		var settings []admin.Setting
		if err := client.Get(ctx, "/api/settings", &settings); err != nil {
			return err
		}
		for _, setting := range settings {
			if setting.Value != setting.Default {
				return nil
			}
		}
		changed = true
		return client.Post(ctx, "/api/settings", briskSettings, nil)
	})
	return changed, err
}
