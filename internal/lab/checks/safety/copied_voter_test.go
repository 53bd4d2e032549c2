package safety

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// copyOfOnlyVoter starts a group of one. It lays out a second machine with a copy of the member's
// disk and its command line, which listens at another address.
func copyOfOnlyVoter(t *testing.T, tls bool) (c *cluster.Cluster, original, twin *cluster.Node) {
	c = labtest.Start(t, cluster.Config{Members: 1, TLS: tls})
	original = c.Members[0]
	spares, err := c.AddSpares(cluster.Member, 1)
	labtest.Must(t, err)
	twin = spares[0]
	twin.SetFlag("--name", original.Name)
	twin.SetFlag("--peers", original.Flag("--peers"))
	image, err := original.Snapshot()
	labtest.Must(t, err)
	labtest.Must(t, twin.Mount(image))
	return c, original, twin
}

func TestACopyOfAnOnlyVoterStopsIfItReachesTheOriginal(t *testing.T) {
	c, original, twin := copyOfOnlyVoter(t, true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for range 2 { // A supervisor would start it again.
		labtest.Must(t, twin.Start())
		err := twin.AwaitCrash(ctx)
		if err == nil || !strings.Contains(err.Error(), "another process runs as member a") {
			t.Fatalf("the copy does not stop for the original: %v\n%s", err, twin.LogTail(5))
		}
	}
	labtest.Must(t, original.Crash())
	labtest.Leader(t, c)
}

func TestAnOnlyVoterLeadsUnlessItsOwnCopyHasItsAddress(t *testing.T) {
	c, original, twin := copyOfOnlyVoter(t, false)
	// The member calls its address at once, and leads only 300 ms after a reboot.
	leadsAfterReboot := func(n *cluster.Node) {
		t.Helper()
		labtest.Must(t, n.Reboot())
		labtest.Must(t, n.Start())
		labtest.Await(t, func() error {
			labtest.Must(t, n.Crash())
			return c.Current(t.Context(), n)
		})
	}
	leadsAfterReboot(original) // It reaches itself.
	original.Kill()
	leadsAfterReboot(twin) // It reaches nobody.

	labtest.Must(t, original.Wipe())
	labtest.Must(t, original.Start())
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "init", "--addr", original.Addr)
		if err != nil && c.Current(t.Context(), original) == nil {
			return nil // The answer was lost.
		}
		return err
	})
	leadsAfterReboot(twin) // It reaches a member of its name in another cluster.
}
