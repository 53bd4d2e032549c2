package upgrade

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// operate repeats an operator's command until it succeeds, and returns what it then printed.
func (r *rollout) operate(binary string, args ...string) (said string) {
	r.t.Helper()
	labtest.Must(r.t, r.await(func() (err error) {
		said, err = r.run(binary, args...)
		return err
	}))
	return said
}

// rollInOrder takes steps 2 and 3 of docs/upgrading.md, or takes them back.
func (r *rollout) rollInOrder(binary string) {
	nodes := r.Nodes()
	if binary == r.old {
		slices.Reverse(nodes)
	}
	for _, n := range nodes {
		if n.Role == cluster.Store {
			r.operate(binary, "maintenance", "start", "--rack", n.Rack)
		}
		labtest.Must(r.t, r.roll(binary, n))
		if n.Role == cluster.Store {
			r.operate(binary, "maintenance", "end", "--rack", n.Rack)
		}
	}
}

func TestTheUpgradeFromTheLastReleaseAndARestoreOfItsBackup(t *testing.T) {
	r := startRolloutFrom(t, labtest.Release020.Binary(t), labtest.Binary(t))
	backup := filepath.Join(t.TempDir(), "backup")
	labtest.Must(t, os.WriteFile(backup, r.backUp(r.old), 0o600))
	for _, binary := range []string{r.next, r.old, r.next} {
		r.rollInOrder(binary)
	}
	r.operate(r.next, "upgrade", "finalize", "--yes")
	r.expectStatus(usesNewestLevel)
	labtest.AwaitNotaries(t, r.Cluster)
	for _, n := range []*cluster.Node{r.Stores[0], r.Members[0]} {
		labtest.Must(t, errors.Join(n.Reboot(), n.Start()))
		labtest.Must(t, r.await(func() error { return r.Get(t.Context(), n, "/readyz", nil) }))
		labtest.Must(t, r.await(r.load.progressed()))
	}

	r.restoreMembers(backup)
	labtest.Must(t, r.await(r.load.progressed()))
	r.expectStatus(usesNewestLevel)
	r.load.finish(t)
}

func TestGatewaysOfTheLastReleaseWorkThroughAnUpgradeAndARollback(t *testing.T) {
	rollBesideOldGateways(t, labtest.Release030)
}

func TestGatewaysOfLevel2WorkThroughAnUpgradeAndARollback(t *testing.T) {
	rollBesideOldGateways(t, labtest.Release020)
}

// The old benchmarks stand for old gateways. They check every answer, and fail at a wrong one.
func rollBesideOldGateways(t *testing.T, old labtest.Release) {
	r := startRolloutFrom(t, old.Binary(t), labtest.Binary(t))
	ctx, stop := context.WithCancel(t.Context())
	var gateways sync.WaitGroup
	defer gateways.Wait()
	defer stop()
	for _, load := range []string{
		"timestamps --gateways=4 --rate=500", "bank --workers=2 --rate=50 --accounts=50",
	} {
		gateways.Go(func() {
			args := strings.Fields("bench " + load + " --duration=20s --addr " + r.AddrFlag())
			args = append(args, "--certs", r.Certs(trust.Gateway))
			for ctx.Err() == nil {
				bench := exec.CommandContext(labtest.Context(t), r.old, args...)
				said, err := bench.CombinedOutput()
				t.Logf("%s:\n%s", load, said)
				if err != nil {
					t.Errorf("%s: %v", load, err)
					return
				}
			}
		})
	}
	for _, binary := range []string{r.next, r.old, r.next} {
		r.rollInOrder(binary)
	}
	r.operate(r.next, "upgrade", "finalize", "--yes")
	r.expectStatus(usesNewestLevel)
	labtest.Must(t, r.await(r.load.progressed()))
	r.load.finish(t)
}

// restoreMembers wipes every member, and starts the group again from a backup.
func (r *rollout) restoreMembers(backup string) {
	t := r.t
	for _, n := range r.Members {
		labtest.Must(t, n.Wipe())
	}
	first := r.Members[0]
	r.operate(r.next, append([]string{"restore", backup, "--name", first.Name,
		"--data", first.DataDir(), cluster.LostForGood("a,b,c"), "--yes"},
		cluster.OffByNow()...)...)
	for _, n := range r.Members {
		labtest.Must(t, n.Start())
	}
}
