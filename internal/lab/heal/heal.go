// Package heal measures what repair costs the foreground. It starts storage nodes that hold real bytes, runs
// the bank at a steady rate, kills a node and then a rack, and times the bank while the cluster heals.
package heal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/lab/bank"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

const (
	// repairWait leaves time for new range leaders to be elected, and for the bank to find them.
	repairWait  = 15 * time.Second
	electFor    = 5 * time.Second
	stillFor    = 15 * time.Second
	maxSettling = 2 * time.Minute
	quietFor    = 20 * time.Second
	// patience bounds each wait for the cluster.
	patience  = 10 * time.Minute
	pollEvery = 200 * time.Millisecond
)

// Config is a run.
type Config struct {
	Dir                   string
	Stores, Racks, Ranges int
	// FillerBytes is the real data in each range, which declares about 96 MB besides.
	FillerBytes int
	// Rate is the bank's transfers a second.
	Rate float64
	// Budgets are the shipped defaults if set, and otherwise there are none.
	Budgets bool
	CPUs    []int
	// Progress is called with each phase as it ends.
	Progress func(Phase)
}

// A Phase is a stretch of the run. One of repair lasts from the end of the wait until every range is whole.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Commits int64   `json:"commits"`
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
	// OverQuiet is P99Ms over that of the quiet phase, from then on.
	OverQuiet float64 `json:"over_quiet,omitempty"`
	// These are of the planner's reservations, in declared bytes.
	PeakCopies    int   `json:"peak_copies"`
	PeakBytesPerS int64 `json:"peak_bytes_per_s"`
}

// Report is what a run measured.
type Report struct {
	Budgets    bool    `json:"budgets"`
	Phases     []Phase `json:"phases"`
	Violations int     `json:"violations"`
}

type run struct {
	Config
	cluster *cluster.Cluster
	admin   *admin.Client
	report  Report
	quietMs float64

	mu          sync.Mutex
	waitsMicros *hdrhistogram.Histogram // of this phase
}

// Run measures once, on a cluster of its own, which it erases.
func Run(ctx context.Context, config Config) (Report, error) {
	c, err := cluster.Start(ctx, cluster.Config{
		Dir: config.Dir, Stores: config.Stores, Racks: config.Racks, Ranges: config.Ranges, CPUs: config.CPUs,
		// The nodes' own limit on copies is out of the way, so that only the budgets hold repair back.
		Flags: map[cluster.Role][]string{cluster.Store: {"--filler-bytes", fmt.Sprint(config.FillerBytes), "--copy-bytes-per-s", "1000000000000"}},
	})
	if err != nil {
		return Report{}, err
	}
	r := &run{
		Config: config, cluster: c, admin: admin.NewClient(c.Addrs(), c.Dialer()), report: Report{Budgets: config.Budgets},
		waitsMicros: hdrhistogram.New(1, patience.Microseconds(), 3),
	}
	err = r.underLoad(ctx)
	if c.Close(); err != nil && ctx.Err() == nil {
		return r.report, fmt.Errorf("%w (the nodes' logs are in %s)", err, config.Dir)
	}
	return r.report, errors.Join(ctx.Err(), c.Erase())
}

func (r *run) underLoad(ctx context.Context) error {
	laidOut := func(c admin.Census) bool {
		return c.Stores == r.Stores && c.Ranges >= r.Ranges && c.Gaps+c.Unreported+len(c.Ailing) == 0
	}
	if _, err := r.await(ctx, "the ranges are laid out", laidOut); err != nil {
		return err
	}
	if err := r.admin.Post(ctx, "/api/settings", r.settings(), new([]admin.Setting)); err != nil {
		return err
	}
	closing := make(chan struct{})
	var faultsErr error
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer close(closing)
		faultsErr = r.faults(ctx)
	}()
	books, err := bank.Run(ctx, bank.Config{Addrs: r.cluster.Addrs(), Rate: r.Rate, Workers: 64, Accounts: 10_000, Until: closing, Commit: r.commit})
	cancel()
	<-closing
	r.report.Violations = books.Violations
	return errors.Join(err, faultsErr)
}

func (r *run) settings() map[string]string {
	settings := map[string]string{"repair_wait": repairWait.String(), "rack_wait": repairWait.String()}
	if !r.Budgets {
		for _, budget := range []string{"source", "target", "rack", "cluster"} {
			settings[budget+".bytes_per_s"], settings[budget+".bytes_in_flight"] = "0", "0"
		}
	}
	return settings
}

func (r *run) faults(ctx context.Context) error {
	if err := r.phase(ctx, "settling", still()); err != nil {
		return err
	}
	if err := r.phase(ctx, "quiet", lasts(quietFor)); err != nil {
		return err
	}
	if err := r.repair(ctx, "node", r.cluster.Stores[:1]); err != nil {
		return err
	}
	if err := r.repair(ctx, "rack", r.cluster.Rack(r.cluster.Stores[1].Rack)); err != nil {
		return err
	}
	// If this differs much from the first quiet phase, the bank is still behind, or the machine is shared.
	return r.phase(ctx, "quiet again", lasts(quietFor))
}

func (r *run) repair(ctx context.Context, what string, nodes []*cluster.Node) error {
	for _, n := range nodes {
		n.Kill()
	}
	if _, err := r.await(ctx, "leaders are elected", lasts(electFor)); err != nil {
		return err
	}
	// This shows what the loss itself costs. It ends a little early, since a short repair could begin and end
	// between two looks.
	if err := r.phase(ctx, "without a "+what, lasts(repairWait-electFor-time.Second/2)); err != nil {
		return err
	}
	return r.phase(ctx, "repair of a "+what, func(c admin.Census) bool { return c.Short+c.NoMajority+c.Progress.Degraded == 0 })
}

// still ends once the planner has done with the layout, and with the bank's heat.
func still() func(admin.Census) bool {
	rested, tooLong := lasts(2*stillFor), lasts(maxSettling)
	return func(c admin.Census) bool {
		if c.Progress.Copies > 0 {
			rested = lasts(stillFor)
		}
		return rested(c) || tooLong(c)
	}
}

func lasts(d time.Duration) func(admin.Census) bool {
	end := time.Now().Add(d)
	return func(admin.Census) bool { return time.Now().After(end) }
}

func (r *run) commit(wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = r.waitsMicros.RecordValue(min(wait, patience).Microseconds()) // It is within the histogram's bounds.
}

// takeWaits returns those since the last call.
func (r *run) takeWaits() *hdrhistogram.Histogram {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := r.waitsMicros
	r.waitsMicros = hdrhistogram.New(1, patience.Microseconds(), 3)
	return taken
}

func (r *run) phase(ctx context.Context, name string, over func(admin.Census) bool) error {
	r.takeWaits()
	began := time.Now()
	phase, err := r.await(ctx, name+" is over", over)
	if err != nil {
		return err
	}
	waits := r.takeWaits()
	phase.Name, phase.Seconds, phase.Commits = name, time.Since(began).Seconds(), waits.TotalCount()
	phase.P50Ms, phase.P99Ms = float64(waits.ValueAtPercentile(50))/1000, float64(waits.ValueAtPercentile(99))/1000
	if name == "quiet" {
		r.quietMs = phase.P99Ms
	}
	if r.quietMs > 0 {
		phase.OverQuiet = phase.P99Ms / r.quietMs
	}
	r.report.Phases = append(r.report.Phases, phase)
	r.Progress(phase)
	return nil
}

// await polls the cluster until done, and returns the peaks that it saw.
func (r *run) await(ctx context.Context, what string, done func(admin.Census) bool) (peaks Phase, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		var census admin.Census
		if err = r.admin.Get(ctx, "/api/census", &census); err == nil {
			p := census.Progress
			peaks.PeakCopies, peaks.PeakBytesPerS = max(peaks.PeakCopies, p.Copies), max(peaks.PeakBytesPerS, p.BytesPerS)
			if done(census) {
				return peaks, nil
			}
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return peaks, fmt.Errorf("gave up waiting until %s: %w", what, errors.Join(ctx.Err(), err))
		}
	}
}
