package store

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
)

func (h *host) isReady() bool {
	return h.running.Load().ranges.with(func(n *process) error {
		return n.checkReady(h.t.Context())
	}) == nil
}

// The restarted node finds on its disk that it follows, or that it leads. It reaches the
// coordinator, and the marker on its machine verifies its disk, so its replica may vote.
func TestRestartedNodeIsNotReadyUntilItHearsOfItsRange(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, role := range []string{"follower", "leader"} {
		t.Run(role, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			key := testKey(0)
			c.write(key, "", "old")
			c.awaitQuiescence()
			id := c.routeTo(key).leader
			if role == "follower" {
				id = id%3 + 1
			}
			h := c.hostOf(id)
			h.stop()
			h.side.Store(1)
			c.write(key, "old", "new")
			h.start()
			c.await("its replica may vote", func() (mayVote bool) {
				h.inspect(func(n *node) {
					for _, r := range n.replicas {
						mayVote = !n.mustAbstain(r)
					}
				})
				return mayVote
			})
			if h.isReady() {
				t.Fatalf("it is ready, but has heard from nobody:\n%s", c.describe())
			}
			h.side.Store(0)
			c.await("it is ready", h.isReady)
			c.awaitQuiescence()
			c.await("it is ready while its range is quiesced", h.isReady)
		})
	}
}

func TestLaidOutRangesAreReadyWithoutWaking(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 60)
	c.await("every node is ready", func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *host) bool { return !h.isReady() })
	})
	for _, h := range c.hosts {
		if h.count(func(r *replica) bool { return r.Last == initialIndex }) == 0 {
			t.Fatalf("every range was woken:\n%s", c.describe())
		}
	}
}

func TestFollowerIsBehindUntilItAppliesWhatItsLeaderCommitted(t *testing.T) {
	var news leaderNews
	expect := func(now tick, applied uint64, behind bool, when string) {
		t.Helper()
		if news.showsLag(now, applied) != behind {
			t.Fatalf("behind should be %t %s", behind, when)
		}
	}
	news.note(1, 5, 100, 10)
	expect(1, 10, true, "after the first message")
	expect(2, 100, false, "once it has applied that much")
	news.note(3, 5, 101, 100)
	expect(3, 100, false, "while a new entry is on its way")
	news.note(4, 5, 102, 100)
	expect(4+lagTicks, 100, true, "when that entry is late")
}

func TestANodeIsNotReadyWhileRangesWaitForItsVoters(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	h := c.hosts[0]
	c.awaitQuiescence()
	c.await("it is ready", h.isReady)
	c.advise(pdext.HeartbeatReply{VotersBehind: 3})
	c.await("it is not ready", func() bool { return !h.isReady() })
	c.advise(pdext.HeartbeatReply{})
	c.await("it is ready again", h.isReady)
}
