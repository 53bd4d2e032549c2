// Package gaps measures how long the transfers of any one account stop, when a storage node or a
// whole zone falls silent. A rate of transfers would hide that, since most ranges carry on.
package gaps

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Fault is what happens to the cluster. It lasts until the end of the run.
type Fault string

// The zone is that of the leading member. A node that is cut off is still reached by the gateway.
const (
	None       Fault = "none"
	NodeKilled Fault = "node-killed"
	NodeFrozen Fault = "node-frozen"
	DiskHung   Fault = "disk-hung"
	NodeCutOff Fault = "node-cut-off"
	ZoneFrozen Fault = "zone-frozen"
)

// warmUp lets the nodes get their notaries, and the ranges without transfers go to rest.
const warmUp = 6 * time.Second

// Config describes a run, on a cluster of its own in three zones.
type Config struct {
	Fault          Fault
	Stores, Ranges int
	TLS            bool
	// CPUs are the cluster's cores.
	CPUs []int
	// Pause is the time between the starts of two transfers of one teller.
	Pause time.Duration
	// Duration is how long the run goes on after the fault.
	Duration time.Duration
}

// Report is what happened after the fault.
type Report struct {
	Fault Fault `json:"fault"`
	// BusyGapMs is the longest transfer, with its retries, among ranges that were in use before the
	// fault. RestingGapMs is that among ranges whose first transfer began with the fault. Transfers
	// that had not ended with the run count with their time until then.
	BusyGapMs    int64 `json:"busy_gap_ms"`
	RestingGapMs int64 `json:"resting_gap_ms"`
	// MedianBeforeMs and MedianAfterMs are of the transfers that began before and after the fault.
	MedianBeforeMs float64 `json:"median_before_ms"`
	MedianAfterMs  float64 `json:"median_after_ms"`
	// Elections is how far the Raft terms of all ranges have risen.
	Elections int `json:"elections"`
}

// Run measures once. It fails if any balance is wrong afterwards.
func Run(ctx context.Context, config Config) (Report, error) {
	dir, err := os.MkdirTemp("", "meridian-gaps-")
	if err != nil {
		return Report{}, err
	}
	c, err := cluster.Start(ctx, cluster.Config{
		Dir: dir, CPUs: config.CPUs, TLS: config.TLS, Zones: cluster.ThreeZones,
		Stores: config.Stores, Ranges: config.Ranges,
		Faulty: config.Fault == DiskHung || config.Fault == NodeCutOff,
	})
	if err != nil {
		return Report{}, err
	}
	report, err := measure(ctx, c, config)
	c.Close()
	if err != nil && ctx.Err() == nil {
		return report, fmt.Errorf("%w; the logs are in %s", err, dir)
	}
	return report, errors.Join(err, os.RemoveAll(dir))
}

func measure(ctx context.Context, c *cluster.Cluster, config Config) (Report, error) {
	b, err := openBank(ctx, c, config.Ranges)
	if err != nil {
		return Report{}, err
	}
	defer b.close()
	b.start(ctx, b.busy(), config.Pause)
	sleep(ctx, warmUp)
	leader, err := c.Leader(ctx)
	if err != nil {
		return Report{}, err
	}
	bystander := cluster.Except(c.Members, leader)[0]
	termsBefore, err := sumTerms(ctx, c, bystander)
	if err != nil {
		return Report{}, err
	}

	struckAt := time.Now()
	strike(c, config.Fault, leader)
	b.start(ctx, b.resting(), config.Pause)
	sleep(ctx, config.Duration)
	endedAt := time.Now()
	termsAfter, err := sumTerms(ctx, c, bystander)
	if err := errors.Join(err, mend(c), b.audit(ctx)); err != nil {
		return Report{}, err
	}
	return Report{
		Fault:          config.Fault,
		BusyGapMs:      longest(b.busy(), struckAt, endedAt).Milliseconds(),
		RestingGapMs:   longest(b.resting(), struckAt, endedAt).Milliseconds(),
		MedianBeforeMs: medianMs(b.busy(), time.Time{}, struckAt),
		MedianAfterMs:  medianMs(b.busy(), struckAt, endedAt),
		Elections:      termsAfter - termsBefore,
	}, nil
}

func strike(c *cluster.Cluster, fault Fault, leader *cluster.Node) {
	switch victim := c.Stores[0]; fault {
	case NodeKilled:
		victim.Kill()
	case NodeFrozen:
		victim.Freeze()
	case DiskHung:
		victim.Host.HangDisk()
	case NodeCutOff:
		cluster.Partition([]*cluster.Node{victim}, cluster.Except(c.Nodes(), victim))
	case ZoneFrozen:
		for _, n := range cluster.InZone(c.Nodes(), leader.Zone) {
			n.Freeze()
		}
	}
}

func mend(c *cluster.Cluster) (err error) {
	if host := c.Stores[0].Host; host != nil {
		host.MendDisk()
		c.Heal()
	}
	for _, n := range c.Nodes() {
		err = errors.Join(err, n.Revive())
	}
	return err
}

// MaxRanges is the most that the coordinator lists at once.
const MaxRanges = 10_000

func sumTerms(ctx context.Context, c *cluster.Cluster, member *cluster.Node) (sum int, _ error) {
	var ranges []admin.Range
	err := c.Get(ctx, member, fmt.Sprint("/api/ranges?limit=", MaxRanges), &ranges)
	for _, r := range ranges {
		sum += int(r.Term)
	}
	return sum, err
}

func sleep(ctx context.Context, pause time.Duration) {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
}
