package drill

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// placed is a small cluster whose planner is watched.
type placed struct {
	*cluster.Cluster
	t   *testing.T
	api *adminclient.Client
}

// ignoreSlowNodes makes the coordinator ignore a storage node's report that it is slow. If a
// range's surviving replica is on a slow node, the planner rightly replaces the absent one early. A
// busy machine can make any node slow, so a test that forbids early replacement could not otherwise
// tell a right copy from a wrong one. While no node is slow, the edit changes nothing.
var ignoreSlowNodes = mutant.Edit{
	File: "internal/pdext/heartbeat.go",
	Old:  "s.GetSlowScore() >= slowScore",
	New:  "false",
}

// startPlaced waits until every node and range has reported. Settings are as in `settings set`.
func startPlaced(t *testing.T, config cluster.Config, settings ...string) *placed {
	t.Parallel()
	config.Members = 1
	config.Flags = map[cluster.Role][]string{cluster.Store: {"--range-bytes", "10000000"}}
	c := labtest.Start(t, config)
	p := &placed{Cluster: c, t: t, api: adminclient.New(c.Addrs(), c.Dialer())}
	p.run(append([]string{"settings", "set", "merge_bytes=0"}, settings...)...)
	labtest.Await(t, func() error {
		var o health.Overview
		err := p.api.Get(t.Context(), "/api/overview", &o)
		if o.Census == nil || o.Stores != len(c.Stores) || o.Census.Unreported+o.Census.Gaps > 0 {
			return fmt.Errorf("not all have reported: %v", err)
		}
		return nil
	})
	return p
}

func (p *placed) run(args ...string) {
	p.t.Helper()
	labtest.Await(p.t, func() error {
		_, err := labtest.Run(p.t, append(args, "--addr", p.AddrFlag())...)
		return err
	})
}

func (p *placed) awaitNodes(check func([]admin.Node) error) {
	p.t.Helper()
	labtest.Await(p.t, func() error {
		var nodes []admin.Node
		if err := p.api.Get(p.t.Context(), "/api/nodes", &nodes); err != nil {
			return err
		}
		return check(nodes)
	})
}

func (p *placed) awaitNode(n *cluster.Node, is func(admin.Node) bool) {
	p.t.Helper()
	p.awaitNodes(func(nodes []admin.Node) error {
		i := slices.IndexFunc(nodes, func(listed admin.Node) bool { return listed.Addr == n.Addr })
		if i < 0 || !is(nodes[i]) {
			return fmt.Errorf("%s is among %+v", n.Name, nodes)
		}
		return nil
	})
}

func silentFor(least time.Duration) func(admin.Node) bool {
	return func(n admin.Node) bool { return n.State == planner.Silent && n.Silence >= least }
}

// begun has the reasons of the planner's recent moves of a kind, with any of some causes.
func (p *placed) begun(kind planner.Kind, causes ...planner.Cause) (reasons []string) {
	var moves struct{ Recent []admin.Move }
	labtest.Await(p.t, func() error { return p.api.Get(p.t.Context(), "/api/moves", &moves) })
	for _, m := range moves.Recent {
		if m.Kind == kind && slices.Contains(causes, m.Reason.Cause) {
			reasons = append(reasons, m.Reason.Text)
		}
	}
	return reasons
}

// checkNothingWasReplaced fails if the planner began to replace a replica. The cluster must have
// been built with ignoreSlowNodes.
func (p *placed) checkNothingWasReplaced() {
	p.t.Helper()
	if why := p.begun(planner.AddLearner, planner.LastCopies, planner.ReplicaLost); len(why) > 0 {
		p.t.Errorf("copies were begun to replace replicas that were about to return: %q", why)
	}
}

// keepAppending writes rising keys until the test ends, at up to 4,000 a second.
func (p *placed) keepAppending(valueBytes int) {
	ctx, cancel := context.WithCancel(p.t.Context())
	db := labtest.DB(p.t, p.Cluster)
	done := make(chan struct{})
	p.t.Cleanup(func() {
		cancel()
		<-done
	})
	value := make([]byte, valueBytes)
	go func() {
		defer close(done)
		ticker := time.NewTicker(50 * time.Millisecond)
		defer ticker.Stop()
		for batch := 0; ctx.Err() == nil; batch++ {
			<-ticker.C
			// The tests judge only where the data goes.
			_ = db.Update(ctx, func(in *txn.Txn) error {
				for i := range 200 {
					_, _ = rand.Read(value) // Equal values would compress to nothing.
					in.Put(fmt.Appendf(nil, "log/%08d/%03d", batch, i), value)
				}
				return nil
			})
		}
	}()
}

//suite:real Its callers run flat out, which is real load.
func TestARangeThatIsOnlyAppendedToIsNotSplitForHeatAgainAndAgain(t *testing.T) {
	p := startPlaced(t, cluster.Config{Stores: 6})
	p.keepAppending(10)
	time.Sleep(60 * time.Second) // No event shows that the splits have ended.
	if splits := p.begun(planner.Split, planner.Hot); len(splits) > 3 {
		t.Errorf("it was split for heat %d times", len(splits))
	}
}

//suite:real Its callers run flat out, which is real load.
func TestABulkLoadSpreadsWhileItIsWritten(t *testing.T) {
	p := startPlaced(t, cluster.Config{Stores: 8, Racks: 4}, "split_bytes=1MB")
	p.keepAppending(500)
	p.awaitNodes(func(nodes []admin.Node) error {
		var held []int64
		for _, n := range nodes {
			held = append(held, n.Totals.Bytes)
		}
		if slices.Min(held) == 0 || slices.Max(held) > 3*slices.Min(held) {
			return fmt.Errorf("the nodes hold %v bytes", held)
		}
		return nil
	})
}

func TestANodeThatLosesOnlyTheCoordinatorIsReplaced(t *testing.T) {
	config := cluster.Config{Stores: 6, Ranges: 24, Faulty: true}
	p := startPlaced(t, config, "repair_wait=2s", "rack_wait=2s")
	cut := p.Stores[0]
	p.awaitNode(cut, func(n admin.Node) bool { return n.Totals.Leaders > 0 })
	cluster.Partition([]*cluster.Node{cut}, p.Members)
	p.awaitNode(cut, func(n admin.Node) bool { return n.Totals.Replicas == 0 })
}

// The drain is slow, so that it is still under way. A range that is at risk waits only 12 s.
func TestARackThatIsLateDuringADrainKeepsItsReplicas(t *testing.T) {
	binary := mutant.Binary(t, ignoreSlowNodes)
	config := cluster.Config{Binary: binary, Stores: 8, Racks: 4, Ranges: 80}
	p := startPlaced(t, config, "repair_wait=2m",
		"source.bytes_per_s=8MB", "target.bytes_per_s=8MB")
	p.run("drain", "1", "--yes", "--no-wait")
	late := p.Rack("r2")
	for _, n := range late {
		n.Kill()
	}
	p.run("settings", "set", "source.bytes_per_s=default", "target.bytes_per_s=default")
	for _, n := range late {
		p.awaitNode(n, silentFor(20*time.Second))
	}
	labtest.Must(t, errors.Join(late[0].Start(), late[1].Start()))
	p.awaitNode(p.Stores[0], func(n admin.Node) bool { return n.Totals.Replicas == 0 })
	p.checkNothingWasReplaced()
}

func TestARestartBesideAFlappingNodeCopiesNothing(t *testing.T) {
	binary := mutant.Binary(t, ignoreSlowNodes)
	p := startPlaced(t, cluster.Config{Binary: binary, Stores: 6, Ranges: 24}, "repair_wait=2m")
	restart := func(n *cluster.Node, away time.Duration) {
		n.Kill()
		p.awaitNode(n, silentFor(away))
		labtest.Must(t, n.Start())
		p.awaitNode(n, func(n admin.Node) bool { return n.State != planner.Silent })
	}
	restart(p.Stores[0], 16*time.Second)
	restart(p.Stores[0], 16*time.Second)
	restart(p.Stores[1], 18*time.Second)
	p.checkNothingWasReplaced()
}
