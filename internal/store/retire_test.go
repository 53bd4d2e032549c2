package store

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// remove has the coordinator refuse a running node, and waits until that has exited.
func (h *host) remove() (id uint64) {
	id = h.id()
	h.mayBeRemoved.Store(true)
	h.drained.Store(id, true)
	h.await("the removed node exits", h.endedAsRemoved.Load)
	h.stop()
	return id
}

// wantRetired restores the coordinator from before the removal, and cuts the node's power. The node
// must then take no replica, even if it is sent one.
func (h *host) wantRetired(id uint64) {
	if _, ok := h.retired.Load(id); !ok {
		h.t.Error("the node has not told the coordinator that it has retired")
	}
	h.drained.Delete(id)
	h.cutOff.Delete(id)
	h.disk = h.saveDisk()
	h.reboot()
	h.start()
	if h.id() != id {
		h.t.Fatalf("the directory of node %d runs as node %d", id, h.id())
	}
	unlock := h.locked()
	saysSo := protocol.IsRetired(h.nodes[id])
	unlock()
	if !saysSo {
		h.t.Error("the node has registered without saying that it has retired")
	}
	key := testKey(0)
	h.insist(key, func(route) command { return h.addLearner(id) },
		func(r route) bool { return r.PeerOn(id) != nil })
	if within(3*time.Second, func() bool { return !h.isEmpty() }) {
		h.t.Error("the retired node has taken a replica")
	}
}

func TestADrainedNodeStaysOutAfterARestore(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	h := newCluster(t, 4, 1).hosts[3]
	h.wantRetired(h.remove())
}

// Otherwise the coordinator would not drain it, and a rebuild could give it a range.
func TestARunningRetiredNodeSaysSoAfterAnotherRestore(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	h := c.hosts[3]
	id := h.remove()
	h.wantRetired(id)
	unlock := c.locked()
	restored := *c.nodes[id]
	restored.XXX_unrecognized = nil
	c.nodes[id] = &restored
	grants := maps.Clone(c.grants)
	unlock()
	c.recoverCoordinator(2, grants)
	c.await("the node says that it has retired", func() bool {
		defer c.locked()()
		return protocol.IsRetired(c.nodes[id])
	})
}

func TestANodeThatIsStoppedRightAfterItsDrainRetiresToo(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	h := c.hosts[3]
	id := h.id()
	h.mayBeRemoved.Store(true)
	c.cutOff.Store(id, true)
	c.drained.Store(id, true)
	h.stop()
	h.wantRetired(id)
}

// A restore is the way back from a mistaken removal.
func TestARemovedNodeWithAReplicaDoesNotRetire(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	h := c.hosts[2]
	id := h.remove()
	if _, ok := c.retired.Load(id); ok {
		t.Fatal("the node has retired")
	}
	c.drained.Delete(id)
	h.start()
	if h.id() != id || h.count(func(*replica) bool { return true }) != 1 {
		t.Errorf("node %d has not returned with its replica", id)
	}
}

// Otherwise it would vouch for its last roll, although the group has gone on without that.
func TestANodeTellsARecoveryOfItsRemoval(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, remove := range map[string]func(*host){
		"while it runs": func(h *host) { h.remove() },
		"while it joins": func(h *host) {
			id := h.id()
			h.stop()
			h.mayBeRemoved.Store(true)
			h.drained.Store(id, true)
			h.launch()
			h.await("the removed node exits", h.endedAsRemoved.Load)
			h.stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCluster(t, 3, 1).hosts[2]
			id := h.id()
			remove(h)
			h.disk = h.saveDisk()
			if !h.tellsOfRemoval() {
				t.Error("the disk does not tell of the removal")
			}
			h.drained.Delete(id)
			h.start()
			h.stop()
			if h.tellsOfRemoval() {
				t.Error("the disk tells of a removal that a restore has undone")
			}
		})
	}
}

// tellsOfRemoval reads the disk of a node that is stopped.
func (h *host) tellsOfRemoval() bool {
	d, err := engine.OpenIf(h.disk, h.disk.PathJoin("data", currentDir),
		h.running.Load().checkFormat, engine.ExitProcess)
	h.must(err)
	defer d.Close()
	found, err := (&recoveryReader{db: d.DB}).read()
	h.must(err)
	return found.IsRemoved
}

// After a restore from before the rebuild, no other node may be able to tell of it.
func TestADrainedNodeThatTookPartInARebuildDoesNotRetire(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, takePart := range map[string]func(*node){
		"a ban":    func(n *node) { n.rebuilds.banned[99] = true },
		"a muster": func(n *node) { n.rebuilds.storeMuster(protocol.Muster{1, 2, 3, 4}, n.disk) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newCluster(t, 4, 1).hosts[3]
			h.inspect(takePart)
			if _, ok := h.retired.Load(h.remove()); ok {
				t.Error("the node has retired")
			}
		})
	}
}

// A retired directory is set aside only if the coordinator itself refuses it, as any other is.
func TestARetiredDirectoryIsSetAsideOnlyOnTheCoordinatorsWord(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	h := c.hosts[3]
	id := h.remove()
	retiredDisk := h.saveDisk()
	h.disk = vfs.NewCrashableMem()
	h.start()
	successor := h.id()
	h.stop()
	list := func(state metapb.StoreState) {
		defer c.locked()()
		c.nodes[id] = &metapb.Store{Id: id, Address: h.addr, State: state}
	}

	list(metapb.StoreState_Up)
	h.disk = retiredDisk
	h.wantRetired(id)
	h.stop()

	list(metapb.StoreState_Tombstone)
	c.drained.Store(id, true)
	h.start()
	if h.id() <= successor {
		t.Errorf("the directory runs as node %d, and not as a new one", h.id())
	}
}
