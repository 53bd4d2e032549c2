package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Each scene gives up a range's leader, at least one of its followers, and any other nodes, often
// in the middle of a change of seats. Those that `range recover` would ask about are switched off.
// No lease ends, just as if the rest had been suspended with their clocks, and each request has a
// timestamp that the leases cover. So only the notaries can stop the old group.
func TestNoLostNodeAnswersOnceTheOthersHaveBannedIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for scene := range 12 {
		t.Run(fmt.Sprint(scene), func(t *testing.T) {
			c := newCluster(t, 3+rand.IntN(7), 1)
			c.lead(testKey(0), 1)
			c.write(testKey(0), "", "old")
			old := c.routeTo(testKey(0))
			lost := []uint64{1, 2}
			for _, h := range c.hosts {
				isLast := len(lost) == len(c.hosts)-1
				if !isLast && h.id() > 2 && rand.IntN(4) == 0 {
					lost = append(lost, h.id())
				}
			}
			c.beginToReplaceANotaryOf(1)
			c.giveUpAndBan(lost)
			for _, old.leader = range lost {
				if value, err := c.readAt(old, old.leader, testKey(0)); err == nil {
					t.Errorf("node %d of the old group read %q", old.leader, value)
				}
				if _, err := c.swap(old, testKey(0), "old", "rival"); err == nil {
					t.Errorf("node %d of the old group took a write", old.leader)
				}
			}
		})
	}
}

// beginToReplaceANotaryOf has the coordinator take one for dead, and returns at any step of that.
func (c *cluster) beginToReplaceANotaryOf(node uint64) {
	unlock := c.locked()
	notaries := c.seating.table.Of(node).Seats.Nodes()
	silent := notaries[rand.IntN(len(notaries))]
	c.cutOff.Store(silent, true)
	c.seating.heardAt[silent] = time.Now().Add(-fakeNotaryDeadAfter)
	unlock()
	time.Sleep(rand.N(4 * protocol.HeartbeatInterval))
	c.cutOff.Delete(silent)
}

// giveUpAndBan takes the steps of a rebuild that stop the lost nodes.
func (c *cluster) giveUpAndBan(lost []uint64) {
	survey := pdext.Survey{Ballot: pdext.Ballot{Cluster: testCluster, Number: c.newID()}}
	for _, node := range lost {
		c.giveUp(node)
		survey.Lost = append(survey.Lost, rangemap.NodeID(node))
	}
	isLost := func(node uint64) bool { return slices.Contains(lost, node) }
	var mustBeOff []*host
	for _, h := range c.hosts {
		id := h.id()
		unlock := c.locked()
		notaries := c.seating.table.Of(id).Durable()
		unlock()
		if !isLost(id) {
			survey.Ballot.Node = id
			(&survivor{host: h}).survey(survey)
		} else if notaries.CouldAnswerBanned(isLost) {
			mustBeOff = append(mustBeOff, h)
		}
	}
	for _, h := range mustBeOff {
		h.stop()
	}
}
