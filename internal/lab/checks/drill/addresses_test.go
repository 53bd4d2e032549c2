package drill

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func moveTo(n *cluster.Node, addr string) {
	n.Addr = addr
	n.SetFlag("--listen", addr)
}

func unusedAddr(t *testing.T) string {
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	t.Cleanup(func() { reservation.Close() })
	return addr
}

func awaitWordsInStatus(t *testing.T, c *cluster.Cluster, words string) {
	t.Helper()
	labtest.Await(t, func() error {
		printed, err := labtest.Run(t, "status", "--addr", c.AddrFlag())
		if !strings.Contains(printed, words) {
			return fmt.Errorf("status does not say %q: %s %v", words, printed, err)
		}
		return nil
	})
}

func startWithAKey(t *testing.T, members int) *cluster.Cluster {
	c := labtest.Start(t, cluster.Config{Members: members, Stores: 3})
	db := labtest.DB(t, c)
	defer db.Close()
	labtest.Must(t, db.Put(labtest.Context(t), []byte("k"), []byte("kept")))
	awaitWordsInStatus(t, c, "HEALTHY")
	return c
}

func mustStillHaveTheKey(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	db := labtest.DB(t, c)
	defer db.Close()
	value, err := db.Get(labtest.Context(t), []byte("k"))
	if string(value) != "kept" {
		t.Fatalf("the key has %q: %v", value, err)
	}
	labtest.Must(t, db.Put(labtest.Context(t), []byte("other"), []byte("new")))
}

// swapAddresses stops two nodes, and gives each the other's address for its next start.
func swapAddresses(t *testing.T, a, b *cluster.Node) {
	labtest.Must(t, a.Stop())
	labtest.Must(t, b.Stop())
	former := a.Addr
	moveTo(a, b.Addr)
	moveTo(b, former)
}

// Only one of the two returns at first, so that the other could be taken for lost. In the later
// swaps each node returns to an address that it has had before.
func TestStorageNodesSwapAddressesAndNoneIsTakenForLost(t *testing.T) {
	t.Parallel()
	c := startWithAKey(t, 3)
	for _, first := range []int{0, 0, 1} {
		swapAddresses(t, c.Stores[0], c.Stores[1])
		labtest.Must(t, c.Stores[first].Start())
		mustStillHaveTheKey(t, c)
		listed, err := labtest.Run(t, "node", "list", "--addr", c.AddrFlag())
		if err != nil || strings.Contains(listed, "lost") {
			t.Fatalf("the nodes are %s %v", listed, err)
		}
		labtest.Must(t, c.Stores[1-first].Start())
		awaitWordsInStatus(t, c, "HEALTHY")
	}
}

// Two nodes are listed at the address, and the empty one may name either of them. There is one
// member, since a new leader cannot tell that the wiped node has worked at that address, and so
// waits for it at its former one.
func TestAnEmptyDiskAtATakenAddressReplacesTheNodeThatTookIt(t *testing.T) {
	t.Parallel()
	for taker := range 2 {
		c := startWithAKey(t, 1)
		swapAddresses(t, c.Stores[0], c.Stores[1])
		n := c.Stores[taker]
		labtest.Must(t, n.Start())
		mustStillHaveTheKey(t, c)
		labtest.Must(t, n.Wipe())
		labtest.Must(t, n.Start())
		awaitWordsInStatus(t, c, "is considered lost")
		labtest.Must(t, c.Stores[1-taker].Start())
		awaitWordsInStatus(t, c, "HEALTHY")
		mustStillHaveTheKey(t, c)
		c.Close()
	}
}

func TestStatusNamesANodeThatNobodyCanCall(t *testing.T) {
	t.Parallel()
	c := startWithAKey(t, 3)
	added, err := c.Add(cluster.Store)
	labtest.Must(t, err)
	mistyped := unusedAddr(t)
	added.SetFlag("--advertise", mistyped)
	labtest.Must(t, added.Start())
	awaitWordsInStatus(t, c, "("+mistyped+"), but gets no answer at that address")
	labtest.Await(t, func() error {
		listed, err := labtest.Run(t, "node", "list", "--addr", c.AddrFlag())
		if !strings.Contains(listed, "no-answer") {
			return fmt.Errorf("the planner has not been told (%v):\n%s", err, listed)
		}
		return nil
	})

	labtest.Must(t, added.Stop())
	added.SetFlag("--advertise", "")
	labtest.Must(t, added.Start())
	awaitWordsInStatus(t, c, "HEALTHY")
}

func TestAGroupWithoutABackupMovesToNewAddresses(t *testing.T) {
	t.Parallel()
	c := startWithAKey(t, 3)
	_, err := labtest.Run(t, "pause", "--addr", c.AddrFlag())
	labtest.Must(t, err)
	first := labtest.Leader(t, c)
	backup := filepath.Join(t.TempDir(), "backup")
	if _, err := labtest.Run(t, "backup", backup, "--data", t.TempDir()); err == nil {
		t.Error("an empty directory gave a backup")
	}

	var peers []string
	for _, n := range c.Members {
		n.Kill()
		moveTo(n, unusedAddr(t))
		peers = append(peers, n.Name+"="+n.Addr)
	}
	for _, n := range c.Members {
		n.SetFlag("--peers", strings.Join(peers, ","))
	}
	labtest.Must(t, first.Start())
	refusal := fmt.Sprint(first.AwaitCrash(labtest.Context(t)))
	if !strings.Contains(refusal, "meridian backup --data") {
		t.Errorf("the refusal does not name the remedy: %s", refusal)
	}

	_, err = labtest.Run(t, "backup", backup, "--data", first.DataDir())
	labtest.Must(t, err)
	for _, n := range c.Members {
		labtest.Must(t, n.Wipe())
	}
	_, err = labtest.RunNaming(t, "restore", backup, "--name", first.Name, "--yes",
		"--data", first.DataDir(), "--peers", first.Flag("--peers"), "--switched-off", "a,b,c")
	labtest.Must(t, err)
	for _, n := range c.Stores {
		n.Kill()
		n.SetFlag("--addr", c.AddrFlag())
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	mustStillHaveTheKey(t, c)
	awaitWordsInStatus(t, c, "meridian resume")
}

func TestAWildcardIsRefusedAsAMembersAddress(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{
		{"serve", "--name", "a", "--data", t.TempDir(), "--listen", unusedAddr(t),
			"--peers", "a=0.0.0.0:1"},
		{"member", "add", "d=[::]:1", "--addr", unusedAddr(t)},
	} {
		_, err := labtest.Run(t, args...)
		if !strings.Contains(fmt.Sprint(err), "others cannot reach member") {
			t.Errorf("%v gives %v", args, err)
		}
	}
}
