package drill

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// outgrow starts a group of one and adds two members. The first keeps a --peers that lists only itself, and is
// then cut off from the others, and wiped.
func outgrow(t *testing.T) (c *cluster.Cluster, founder *cluster.Node) {
	c = labtest.Start(t, cluster.Config{Members: 1, Faulty: true})
	founder = c.Members[0]
	for range 2 {
		n, err := c.Add(cluster.Member)
		labtest.Must(t, err)
		var added struct{ Command string }
		labtest.Must(t, json.Unmarshal([]byte(mustRun(t, "member", "add", n.Name+"="+n.Addr, "--addr", founder.Addr, "--json")), &added))
		startAsPrinted(t, n, added.Command)
		awaitVoters(t, c, c.Members...)
	}
	cluster.Partition(c.Members[:1], c.Members[1:])
	wipe(t, founder)
	return c, founder
}

// awaitWaiting waits until a member gives this reason for taking no part. It must not name a leader once it does.
func awaitWaiting(t *testing.T, c *cluster.Cluster, n *cluster.Node, saying string) {
	t.Helper()
	labtest.Await(t, func() error {
		status, err := c.Status(t.Context(), n)
		if err == nil && (status.Leader != "" || !strings.Contains(status.Waiting, saying)) {
			err = fmt.Errorf("it is %+v", status)
		}
		return err
	})
}

func awaitLog(t *testing.T, n *cluster.Node, saying string) {
	t.Helper()
	labtest.Await(t, func() error {
		if log := n.LogTail(20); !strings.Contains(log, saying) {
			return fmt.Errorf("%s has not said %q: %s", n.Name, saying, log)
		}
		return nil
	})
}

func TestAWipedFounderWaitsForTheGroupThatItHasGrownInto(t *testing.T) {
	t.Parallel()
	c, founder := outgrow(t)
	labtest.Must(t, founder.Start())
	awaitWaiting(t, c, founder, "with other members")
	c.Heal()
	awaitVoters(t, c, c.Members...)
}

func TestAWipedMemberThatIsGivenAListOfOneFoundsNothing(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	n := c.Members[0]
	awaitVoters(t, c, c.Members...)
	cluster.Partition(c.Members[:1], c.Members[1:])
	wipe(t, n)
	n.Args = append(n.Args, "--peers", n.Name+"="+n.Addr)
	labtest.Must(t, n.Start())
	awaitWaiting(t, c, n, "with other members")

	n.Kill()
	n.Args = append(n.Args, "--data", t.TempDir())
	labtest.Must(t, n.Start())
	awaitVoters(t, c, n)
}

func TestARivalClusterEndsWhenTheTrueOneCallsItsMember(t *testing.T) {
	t.Parallel()
	c, founder := outgrow(t)
	labtest.Must(t, founder.Reboot()) // Now nothing tells this start from that of a new cluster.
	labtest.Must(t, founder.Start())
	awaitVoters(t, c, founder)
	c.Heal()
	awaitWaiting(t, c, founder, "as one of its members")

	wipe(t, founder)
	labtest.Must(t, founder.Start())
	awaitVoters(t, c, c.Members...)
}

// As after a reboot at which the disks were not mounted.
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
	for _, n := range c.Stores { // One that is killed before it has a mark waits for all the others.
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
