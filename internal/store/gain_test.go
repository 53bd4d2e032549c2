package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// advancing returns the copies that a node's next heartbeat would list as making progress.
func (h *host) advancing() (copies []rangemap.CopyProgress) {
	h.inspect(func(n *node) { copies = n.stats().Advancing })
	return copies
}

func TestHeartbeatListsACopyWhileItMakesProgress(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	at := c.beginSlowCopy(key, c.hosts[3])
	c.insist(key, at(2000), func(r route) bool {
		listed := c.hostOf(r.leader).advancing()
		return len(listed) == 1 && uint64(listed[0].Range) == r.Region.Id &&
			listed[0].SentBytes > 1000
	})
	c.insist(key, at(1<<30), func(r route) bool { return len(r.pending) == 0 })
	for _, h := range c.hosts {
		c.await("the list is there, and empty", func() bool {
			listed := h.advancing()
			return listed != nil && len(listed) == 0
		})
	}
}

func TestOnlyALearnerThatGetsNearerGains(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newCluster(t, 3, 1).hosts[0].inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		f := new(follower)
		expect := func(what string, lag uint64, want bool) {
			clear(n.copies.gains)
			n.copies.watchGain(r, f, lag, n.now)
			if gained := len(n.copies.advancingCopies(n.now)) > 0; gained != want {
				t.Errorf("%s counts as a gain: %t", what, gained)
			}
		}
		job := new(outgoingCopy)
		f.copying = job
		expect("a copy that has not been accepted", 100, false)
		job.accepted.Store(true)
		expect("a running copy", 100, true)
		f.copying = nil
		expect("the end of the copy", 50, true)
		expect("falling behind", 60, false)
		expect("making up for that", 50, false)
		expect("catching up", 49, true)
		f.copying = job
		f.spentCopies = maxFailedCopies + 1
		expect("a copy that keeps beginning again", 100, false)
	})
}
