package placesim

import (
	"slices"
	"time"
)

// This file simulates the things that kept real repairs from finishing: ranges that grow while they
// are copied, the limit on the log that a leader keeps, nodes with slow links, and nodes that can
// reach their peers but not the coordinator. See journal/repair-that-finishes.md.

const (
	// keptLogBytes is how much log one of our storage nodes keeps for a copy, and plainLogBytes how
	// much a --plain node keeps. If more than that is written during a copy, the copy begins again.
	keptLogBytes  = 1 << 30
	plainLogBytes = 16 << 20
	// cutOffAfter is how long a node without a coordinator goes on leading its ranges.
	cutOffAfter = 15 * time.Second
	// repeatReportsEvery is how often a range that depends on such a node is reported again.
	repeatReportsEvery = 2 * time.Second
)

type writeCmd struct {
	someRanges
	MB uint16 `name:"mb" required:""`
	// Anywhere spreads the writes over all keys, instead of appending them.
	Anywhere bool
}

func (c *writeCmd) Run(w *World) error {
	ranges, err := c.pick(w)
	for _, r := range ranges {
		r.writeBytesPerS = int64(c.MB) * megabyte
		r.writtenAnywhere = c.Anywhere
		if !slices.Contains(w.written, r) {
			w.written = append(w.written, r)
		}
	}
	return err
}

// grow applies one tick of writes. A range that is written reports once in each measuring window.
func (w *World) grow() {
	for _, r := range w.written {
		if r.leader == nil || w.ranges[r.id-1] == nil {
			continue
		}
		r.addToTotals(-1)
		r.bytes += r.writtenPerTick()
		r.grownBytes += r.writtenPerTick()
		r.addToTotals(+1)
		if w.now%measureFor == 0 {
			w.sendReport(r)
		}
	}
}

func (r *keyRange) writtenPerTick() int64 { return r.writeBytesPerS / int64(time.Second/tick) }

// followWrites starts a copy again if, by the time that it arrives, the log of the writes made
// meanwhile has been trimmed.
func (w *World) followWrites(c *copying) {
	kept := int64(keptLogBytes)
	if w.config.Plain {
		kept = plainLogBytes
	}
	c.backlog += c.r.writtenPerTick()
	if c.left <= 0 && c.backlog > kept {
		c.left = c.r.bytes
		c.backlog = 0
		c.sentBytes = 0
		c.restarts++
	}
}

func (w *World) linkBytesPerS(n *node) int64 {
	if n.copyBytesPerS > 0 {
		return n.copyBytesPerS
	}
	return w.config.linkBytesPerS()
}

func (w *World) declaredBytesPerS(n *node) int64 {
	if n.declaresRate {
		return w.linkBytesPerS(n)
	}
	return w.config.linkBytesPerS()
}

// handOver has a node that is cut off pass the lead of its ranges to voters that reach the
// coordinator. The new leaders keep repeating the reports of those ranges that also have a dead
// replica. It schedules itself again for as long as the node is cut off.
func (w *World) handOver(n *node, ranges []*keyRange) {
	if n.cutAt == 0 || w.now-n.cutAt < cutOffAfter-tick {
		return
	}
	// Searching all ranges is slow, so the list is reused for a minute. Only a split can add to the
	// ranges of a node that is cut off.
	if ranges == nil || w.now%time.Minute < repeatReportsEvery {
		ranges = w.rangesOn(n)
	}
	w.after(repeatReportsEvery-tick, func() { w.handOver(n, ranges) })
	for _, r := range ranges {
		if n.dead || w.ranges[r.id-1] == nil || r.on(n) == nil {
			continue
		}
		takers := slices.DeleteFunc(slices.Clone(r.replicas), func(to replica) bool {
			return to.learner || !to.healthy() || !w.connected(to.node)
		})
		hasDeadNode := slices.ContainsFunc(r.replicas, func(r replica) bool { return r.node.dead })
		if r.leader == n && len(takers) > 0 {
			w.setLeader(r, takers[int(r.id)%len(takers)].node)
		} else if r.leader != nil && w.connected(r.leader) && hasDeadNode {
			w.sendReport(r)
		}
	}
}

// rangesOn lists the ranges that have a replica on a node.
func (w *World) rangesOn(n *node) []*keyRange {
	return slices.DeleteFunc(slices.Clone(w.ranges), func(r *keyRange) bool {
		return r == nil || r.on(n) == nil
	})
}
