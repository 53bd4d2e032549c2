package drill

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func awaitLog(t *testing.T, n *cluster.Node, saying string) {
	t.Helper()
	labtest.Await(t, func() error {
		if log := n.LogTail(20); !strings.Contains(log, saying) {
			return fmt.Errorf("%s has not said %q: %s", n.Name, saying, log)
		}
		return nil
	})
}

// The nodes start on empty directories, as they would after a reboot at which their disks were not
// mounted.
func TestStorageNodesThatWereStartedEmptyByMistakeComeBackOnTheirDisks(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 3, Ranges: 4})
	swap(t, c, "key", "", "confirmed")
	for _, n := range c.Stores[:2] {
		labtest.Must(t, n.Reboot())
		labtest.Must(t, n.SaveDisk())
		labtest.Must(t, n.Wipe())
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	awaitNodes(t, c, 5)

	for _, n := range c.Stores[:2] {
		labtest.Must(t, n.PutBackDisk())
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	swap(t, c, "key", "confirmed", "written again")
}

// The disk that returns lacks a write, which the third node has seen it acknowledge.
func TestAStorageNodeThatWasStartedEmptyDoesNotComeBackOnAnOldDisk(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 3, Ranges: 4})
	// A node that is killed before it has written its rollback marker must wait for all the others.
	for _, n := range c.Stores {
		awaitLog(t, n, "storage node is up")
	}
	old := c.Stores[0]
	labtest.Must(t, old.SaveDisk())
	labtest.Must(t, old.Start())
	c.Stores[1].Kill()
	swap(t, c, "key", "", "confirmed")
	wipe(t, old)
	labtest.Must(t, old.Start())
	awaitNodes(t, c, 4)

	labtest.Must(t, old.Reboot())
	labtest.Must(t, old.PutBackDisk())
	labtest.Must(t, old.Start())
	awaitLog(t, old, "was told of write")
	labtest.Must(t, c.Stores[1].Start())
	swap(t, c, "key", "confirmed", "written again")
}
