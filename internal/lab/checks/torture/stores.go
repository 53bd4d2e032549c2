package torture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// storeFaults change who the storage nodes are, or which process is a storage node, or take away
// more of them than a range can do without, or keep them from each other.
var storeFaults = []fault{
	{name: "add-store", inject: (*round).addStore, alone: true},
	{name: "clone-live-store", inject: (*round).cloneLiveStore, alone: true},
	{name: "clone-hung-store", inject: (*round).cloneHungStore, alone: true},
	{name: "move-store", inject: (*round).moveStore, alone: true},
	{name: "old-store-meets-stale", inject: (*round).oldStoreMeetsStale, alone: true},
	{name: "store-reboot-while-down", inject: (*round).storeRebootWhileDown, alone: true},
	{name: "power-cut-one-gone", inject: (*round).powerCutOneGone, alone: true},
	{name: "range-leader-apart", inject: (*round).rangeLeaderApart, alone: true},
	{name: "stores-down", inject: (*round).storesDown, needsHold: true},
	{name: "stores-apart", inject: (*round).storesApart, needsHold: true},
	{name: "stores-unheard", inject: (*round).storesUnheard, needsHold: true},
}

// idOf is the ID of the storage node on a machine, or 0.
func (nodes nodesByID) idOf(n *cluster.Node) uint64 {
	for id, other := range nodes {
		if other == n {
			return id
		}
	}
	return 0
}

// idsAt lists the storage nodes that the coordinator knows at an address, and has not removed.
func (s *storage) idsAt(ctx context.Context, addr string) (ids []uint64, err error) {
	_, stores, err := s.askLeader(ctx)
	for _, store := range stores {
		if store.Address == addr && store.State != metapb.StoreState_Tombstone {
			ids = append(ids, store.Id)
		}
	}
	return ids, err
}

// awaitIDs returns the ID of each storage node's machine.
func (r *round) awaitIDs() (nodes nodesByID) {
	r.awaitUntil(func(ctx context.Context) (err error) {
		_, nodes, err = r.storage.survey(ctx)
		return err
	})
	delete(nodes, nodes.idOf(r.spares[cluster.Store]))
	return nodes
}

// expectNoEviction records which storage node each machine is. The returned function checks that
// each machine still runs as that node. This detects an eviction because a node that was removed,
// or that has stopped using its disk, either exits or goes on under a new ID.
func (r *round) expectNoEviction(why string) (check func()) {
	before := r.awaitIDs()
	return func() {
		after := r.awaitIDs()
		for id, n := range before {
			if r.ctx.Err() == nil && (after[id] != n || !n.Running()) {
				r.history.Violate("eviction", "%s was node %d, and is node %d after %s:\n%s",
					n.Name, id, after.idOf(n), why, n.LogTail(3))
			}
		}
	}
}

// awaitRanges checks, with no step forged meanwhile, that every range serves.
func (r *round) awaitRanges() {
	s := r.storage
	s.churnMu.Lock()
	defer s.churnMu.Unlock()
	r.awaitUntil(func(ctx context.Context) error { return s.everyRange(ctx, s.rangeServes) })
}

// removeNodesAt runs a command, such as `drain` or `node remove`, for each storage node at a
// machine's address, until the coordinator has removed that node.
func (r *round) removeNodesAt(n *cluster.Node, commandName string) {
	s := r.storage
	for _, id := range r.awaitIDsAt(n) {
		c := newCommand(r.shuffled(r.cluster.Members), commandName, fmt.Sprint(id), "--yes")
		r.runUntilEffective(c, func(ctx context.Context) error {
			left, err := s.idsAt(ctx, n.Addr)
			if err == nil && slices.Contains(left, id) {
				err = fmt.Errorf("node %d is still listed", id)
			}
			return err
		})
	}
}

// retire takes a storage node out of the cluster. It drains the node if drain is set and the node
// is running, and otherwise removes it as a dead node. It then waits until no range has a replica
// there, because a later restore could otherwise undo the removal.
func (r *round) retire(n *cluster.Node, drain bool) {
	s := r.storage
	s.churnMu.Lock()
	defer s.churnMu.Unlock()
	if drain && n.Running() {
		r.removeNodesAt(n, "drain")
	}
	r.note("kill %s", n.Name)
	n.Kill()
	r.removeNodesAt(n, "node remove")
	r.awaitUntil(func(ctx context.Context) error { return s.everyRange(ctx, s.rangeHealthy) })
}

// addStore starts an empty node, lets replicas move to it, and takes it away again.
func (r *round) addStore() {
	spare := r.borrowSpare(cluster.Store)
	r.keepLedger(r.oneOf(r.nodes))
	r.note("start the new storage node %s", spare.Name)
	r.must(spare.Start())
	r.waitOrHoldFaults(4*time.Second, 8*time.Second)
	r.withGroup(func(*round) {
		routes, nodes, _ := r.storage.survey(r.ctx)
		for _, route := range routes {
			if slices.Contains(nodesOf(route), nodes.idOf(spare)) {
				r.countReached("new storage node with replicas")
				break
			}
		}
		r.retire(spare, r.coinFlip())
	})
}

// startCopy starts a spare as a second process for a storage node. It draws the copy's disk and its
// address at random, and reports whether the copy advertises the original's address.
func (r *round) startCopy(original, spare *cluster.Node, state string) (sameAddr bool) {
	disk := "its present disk"
	sameAddr = r.IntN(3) == 0
	switch r.IntN(6) {
	case 0:
		disk = "an empty disk"
		sameAddr = true // Otherwise it would only be a new node.
	case 1:
		disk = "an old image"
		r.must(spare.Mount(r.anyImage(original)))
	default:
		r.must(spare.Mount(r.snapshot(original)))
	}
	for _, flag := range []string{"--labels", "--certs"} {
		spare.SetFlag(flag, original.Flag(flag))
	}
	addr := "another address"
	if sameAddr {
		addr = "the same --advertise"
		spare.SetFlag("--advertise", original.Addr)
	}
	r.note("start %s as a copy of %s, with %s and %s", spare.Name, original.Name, disk, addr)
	r.countReached(fmt.Sprintf("copy of a %s storage node, with %s and %s", state, disk, addr))
	r.must(spare.Start())
	return sameAddr
}

// cloneLiveStore starts a copy of a node that is well. The original must not suffer for it.
func (r *round) cloneLiveStore() {
	original := r.oneOf(r.nodes)
	spare := r.borrowSpare(cluster.Store)
	r.keepLedger(original, original, spare)
	r.withGroup(func(*round) {
		checkNoEviction := r.expectNoEviction("a copy of " + original.Name + " was started")
		r.startCopy(original, spare, "live")
		r.waitOrHoldFaults(4*time.Second, 8*time.Second)
		checkNoEviction()
		r.retire(spare, false)
	})
}

// cloneHungStore starts a copy of a node that hangs, and then wakes the original. Half the time,
// each of the two reaches only its own part of the other nodes, so that each could find a majority.
func (r *round) cloneHungStore() {
	original := r.oneOf(r.nodes)
	spare := r.borrowSpare(cluster.Store)
	r.keepLedger(original, original, spare)
	r.wait(200*time.Millisecond, time.Second)
	r.note("freeze %s", original.Name)
	original.Freeze()
	if r.coinFlip() {
		peers := r.peers(original)
		half := len(peers) / 2
		r.note("%s will reach only %s, and its copy the rest", original.Name, names(peers[:half]))
		r.cutBetween([]*cluster.Node{spare}, peers[:half])
		r.cutBetween([]*cluster.Node{original}, peers[half:])
	}
	r.takeOver(original, spare, "hung")
}

// moveStore starts a stopped node elsewhere. Later someone starts it on its first machine too.
func (r *round) moveStore() {
	original := r.oneOf(r.nodes)
	spare := r.borrowSpare(cluster.Store)
	r.keepLedger(original, original, spare)
	r.takeDown(original)
	r.takeOver(original, spare, "stopped")
}

// takeOver runs a copy in place of a node that is away, and then revives the original beside it.
// Either of the two may win, and the other may exit. It ends with one process, on the original's
// machine. Only one of the two disks is kept, which costs each range one replica at most.
func (r *round) takeOver(original, spare *cluster.Node, state string) {
	s := r.storage
	r.mayExit = append(r.mayExit, original)
	sameAddr := r.startCopy(original, spare, state)
	if !r.maybeHoldFaults(4) {
		r.wait(2*time.Second, 10*time.Second)
	}
	if s.serving(r.ctx, spare) == nil {
		r.countReached("copy of a " + state + " storage node that serves")
	}
	r.note("revive %s", original.Name)
	r.must(original.Revive())
	r.waitOrHoldFaults(2*time.Second, 5*time.Second)
	r.heal()
	r.withGroup(func(*round) {
		// A copy that advertises the original's address receives no messages, so in that case the
		// ranges may not become healthy until the copy is gone.
		if !sameAddr {
			s.churnMu.Lock()
			r.awaitUntil(func(ctx context.Context) error {
				return s.everyRange(ctx, s.rangeHealthy)
			})
			s.churnMu.Unlock()
		}
		keepsCopy := r.coinFlip()
		if keepsCopy && !sameAddr && r.hasNodeAt(spare) {
			// A node may not move to another node's address, so the one there is removed first.
			original.Kill()
			r.removeNodesAt(original, "node remove")
		}
		spare.Kill()
		if keepsCopy {
			r.note("the disk of %s moves to the machine of %s", spare.Name, original.Name)
			image, err := spare.Snapshot()
			r.must(err)
			r.must(original.Mount(image))
			r.must(image.Discard())
		}
		r.restartOrWipe(original)
		r.retire(spare, false)
	})
}

func (r *round) hasNodeAt(n *cluster.Node) bool { return len(r.awaitIDsAt(n)) > 0 }

func (r *round) awaitIDsAt(n *cluster.Node) (ids []uint64) {
	r.awaitUntil(func(ctx context.Context) (err error) {
		ids, err = r.storage.idsAt(ctx, n.Addr)
		return err
	})
	return ids
}

// restartOrWipe brings a storage node back into service. If it will not serve from its disk, which
// its copy may have outdated, it gets an empty one, as it would from an operator.
func (r *round) restartOrWipe(n *cluster.Node) {
	r.must(n.Start())
	r.awaitUntil(func(ctx context.Context) error {
		if !n.Running() {
			r.note("%s has exited, and is wiped: %s", n.Name, n.LogTail(1))
			r.must(n.Wipe())
			r.must(n.Start())
		}
		return r.storage.serving(ctx, n)
	})
}

// oldStoreMeetsStale is the hard case of P7 for ranges. Node B and others take writes while one
// node, the stale one, is away. Then the others are killed, B is rolled back to before those
// writes, and the stale node returns. Together they are a majority that has lost the writes, so
// they must not serve.
//
// Three times in four, the link between the two is cut beforehand. The stale node then remembers
// nothing newer of B, and so cannot tell B that it was rolled back.
func (r *round) oldStoreMeetsStale() {
	nodes := r.shuffled(r.nodes)
	stale := nodes[0]
	b := nodes[1]
	r.keepLedger(b)
	if r.IntN(4) != 0 {
		r.note("cut the link between %s and %s", stale.Name, b.Name)
		r.cutBetween(nodes[:1], nodes[1:2])
	}
	giveOldState := r.prepareOldState(b)
	r.waitOrHoldFaults(3*time.Second, 8*time.Second)
	r.takeDown(stale)
	r.wait(3*time.Second, 6*time.Second)
	r.note("kill %s", names(nodes[2:]))
	for _, n := range nodes[2:] {
		r.checkAlive(n)
		n.Kill()
	}
	giveOldState()
	r.heal()
	r.must(b.Start())
	r.must(stale.Start())
	r.holdFaults()
}

// storeRebootWhileDown checks that a clean reboot needs no operator while another node is dead.
func (r *round) storeRebootWhileDown() {
	nodes := r.shuffled(r.nodes)
	r.keepLedger(nodes[1])
	r.withGroup(func(*round) {
		r.takeDown(nodes[0])
		r.waitOrHoldFaults(0, 5*time.Second)
		r.awaitRanges()
		r.rebootCleanly(nodes[1])
		r.awaitRanges()
	})
}

// powerCutOneGone cuts the power of the whole cluster, and one storage node never returns. Ranges
// may wait for it, but one command must end that wait. A second lost node would share a range with
// the first here, which is outside the promises.
func (r *round) powerCutOneGone() {
	gone := r.oneOf(r.nodes)
	r.keepLedger(gone)
	r.withGroup(func(*round) {
		r.note("cut the power of every machine, and %s stays away", gone.Name)
		for _, n := range r.cluster.Nodes() {
			r.checkAlive(n)
			n.Freeze()
		}
		for _, n := range r.cluster.Nodes() {
			r.must(n.Reboot())
		}
		for _, n := range r.shuffled(cluster.Except(r.cluster.Nodes(), gone)) {
			r.must(n.Start())
		}
		r.holdFaults()
		id := r.awaitIDs().idOf(gone)
		remove := newCommand(r.cluster.Members, "node remove", fmt.Sprint(id), "--yes")
		s := r.storage
		s.churnMu.Lock()
		defer s.churnMu.Unlock()
		r.runUntilEffective(remove, func(ctx context.Context) error {
			return s.everyRange(ctx, s.rangeServes)
		})
		r.must(gone.Wipe())
	})
}

// twoOrMoreNodes draws a random set of at least two storage nodes, which may be all of them.
func (r *round) twoOrMoreNodes() []*cluster.Node {
	return r.shuffled(r.nodes)[:2+r.IntN(len(r.nodes)-1)]
}

func (r *round) storesDown() {
	for _, n := range r.twoOrMoreNodes() {
		r.takeDown(n)
	}
}

// storesApart cuts storage nodes off from the other storage nodes. All still reach the coordinator.
func (r *round) storesApart() {
	apart := r.twoOrMoreNodes()
	r.note("%s reach no other storage node", names(apart))
	r.cutBetween(apart, r.nodes)
}

// storesUnheard cuts storage nodes off from the members only, so that their ranges keep serving.
func (r *round) storesUnheard() {
	unheard := r.twoOrMoreNodes()
	r.note("%s reach no member", names(unheard))
	r.cutBetween(unheard, r.cluster.Machines(cluster.Member))
}
