package placesim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// wipeCmd starts nodes on empty directories. A new node, which is numbered after all others, takes
// the address of each. The planner calls it a stand-in.
type wipeCmd struct{ someNodes }

func (c *wipeCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	for _, n := range nodes {
		if n.Lost || len(w.nodes) >= maxNodes {
			return fmt.Errorf("node %d has been wiped already, or there are too many nodes", n.ID)
		}
		w.addNode(n.rack.number, n.capacityBytes)
		standIn := w.nodes[len(w.nodes)-1]
		standIn.Addr = n.Addr
		w.takeAddr(standIn)
	}
	return err
}

// remountCmd brings wiped nodes back with their data. The stand-ins that had their addresses
// meanwhile are lost.
type remountCmd struct{ someNodes }

func (c *remountCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	for _, n := range nodes {
		if !n.Displaced || n.State == rangemap.Removed {
			return fmt.Errorf("node %d was not wiped, or has been removed since", n.ID)
		}
		n.dead = false
		n.Lost = false
		n.Displaced = false
		w.takeAddr(n)
	}
	return err
}

// takeAddr starts a node, and displaces the one that had its address.
func (w *World) takeAddr(n *node) {
	changed := []*node{n}
	i := slices.IndexFunc(w.nodes, func(other *node) bool {
		return other != n && other.Addr == n.Addr && !other.Lost
	})
	if i >= 0 {
		old := w.nodes[i]
		old.dead = true
		old.diedAt = w.now
		old.Lost = true
		old.Displaced = true
		changed = append(changed, old)
	}
	for _, each := range changed {
		w.putRecord(each)
	}
	w.disturb(changed)
	w.connect([]*node{n}, func(*node) time.Duration { return 0 })
}

// removeReplaced removes the lost nodes that hold nothing any more, as the coordinator does.
func (w *World) removeReplaced() {
	for _, n := range w.nodes {
		if n.Lost && n.State != rangemap.Removed &&
			w.coordinator.ranges.Node(n.ID).Totals.Replicas == 0 {
			n.State = rangemap.Removed
			w.putRecord(n)
		}
	}
}
