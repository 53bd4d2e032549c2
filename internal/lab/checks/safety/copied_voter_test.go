package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// copyOfOnlyVoter starts a group of one. It lays out a second machine with a copy of the member's
// disk and its command line, which listens at another address.
func copyOfOnlyVoter(t *testing.T) (c *cluster.Cluster, original, twin *cluster.Node) {
	c = labtest.Start(t, cluster.Config{Members: 1})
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

// awaitAdviceToRecover waits until `meridian status` says that only a recovery helps a member.
func awaitAdviceToRecover(t *testing.T, n *cluster.Node) {
	t.Helper()
	labtest.Await(t, func() error {
		printed, err := labtest.Run(t, "status", "--addr", n.Addr)
		advice := "no other machine runs a member of this cluster"
		words := strings.Join(strings.Fields(fmt.Sprint(printed, err)), " ")
		isLogged := strings.Contains(n.LogTail(20), "meridian recover")
		if !strings.Contains(words, advice) || !isLogged {
			return fmt.Errorf("status says %s, and the log %s", words, n.LogTail(5))
		}
		return nil
	})
}

// The copy may find the original down, so nothing that it could ask would expose it.
func TestACopyOfAnOnlyVoterGivesNothing(t *testing.T) {
	t.Parallel()
	c, original, twin := copyOfOnlyVoter(t)
	given := idFromLeader(t, c)
	original.Kill()
	labtest.Must(t, twin.Start())
	labtest.Await(t, func() error {
		status, err := c.Status(t.Context(), twin)
		if err == nil && status.Leader == "" && !status.NeedsRecovery {
			err = fmt.Errorf("the copy says %+v", status)
		}
		return err
	})
	if id := idFrom(t, c, twin); id != 0 {
		t.Fatalf("the original has given ID %d, and the copy gives ID %d", given, id)
	}
	labtest.Must(t, original.Start())
	if id := idFromLeader(t, c); id <= given {
		t.Fatalf("ID %d was given, and later ID %d", given, id)
	}
}

func TestAnOnlyVoterThatHasRebootedSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1})
	only := c.Members[0]
	w := watchOrder(t, c, only)
	given := idFromLeader(t, c)
	labtest.Must(t, only.Reboot())
	labtest.Must(t, only.Start())
	awaitAdviceToRecover(t, only)
	mustOperate(t, "recover", "--yes", "--addr", only.Addr, "--disk-lost", "later-members",
		offBy(time.Now()))
	w.awaitService(t)
	if id := idFromLeader(t, c); id <= given {
		t.Fatalf("ID %d was given, and later ID %d", given, id)
	}
}
