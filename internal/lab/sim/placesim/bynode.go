package placesim

import (
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// With --by-node, nodes list the peers that they do not hear, and no range reports that.

// unheardBy returns a node's list as it is now.
func (w *World) unheardBy(n *node) (list rangemap.Unheard) {
	for _, peer := range w.nodes {
		var silence time.Duration
		if peer.dead {
			silence = w.now - peer.diedAt
		} else if w.severed.parts(n, peer) {
			silence = w.longestApart(n, peer)
		}
		if silence >= noticeAfter {
			seconds := uint32(silence / time.Second)
			list = append(list, model.Silence{Peer: peer.ID, Seconds: seconds})
		}
	}
	return list
}

func (w *World) longestApart(a, b *node) (longest time.Duration) {
	for _, r := range w.ranges {
		if r != nil {
			longest = max(longest, w.apartFor(r, a, b))
		}
	}
	return longest
}

// sendUnheard puts a node's list on its stream, if the stream is new or the list has changed.
func (w *World) sendUnheard(n *node, isNewStream bool) {
	if !w.config.ByNode {
		return
	}
	list := w.unheardBy(n)
	if !isNewStream && list.SamePeers(n.link.unheard) {
		return
	}
	n.link.unheard = list
	term := n.link.fence
	n.link.lastArrival = max(n.link.lastArrival, w.now+w.randomUpTo(w.config.Delay))
	w.after(n.link.lastArrival-w.now, func() {
		if c := &w.coordinator; c.planner != nil && c.term == term {
			known := c.ranges.Node(n.ID)
			c.ranges.ReviewLed(known, c.ranges.SetUnheard(known, list, w.now))
		}
	})
}
