package placesim

import (
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	heartbeatEvery  = 500 * time.Millisecond
	maxCommandDelay = 200 * time.Millisecond
	// floodFor is how long a node takes to report all that it leads to a new coordinator.
	floodFor = 3 * time.Second
	// loggedSilence is how long a node must be silent for a leader to tell its successors.
	loggedSilence = 15 * time.Second
)

// coordinator is the leader of the moment. A successor has its view, as a warm follower would, and nothing else.
type coordinator struct {
	view *atlas.View
	// planner is nil during an outage.
	planner        *planner.Planner
	term           uint64
	began, stopped time.Duration
}

// A link is a node's connection to the coordinator.
type link struct {
	// fence is the highest term that the node knows. It is connected while that is the coordinator's.
	fence uint64
	// lastArrival keeps its reports in order, as a stream does.
	lastArrival time.Duration
	// heartbeat is on its way, until arrivesAt.
	heartbeat atlas.NodeStats
	arrivesAt time.Duration
	// heardIn is the last term in which a heartbeat arrived.
	heardIn uint64
}

func (w *World) record(n *node) { w.coordinator.view.PutNode(n.NodeRecord, w.now) }

func (w *World) beginTerm() {
	c := &w.coordinator
	c.term, c.began = c.term+1, w.now
	silences := map[atlas.NodeID]time.Duration{}
	for _, n := range c.view.Nodes() {
		if silence := c.stopped - n.Heard; silence > loggedSilence {
			silences[n.ID] = silence
		}
	}
	c.view.BeginTerm(w.now)
	for id, silence := range silences {
		c.view.Backdate(id, silence)
	}
	c.planner = planner.New(c.view, w.policy, w.Seed+c.term)
}

// connect has nodes find the coordinator after a delay each, and then report all that they lead.
func (w *World) connect(nodes []*node, delay func(*node) time.Duration) {
	led := map[*node][]*keyRange{}
	for _, r := range w.ranges {
		if r != nil {
			led[r.leader] = append(led[r.leader], r)
		}
	}
	term := w.coordinator.term
	for _, n := range nodes {
		n.link.fence = min(n.link.fence, term-1)
		w.after(delay(n), func() {
			if n.dead || w.coordinator.term != term {
				return
			}
			n.link.fence, n.link.arrivesAt = term, 0
			for _, r := range append(led[n], w.unreported[n]...) {
				w.after(w.upTo(floodFor), func() { w.sendReport(r) })
			}
			delete(w.unreported, n)
		})
	}
}

func (w *World) connected(n *node) bool {
	return !n.dead && w.coordinator.planner != nil && n.link.fence == w.coordinator.term
}

func (w *World) sendHeartbeats() {
	for _, n := range w.nodes {
		if l := &n.link; w.now >= l.arrivesAt && w.connected(n) {
			if l.arrivesAt > 0 {
				l.heardIn = w.coordinator.term
				_ = w.coordinator.view.Hear(n.ID, l.heartbeat, true, w.now) // The node is known, and its sizes are sane.
			}
			l.heartbeat, l.arrivesAt = w.statsOf(n), w.now+max(w.upTo(w.shape.Delay), heartbeatEvery)
		}
	}
}

func (w *World) statsOf(n *node) atlas.NodeStats {
	return atlas.NodeStats{
		CapacityBytes: n.capacityBytes, UsedBytes: n.bytes + n.otherBytes, Replicas: n.replicas, Slow: n.slow, Watches: true,
		Latency:       time.Duration(float64(w.latency(n)) * (0.8 + 0.4*w.random.Float64())),
		CopyBytesPerS: w.shape.linkBytesPerS(), CopiesIn: n.in.copies, CopiesOut: n.out.copies,
	}
}

// latency is that of a queue, which the foreground and copies share. A full link takes half of the node.
func (w *World) latency(n *node) time.Duration {
	copying := float64(max(n.in.bytesPerS, n.out.bytesPerS)) / float64(w.shape.linkBytesPerS())
	return time.Duration(float64(time.Millisecond) / max(1-w.shape.Foreground-copying/2, 0.02))
}

// sendReport sends a range as it is now. It arrives later, unless its coordinator is gone by then.
func (w *World) sendReport(r *keyRange) {
	n := r.leader
	if n == nil || w.ranges[r.id-1] == nil {
		return
	}
	if !w.connected(n) {
		w.unreported[n] = append(w.unreported[n], r)
		return
	}
	report, term := w.describe(r), n.link.fence
	n.link.lastArrival = max(n.link.lastArrival, w.now+w.upTo(w.shape.Delay))
	w.after(n.link.lastArrival-w.now, func() {
		if w.coordinator.planner != nil {
			w.deliver(r, report, term)
		}
	})
}

func (w *World) deliver(r *keyRange, report atlas.Range, term uint64) {
	report.Fresh = term == w.coordinator.term
	// A report that another leader's has overtaken is rejected, as it should be.
	if w.coordinator.view.Report(report) == nil && report.Fresh {
		r.vouchedIn = term
	}
}

func (w *World) describe(r *keyRange) atlas.Range {
	report := atlas.Range{
		ID: r.id, Start: encodeKey(r.start), End: encodeKey(r.end), Epoch: r.epoch, Term: r.term,
		Leader: r.leader.ID, Bytes: r.bytes, Replicas: make([]atlas.Replica, len(r.replicas)),
	}
	if w.now >= r.measuredAt {
		report.Load = atlas.Load{ReadKeys: r.reads, WriteKeys: r.writes}
	}
	for i, replica := range r.replicas {
		report.Replicas[i] = atlas.Replica{Node: replica.node.ID, Learner: replica.learner, Pending: replica.behind}
		if since, down := replica.downSince(); down && w.now-since >= noticeAfter {
			report.Replicas[i].DownSeconds = uint16(min((w.now-since)/time.Second, 1<<16-1))
		}
	}
	return report
}

func (w *World) plan() {
	if w.coordinator.planner == nil {
		return
	}
	w.removeReplaced()
	term := w.coordinator.term
	for more := true; more; more = w.coordinator.view.Backlog() > 0 {
		for _, step := range w.coordinator.planner.Plan(w.now) {
			w.judgeStep(step)
			w.after(w.upTo(maxCommandDelay), func() { w.obey(step, term) })
		}
	}
}
