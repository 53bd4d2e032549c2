package placesim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	// noticeAfter is how long a range takes to call a replica down, or at most to replace a dead leader.
	noticeAfter = 3 * time.Second
	// measureFor is how long a range's leader takes to notice a load.
	measureFor = 5 * time.Second
)

// obey carries out a step as a storage node would, if it is current and the range can commit it.
func (w *World) obey(step planner.Step, term uint64) {
	r := w.ranges[step.Range-1]
	if r == nil || r.leader == nil || r.leader.ID != step.Leader || r.leader.link.fence > term || r.epoch != step.Epoch {
		return
	}
	if step.Kind == planner.AddLearner && r.bytes > step.MaxBytes {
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
		w.change(r, func() { r.replicas, r.epoch.ConfVer = after, r.epoch.ConfVer+1 })
	}
	switch step.Kind {
	case planner.AddLearner:
		w.beginCopy(r, w.nodes[step.Node-1], step.BytesPerS)
	case planner.Transfer:
		if to := r.on(w.nodes[step.Node-1]); to != nil && to.healthy() && to.node != r.leader {
			w.noteMove(r, step)
			w.lead(r, to.node)
		}
	case planner.Split:
		w.noteMove(r, step)
		w.split(r, step.Key)
	case planner.Merge:
		w.merge(r, step)
	}
}

// replicasAfter returns a range's replicas as a step would leave them, and whether that is a change.
func (w *World) replicasAfter(r *keyRange, step planner.Step) (_ []replica, changes bool) {
	i := slices.IndexFunc(r.replicas, func(r replica) bool { return r.node.ID == step.Node })
	after := slices.Clone(r.replicas)
	switch {
	case step.Kind == planner.AddLearner && i < 0:
		return append(after, replica{node: w.nodes[step.Node-1], learner: true, behind: true}), true
	case step.Kind == planner.Promote && i >= 0 && after[i].learner:
		after[i].learner = false
		return slices.DeleteFunc(after, func(r replica) bool { return r.node.ID == step.Replaces }), true
	case step.Kind == planner.Remove && i >= 0 && after[i].node != r.leader:
		return slices.Delete(after, i, i+1), true
	}
	return after, false
}

// change edits a range, keeps its nodes' sums right, and reports it.
func (w *World) change(r *keyRange, edit func()) {
	r.count(-1)
	edit()
	r.count(+1)
	w.sendReport(r)
}

func (w *World) lead(r *keyRange, n *node) {
	w.remeasure(r)
	w.change(r, func() { r.leader, r.term = n, r.term+1 })
}

// remeasure has a range report no load until its leader has had time to measure it.
func (w *World) remeasure(r *keyRange) {
	if r.reads+r.writes > 0 {
		r.measuredAt = w.now + measureFor
		w.after(measureFor, func() { w.sendReport(r) })
	}
}

func (w *World) split(r *keyRange, key []byte) {
	if r.end-r.start < 2 {
		return
	}
	right, share := *r, 0.4+0.2*w.random.Float64()
	right.id, right.start, right.replicas = atlas.RangeID(len(w.ranges)+1), r.start+(r.end-r.start)/2, slices.Clone(r.replicas)
	if key != nil {
		right.start = binary.BigEndian.Uint64(key)
	}
	right.epoch.Version, right.vouchedIn, right.oneKey = r.epoch.Version+1, 0, false
	right.bytes, right.reads, right.writes = r.bytes/2, int64(share*float64(r.reads)), int64(share*float64(r.writes))
	if r.oneKey {
		right.reads, right.writes = 0, 0
	}
	w.ranges = append(w.ranges, &right)
	w.remeasure(r)
	w.remeasure(&right)
	w.change(r, func() {
		r.end, r.epoch = right.start, right.epoch
		r.bytes, r.reads, r.writes = r.bytes-right.bytes, r.reads-right.reads, r.writes-right.writes
	})
	right.count(+1)
	w.sendReport(&right)
}

func (w *World) merge(r *keyRange, step planner.Step) {
	into := w.ranges[step.Into-1]
	if into == nil || into.leader == nil || into.start != r.end && into.end != r.start || len(into.replicas) != len(r.replicas) ||
		slices.ContainsFunc(r.replicas, func(r replica) bool { return into.on(r.node) == nil }) {
		return
	}
	w.noteMove(r, step)
	r.count(-1)
	w.ranges[r.id-1] = nil
	w.change(into, func() {
		into.start, into.end = min(into.start, r.start), max(into.end, r.end)
		into.epoch.Version = max(into.epoch.Version, r.epoch.Version) + 1
		into.bytes, into.reads, into.writes = into.bytes+r.bytes, into.reads+r.reads, into.writes+r.writes
	})
}

// disturb has every range on some nodes react to their death or return.
func (w *World) disturb(nodes []*node) {
	affected := map[*node]bool{}
	for _, n := range nodes {
		affected[n] = true
	}
	for _, r := range w.ranges {
		if r != nil && slices.ContainsFunc(r.replicas, func(r replica) bool { return affected[r.node] }) {
			w.recover(r)
		}
	}
}

// recover has a range lose its leader if it must, elect one if it can, and report what it has noticed.
func (w *World) recover(r *keyRange) {
	if r.leader != nil && (!r.on(r.leader).healthy() || !hasMajority(r.replicas, replica.healthy)) {
		w.change(r, func() { r.leader = nil })
	}
	w.after(noticeAfter, func() { w.sendReport(r) })
	w.after(w.upTo(noticeAfter), func() {
		if r.leader == nil && w.ranges[r.id-1] != nil && hasMajority(r.replicas, replica.healthy) {
			voters := slices.DeleteFunc(slices.Clone(r.replicas), func(r replica) bool { return r.learner || !r.healthy() })
			w.lead(r, voters[w.random.IntN(len(voters))].node)
		}
	})
}

// A copying is a range on its way from its leader to a learner. If the leader changes it stops, until the
// new one is told a rate.
type copying struct {
	r                         *keyRange
	from, to                  *node
	bytes, left               int64
	limitBytesPerS, bytesPerS int64
}

// A flow sums the copies that cross a node, a rack or the cluster in one direction.
type flow struct {
	copies           int
	bytes, bytesPerS int64
}

func (w *World) beginCopy(r *keyRange, to *node, bytesPerS int64) {
	if !r.on(to).behind {
		return
	}
	for _, c := range w.copies {
		if c.r == r && c.to == to && c.from == r.leader {
			c.limitBytesPerS = bytesPerS
			return
		}
	}
	w.copies = append(w.copies, &copying{r: r, from: r.leader, to: to, bytes: r.bytes, left: r.bytes, limitBytesPerS: bytesPerS})
	for _, f := range w.flowsOf(w.copies[len(w.copies)-1]) {
		f.copies, f.bytes = f.copies+1, f.bytes+r.bytes
	}
}

func (w *World) flowsOf(c *copying) [5]*flow {
	return [...]*flow{&c.from.out, &c.to.in, &c.from.rack.out, &c.to.rack.in, &w.cluster}
}

// advanceCopies gives each copy its limit, or its share of the two links if that is less.
func (w *World) advanceCopies() {
	w.copies = slices.DeleteFunc(w.copies, func(c *copying) bool {
		learner := c.r.on(c.to)
		over := c.left <= 0 || learner == nil || c.r.leader != c.from || c.to.dead
		var rate int64
		if !over && !c.to.stalled {
			rate = w.shape.linkBytesPerS() / int64(max(c.from.out.copies, c.to.in.copies))
			if c.limitBytesPerS > 0 {
				rate = min(rate, c.limitBytesPerS)
			}
		}
		for _, f := range w.flowsOf(c) {
			if f.bytesPerS += rate - c.bytesPerS; over {
				f.copies, f.bytes = f.copies-1, f.bytes-c.bytes
			}
		}
		if c.left <= 0 && learner != nil {
			w.change(c.r, func() { learner.behind = false })
		}
		moved := min(c.left, rate/int64(time.Second/tick))
		c.bytesPerS, c.left = rate, c.left-moved
		w.report.CopiedBytes += moved
		return over
	})
	w.judgeBudgets()
}
