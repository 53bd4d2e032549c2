package placesim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

// wipeCmd gives the address of each node to a new, empty one, which is numbered after all others.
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

// remountCmd brings wiped nodes back with their data, at the cost of the nodes that had their addresses meanwhile.
type remountCmd struct{ someNodes }

func (c *remountCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	for _, n := range nodes {
		if !n.Displaced || n.State == atlas.Removed {
			return fmt.Errorf("node %d was not wiped, or has been removed since", n.ID)
		}
		n.dead, n.Lost, n.Displaced = false, false, false
		w.takeAddr(n)
	}
	return err
}

// takeAddr starts a node, and displaces the one that had its address.
func (w *World) takeAddr(n *node) {
	changed := []*node{n}
	if i := slices.IndexFunc(w.nodes, func(other *node) bool { return other != n && other.Addr == n.Addr && !other.Lost }); i >= 0 {
		old := w.nodes[i]
		old.dead, old.diedAt, old.Lost, old.Displaced = true, w.now, true, true
		changed = append(changed, old)
	}
	for _, each := range changed {
		w.record(each)
	}
	w.disturb(changed)
	w.connect([]*node{n}, func(*node) time.Duration { return 0 })
}

// removeReplaced removes the lost nodes that hold nothing any more, as the coordinator does.
func (w *World) removeReplaced() {
	for _, n := range w.nodes {
		if n.Lost && n.State != atlas.Removed && w.coordinator.view.Node(n.ID).Totals.Replicas == 0 {
			n.State = atlas.Removed
			w.record(n)
		}
	}
}
