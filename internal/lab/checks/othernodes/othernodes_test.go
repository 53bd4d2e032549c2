package othernodes

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit"
)

// fleet is a real coordinator, under TLS, and nodes that run in the test's process.
type fleet struct {
	*cluster.Cluster
	*table
	t     *testing.T
	nodes []*process
}

// process is one run of a node.
type process struct {
	config nodekit.Config
	id     nodekit.NodeID
	stop   context.CancelFunc
	// err is Run's, once ended is closed.
	err   error
	ended chan struct{}
}

const splitBytes = 2_000_000

// startFleet returns once the first range has been split, and its pieces have been placed.
func startFleet(t *testing.T, members, nodes int) *fleet {
	t.Parallel()
	f := &fleet{t: t, Cluster: labtest.Start(t, cluster.Config{Members: members, TLS: true})}
	f.table = &table{
		ranges:  map[nodekit.RangeID]nodekit.Range{},
		diedAt:  map[nodekit.NodeID]time.Time{},
		copying: map[uint64]bool{},
		steps:   map[nodekit.StepKind]int{},
	}
	for i := range nodes {
		name := fmt.Sprint("engine", i)
		dialer, err := f.DialerAs(trust.Caller{Role: trust.Store, Name: name})
		labtest.Must(t, err)
		addr, reservation, err := cluster.ReserveAddr()
		labtest.Must(t, err)
		t.Cleanup(func() { reservation.Close() })
		f.nodes = append(f.nodes, f.start(nodekit.Config{
			Coordinators: f.Addrs(), TLS: dialer.Identity.ClientTLS(), Dir: t.TempDir(), Addr: addr,
			Labels: map[string]string{"rack": name, "host": name},
		}))
	}
	f.operate("settings", "set", "merge_bytes=0", fmt.Sprint("split_bytes=", splitBytes))
	f.awaitPlaced(firstRangeBytes / splitBytes)
	return f
}

func (f *fleet) start(config nodekit.Config) *process {
	node, err := nodekit.Join(labtest.Context(f.t), config)
	labtest.Must(f.t, err)
	ctx, stop := context.WithCancel(f.t.Context())
	p := &process{config: config, id: node.ID(), stop: stop, ended: make(chan struct{})}
	e := &engine{table: f.table, node: node, running: ctx}
	f.locked(func() { delete(f.diedAt, p.id) })
	go func() {
		defer close(p.ended)
		p.err = node.Run(ctx, e)
		stop()
		e.copies.Wait()
	}()
	f.t.Cleanup(func() { <-p.ended })
	return p
}

func (f *fleet) kill(p *process) {
	p.stop()
	<-p.ended
	labtest.Must(f.t, p.err)
	f.locked(func() { f.diedAt[p.id] = time.Now() })
}

func (f *fleet) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fleet) await(check func() error) {
	f.t.Helper()
	labtest.Await(f.t, func() (err error) {
		f.locked(func() { err = check() })
		return err
	})
}

func (f *fleet) operate(args ...string) {
	f.t.Helper()
	args = append(args, "--addr", f.AddrFlag(), "--certs", f.Certs(trust.Admin))
	if f.IsLone() {
		args = append(args, "--lone-member")
	}
	labtest.Await(f.t, func() error {
		_, err := labtest.Run(f.t, args...)
		return err
	})
}

// awaitPlaced waits for at least so many ranges, each with three live voters and nothing else, and
// until the coordinator has heard of them all.
func (f *fleet) awaitPlaced(ranges int) {
	f.t.Helper()
	api := adminclient.New(f.Addrs(), f.Dialer())
	labtest.Await(f.t, func() (err error) {
		var o health.Overview
		if err := api.Get(f.t.Context(), "/api/overview", &o); err != nil {
			return err
		}
		f.locked(func() {
			isKnown := o.Census != nil && o.Census.Unreported+o.Census.Gaps == 0
			if len(f.ranges) < ranges || o.Ranges != len(f.ranges) || !isKnown {
				err = fmt.Errorf("there are %d ranges, and status is %+v", len(f.ranges), o)
			}
			for id := range f.ranges {
				err = errors.Join(err, checkPlaced(f.current(id)))
			}
		})
		return err
	})
}

func checkPlaced(r nodekit.Range) error {
	for _, replica := range r.Replicas {
		if len(r.Replicas) != 3 || replica.Learner || replica.Down != 0 {
			return fmt.Errorf("range %d has the replicas %+v", r.ID, r.Replicas)
		}
	}
	return nil
}

func (f *fleet) replicasOn(node nodekit.NodeID) (count int) {
	for _, r := range f.ranges {
		if isOn(r, node) {
			count++
		}
	}
	return count
}

// awaitUsed waits until a node has a replica.
func (f *fleet) awaitUsed(p *process) {
	f.t.Helper()
	f.await(func() error {
		if f.replicasOn(p.id) == 0 {
			return fmt.Errorf("node %d has no replica", p.id)
		}
		return nil
	})
}

func TestAnotherEngineIsPlacedSplitAndRepairedAcrossAFailover(t *testing.T) {
	f := startFleet(t, 3, 4)
	f.operate("settings", "set", "repair_wait=1s", "rack_wait=1s")
	restarted := f.nodes[1]
	f.kill(restarted)
	if again := f.start(restarted.config); again.id != restarted.id {
		t.Errorf("node %d came back as node %d", restarted.id, again.id)
	}
	f.awaitUsed(f.nodes[0])

	labtest.Leader(t, f.Cluster).Kill()
	f.kill(f.nodes[0])
	f.awaitPlaced(firstRangeBytes / splitBytes)
}

func TestAnEmptyDirectoryIsANewNodeAndADrainedOneStops(t *testing.T) {
	f := startFleet(t, 1, 4)
	lost := f.nodes[0]
	f.awaitUsed(lost)
	f.kill(lost)
	config := lost.config
	config.Dir = t.TempDir()
	empty := f.start(config)
	if empty.id == lost.id {
		t.Fatalf("an empty directory has taken the ID %d", lost.id)
	}
	f.operate("node", "remove", fmt.Sprint(lost.id), "--yes")
	f.awaitPlaced(firstRangeBytes / splitBytes) // The wait before a repair is 5 minutes.
	f.awaitUsed(empty)

	removed := f.nodes[1]
	f.operate("drain", fmt.Sprint(removed.id), "--yes")
	select {
	case <-removed.ended:
	case <-labtest.Context(t).Done():
		t.Fatal("a node that was drained goes on running")
	}
	f.locked(func() {
		left := f.replicasOn(removed.id)
		if !errors.Is(removed.err, nodekit.ErrRemoved) || left > 0 {
			t.Errorf("it ended with %v, and %d replicas", removed.err, left)
		}
	})
}

func TestAnotherEngineIsCollectedOnlyOnceItsOldLockIsGone(t *testing.T) {
	f := startFleet(t, 1, 3)
	f.locked(func() { f.lock = &nodekit.Lock{Key: []byte{0}, StartTS: 1} })
	labtest.Must(t, f.SetGCLifetime(labtest.Context(t), gc.MinLifetime))
	f.await(func() error {
		if f.searches < 3 {
			return fmt.Errorf("the lock has been found %d times", f.searches)
		}
		return nil
	})
	f.locked(func() {
		if f.collected != 0 {
			t.Errorf("the nodes collect at %d, above a lock", f.collected)
		}
		f.lock = nil
	})
	f.await(func() error {
		if f.collected == 0 {
			return errors.New("nothing is collected")
		}
		return nil
	})
}

func TestARestoredCoordinatorLearnsAnotherEnginesRangesAfterQuorumChecks(t *testing.T) {
	f := startFleet(t, 1, 3)
	backup := filepath.Join(t.TempDir(), "backup")
	f.operate("backup", backup)
	member := f.Members[0]
	member.Kill()
	labtest.Must(t, member.Wipe())
	_, err := labtest.RunNaming(t, "restore", backup, "--name", member.Name, "--data",
		member.DataDir(), "--yes", "--certs", f.Certs(trust.Admin))
	labtest.Must(t, err)
	labtest.Must(t, f.Start(labtest.Context(t)))
	f.awaitPlaced(firstRangeBytes / splitBytes)
	f.locked(func() {
		if f.checks < firstRangeBytes/splitBytes {
			t.Errorf("%d ranges are routed after %d quorum checks", len(f.ranges), f.checks)
		}
	})
}

func TestWithKeepersAnotherEnginesClusterIsRestoredWithoutTheTime(t *testing.T) {
	f := startFleet(t, 1, 3)
	for range 3 {
		keeper, err := f.Add(cluster.Keeper)
		labtest.Must(t, err)
		labtest.Must(t, keeper.Start())
	}
	api := adminclient.New(f.Addrs(), f.Dialer())
	labtest.Await(t, func() error {
		var c health.Census
		if err := api.Get(t.Context(), "/api/census", &c); err != nil || c.RollKeepers != 3 {
			return fmt.Errorf("the roll has %d keepers (%v)", c.RollKeepers, err)
		}
		return nil
	})
	f.operate("maintenance", "start", fmt.Sprint(f.nodes[0].id), "--no-wait") // It awaits a roll.
	backup := filepath.Join(t.TempDir(), "backup")
	f.operate("backup", backup)
	member := f.Members[0]
	labtest.Must(t, member.Wipe())
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "restore", backup, "--name", member.Name, "--data",
			member.DataDir(), "--yes", "--switched-off", "a", "--certs", f.Certs(trust.Admin))
		return err
	})
	labtest.Must(t, f.Start(labtest.Context(t)))
	f.awaitPlaced(firstRangeBytes / splitBytes)
}
