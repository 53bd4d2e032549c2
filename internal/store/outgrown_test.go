package store

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// A range grows from three voters to five while one of the three is down. The other two are then
// rolled back, while the new voters are cut off. None of the three knows of any other list, and
// nor does the coordinator, which has been restored.
func TestTwoOldDisksOfFiveDoNotReviveTheListOfThree(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 5, 1)
	key := testKey(0)
	c.forget()
	absent := c.hosts[2]
	added := c.hosts[3:]
	c.lead(key, 1)
	c.write(key, "", "old")
	c.awaitQuiescence()
	oldRoute := c.routeTo(key)
	absent.stop()
	first := c.hosts[0].saveDisk()
	second := c.hosts[1].saveDisk()
	for _, h := range added {
		c.grow(key, h.id())
	}
	c.write(key, "old", "new")
	for _, h := range added {
		h.side.Store(1)
	}
	c.hosts[0].stop()
	c.hosts[1].stop()
	unlock := c.locked()
	c.ranges[oldRoute.Region.Id] = oldRoute
	clear(c.marks)
	c.fence.Generation++
	unlock()
	c.hosts[0].disk = first
	c.hosts[1].disk = second
	for _, h := range c.hosts[:3] {
		h.reboot()
		h.launch()
	}
	for range 30 * electionTicks {
		time.Sleep(tickInterval)
		for _, node := range []uint64{1, 2, 3} {
			if got, err := c.readAt(oldRoute, node, key); err == nil && got != "new" {
				t.Fatalf("the old list serves %q", got)
			}
		}
	}
}
