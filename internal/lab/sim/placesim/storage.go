package placesim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// This file has what the storage nodes do: they carry out steps, elect leaders, and send copies.

const (
	// noticeAfter is how long a range's leader takes to report a replica as down. It is also the
	// longest that an election takes.
	noticeAfter = 3 * time.Second
	// measureFor is how long a range's leader takes to notice a load.
	measureFor = 5 * time.Second
	// maxRestarts is how often a copy may begin again and still count as advancing.
	maxRestarts = 3
)

// applyStep carries out a step from the coordinator of this term, as a storage node would. It
// ignores a step that is for another leader or epoch, or whose term is behind the node's fence, and
// it refuses one that the range has no majority for.
func (w *World) applyStep(step planner.Step, term uint64) {
	r := w.ranges[step.Range-1]
	if r == nil || r.leader == nil || r.leader.ID != step.Leader ||
		r.leader.link.storedFence > term || r.epoch != step.Epoch {
		return
	}
	outgrown := r.bytes-r.grownBytes > step.MaxBytes
	if step.Kind == planner.AddLearner && (outgrown || r.term != step.Term) {
		w.sendReport(r)
		return
	}
	after, changes := w.replicasAfter(r, step)
	if !hasMajority(r.replicas, replica.healthy) || !hasMajority(after, replica.healthy) {
		w.report.RefusedByNodes++
		return
	}
	if changes {
		w.noteMove(r, step)
		w.change(r, func() {
			r.replicas = after
			r.epoch.ConfVer++
		})
	}
	switch step.Kind {
	case planner.AddLearner:
		w.beginCopy(r, w.nodes[step.Node-1], step.BytesPerS, term)
	case planner.Transfer:
		if to := r.on(w.nodes[step.Node-1]); to != nil && to.healthy() && to.node != r.leader {
			w.noteMove(r, step)
			w.setLeader(r, to.node)
		}
	case planner.Split:
		w.noteMove(r, step)
		w.split(r, step.Key)
	case planner.Merge:
		w.merge(r, step)
	}
}

// replicasAfter returns a range's replicas as a step would leave them, and whether that is a
// change.
func (w *World) replicasAfter(r *keyRange, step planner.Step) (_ []replica, changes bool) {
	i := slices.IndexFunc(r.replicas, func(r replica) bool { return r.node.ID == step.Node })
	after := slices.Clone(r.replicas)
	switch {
	case step.Kind == planner.AddLearner && i < 0:
		learner := replica{node: w.nodes[step.Node-1], learner: true, behind: true, addedAt: w.now}
		return append(after, learner), true
	case step.Kind == planner.Promote && i >= 0 && after[i].learner:
		after[i].learner = false
		return slices.DeleteFunc(after, func(r replica) bool {
			return r.node.ID == step.Replaces
		}), true
	case step.Kind == planner.Remove && i >= 0 && after[i].node != r.leader:
		return slices.Delete(after, i, i+1), true
	}
	return after, false
}

// change edits a range, keeps its nodes' sums right, and reports it.
func (w *World) change(r *keyRange, edit func()) {
	r.addToTotals(-1)
	edit()
	r.addToTotals(+1)
	w.sendReport(r)
}

func (w *World) setLeader(r *keyRange, n *node) {
	w.remeasure(r)
	w.change(r, func() {
		r.leader = n
		r.term++
	})
}

// remeasure has a range report no load until its leader has had time to measure it.
func (w *World) remeasure(r *keyRange) {
	if r.reads+r.writes+r.writeBytesPerS > 0 {
		r.measuredAt = w.now + measureFor
		w.after(measureFor, func() { w.sendReport(r) })
	}
}

// split divides a range at key, or in the middle if key is nil. Each half gets 40% to 60% of the
// load, unless all of that is on one key.
func (w *World) split(r *keyRange, key []byte) {
	if r.end-r.start < 2 {
		return
	}
	right := *r
	share := 0.4 + 0.2*w.random.Float64()
	right.id = rangemap.RangeID(len(w.ranges) + 1)
	right.start = r.start + (r.end-r.start)/2
	right.replicas = slices.Clone(r.replicas)
	if key != nil {
		right.start = binary.BigEndian.Uint64(key)
	}
	right.epoch.Version = r.epoch.Version + 1
	right.freshIn = 0
	right.oneKey = false
	right.bytes = r.bytes / 2
	right.reads = int64(share * float64(r.reads))
	right.writes = int64(share * float64(r.writes))
	if r.oneKey {
		right.reads = 0
		right.writes = 0
	}
	w.ranges = append(w.ranges, &right)
	right.grownBytes = r.grownBytes / 2
	r.grownBytes -= right.grownBytes
	if i := slices.Index(w.written, r); i >= 0 && r.writtenAnywhere {
		right.writeBytesPerS /= 2
		r.writeBytesPerS -= right.writeBytesPerS
		w.written = append(w.written, &right)
	} else if i >= 0 {
		r.writeBytesPerS = 0 // Appends all go to the right half.
		w.written[i] = &right
	}
	w.remeasure(r)
	w.remeasure(&right)
	w.change(r, func() {
		r.end = right.start
		r.epoch = right.epoch
		r.bytes -= right.bytes
		r.reads -= right.reads
		r.writes -= right.writes
	})
	right.addToTotals(+1)
	w.sendReport(&right)
}

func (w *World) merge(r *keyRange, step planner.Step) {
	into := w.ranges[step.Into-1]
	if into == nil || into.leader == nil {
		return
	}
	adjacent := into.start == r.end || into.end == r.start
	sameNodes := len(into.replicas) == len(r.replicas) &&
		!slices.ContainsFunc(r.replicas, func(r replica) bool { return into.on(r.node) == nil })
	if !adjacent || !sameNodes {
		return
	}
	w.noteMove(r, step)
	r.addToTotals(-1)
	w.ranges[r.id-1] = nil
	w.change(into, func() {
		into.start = min(into.start, r.start)
		into.end = max(into.end, r.end)
		into.epoch.Version = max(into.epoch.Version, r.epoch.Version) + 1
		into.bytes += r.bytes
		into.reads += r.reads
		into.writes += r.writes
	})
}

// disturb has every range on some nodes react to their death or return.
func (w *World) disturb(nodes []*node) {
	affected := map[*node]bool{}
	for _, n := range nodes {
		affected[n] = true
	}
	for _, r := range w.ranges {
		if r != nil &&
			slices.ContainsFunc(r.replicas, func(r replica) bool { return affected[r.node] }) {
			isBroken := func(r replica) bool { return r.brokenAt > 0 }
			w.elect(r, !w.config.ByNode || slices.ContainsFunc(r.replicas, isBroken))
		}
	}
}

// elect has a range react to a change in its replicas' health. It loses its leader if that has
// failed or has no majority, and elects one if it can. If the change is news of its own, it reports
// once it has noticed.
func (w *World) elect(r *keyRange, isOwnNews bool) {
	if r.leader != nil && (!r.on(r.leader).healthy() || !hasMajority(r.replicas, replica.healthy)) {
		w.change(r, func() { r.leader = nil })
	}
	if isOwnNews {
		w.after(noticeAfter, func() { w.sendReport(r) })
	}
	w.after(w.randomUpTo(noticeAfter), func() {
		if r.leader == nil && w.ranges[r.id-1] != nil && hasMajority(r.replicas, replica.healthy) {
			voters := slices.DeleteFunc(slices.Clone(r.replicas), func(r replica) bool {
				return r.learner || !r.healthy()
			})
			w.setLeader(r, voters[w.random.IntN(len(voters))].node)
		}
	})
}

// A copying is a range's data on its way from the leader to a learner. If the leader changes, the
// copy stops, and starts again once the new leader has been told a rate.
type copying struct {
	r                         *keyRange
	from, to                  *node
	bytes, left               int64
	limitBytesPerS, bytesPerS int64
	// The copy began on the orders of the coordinator of term begunIn. Its latest grant is from
	// that of grantedIn, and lapses at lapsesAt.
	begunIn, grantedIn uint64
	lapsesAt           time.Duration
	// unrenewedFor is how long the sender has been in touch with a coordinator since that grant.
	unrenewedFor time.Duration
	// rangeTerm is the term in which the sender leads the range.
	rangeTerm uint64
	// backlog is what has been written to the range since the copy began.
	backlog int64
	// sentBytes is what has been sent since the last of its restarts.
	sentBytes int64
	restarts  int
}

// A flow sums the copies that cross a node, a rack or the cluster in one direction.
type flow struct {
	copies           int
	bytes, bytesPerS int64
}

// beginCopy starts a copy to a learner that is behind, or renews the grant of the one that is
// running, with a new rate.
func (w *World) beginCopy(r *keyRange, to *node, bytesPerS int64, term uint64) {
	if !r.on(to).behind {
		return
	}
	for _, c := range slices.Concat(w.copies, w.paused) {
		if c.r == r && c.to == to && c.rangeTerm == r.term {
			if i := slices.Index(w.paused, c); i >= 0 {
				w.paused = slices.Delete(w.paused, i, i+1)
				w.startFlow(c)
			}
			c.unrenewedFor = 0
			c.limitBytesPerS = bytesPerS
			c.grantedIn = term
			c.lapsesAt = w.now + rangemap.GrantLasts
			return
		}
	}
	if to.link.storedFence > term {
		// The target has already told a later coordinator how many copies it is receiving, so it
		// accepts no more on an earlier one's orders.
		return
	}
	w.startFlow(&copying{
		r: r, from: r.leader, to: to, bytes: r.bytes, left: r.bytes + r.paddingBytes,
		limitBytesPerS: bytesPerS, rangeTerm: r.term,
		begunIn: term, grantedIn: term, lapsesAt: w.now + rangemap.GrantLasts,
	})
}

func (w *World) startFlow(c *copying) {
	w.copies = append(w.copies, c)
	for _, f := range w.flowsOf(c) {
		f.copies++
		f.bytes += c.bytes
	}
}

// inheritedCopies lists the copies that a node sends or receives for an earlier coordinator.
// A recipient knows neither the rate of a copy, nor that its grant has been renewed.
func (w *World) inheritedCopies(n *node) []rangemap.Copy {
	copies := []rangemap.Copy{}
	if n.out.copies+n.in.copies+len(w.paused) == 0 {
		return copies
	}
	all := w.copies
	if len(w.paused) > 0 {
		all = slices.Concat(w.copies, w.paused)
	}
	for i, c := range all {
		sends := c.from == n && c.grantedIn < n.link.storedFence && i < len(w.copies)
		receives := c.to == n && c.begunIn < n.link.storedFence
		if !sends && !receives {
			continue
		}
		listed := rangemap.Copy{Range: c.r.id, From: c.from.ID, To: c.to.ID, Bytes: c.bytes}
		if sends {
			listed.BytesPerS = c.limitBytesPerS
		}
		copies = append(copies, listed)
	}
	if len(copies) > model.MaxInherited {
		return nil
	}
	return copies
}

// advancingCopies lists the copies that a node sends and that are getting somewhere.
func (w *World) advancingCopies(n *node) []rangemap.CopyProgress {
	copies := []rangemap.CopyProgress{}
	for _, c := range w.paused {
		if c.from == n {
			copies = append(copies, c.progress())
		}
	}
	if n.out.copies == 0 {
		return copies
	}
	for _, c := range w.copies {
		if c.from == n && c.bytesPerS > 0 && c.restarts <= maxRestarts {
			copies = append(copies, c.progress())
		}
	}
	return copies
}

func (c *copying) progress() rangemap.CopyProgress {
	return rangemap.CopyProgress{Range: c.r.id, SentBytes: c.sentBytes, Bytes: c.bytes}
}

func (w *World) flowsOf(c *copying) [5]*flow {
	return [...]*flow{&c.from.out, &c.to.in, &c.from.rack.out, &c.to.rack.in, &w.cluster}
}

func (c *copying) isSpoilt() bool {
	deposed := c.r.leader != c.from || c.r.term != c.rangeTerm
	return c.r.on(c.to) == nil || deposed || c.to.dead
}

// followGrant counts one tick, and says whether the copy ends, and does not just pause, if it has
// no grant.
func (w *World) followGrant(c *copying) (ends bool) {
	if w.connected(c.from) {
		c.unrenewedFor += tick
	}
	return c.isSpoilt() || c.unrenewedFor >= rangemap.GrantLasts
}

// advanceCopies runs the copies for one tick. Each runs at its limit, or at its equal share of the
// slower of its two links if that is less.
func (w *World) advanceCopies() {
	w.paused = slices.DeleteFunc(w.paused, func(c *copying) bool {
		w.followWrites(c)
		return w.followGrant(c)
	})
	w.copies = slices.DeleteFunc(w.copies, func(c *copying) bool {
		learner := c.r.on(c.to)
		w.followWrites(c)
		lapsed := c.limitBytesPerS > 0 && w.now >= c.lapsesAt
		isCancelled := w.followGrant(c)
		over := c.left <= 0 || c.isSpoilt() || lapsed
		// A copy to a stalled node does not outlast its link's timeout.
		if lapsed && c.left > 0 && !isCancelled && !c.to.stalled {
			w.paused = append(w.paused, c)
		}
		var rate int64
		if !over && !c.to.stalled && !w.severed.stopsCopy(c.from, c.to) {
			rate = min(w.linkBytesPerS(c.from)/int64(c.from.out.copies),
				w.linkBytesPerS(c.to)/int64(c.to.in.copies))
			if c.limitBytesPerS > 0 {
				rate = min(rate, c.limitBytesPerS)
			}
		}
		for _, f := range w.flowsOf(c) {
			f.bytesPerS += rate - c.bytesPerS
			if over {
				f.copies--
				f.bytes -= c.bytes
			}
		}
		if c.left <= 0 && learner != nil {
			w.change(c.r, func() { learner.behind = false })
		}
		moved := min(c.left, rate/int64(time.Second/tick))
		c.bytesPerS = rate
		c.left -= moved
		c.sentBytes += moved
		w.report.CopiedBytes += moved
		return over
	})
	w.judgeBudgets()
}
