package store

import (
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// listedCopies returns the inherited copies that a node's next heartbeat would list.
func (h *host) listedCopies() (copies []rangemap.Copy) {
	h.inspect(func(n *node) { copies = pdext.InheritedCopiesOf(n.stats()) })
	return copies
}

func TestCopyEndsWithItsGrant(t *testing.T) {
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
	c := newCluster(t, 4, 1)
	key := testKey(0)
	add := c.addLearner(c.hosts[3].id())
	c.await("a leader takes a command of its own term, and no other", func() (taken bool) {
		r := c.routeTo(key)
		c.hostOf(r.leader).inspect(func(n *node) {
			replica := n.replicaAt(key)
			takes := func(term uint64) bool {
				pdext.SetCopyRate(&add, 1000)
				pdext.LimitCopy(&add, 1<<40, term)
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
