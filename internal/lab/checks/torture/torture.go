// Package torture loads a cluster of real processes, injects faults drawn from a seed, and checks
// what the clients saw against the promises, P1 to P9, of docs/promises.md.
//
// The faults stay within what the design promises to survive: at any time, at most a minority of
// any group has lost state or has a wrong wall clock. A seed fixes which faults are drawn, but not
// how the processes interleave.
//
// # How a run works
//
// The part that injects faults is called a nemesis, as in Jepsen (nemesis.go). One nemesis attacks
// the members and relays, and a second one attacks the storage nodes at the same time. Each plays
// rounds. A round injects up to three faults, waits, mends them, and checks that the cluster
// recovers by itself. Meanwhile:
//
//   - clients ask every frontend for timestamps, IDs and routes (clients.go);
//   - the bank and the registers read and write data (workloads.go);
//   - forged commands keep ranges splitting, merging and moving (churn.go), and every range report
//     is checked (rangereports.go).
//
// # Where the faults are
//
//   - faults.go: crashes, pauses, partitions, clocks and disks, for any node.
//   - group.go, ranges.go, routes.go: scripted scenarios with a known right outcome.
//   - oldstate.go, members.go, stores.go: old disks, cloned processes and changes of membership.
//   - operator.go, recovery.go: an operator who repeats and interrupts commands.
//   - hostile.go: attackers with valid certificates.
//   - sickness.go, reachability.go: gray failures, and who must still be served under them.
//   - ordinary.go, payments.go: everyday faults, through which payments must go on.
//   - zones.go: the loss of a whole zone, which is one of those.
//   - longfaults.go, verdicts.go: faults that outlast the system's timers, and what `status` says
//     meanwhile.
//
// To add a fault, write a method of round, and list it in the table at the top of its file.
// journal/torture.md has the reasons for this design, and the bugs that it found.
package torture

import (
	"bytes"
	"cmp"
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
	"sync/atomic"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/nameserver"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// recoveryTimeout is how long a cluster with no fault left in it may take to serve every client
// again. It checks liveness and not speed, so it leaves room for a busy machine and the race
// detector.
const recoveryTimeout = time.Minute

// Config describes a run.
type Config struct {
	Cluster  cluster.Config   // if it has no Dir, a run that passes keeps only its history
	Topology cluster.Topology // if it has zones, it decides the number of members
	Duration time.Duration
	// Longest bounds how long a round holds its faults in force. If it is zero, faults are held
	// only where they need to be, and then for 16 s.
	Longest  time.Duration
	Once     bool // ends the run when each fault has been drawn once, if that is sooner
	XDP      bool // has members and relays serve through AF_XDP
	Seed     uint64
	Faults   []string  // the only faults to draw, by name; by default, all
	Progress io.Writer // gets a line for each fault

	// GCLifetime, if it is set, has the cluster collect garbage. Otherwise the bank does.
	GCLifetime time.Duration
}

// Check says what is wrong with the configuration, in terms of the flags of `meridian-lab torture`.
func (c Config) Check() error {
	if err := (gc.Policy{Lifetime: c.GCLifetime}).Check(); err != nil {
		return err
	}
	for _, name := range c.Faults {
		if !slices.Contains(FaultNames(), name) && c.parseSicknesses(name) == nil {
			return fmt.Errorf("there is no fault %q: choose from %s",
				name, strings.Join(FaultNames(), ", "))
		}
	}
	if old, _ := os.ReadDir(c.Cluster.Dir); len(old) > 0 {
		return fmt.Errorf("%s is not empty: give --dir a new directory", c.Cluster.Dir)
	}
	if stores := c.Cluster.Stores; stores > 0 && stores < replicationFactor {
		return fmt.Errorf("--stores must be 0 or at least %d", replicationFactor)
	}
	if keepers := c.Cluster.Keepers; keepers > 0 && (keepers < 3 || c.Cluster.Stores > 0) {
		return errors.New("--keepers must be 0, or at least 3 with --stores 0")
	}
	for _, f := range hostileFaults() {
		if slices.Contains(c.Faults, f.name) && !c.suits(f) {
			return fmt.Errorf("%s needs --tls, and storage nodes if it attacks those", f.name)
		}
	}
	for _, f := range slices.Concat(ordinaryFaults, zoneFaults) {
		if slices.Contains(c.Faults, f.name) && f.needsZones && c.Topology.Zones == nil {
			return fmt.Errorf("%s needs --zones", f.name)
		}
		if slices.Contains(c.Faults, f.name) && c.Cluster.Stores == 0 {
			return fmt.Errorf("%s needs storage nodes, since it is judged by payments", f.name)
		}
	}
	if c.XDP && !c.Cluster.TLS {
		return errors.New("--xdp needs --tls")
	}
	if c.Duration <= 0 {
		return errors.New("--duration must be positive, such as 10m")
	}
	return nil
}

// draws reports whether the configuration allows the named fault.
func (c Config) draws(name string) bool {
	return len(c.Faults) == 0 || slices.Contains(c.Faults, name)
}

// suits says whether the cluster has what a fault needs.
func (c Config) suits(f fault) bool {
	if (f.needsNetwork && c.Cluster.Network == nil) || (f.needsZones && c.Topology.Zones == nil) {
		return false
	}
	return (c.Cluster.TLS || !f.needsTLS) && (c.Cluster.Stores > 0 || !f.needsStores)
}

// run is what the clients and the rounds of faults share.
type run struct {
	Config
	cluster   *cluster.Cluster
	history   *history.History
	clients   []history.Client // a healthy cluster must serve all of these
	frontends map[*cluster.Node]*frontend
	storage   *storage // nil without storage nodes

	// names is nil unless the run draws faults of DNS.
	names *nameserver.Server
	// timestampClients holds all of clients, and also the client of the spare member.
	timestampClients []history.Client
	// spares has one idle machine that can become a member and, if there are storage nodes, one
	// that can become a storage node.
	spares    map[cluster.Role]*cluster.Node
	oldStates map[*cluster.Node]*oldStates
	backups   []string // files, oldest first; guarded by membersMu
	routes    routeWatch
	router    *client.Router // lives through all sicknesses, as a gateway's would
	stock     pd.Client
	holdsUsed atomic.Int64

	// membersMu is held by whoever attacks the members, and by whoever needs them left alone. It is
	// how the storage nodes' nemesis keeps the members' nemesis from starting a round.
	membersMu sync.Mutex

	mu     sync.Mutex
	report Report
}

// Run tortures a new cluster until the duration has passed, ctx ends, or a round of faults shows a
// violation. An error means that the run itself failed, and says nothing of the promises.
func Run(ctx context.Context, config Config) (report Report, err error) {
	temporary := config.Cluster.Dir == ""
	if temporary {
		config.Cluster.Dir, err = os.MkdirTemp("", "meridian-torture-")
		if err != nil {
			return Report{}, err
		}
	}
	config.Cluster.Faulty = true
	config.Cluster.Zones = config.Topology.Zones
	config.Cluster.Members = cmp.Or(config.Topology.Members, config.Cluster.Members)
	config.Cluster.Ranges = laidOutRanges
	config.Cluster.Flags = map[cluster.Role][]string{
		cluster.Member: {"--log-level", "debug"},
		cluster.Store:  append([]string{"--log-level", "debug"}, storeFlags...),
	}
	newNetwork := network.New
	if config.XDP {
		newNetwork = network.NewBridged
		for _, role := range []cluster.Role{cluster.Member, cluster.Relay} {
			config.Cluster.Flags[role] = append(config.Cluster.Flags[role], "--xdp", "eth0")
		}
	}
	if config.NeedsNetwork() && (network.Isolated() || len(config.Faults) > 0 || config.XDP) {
		config.Cluster.Network, err = newNetwork()
		if err != nil {
			return Report{}, err
		}
		defer config.Cluster.Network.Close()
	}
	var names *nameserver.Server
	if config.Cluster.Network != nil && (config.draws("dead-dns") || config.draws("slow-dns")) {
		names, err = nameserver.Start(config.Cluster.Network)
		if err != nil {
			return Report{}, err
		}
		defer names.Close()
		config.Cluster.UsesNames = true
	}
	config.Cluster.PipesLogs = config.draws("blocked-logs")
	c, err := cluster.New(config.Cluster)
	if err != nil {
		return Report{}, err
	}
	defer func() {
		c.Close()
		if temporary && err == nil && report.Violations == 0 {
			err = c.Erase()
		}
	}()

	file, err := os.Create(filepath.Join(config.Cluster.Dir, "history.txt.gz"))
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	r := &run{
		Config:    config,
		cluster:   c,
		names:     names,
		history:   history.New(zipped),
		frontends: map[*cluster.Node]*frontend{},
	}
	r.report = Report{
		Seed:       config.Seed,
		History:    file.Name(),
		ByFault:    map[string]int{},
		ByWorkload: map[string]int{},
		Changes:    map[string]int{},
	}
	r.report.Reached = map[string]int{}
	r.report.Verdicts = map[string]int{}
	if err := r.layOutSpares(); err != nil {
		return Report{}, err
	}

	alarms := stock.Alarms()
	err = r.torture(ctx)
	c.Close()
	r.checkLogs()
	if stock.Alarms() > alarms {
		r.history.Violate("stock client",
			"it raised an alarm, as it does when a timestamp goes back")
	}
	summary := r.history.Summary()
	r.report.Seconds = r.history.Now().Seconds()
	r.report.Violations = summary.Violations
	r.report.Problems = summary.Problems
	r.countOperations("coordinator", summary.Operations)
	return r.report, errors.Join(err, r.history.Flush(), zipped.Close())
}

func (r *run) layOutSpares() error {
	r.spares = map[cluster.Role]*cluster.Node{}
	roles := []cluster.Role{cluster.Member}
	if r.Cluster.Stores > 0 {
		roles = append(roles, cluster.Store)
	}
	for _, role := range roles {
		added, err := r.cluster.AddSpares(role, 1)
		if err != nil {
			return err
		}
		r.spares[role] = added[0]
	}
	r.oldStates = map[*cluster.Node]*oldStates{}
	for _, n := range r.cluster.Nodes() {
		r.oldStates[n] = new(oldStates)
	}
	r.routes.newest = map[rangemap.RangeID]seenEpoch{}
	return nil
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
	starting, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if r.draws("init") {
		r.foundCarelessly(starting)
	}
	if err := r.cluster.Start(starting); err != nil {
		return err
	}
	if err := r.separateZones(starting); err != nil {
		return err
	}
	if err := r.startClients(loading, &background); err != nil {
		return err
	}
	background.Go(func() { r.sampleUsage(loading) })

	if r.storage != nil {
		return r.storage.torture(ctx)
	}
	var attacks sync.WaitGroup
	if len(r.cluster.Keepers) > 0 {
		attacks.Go(func() { r.keeperNemesis().attack(ctx) })
	}
	r.coordinatorNemesis().attack(ctx)
	attacks.Wait()
	return nil
}

// checkLogs looks for failures that no exit code shows: a report of the race detector in a process
// that was later killed, and a panic in a spare, which is allowed to exit.
func (r *run) checkLogs() {
	for _, n := range r.cluster.Machines() {
		log, _ := os.ReadFile(n.LogPath())
		if bytes.Contains(log, []byte("WARNING: DATA RACE")) {
			r.history.Violate("data race", "see %s", n.LogPath())
		}
		if n == r.spares[n.Role] && bytes.Contains(log, []byte("\npanic: ")) {
			r.history.Violate("crash", "see %s", n.LogPath())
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

func (r *run) countVerdict(verdict string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Verdicts[verdict]++
}

// countReached counts one visit to a rare state. The report lists these, to show what a run
// covered.
func (r *run) countReached(state string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Reached[state]++
}

// note writes a line to the history and to Config.Progress.
func (r *run) note(format string, args ...any) {
	remark := fmt.Sprintf(format, args...)
	r.history.Note(remark)
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, "%s %7.2fs  %s\n",
		time.Now().Format("15:04:05.000"), r.history.Now().Seconds(), remark)
}
