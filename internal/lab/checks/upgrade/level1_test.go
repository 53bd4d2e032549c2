package upgrade

// The tests in this file begin with release 0.1.1, whose servers cannot run beside ours.

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

func startLevel1(t *testing.T, config cluster.Config) *rollout {
	config.Binary = labtest.Release011.Binary(t)
	config.TLS = true
	c := labtest.Start(t, config)
	return &rollout{Cluster: c, t: t, old: config.Binary, next: labtest.Binary(t)}
}

// restartAll stops every server before it starts any with another release.
func (r *rollout) restartAll(binary string) {
	r.t.Helper()
	labtest.Must(r.t, r.Stop())
	for _, n := range r.Nodes() {
		n.Install(binary)
	}
	labtest.Must(r.t, r.Start(labtest.Context(r.t)))
}

// awaitSharedSecret waits until the leader's log has the secret of level 1, or until it has not.
func (r *rollout) awaitSharedSecret(want bool) {
	r.t.Helper()
	labtest.Must(r.t, r.await(func() error {
		var info leadership.RecoveryInfo
		err := r.Get(r.t.Context(), labtest.Leader(r.t, r.Cluster), pdext.RecoveryInfoPath, &info)
		if _, has := info.Log.Last().Records["proof/secret"]; err == nil && has != want {
			return fmt.Errorf("the log has the shared secret: %v", has)
		}
		return err
	}))
}

// The protocols of the later levels take over from those of level 1 while the cluster serves.
func TestFinalizingFromLevel1UnderLoad(t *testing.T) {
	r := startLevel1(t, cluster.Config{Relays: 2, Stores: 3, Ranges: 6})
	r.awaitSharedSecret(true)
	if bytes.Contains(r.backUp(r.next), []byte("proof/")) {
		t.Error("a backup has the shared secret")
	}
	r.restartAll(r.next)
	r.old = r.next
	r.load = startLoad(t, r.Cluster)
	labtest.Must(t, r.await(r.load.progressed()))
	r.awaitSharedSecret(false)
	r.expectStatus("use format level 1", "run `meridian upgrade finalize`")
	r.operate(r.next, "upgrade", "finalize", "--yes")
	r.expectStatus(usesNewestLevel)
	labtest.Must(t, r.await(r.load.progressed()))
	labtest.Must(t, r.roll(r.next, r.Nodes()...))
	r.load.finish(t)
}

// expectRefused starts a server with a release, and requires that it says why it cannot take part.
func (r *rollout) expectRefused(binary string, n *cluster.Node) {
	r.t.Helper()
	n.Install(binary)
	labtest.Must(r.t, errors.Join(n.Stop(), n.Start()))
	lines := 20
	if n.Role == cluster.Member {
		if n.AwaitCrash(labtest.Context(r.t)) == nil {
			r.t.Fatalf("%s goes on", n.Name)
		}
		lines = 1 // Its last words must be the reason.
	}
	labtest.Await(r.t, func() error {
		if said := n.LogTail(lines); !strings.Contains(said, "upgrade through 0.2.0") {
			return fmt.Errorf("%s does not name the remedy:\n%s", n.Name, said)
		}
		return nil
	})
	if r.Get(r.t.Context(), n, "/readyz", nil) == nil { // A relay or a node goes on trying.
		r.t.Fatalf("%s is ready", n.Name)
	}
}

// expectOldGatewaysServed runs the old benchmark, which fails at a wrong answer or at an error.
func (r *rollout) expectOldGatewaysServed() {
	r.t.Helper()
	args := strings.Fields("bench timestamps --gateways=4 --rate=500 --duration=2s")
	args = append(args, "--addr", r.AddrFlag(), "--certs", r.Certs(trust.Gateway))
	said, err := exec.CommandContext(labtest.Context(r.t), r.old, args...).CombinedOutput()
	if err != nil {
		r.t.Fatalf("the old gateways: %v\n%s", err, said)
	}
}

func TestServersOfLevel1AreRefusedAndToldWhatToDo(t *testing.T) {
	t.Parallel()
	r := startLevel1(t, cluster.Config{Relays: 1, Stores: 1})

	t.Log("a rolling upgrade ends at its first step, which can be taken back")
	first := r.Members[0]
	r.expectRefused(r.next, first)
	r.expectOldGatewaysServed()
	first.Install(r.old)
	labtest.Must(t, first.Start())
	labtest.Must(t, r.Settle(labtest.Context(t)))

	t.Log("a server that is left out of the upgrade does no harm")
	r.restartAll(r.next)
	for _, n := range []*cluster.Node{first, r.Relays[0], r.Stores[0]} {
		r.expectRefused(r.old, n)
		r.expectOldGatewaysServed()
		n.Install(r.next)
		labtest.Must(t, errors.Join(n.Stop(), n.Start()))
		labtest.Must(t, r.Settle(labtest.Context(t)))
	}
}
