package placesim

import (
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

const (
	heartbeatEvery  = 500 * time.Millisecond
	maxCommandDelay = 200 * time.Millisecond
	// floodFor is how long a node takes to report all that it leads to a new coordinator.
	floodFor = 3 * time.Second
	// loggedSilence is how long a node must have been silent for a leader to pass that on to its
	// successors through the consensus log.
	loggedSilence = 15 * time.Second
	// handoffLifetime is the age at which a follower drops the planner's Handoff.
	handoffLifetime = 10 * time.Second
)

// coordinator is the current leader. A successor takes over its range map, as a follower that had
// synced all routes would, and its last Handoff.
type coordinator struct {
	ranges *rangemap.Map
	// planner is nil during an outage.
	planner        *planner.Planner
	term           uint64
	began, stopped time.Duration
	handoff        *planner.Handoff
}

// A link is a node's connection to the coordinator.
type link struct {
	// fence is the term of the node's session. It is connected while that is the coordinator's.
	// storedFence is the highest term that it has known, which outlasts a cut and a restart.
	fence, storedFence uint64
	// lastArrival keeps its reports in order, as a stream does.
	lastArrival time.Duration
	// heartbeat is on its way, until arrivesAt.
	heartbeat rangemap.NodeStats
	arrivesAt time.Duration
	// heardIn is the last term in which a heartbeat arrived.
	heardIn uint64
	// unheard is the last list that it has sent.
	unheard rangemap.Unheard
}

func (w *World) putRecord(n *node) { w.coordinator.ranges.PutNode(n.NodeRecord, w.now) }

func (w *World) beginTerm() {
	c := &w.coordinator
	c.term++
	c.began = w.now
	silences := map[rangemap.NodeID]time.Duration{}
	for _, n := range c.ranges.Nodes() {
		if silence := c.stopped - n.HeardAt; silence > loggedSilence {
			silences[n.ID] = silence
		}
	}
	c.ranges.BeginTerm(w.now)
	for id, silence := range silences {
		c.ranges.Backdate(id, silence)
	}
	c.planner = planner.New(c.ranges, w.policy, w.Seed+c.term)
	c.planner.Dealer.Wall = w.wall
	c.planner.RecallNamedLeavers(w.namedLeavers)
	w.tellOfLinks()
	if c.handoff != nil && w.now-c.stopped < handoffLifetime {
		c.planner.Inherit(*c.handoff, w.now-c.stopped)
	}
}

// connect has each node find the coordinator after a delay, and then confirm or report all the
// ranges that it leads.
func (w *World) connect(nodes []*node, delay func(*node) time.Duration) {
	led := map[*node][]*keyRange{}
	for _, r := range w.ranges {
		if r != nil {
			led[r.leader] = append(led[r.leader], r)
		}
	}
	term := w.coordinator.term
	// A node that starts later in a term has reported nothing, so a digest would save it nothing.
	tookOver := term > 1 && w.now == w.coordinator.began
	for _, n := range nodes {
		n.link.fence = min(n.link.fence, term-1)
		w.after(delay(n), func() {
			if n.dead || w.coordinator.term != term {
				return
			}
			n.link.fence = term
			n.link.storedFence = term
			n.link.arrivesAt = 0
			w.sendUnheard(n, true)
			ranges := append(led[n], w.unreported[n]...)
			delete(w.unreported, n)
			if tookOver && !w.config.Plain {
				w.sendDigest(n, ranges)
				return
			}
			for _, r := range ranges {
				w.after(w.randomUpTo(floodFor), func() { w.sendReport(r) })
			}
		})
	}
}

func (w *World) connected(n *node) bool {
	return !n.dead && w.coordinator.planner != nil && n.link.fence == w.coordinator.term
}

// sendHeartbeats delivers each node's heartbeat that is due, and puts its next one on its way.
func (w *World) sendHeartbeats() {
	for _, n := range w.nodes {
		if w.connected(n) {
			w.sendUnheard(n, false)
		}
		if l := &n.link; w.now >= l.arrivesAt && w.connected(n) {
			if l.arrivesAt > 0 {
				l.heardIn = w.coordinator.term
				// The node is known, and its sizes are sane.
				_ = w.coordinator.ranges.Heartbeat(n.ID, l.heartbeat, true, w.now)
			}
			l.heartbeat = w.statsOf(n)
			l.arrivesAt = w.now + max(w.randomUpTo(w.config.Delay), heartbeatEvery)
		}
	}
}

func (w *World) statsOf(n *node) rangemap.NodeStats {
	return rangemap.NodeStats{
		CapacityBytes:       n.capacityBytes,
		UsedBytes:           n.bytes + n.otherBytes,
		Replicas:            n.replicas,
		Slow:                n.slow,
		DetectsDownReplicas: true,
		Latency:             w.reportedLatency(n),
		CopyBytesPerS:       w.declaredBytesPerS(n),
		MaxCopies:           model.MaxCopies,
		CopiesIn:            n.in.copies,
		CopiesOut:           n.out.copies,
		Inherited:           w.inheritedCopies(n),
		Advancing:           w.advancingCopies(n),
	}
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
	report := w.reportOf(r)
	term := n.link.fence
	n.link.lastArrival = max(n.link.lastArrival, w.now+w.randomUpTo(w.config.Delay))
	w.after(n.link.lastArrival-w.now, func() {
		if w.coordinator.planner != nil {
			w.deliver(r, report, term)
		}
	})
}

// deliver hands the coordinator a report that its node sent while it knew this term.
func (w *World) deliver(r *keyRange, report rangemap.Range, term uint64) {
	report.Fresh = term == w.coordinator.term
	// A report that has been overtaken by one from the range's next leader is rejected, as it
	// should be.
	if w.coordinator.ranges.Report(report) == nil && report.Fresh {
		r.freshIn = term
	}
}

func (w *World) reportOf(r *keyRange) rangemap.Range {
	report := rangemap.Range{
		ID: r.id, Start: encodeKey(r.start), End: encodeKey(r.end), Epoch: r.epoch, Term: r.term,
		Leader: r.leader.ID, Bytes: r.bytes, Replicas: make([]rangemap.Replica, len(r.replicas)),
	}
	if w.now >= r.measuredAt {
		report.Load = rangemap.Load{ReadKeys: r.reads, WriteKeys: r.writes}
		report.Load.WriteBytes = r.writeBytesPerS
	}
	for i, replica := range r.replicas {
		report.Replicas[i] = rangemap.Replica{
			Node:    replica.node.ID,
			Learner: replica.learner,
			Pending: replica.behind,
		}
		if w.config.ByNode && (replica.brokenAt == 0 || replica.node.dead) {
			continue
		}
		if since, down := replica.downSince(); down && w.now-since >= noticeAfter {
			report.Replicas[i].DownSeconds = uint32((w.now - since) / time.Second)
		} else if apart := w.apartFor(r, r.leader, replica.node); apart >= noticeAfter {
			report.Replicas[i].DownSeconds = uint32(apart / time.Second)
		}
	}
	return report
}

// plan runs the planner until it has reviewed every report, and sends its steps to the nodes.
func (w *World) plan() {
	if w.coordinator.planner == nil {
		return
	}
	w.removeReplaced()
	term := w.coordinator.term
	for more := true; more; more = w.coordinator.ranges.Backlog() > 0 {
		for _, step := range w.coordinator.planner.Plan(w.now) {
			w.judgeStep(step)
			w.after(w.commandDelay(), func() { w.applyStep(step, term) })
		}
	}
}
