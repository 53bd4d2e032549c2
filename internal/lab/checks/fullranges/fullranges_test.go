//go:build fullranges

package fullranges

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// shortWait replaces the default repair_wait of 5 minutes, for the node that stays away. No
	// other setting is changed.
	shortWait = "20s"
	// stepTimeout bounds a repair, a drain or a catch-up. Each should take about a minute.
	stepTimeout = 5 * time.Minute
	// retention is how far the GC safe point trails the present, and gcInterval how often it moves.
	retention  = 30 * time.Second
	gcInterval = 20 * time.Second
	// collectionTime is allowed for the nodes to collect at the last safe point. Each reads its
	// whole database for that.
	collectionTime = 30 * time.Second
)

type run struct {
	*cluster.Cluster
	t      *testing.T
	tables []*table
	// ctx ends at the first failure of a task.
	ctx   context.Context
	tasks *errgroup.Group
	// stop ends the tasks, which are the load that runs beside the steps.
	stop chan struct{}

	drained        *cluster.Node
	firstSafePoint uint64
}

// Set MERIDIAN_RUN_DIR to an empty directory to keep the nodes' disks and logs.
func TestFullRangesGoThroughRestartsRepairsAndDeletions(t *testing.T) {
	c := labtest.Start(t, cluster.Config{
		Stores: 6, Dir: os.Getenv("MERIDIAN_RUN_DIR"), AdmitsClientGo: true,
	})
	gateway, err := stock.Txn(labtest.Context(t), c.Addrs(), "")
	labtest.Must(t, err)
	defer gateway.Close()
	r := &run{Cluster: c, t: t, stop: make(chan struct{})}
	r.tables = []*table{
		// 5 million rows that do not compress, and 0.6 GB, which is more than one range holds.
		{name: "small", rowsPerBlock: 1000, valueBytes: 100, randomBytes: 100,
			blocks: make([]block, 5000), gateway: gateway},
		// 512,000 rows that Pebble compresses to about a tenth, and 2.1 GB.
		{name: "padded", rowsPerBlock: 64, valueBytes: 4096, randomBytes: 128,
			blocks: make([]block, 8000), gateway: gateway},
	}
	ctx, cancel := context.WithCancel(t.Context())
	r.tasks, r.ctx = errgroup.WithContext(ctx)
	defer func() {
		cancel()
		_ = r.tasks.Wait() // step has reported its error.
	}()

	r.step("start", r.awaitCurrent)
	r.tasks.Go(r.runBank)
	r.step("fill", func() error { return r.rewrite(everyBlock) })
	for _, table := range r.tables {
		r.tasks.Go(func() error { return table.churn(r.ctx, r.stop) })
	}
	r.step("rolling restart", r.restartAll)
	r.step("return before the repair", r.returnBeforeRepair)
	r.step("return after the repair", r.returnAfterRepair)
	r.step("GC", r.beginCollecting)
	r.step("drain", r.drain)
	r.step("read back before the deletion", func() error { return r.readBack(everyBlock) })
	r.step("delete a span", r.dropMiddles)
	r.step("read back all", func() error { return r.readBack(everyBlock) })
	r.step("settle", r.awaitCurrent)
	close(r.stop)
	labtest.Must(t, r.tasks.Wait())
	r.ctx = ctx
	r.step("compare the disks", r.compareDisks)
	for _, table := range r.tables {
		t.Logf("%s rows: %d MB acknowledged, and %d attempts failed",
			table.name, table.writtenBytes.Load()/1e6, table.failedAttempts.Load())
	}
}

// step ends the test if the step or the load has failed, or if a process has crashed.
func (r *run) step(name string, do func() error) {
	r.t.Helper()
	began := time.Now()
	err := errors.Join(do(), context.Cause(r.ctx))
	var memoryBytes int64
	for _, n := range cluster.Except(r.Nodes(), r.drained) {
		err = errors.Join(err, n.Crash())
		memoryBytes = max(memoryBytes, n.Usage().MemoryBytes)
	}
	if err != nil {
		for _, command := range []string{"status", "node list", "range list --limit 99", "moves"} {
			said, _ := labtest.Run(r.t, append(strings.Fields(command), "--addr", r.AddrFlag())...)
			r.t.Logf("%s:\n%s", command, said)
		}
		r.t.Fatalf("%s failed after %.0f s: %v", name, time.Since(began).Seconds(), err)
	}
	r.t.Logf("%s took %.0f s, and the largest process then had %d MB",
		name, time.Since(began).Seconds(), memoryBytes/1e6)
}

func (r *run) runBank() error {
	report, err := bank.Run(r.ctx, bank.Config{
		Addrs: r.Addrs(), Rate: 20, Workers: 4, Accounts: 100, Until: r.stop,
	})
	r.t.Logf("the bank checked %d snapshots, and made %+v", report.Snapshots, report.Figures)
	if report.Violations > 0 {
		return fmt.Errorf("the bank found: %q", report.Problems)
	}
	return err
}

// rewrite writes to both tables at once.
func (r *run) rewrite(chosen choice) error {
	writers, ctx := errgroup.WithContext(r.ctx)
	for _, table := range r.tables {
		writers.Go(func() error { return table.each(ctx, chosen, table.write) })
	}
	return writers.Wait()
}

func (r *run) readBack(chosen choice) (err error) {
	for _, table := range r.tables {
		err = errors.Join(err, table.each(r.ctx, chosen, table.check))
	}
	return err
}

func (r *run) dropMiddles() error {
	for _, table := range r.tables {
		repeats, err := table.dropMiddle(r.ctx, labtest.DB(r.t, r.Cluster))
		r.t.Logf("the deletion of %s rows had to be repeated %d times", table.name, repeats)
		if err != nil {
			return err
		}
	}
	return nil
}

// operate runs a command of meridian.
func (r *run) operate(format string, args ...any) error {
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	line := fmt.Sprintf(format, args...)
	command := exec.CommandContext(ctx, labtest.Binary(r.t), strings.Fields(line)...)
	command.Env = append(os.Environ(), "MERIDIAN_ADDR="+r.AddrFlag())
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("meridian %s: %w: %s", line, err, said[max(len(said)-1000, 0):])
	}
	return nil
}

func (r *run) startAndAwaitReady(n *cluster.Node) error {
	if err := n.Start(); err != nil {
		return err
	}
	return r.operate("ready %s --wait %v", n.Addr, stepTimeout)
}

// restartAll follows "Restarting and upgrading" in docs/operating.md.
func (r *run) restartAll() error {
	for _, n := range r.Members {
		if err := errors.Join(n.Crash(), n.Stop(), r.startAndAwaitReady(n)); err != nil {
			return err
		}
	}
	for _, rack := range []string{"r1", "r2", "r3"} {
		if err := r.awaitCurrent(); err != nil {
			return err
		}
		if err := r.operate("maintenance start --rack %s", rack); err != nil {
			return err
		}
		var err error
		for _, n := range r.Rack(rack) {
			err = errors.Join(err, n.Crash(), n.Stop())
		}
		for _, n := range r.Rack(rack) {
			err = errors.Join(err, r.startAndAwaitReady(n))
		}
		if err := errors.Join(err, r.operate("maintenance end --rack %s", rack)); err != nil {
			return err
		}
	}
	return r.awaitCurrent()
}

// returnBeforeRepair has a node miss its share of 200 MB of writes. The larger ranges keep less
// than that of their logs.
func (r *run) returnBeforeRepair() error {
	n, _, err := r.fullestIn("r1")
	if err != nil {
		return err
	}
	n.Kill()
	everyTwelfth := func(_ *table, index int) bool { return index%12 == 0 }
	return errors.Join(r.rewrite(everyTwelfth), r.startAndAwaitReady(n), r.awaitCurrent())
}

func (r *run) returnAfterRepair() error {
	n, id, err := r.fullestIn("r2")
	if err != nil {
		return err
	}
	if err := r.operate("settings set repair_wait=%s", shortWait); err != nil {
		return err
	}
	n.Kill()
	err = r.awaitRanges(func(x admin.Range) error {
		if _, found := x.On(id); found {
			return fmt.Errorf("range %d is still on %s", x.ID, n.Name)
		}
		return checkCurrent(x)
	})
	if err != nil {
		return err
	}
	return errors.Join(r.operate("settings set repair_wait=5m"), r.startAndAwaitReady(n),
		r.awaitCurrent())
}

// beginCollecting runs client-go's GC, and has it run again at intervals for the rest of the test.
func (r *run) beginCollecting() (err error) {
	gateway := r.tables[0].gateway
	collect := func() (safePoint uint64, err error) {
		now, err := gateway.GetTimestamp(r.ctx)
		if err != nil {
			return 0, err
		}
		return gateway.GC(r.ctx, oracle.GoTimeToTS(oracle.GetTimeFromTS(now).Add(-retention)))
	}
	r.firstSafePoint, err = collect()
	r.tasks.Go(func() error {
		for pace := time.Tick(gcInterval); ; {
			select {
			case <-r.stop:
				return nil
			case <-pace:
			case <-r.ctx.Done():
			}
			if _, err := collect(); err != nil {
				return fmt.Errorf("GC: %w", err)
			}
		}
	})
	return err
}

func (r *run) drain() error {
	n, id, err := r.fullestIn("r3")
	if err != nil {
		return err
	}
	r.drained = n
	if err := r.operate("drain %d --yes", id); err != nil {
		return err
	}
	// A drained node exits by itself.
	_ = n.AwaitCrash(labtest.Context(r.t))
	if last := n.LogTail(200); n.Running() || strings.Contains(last, "goroutine ") {
		return fmt.Errorf("the drained node has not ended in order:\n%s", last)
	}
	return r.awaitCurrent()
}

func (r *run) get(path string, answer any) error {
	leader, err := r.Leader(labtest.Context(r.t))
	if err != nil {
		return err
	}
	return r.GetWithin(labtest.Context(r.t), leader, path, answer)
}

func (r *run) ranges() (ranges []admin.Range, err error) {
	err = r.get("/api/ranges?limit=10000", &ranges)
	if err == nil && len(ranges) == 0 {
		err = errors.New("there are no ranges")
	}
	return ranges, err
}

// fullestIn finds the running node of a rack that holds the most bytes.
func (r *run) fullestIn(rack string) (fullest *cluster.Node, id rangemap.NodeID, err error) {
	var nodes []admin.Node
	err = r.get("/api/nodes", &nodes)
	var most admin.Node
	for _, n := range r.Rack(rack) {
		for _, node := range nodes {
			if node.Addr == n.Addr && node.Totals.Bytes > most.Totals.Bytes {
				fullest = n
				most = node
			}
		}
	}
	if fullest == nil {
		return nil, 0, errors.Join(err, fmt.Errorf("rack %s holds nothing", rack))
	}
	r.t.Logf("%s has %d replicas, of %d MB",
		fullest.Name, most.Totals.Replicas, most.Totals.Bytes/1e6)
	return fullest, most.ID, fullest.Crash()
}

func checkCurrent(x admin.Range) error {
	lags := func(p rangemap.Replica) bool { return p.Learner || p.Pending || p.DownSeconds > 0 }
	if !x.Fresh || x.Leader == 0 || len(x.Replicas) != 3 || slices.ContainsFunc(x.Replicas, lags) {
		return fmt.Errorf("range %d does not have three current voters: %+v", x.ID, x.Range)
	}
	return nil
}

func (r *run) awaitCurrent() error { return r.awaitRanges(checkCurrent) }

// awaitRanges waits until every range has passed a check five times in a row, a second apart.
func (r *run) awaitRanges(check func(admin.Range) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, stepTimeout)
	defer cancel()
	var last error
	for passed := 0; passed < 5; passed++ {
		if !machine.Sleep(ctx, time.Second) {
			return errors.Join(last, ctx.Err())
		}
		ranges, err := r.ranges()
		for _, x := range ranges {
			err = errors.Join(err, check(x))
		}
		if err != nil {
			last = err
			passed = -1
		}
	}
	return nil
}

// compareDisks does not take the coordinator's word that replicas are current. It stops the
// cluster, and reads every range on every disk.
func (r *run) compareDisks() error {
	if err := r.operate("pause"); err != nil {
		return err
	}
	// The last collection must be over, since the nodes do not all stop at the same instant.
	machine.Sleep(r.ctx, collectionTime)
	if err := r.awaitCurrent(); err != nil {
		return err
	}
	var nodes []admin.Node
	ranges, err := r.ranges()
	stores := cluster.Except(r.Stores, r.drained)
	for _, n := range cluster.Except(r.Nodes(), r.drained) {
		err = errors.Join(err, n.Crash())
	}
	if err := errors.Join(err, r.get("/api/nodes", &nodes), r.Stop()); err != nil {
		return err
	}
	disks := make([][]contents, len(stores))
	errs := make([]error, len(stores))
	var readers sync.WaitGroup
	for i, n := range stores {
		readers.Go(func() { disks[i], errs[i] = readDisk(n, ranges, r.firstSafePoint) })
	}
	readers.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for at, x := range ranges {
		var replicas []contents
		for i, n := range stores {
			node := slices.IndexFunc(nodes, func(m admin.Node) bool { return m.Addr == n.Addr })
			if _, found := x.On(nodes[node].ID); found {
				replicas = append(replicas, disks[i][at])
			} else if disks[i][at].Entries > 0 {
				err = errors.Join(err, fmt.Errorf("%s keeps %+v of range %d, which is not on it",
					n.Name, disks[i][at], x.ID))
			}
		}
		if len(replicas) != 3 || len(slices.Compact(slices.Clone(replicas))) != 1 {
			err = errors.Join(err, fmt.Errorf("the replicas of range %d are %+v", x.ID, replicas))
		} else if replicas[0].Garbage > 0 {
			err = errors.Join(err, fmt.Errorf("range %d keeps garbage: %+v", x.ID, replicas[0]))
		}
		r.t.Logf("range %d reports %d MB, and has %+v", x.ID, x.Bytes/1e6, replicas[:1])
	}
	return err
}
