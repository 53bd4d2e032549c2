// Package torture loads a cluster of real processes, injects faults drawn from a seed, and checks what the
// clients saw against the promises.
//
// The faults stay within what the design promises to survive: at most a minority of any group has lost state
// at a time, or has a wrong wall clock. A seed fixes which faults are drawn, not how the processes interleave.
package torture

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/history"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// patience is how long a cluster with no fault left in it may take to serve every client again. It is a check
// of liveness, with room for a busy machine and the race detector, and none of speed.
const patience = time.Minute

// Config describes a run.
type Config struct {
	Cluster  cluster.Config // without a Dir, only the history is kept of a run that passes
	Duration time.Duration
	Seed     uint64
	Faults   []string  // the only faults to draw, by name; by default, all
	Progress io.Writer // gets a line for each fault
}

// Check says what is wrong with the configuration, in terms of the flags of `meridian torture`.
func (c Config) Check() error {
	for _, name := range c.Faults {
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("there is no fault %q: choose from %s", name, strings.Join(FaultNames(), ", "))
		}
	}
	if old, _ := os.ReadDir(c.Cluster.Dir); len(old) > 0 {
		return fmt.Errorf("%s is not empty: give --dir a new directory", c.Cluster.Dir)
	}
	if stores := c.Cluster.Stores; stores > 0 && (stores < copies || c.Cluster.TLS) {
		return fmt.Errorf("--stores must be 0 or at least %d, and 0 with --tls, which the lab cannot listen in on", copies)
	}
	if c.Duration <= 0 {
		return errors.New("--duration must be positive, such as 10m")
	}
	return nil
}

// run is what the clients and the rounds of faults share.
type run struct {
	Config
	cluster *cluster.Cluster
	history *history.History
	clients []history.Client // all of which a healthy cluster serves
	doors   map[*cluster.Node]*door
	storage *storage // nil without storage nodes

	// truce is held by whoever attacks the members, or needs them left alone.
	truce sync.Mutex

	mu     sync.Mutex
	report Report
}

// Run tortures a new cluster until the duration has passed, ctx ends, or a round of faults shows a violation.
// An error means that the run itself failed, and says nothing of the promises.
func Run(ctx context.Context, config Config) (report Report, err error) {
	temporary := config.Cluster.Dir == ""
	if temporary {
		if config.Cluster.Dir, err = os.MkdirTemp("", "meridian-torture-"); err != nil {
			return Report{}, err
		}
	}
	config.Cluster.Faulty, config.Cluster.Ranges = true, laidOutRanges
	config.Cluster.Flags = map[cluster.Role][]string{
		cluster.Member: {"--log-level", "debug"},
		cluster.Store:  append([]string{"--log-level", "debug"}, storeFlags...),
	}
	c, err := cluster.New(config.Cluster)
	if err != nil {
		return Report{}, err
	}
	defer func() {
		if c.Close(); temporary && err == nil && report.Violations == 0 {
			err = c.Erase()
		}
	}()

	file, err := os.Create(filepath.Join(config.Cluster.Dir, "history.txt.gz"))
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	r := &run{Config: config, cluster: c, history: history.New(zipped), doors: map[*cluster.Node]*door{}}
	r.report = Report{Seed: config.Seed, History: file.Name(), ByFault: map[string]int{}, ByWorkload: map[string]int{}, Changes: map[string]int{}}

	alarms := stock.Alarms()
	err = r.torture(ctx)
	c.Close()
	r.checkLogs()
	if stock.Alarms() > alarms {
		r.history.Violate("stock client", "it raised an alarm, as it does when a timestamp goes back")
	}
	summary := r.history.Summary()
	r.report.Seconds = r.history.Now().Seconds()
	r.report.Violations, r.report.Problems = summary.Violations, summary.Problems
	r.countOperations("coordinator", summary.Operations)
	return r.report, errors.Join(err, r.history.Flush(), zipped.Close())
}

func (r *run) torture(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	loading, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	if len(r.cluster.Stores) > 0 {
		if err := r.attachStorage(loading); err != nil {
			return err
		}
	}
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := r.cluster.Start(starting); err != nil {
		return err
	}
	if err := r.startClients(loading, &background); err != nil {
		return err
	}
	background.Go(func() { r.sampleUsage(loading) })

	if r.storage != nil {
		return r.storage.torture(ctx)
	}
	r.coordinatorNemesis().attack(ctx)
	return nil
}

// checkLogs finds what the race detector reported in a process that was later killed.
func (r *run) checkLogs() {
	for _, n := range r.cluster.Nodes() {
		if log, _ := os.ReadFile(n.LogPath()); bytes.Contains(log, []byte("WARNING: DATA RACE")) {
			r.history.Violate("data race", "see %s", n.LogPath())
		}
	}
}

func (r *run) countOperations(workload string, operations int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Operations += operations
	r.report.ByWorkload[workload] += operations
}

func (r *run) countFault(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Faults++
	r.report.ByFault[name]++
}

func (r *run) countChange(kind string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Changes[kind]++
}

// note goes into the history and to whoever is watching.
func (r *run) note(format string, args ...any) {
	remark := fmt.Sprintf(format, args...)
	r.history.Note(remark)
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, "%s %7.2fs  %s\n", time.Now().Format("15:04:05.000"), r.history.Now().Seconds(), remark)
}
