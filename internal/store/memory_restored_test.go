package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// Node 2 is put back with its memory, and reaches only node 3, which lacks the last write. Node 1
// is down. The coordinator has node 2's later stamp, and node 3 reaches the coordinator.
//
// A test cannot put a process's memory back. So node 2 starts on its old disk, and is then made to
// forget that it has started.
func TestANodeThatIsPutBackWithItsMemoryElectsNoStaleLeader(t *testing.T) {
	knownbug.Expect(t, "node-memory-rolled-back", `reads "old", want "new"`)
	c, key := loseAWrite(t)
	restored := c.hosts[1]
	c.cutOff.Store(uint64(2), true)
	restored.reboot()
	restored.start()
	c.unanswered.Store(uint64(2), true)
	restored.inspect(func(n *node) {
		n.diskState.idFloor = 0
		defer c.locked()()
		c.stamps[2] = n.history.Secret.Sign(n.history.Current, n.disk.writes+1000)
	})
	c.await("there has been time for elections", func() (long bool) {
		if got, err := c.readAt(c.routeTo(key), 3, key); err == nil && got != "new" {
			t.Fatalf("key %q reads %q, want %q", key, got, "new")
		}
		c.hosts[2].inspect(func(n *node) { long = n.now > 20*electionTicks })
		return long
	})
}
