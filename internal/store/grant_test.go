package store

import (
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// listedCopies returns the inherited copies that a node's next heartbeat would list.
func (h *host) listedCopies() (copies []rangemap.Copy) {
	h.inspect(func(n *node) { copies = n.stats().Inherited })
	return copies
}

func TestCopyEndsWithItsGrant(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	to := c.hosts[3]
	at := c.beginSlowCopy(key, to)
	isIdle := func(h *host) (idle bool) {
		h.inspect(func(n *node) { idle = n.copies.sending+len(n.copies.receiving) == 0 })
		return idle
	}
	allIdle := func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *host) bool { return !isIdle(h) })
	}
	c.await("the copy ends, since its grant is not renewed", allIdle)
	if !slices.Contains(c.routeTo(key).pending, to.id()) {
		t.Fatal("the copy was completed")
	}
	c.hostOf(c.routeTo(key).leader).inspect(func(n *node) {
		r := n.replicaAt(key)
		if learner := r.PeerOn(to.id()); r.leads() && r.group != nil {
			f := n.follower(r, learner.Id)
			f.copyAt = 0 // The pause between two attempts is over.
			n.beginCopy(r, learner, f)
		}
		if n.copies.sending > 0 {
			t.Error("the copy began again without a grant")
		}
	})
	c.insist(key, at(1<<30), func(r route) bool { return len(r.pending) == 0 })
}

func TestOnlyALearnerThatWasGivenARateNeedsAGrant(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newCluster(t, 3, 1).hosts[0].inspect(func(n *node) {
		learner := &metapb.Peer{Role: metapb.PeerRole_Learner}
		rated := &replica{}
		rated.Descriptor = rangedesc.Descriptor{CopyBytesPerS: 1}
		if !n.lacksGrant(rated, learner, &follower{}) {
			t.Error("a new leader copies without a grant of its own")
		}
		if n.lacksGrant(&replica{}, learner, &follower{}) {
			t.Error("a copy waits for a grant that PD will never give")
		}
		if n.lacksGrant(rated, &metapb.Peer{}, &follower{}) {
			t.Error("a voter's catching up depends on the coordinator")
		}
	})
}

func TestBothEndsListACopyToTheNextCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	to := c.hosts[3]
	at := c.beginSlowCopy(key, to)
	c.insist(key, at(2000), func(route) bool { return c.copyingRate(key) == 2000 })
	r := c.routeTo(key)
	from := c.hostOf(r.leader)
	for h, bytesPerS := range map[*host]int64{from: 2000, to: 0} {
		if listed := h.listedCopies(); len(listed) > 0 {
			t.Fatalf("the present coordinator's own copy is listed: %+v", listed)
		}
		h.inspect(func(n *node) { n.raiseFence(leadership.Fence{Generation: 1, Term: 2}) })
		want := rangemap.Copy{
			Range:     rangemap.RangeID(r.Region.Id),
			From:      rangemap.NodeID(r.leader),
			To:        rangemap.NodeID(to.id()),
			BytesPerS: bytesPerS,
		}
		listed := h.listedCopies()
		if len(listed) == 1 && listed[0].Bytes >= int64(r.Declared) {
			want.Bytes = listed[0].Bytes
		}
		if !slices.Equal(listed, []rangemap.Copy{want}) || want.Bytes == 0 {
			t.Errorf("node %d lists %+v, and not %+v with its size", h.id(), listed, want)
		}
	}
}

func TestGrantIsForOneTermOfItsRange(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	add := c.addLearner(c.hosts[3].id())
	c.await("a leader takes a command of its own term, and no other", func() (taken bool) {
		r := c.routeTo(key)
		c.hostOf(r.leader).inspect(func(n *node) {
			replica := n.replicaAt(key)
			takes := func(term uint64) bool {
				protocol.SetCopyRate(&add, 1000)
				protocol.LimitCopy(&add, 1<<40, term)
				order := c.stamp(r, add)
				s := stepOf(order)
				n.obey(order, s)
				return replica.group != nil && replica.group.step == s
			}
			if takes(replica.Term + 1) {
				t.Error("a grant for another term was taken")
			}
			taken = takes(replica.Term)
		})
		return taken
	})
}

// The grant lapses although the node has had hardly any heartbeat accepted since, as in an outage.
func TestCopyPausesWhileTheCoordinatorIsAway(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	to := c.hosts[3]
	at := c.beginSlowCopy(key, to)
	from := c.hostOf(c.routeTo(key).leader)
	var job *outgoingCopy
	c.await("the copy pauses", func() bool {
		from.inspect(func(n *node) {
			if r := n.replicaAt(key); r.leads() && r.group != nil {
				f := n.follower(r, r.PeerOn(to.id()).Id)
				f.grant.LapsesAt = 0
				job = f.copying
			}
		})
		return job != nil && job.isPaused.Load()
	})
	sent := job.sentBytes.Load()
	time.Sleep(2 * time.Second)
	// One frame, of a tenth of a second's bytes, may have been waiting for its turn.
	if more := job.sentBytes.Load() - sent; more > 101 {
		t.Errorf("%d bytes were sent without a grant", more)
	}
	c.insist(key, at(1<<30), func(r route) bool { return len(r.pending) == 0 })
	if copied := job.sentBytes.Load(); copied < c.routeTo(key).Declared {
		t.Errorf("the copy ended after %d bytes, and had to begin again", copied)
	}
}

// A learner may catch up from the log beside a copy, as when an earlier leader's copy has arrived.
// No command then renews the grant, and a paused copy would keep its slots at both nodes for ever.
func TestAPausedCopyEndsOnceItNeedsNoGrant(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, name := range []string{"caught up", "no rate"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 1)
			key := testKey(0)
			to := c.hosts[3]
			c.beginSlowCopy(key, to)
			from := c.hostOf(c.routeTo(key).leader)
			var job *outgoingCopy
			c.await("the copy pauses", func() (isPaused bool) {
				from.inspect(func(n *node) {
					r := n.replicaAt(key)
					if !r.leads() || r.group == nil {
						return
					}
					learner := r.PeerOn(to.id()).Id
					f := n.follower(r, learner)
					f.grant.LapsesAt = 0
					job = f.copying
					isPaused = job != nil && job.isPaused.Load()
					if !isPaused {
						return
					}
					if name == "no rate" {
						r.CopyBytesPerS = 0
					} else {
						ack := &raftpb.Message{Index: new(r.Last)}
						n.stepLocally(r, learner, raftpb.MsgAppResp, ack)
					}
				})
				return isPaused
			})
			c.await("the paused copy ends", func() (hasEnded bool) {
				from.inspect(func(n *node) {
					r := n.replicaAt(key)
					hasEnded = n.copies.sending == 0 ||
						(r.group != nil && n.follower(r, r.PeerOn(to.id()).Id).copying != job)
				})
				return hasEnded
			})
		})
	}
}

// The grant lapses in the very tick in which the range quiesces, so no later tick sees the pause.
func TestACopyIsNotLeftPausedByARangeThatQuiesces(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	to := c.hosts[3]
	c.beginSlowCopy(key, to)
	from := c.hostOf(c.routeTo(key).leader)
	from.inspect(func(n *node) {
		r := n.replicaAt(key)
		if !r.leads() || r.group == nil {
			return // The copy has ended with the term.
		}
		learner := r.PeerOn(to.id()).Id
		n.stepLocally(r, learner, raftpb.MsgAppResp, &raftpb.Message{Index: new(r.Last)})
		n.follower(r, learner).grant.LapsesAt = 0
		r.group.busyUntil = 0
		n.tickLeader(r)
	})
	c.await("the copy ends", func() (hasEnded bool) {
		from.inspect(func(n *node) { hasEnded = n.copies.sending == 0 })
		return hasEnded
	})
}

// P6: the operator lifts every limit on the rate while a copy runs, and the range's leader changes.
// The planner's commands then have the rate 0, which leaves the rate to the nodes.
func TestCommandWithoutARateLetsACopyBegin(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, bytesPerS := range map[string]uint64{"control": 1 << 30, "rate 0": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 1)
			key := testKey(0)
			c.lead(key, 1)
			to := c.hosts[3]
			at := c.beginSlowCopy(key, to)
			c.lead(key, 2)
			for range 20 {
				r := c.routeTo(key)
				order := at(0)(r)
				order.XXX_unrecognized = nil
				protocol.SetCopyRate(&order, bytesPerS)
				c.send(c.stamp(r, order))
				time.Sleep(time.Second)
				if to.count(func(*replica) bool { return true }) > 0 {
					return
				}
			}
			t.Fatalf("the learner has no data after 20 commands to copy (behind: %t)",
				slices.Contains(c.routeTo(key).pending, to.id()))
		})
	}
}
