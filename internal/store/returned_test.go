package store

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// listAsLost has the coordinator list a node as lost, or take it back.
func (c *cluster) listAsLost(node uint64, lost bool) {
	defer c.locked()()
	c.nodes[node] = &metapb.Store{
		Id: node, Address: c.nodes[node].Address, PhysicallyDestroyed: lost,
	}
}

// awaitNextList returns once the node has a list of nodes that it asked for after this call, or has
// gone for so long without one that it is not going to ask.
func (h *host) awaitNextList() {
	for range 2 {
		var began tick
		h.inspect(func(n *node) { began = n.now })
		h.await("the nodes are listed", func() (over bool) {
			h.inspect(func(n *node) {
				over = n.nodeList.fetchedAt > began || n.now > began+3*listTicks
			})
			return over
		})
	}
}

// Node 2 starts on an old disk while node 1, which alone could expose it, is listed as lost. Node 1
// is taken back before node 3 is there to elect a leader with, so only one disk is bad by then.
func TestAnOldDiskWaitsForALostNodeThatWasTakenBack(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, key := loseAWrite(t)
	witness := c.hosts[0]
	rolledBack := c.hosts[1]
	lagging := c.hosts[2]
	lagging.stop()
	c.listAsLost(1, true)
	rolledBack.reboot()
	rolledBack.start()
	c.listAsLost(1, false)
	rolledBack.awaitNextList()

	lagging.start()
	c.await("node 3 attests", func() (attested bool) {
		rolledBack.inspect(func(n *node) { attested = n.diskState.AttestedBy[3] })
		return attested
	})
	var abstains bool
	rolledBack.inspect(func(n *node) { abstains = n.mustAbstain(n.replicaAt(key)) })
	if abstains {
		witness.start()
	} else {
		t.Error("the old disk takes part in its range") // The read below shows the harm.
	}
	c.expect(key, "new")
}

// No peer is silent here, so nothing else would have the nodes listed again.
func TestARunningNodeLearnsThatALostPeerWasTakenBack(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	h := c.hosts[1]
	h.stop()
	c.listAsLost(1, true)
	h.start()
	takesForLost := func() (gone bool) {
		h.inspect(func(n *node) { gone = n.gone[1] })
		return gone
	}
	if !takesForLost() {
		t.Fatal("node 1 was never taken for lost, so nothing was tested")
	}
	h.awaitNextList()
	c.listAsLost(1, false)
	c.await("node 1 counts again", func() bool { return !takesForLost() })
}

// A restore can take the coordinator's list back to before a rebuild.
func TestABannedNodeStaysGoneWhateverTheListSays(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	c.hosts[1].inspect(func(n *node) {
		n.rebuilds.banned[1] = true
		n.learnNodes(n.coordinator.Nodes())
		n.learnNodes([]*metapb.Store{{Id: 1}})
		if !n.gone[1] {
			t.Error("a node that can never be heard again would be waited for")
		}
	})
}

// client-go keeps its routes to a removed node unless it is told of a tombstone. It closes
// all its connections to an address that answers StoreNotMatch.
func TestARouteToAGoneNodeCostsItsSuccessorNoConnection(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	h := c.hostOf(2)
	via := c.routeTo(key).via(1)
	refusalOf := func() *errorpb.Error {
		get := &kvrpcpb.GetRequest{Context: via, Key: keyAt(key), Version: c.issue()}
		reply, err := h.kv.KvGet(t.Context(), get)
		c.must(err)
		return reply.RegionError
	}
	if got := refusalOf(); got.GetStoreNotMatch() == nil {
		t.Errorf("a route to a node that may have moved is answered with %v", got)
	}
	h.stop()
	c.listAsLost(1, true)
	h.start()
	if got := refusalOf(); got.GetRegionNotFound() == nil {
		t.Errorf("a route to a node that is gone is answered with %v", got)
	}
}
