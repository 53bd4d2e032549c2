package placesim

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// severCmd cuts the link between two nodes for good. Both still reach the coordinator. No copy
// crosses the link, and a leader at one end reports a replica at the other as down.
type severCmd struct {
	someNodes
	Copies bool `help:"Stop only the copies from the lower-numbered node to the other."`
}

func (c *severCmd) Run(w *World) error {
	nodes, err := c.pick(w)
	if err != nil {
		return err
	}
	if len(nodes) != 2 || w.severed != nil {
		return errors.New("a scenario can sever one link: give its two nodes with --node")
	}
	w.severed = &severedLink{a: nodes[0], b: nodes[1], at: w.now, stopsOnlyCopies: c.Copies}
	w.tellOfLinks()
	w.disturb(nodes)
	return nil
}

type severedLink struct {
	a, b *node
	at   time.Duration
	// stopsOnlyCopies is a firewall that lets b call a, but not a call b. They hear each other.
	stopsOnlyCopies bool
}

// parts may be called on nil.
func (l *severedLink) parts(a, b *node) bool {
	return l != nil && !l.stopsOnlyCopies && ((l.a == a && l.b == b) || (l.a == b && l.b == a))
}

// stopsCopy may be called on nil.
func (l *severedLink) stopsCopy(from, to *node) bool {
	return l.parts(from, to) || (l != nil && l.a == from && l.b == to)
}

func (w *World) tellOfLinks() {
	if w.severed != nil && w.coordinator.planner != nil {
		w.coordinator.planner.UseLinks(w.hears)
		w.coordinator.planner.UseCuts(func(id, peerID uint64) bool {
			return w.connected(w.nodes[id-1]) &&
				!w.hears(rangemap.NodeID(id), rangemap.NodeID(peerID))
		})
	}
}

// hears is what a node's heartbeats say of a peer. It misses only one with which it shares a range.
func (w *World) hears(id, peerID rangemap.NodeID) bool {
	n := w.nodes[id-1]
	peer := w.nodes[peerID-1]
	hasNoticed := func(r *keyRange) bool {
		return r != nil && w.apartFor(r, n, peer) >= noticeAfter
	}
	isMissed := peer.dead || (w.severed.parts(n, peer) && slices.ContainsFunc(w.ranges, hasNoticed))
	return w.connected(n) && !isMissed
}

// apartFor is how long a range has had replicas on two nodes that do not reach each other, or 0.
func (w *World) apartFor(r *keyRange, a, b *node) time.Duration {
	if !w.severed.parts(a, b) || r.on(a) == nil || r.on(b) == nil {
		return 0
	}
	return w.now - max(w.severed.at, r.on(a).addedAt, r.on(b).addedAt)
}
