// Package heal measures how long repair takes, and how much it slows foreground traffic (promise
// P6). The workload of package bank runs at a steady rate on storage nodes that hold real bytes,
// while a node or a rack dies.
//
// It does not rely on what the planner says about its own progress. It reads the routes through
// PD's protocol, and the counters of the storage nodes. So it can also measure a cluster that runs
// on other machines, or under PD.
package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/port"
)

// slowBytesPerS is the copy rate of the node that Config.SlowNode asks for.
const slowBytesPerS = 1_000_000

// A Fault is what a run does to its cluster.
type Fault string

const (
	// DeadNode kills the node that leads the range to which the appender writes, or would write if
	// it ran.
	DeadNode Fault = "node"
	DeadRack Fault = "rack"
	// Drain empties a node that holds the range which is being appended to.
	Drain Fault = "drain"
)

// Config is a run.
type Config struct {
	// Addrs, if set, is the coordinator of a cluster that was started elsewhere. The run then waits
	// for somebody else to kill each node or rack.
	Addrs []string
	// PD says that the coordinator at Addrs is PD. Its max-store-down-time must be RepairWait.
	PD bool

	Dir                   string
	Stores, Racks, Ranges int
	// RangeBytes is the mean size that a range declares, although its storage nodes do not hold
	// those bytes. FillerBytes is the real data that each range holds besides.
	RangeBytes, FillerBytes int64
	// SlowNode has the third storage node copy at 1 MB/s.
	SlowNode bool
	CPUs     []int

	Faults []Fault
	// Rate is the bank's transfers a second.
	Rate       float64
	Accounts   int
	AuditEvery time.Duration
	// AppendBytesPerS is the rate at which data is appended to the end of the first range. Once
	// that range splits, the writes go to its last part.
	AppendBytesPerS int64
	// HandoverEvery, unless it is zero, changes the coordinator's leader that often during repair.
	HandoverEvery time.Duration
	// Budgets keeps the planner's default copy budgets if set, and otherwise removes them.
	// NodeBytesPerS, unless it is zero, replaces the default budget of each node.
	Budgets       bool
	NodeBytesPerS int64
	// Progress is called with each phase as it ends.
	Progress func(Phase)
}

// Report is what a run measured.
type Report struct {
	Budgets    bool     `json:"budgets"`
	Phases     []Phase  `json:"phases"`
	Violations int      `json:"violations"`
	Timeline   []Second `json:"timeline"`
}

// Second is one second of a run.
type Second struct {
	bank.Second
	CopiedBytes int64 `json:"copied_bytes"`
}

type run struct {
	Config
	// cluster is nil if it runs elsewhere.
	cluster  *cluster.Cluster
	admin    *adminclient.Client
	observer *observer
	appender *appender
	waits    *waits
	report   Report
	quietMs  float64
}

// Run measures once. A cluster that it starts, it also erases.
func Run(ctx context.Context, config Config) (Report, error) {
	r := &run{Config: config, waits: newWaits(), report: Report{Budgets: config.Budgets}}
	if len(config.Addrs) > 0 {
		err := r.underLoad(ctx)
		return r.report, err
	}
	c, err := startCluster(ctx, config)
	if err != nil {
		return Report{}, err
	}
	r.cluster = c
	r.Addrs = c.Addrs()
	err = r.underLoad(ctx)
	c.Close()
	if err != nil && ctx.Err() == nil {
		return r.report, fmt.Errorf("%w (the nodes' logs are in %s)", err, config.Dir)
	}
	return r.report, errors.Join(ctx.Err(), c.Erase())
}

func startCluster(ctx context.Context, config Config) (*cluster.Cluster, error) {
	c, err := cluster.New(cluster.Config{
		Dir: config.Dir, CPUs: config.CPUs,
		Stores: config.Stores, Racks: config.Racks, Ranges: config.Ranges,
		Flags: map[cluster.Role][]string{cluster.Store: {
			"--range-bytes", fmt.Sprint(config.RangeBytes),
			"--filler-bytes", fmt.Sprint(config.FillerBytes),
		}},
	})
	if err != nil {
		return nil, err
	}
	for i, n := range c.Stores {
		// Raise the nodes' own limit far enough that only the planner's budgets hold repair back.
		limit := int64(1_000_000_000_000)
		if config.SlowNode && i == 2 {
			limit = slowBytesPerS
		}
		n.Args = append(n.Args, "--copy-bytes-per-s", fmt.Sprint(limit))
	}
	err = c.Start(ctx)
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (r *run) underLoad(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := port.Dialer{Machine: machine.Real()}
	r.admin = adminclient.New(r.Addrs, dialer)
	r.observer, err = newObserver(ctx, r.Addrs, dialer)
	if err != nil {
		return err
	}
	defer r.observer.close()
	err = r.await(ctx, "the ranges are laid out", func(s snapshot) bool {
		return len(s.nodes) == r.Stores && len(s.ranges) >= r.Ranges
	})
	if err == nil && !r.PD {
		err = r.admin.Post(ctx, "/api/settings", r.settings(), new([]admin.Setting))
	}
	if err != nil {
		return err
	}
	r.appender, err = startAppender(ctx, r.Addrs, r.AppendBytesPerS)
	if err != nil {
		return err
	}
	closing := make(chan struct{})
	var faultsErr error
	go func() {
		defer close(closing)
		faultsErr = r.playPhases(ctx)
		r.appender.stop()
	}()
	books, err := bank.Run(ctx, bank.Config{
		Addrs: r.Addrs, Rate: r.Rate, Workers: 64, Accounts: r.Accounts, AuditEvery: r.AuditEvery,
		Until: closing, Commit: r.waits.add,
	})
	cancel()
	<-closing
	r.report.Violations = books.Violations
	for _, second := range books.Timeline {
		copied := r.observer.copiedIn[second.Unix]
		r.report.Timeline = append(r.report.Timeline, Second{second, copied})
	}
	return errors.Join(err, faultsErr)
}

func (r *run) settings() map[string]string {
	settings := map[string]string{
		"repair_wait": RepairWait.String(),
		"rack_wait":   RepairWait.String(),
	}
	if r.NodeBytesPerS > 0 {
		settings["source.bytes_per_s"] = fmt.Sprint(r.NodeBytesPerS)
		settings["target.bytes_per_s"] = fmt.Sprint(r.NodeBytesPerS)
	}
	if !r.Budgets {
		for _, budget := range []string{"source", "target", "rack", "cluster"} {
			settings[budget+".bytes_per_s"] = "0"
			settings[budget+".bytes_in_flight"] = "0"
		}
	}
	return settings
}

// allowedBytesPerS is the total rate at which the budgets let these nodes copy, if every one of
// them sends and receives all the time. PD has no such budgets, so under PD this is only for
// comparison.
func (r *run) allowedBytesPerS(nodes []storageNode) (total int64) {
	defaults := planner.DefaultSettings()
	byRack := map[string]int64{}
	for _, n := range nodes {
		byRack[n.rack] += cmp.Or(r.NodeBytesPerS, defaults.Target.BytesPerS)
	}
	for _, rate := range byRack {
		total += min(rate, defaults.Rack.BytesPerS)
	}
	return min(total, defaults.Cluster.BytesPerS)
}
