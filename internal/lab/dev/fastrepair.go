package dev

import (
	"context"
	"fmt"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// mostRangesToWatch is the size of the largest cluster that gets fastRepairSettings. A small
// cluster is for watching, so it should repair within a minute. Its ranges only declare their size,
// and can be copied at any rate. A larger one is for measuring, and keeps the shipped defaults.
const mostRangesToWatch = 10_000

var fastRepairSettings = map[string]string{
	"repair_wait":         "10s",
	"rack_wait":           "30s",
	"source.bytes_per_s":  "2GB",
	"target.bytes_per_s":  "2GB",
	"rack.bytes_per_s":    "4GB",
	"cluster.bytes_per_s": "8GB",
}

// fastRepairStoreFlags gives each node room for about three times its share, so that its fullness
// can be seen to change.
func fastRepairStoreFlags(stores, ranges int) []string {
	const gigabyte = 1_000_000_000
	if ranges > mostRangesToWatch {
		return nil
	}
	capacity := max(150, ranges/max(stores, 1)) * gigabyte
	return []string{
		"--capacity-bytes", fmt.Sprint(capacity), "--copy-bytes-per-s", fmt.Sprint(4 * gigabyte),
	}
}

// speedUpRepair applies fastRepairSettings, unless anyone has changed any setting. It reports
// whether it applied them.
func speedUpRepair(ctx context.Context, c *cluster.Cluster) (changed bool, err error) {
	client := adminclient.New(c.Addrs(), c.Dialer())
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
		return client.Post(ctx, "/api/settings", fastRepairSettings, nil)
	})
	return changed, err
}
