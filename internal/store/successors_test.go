package store

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A node has missed the merge of a range, and the nodes of that range's other replicas have both
// been removed since. The test plants that replica on a fourth node.
func TestMergedReplicaWithNoPartnerLeftIsSweptOnItsSuccessorsWord(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	c.write(testKey(0), "", "a")
	successor := c.routeTo(testKey(0)).Region
	late := c.hosts[3]
	stale := &metapb.Region{
		Id: 9000, RegionEpoch: &metapb.RegionEpoch{Version: versionOf(successor) - 1, ConfVer: 1},
		Peers: []*metapb.Peer{
			{Id: 9001, StoreId: 901}, {Id: 9002, StoreId: 902}, {Id: 9003, StoreId: late.id()},
		},
	}
	late.inspect(func(n *node) {
		saveNewRange(n.disk, rangedesc.Descriptor{Region: stale})
		n.disk.MustSync = true
	})
	late.stop()
	unlock := c.locked()
	for _, id := range []uint64{901, 902} {
		c.nodes[id] = &metapb.Store{Id: id, State: metapb.StoreState_Tombstone}
	}
	unlock()
	c.hostOf(2).stop()
	c.hostOf(3).stop()
	late.start()

	// Only node 1 is up to answer. Everything here happens in one iteration of the loop.
	late.inspect(func(n *node) {
		r := n.replicas[stale.Id]
		if r == nil {
			t.Error("the replica was not planted")
			return
		}
		successors := []*metapb.Region{successor}
		n.destroyIfMerged(r, successors)
		for _, from := range []uint64{1, 1, 77} {
			r.noteHolder(from, wire.EncodeJSON(successor))
		}
		n.destroyIfMerged(r, successors)
		if !n.hasReplica(r) {
			t.Error("it was destroyed on the word of one holder and an outsider")
		}
	})
	// Under TLS, two nodes of one certificate are not enough either.
	late.inspect(func(n *node) {
		r := n.replicas[stale.Id]
		if r == nil {
			return // That has been reported above.
		}
		n.peersMayLie = true
		defer func() { n.peersMayLie = false }()
		successors := []*metapb.Region{successor}
		n.destroyIfMerged(r, successors)
		for _, from := range []uint64{1, 2} {
			n.coordinator.Holders.Store(from, "thief")
			r.noteHolder(from, wire.EncodeJSON(successor))
		}
		n.destroyIfMerged(r, successors)
		if !n.hasReplica(r) {
			t.Error("it was destroyed on the word of one certificate")
		}
	})
	c.hostOf(1).inspect(func(n *node) {
		forged := *successor
		forged.RegionEpoch = &metapb.RegionEpoch{Version: versionOf(successor) + 1}
		before := len(n.outbox)
		n.answerHolds(2, wire.Message{Body: wire.EncodeJSON(&forged)})
		if len(n.outbox) != before {
			t.Error("a node confirmed a route that it does not hold")
		}
	})

	c.hostOf(2).start()
	c.await("the replica is swept away", func() bool {
		return late.count(func(*replica) bool { return true }) == 0
	})
}

// One stolen certificate can register many nodes, so their number alone proves nothing.
func TestASuccessorIsNotConfirmedOnOneCertificatesWord(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	successor := c.routeTo(testKey(0)).Region
	for _, test := range []struct {
		name string
		// certificates are those of nodes 1 and 2, which confirm the route. "" is not known.
		certificates []string
		suffice      bool
	}{
		{"one certificate", []string{"thief", "thief"}, false},
		{"a node that any certificate may speak for", []string{"thief", ""}, false},
		{"two certificates", []string{"one", "other"}, true},
		{"the node's own certificate", []string{"own", "own"}, true},
	} {
		c.hosts[3].inspect(func(n *node) {
			n.peersMayLie = true
			defer func() { n.peersMayLie = false }()
			n.coordinator.Holders.Clear()
			n.coordinator.Holders.Store(n.id, "own")
			r := &replica{successorHolders: map[string][]uint64{string(
				wire.EncodeJSON(successor)): nil}}
			for i, certificate := range test.certificates {
				from := uint64(i + 1)
				if certificate != "" {
					n.coordinator.Holders.Store(from, certificate)
				}
				r.noteHolder(from, wire.EncodeJSON(successor))
			}
			if got := n.isConfirmed(r, successor); got != test.suffice {
				t.Errorf("on the word of %s, the route is confirmed: %v", test.name, got)
			}
		})
	}
}
