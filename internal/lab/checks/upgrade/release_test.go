package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// mustRun repeats an operator's command until it succeeds.
func (r *rollout) mustRun(binary string, args ...string) {
	r.t.Helper()
	labtest.Must(r.t, r.await(func() error {
		_, err := r.run(binary, args...)
		return err
	}))
}

// rollInOrder takes steps 2 and 3 of docs/upgrading.md, or takes them back.
func (r *rollout) rollInOrder(binary string) {
	nodes := r.Nodes()
	if binary == r.old {
		slices.Reverse(nodes)
	}
	for _, n := range nodes {
		if n.Role == cluster.Store {
			r.mustRun(binary, "maintenance", "start", "--rack", n.Rack)
		}
		labtest.Must(r.t, r.roll(binary, n))
		if n.Role == cluster.Store {
			r.mustRun(binary, "maintenance", "end", "--rack", n.Rack)
		}
	}
}

// The other tests of this package make their old release from this checkout.
func TestTheUpgradeFromTheLastReleaseAndARestoreOfItsBackup(t *testing.T) {
	old := os.Getenv(oldLabVariable)
	if old == "" {
		t.Skipf("set %s to the path of that release's meridian-lab", oldLabVariable)
	}
	r := startRolloutFrom(t, old, labtest.Binary(t))
	backup := filepath.Join(t.TempDir(), "backup")
	labtest.Must(t, os.WriteFile(backup, r.backUp(r.old), 0o600))
	for _, binary := range []string{r.next, r.old, r.next} {
		r.rollInOrder(binary)
	}
	r.mustRun(r.next, "upgrade", "finalize", "--yes")
	r.expectStatus("use format level 2")
	labtest.AwaitNotaries(t, r.Cluster)
	for _, n := range []*cluster.Node{r.Stores[0], r.Members[0]} {
		labtest.Must(t, errors.Join(n.Reboot(), n.Start()))
		labtest.Must(t, r.await(func() error { return r.Get(t.Context(), n, "/readyz", nil) }))
		labtest.Must(t, r.await(r.load.progressed()))
	}

	for _, n := range r.Members {
		labtest.Must(t, n.Wipe())
	}
	first := r.Members[0]
	r.mustRun(r.next, "restore", backup, "--name", first.Name, "--data", first.DataDir(),
		"--switched-off", "a,b,c", "--yes")
	for _, n := range r.Members {
		labtest.Must(t, n.Start())
	}
	labtest.Must(t, r.await(r.load.progressed()))
	r.expectStatus("use format level 2")
	r.load.finish(t)
}
