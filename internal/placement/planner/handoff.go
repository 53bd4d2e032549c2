package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// maxHandedOver bounds each list in a Handoff, and so the time for which making one holds the
	// range map's lock. A successor finds what is left out for itself, a little later.
	maxHandedOver     = 4096
	maxHandedKeyBytes = 128 << 10
	// queuedHandedOver is how many tasks of each queue are passed on. They keep the node busy until
	// the successor's scan has found more.
	queuedHandedOver = 16
)

// A Handoff is what a planner has learned that neither the log nor the storage nodes can tell its
// successor. It is only advice: it may be late or missing, and it lets no step pass a check that
// the step would otherwise fail. Its times are relative to the moment at which it was made.
type Handoff struct {
	Throttle ThrottleHandoff `json:"throttle,omitzero"`
	// SinceMostlySilent is the time since most nodes were last silent at once.
	SinceMostlySilent time.Duration `json:"calm_for_ns"`
	// SinceZoneSilent is the same for each zone that has been silent.
	SinceZoneSilent map[string]time.Duration `json:"zones_back_for_ns,omitempty"`
	// IncompleteFor is how long leaders have been waiting for all ranges to be fresh.
	IncompleteFor time.Duration `json:"incomplete_for_ns,omitempty"`
	// ScanKey is how far the scan of all ranges has come. The successor goes on from there, so that
	// frequent failovers cannot keep the scan from the last ranges.
	ScanKey []byte        `json:"lap_key,omitempty"`
	Nodes   []NodeHandoff `json:"nodes"`
	Copies  []CopyHandoff `json:"copies,omitempty"`
	Pins    []PinHandoff  `json:"pins,omitempty"`
	// HotSpans has the latest splits for load, the oldest first.
	HotSpans []HotSpanHandoff `json:"hot_spans,omitempty"`
	// Waiting lists ranges that need something although all their replicas are healthy. The range
	// map would not pass those on when a digest confirms them.
	Waiting []rangemap.RangeID `json:"waiting,omitempty"`
	// ReviewedRules is the digest of the rules under which every range has been reviewed, or is
	// reviewUnderWay. Release 0.1.1 leaves it 0.
	ReviewedRules uint64 `json:"reviewed_rules,omitempty"`
	// ReviewedLabels is the labelsDigest as of the last survey.
	ReviewedLabels uint64 `json:"reviewed_labels,omitempty"`
}

// NodeHandoff has a node's timers and its throttle.
type NodeHandoff struct {
	ID         rangemap.NodeID `json:"id"`
	Silence    time.Duration   `json:"silence_ns,omitempty"`
	HotFor     time.Duration   `json:"hot_for_ns,omitempty"`
	BackoffFor time.Duration   `json:"shunned_for_ns,omitempty"`
	// BackFor is the time since it last came back from any silence.
	BackFor time.Duration `json:"back_for_ns,omitempty"`
	// These have the times since it came back from unplanned silences and from crashes, the
	// earliest first.
	ReturnedAgo []time.Duration `json:"returned_ago_ns,omitempty"`
	CrashedAgo  []time.Duration `json:"crashed_ago_ns,omitempty"`
	Throttle    ThrottleHandoff `json:"throttle,omitzero"`
	DrainingFor time.Duration   `json:"draining_for_ns,omitempty"`
	// These are how much longer the copies that it sent late, and received late, count against it.
	SendsSlowlyFor    time.Duration `json:"sends_slowly_for_ns,omitempty"`
	ReceivesSlowlyFor time.Duration `json:"receives_slowly_for_ns,omitempty"`
}

// ThrottleHandoff has the fields of a throttle, without any trial that is under way.
type ThrottleHandoff struct {
	// Withheld is the part of their rates that copies may not use.
	Withheld     float64 `json:"withheld,omitempty"`
	Baseline     float64 `json:"quiet,omitempty"`
	Noise        float64 `json:"noise,omitempty"`
	Blamed       bool    `json:"proven,omitempty"`
	VerdictLeft  int     `json:"verdict_left,omitempty"`
	TimesCleared int     `json:"acquittals,omitempty"`
}

func (t *throttle) handOver() ThrottleHandoff {
	return ThrottleHandoff{
		1 - t.share, t.baseline, t.noise, t.blamed, t.verdictLeft, t.timesCleared,
	}
}

func (h ThrottleHandoff) inherit() throttle {
	return throttle{
		share:        min(max(1-h.Withheld, minShare), 1),
		baseline:     h.Baseline,
		level:        h.Baseline,
		noise:        h.Noise,
		blamed:       h.Blamed,
		verdictLeft:  h.VerdictLeft,
		timesCleared: min(max(h.TimesCleared, 0), maxDoublings),
	}
}

// CopyHandoff says which replica a copy in flight is to replace.
type CopyHandoff struct {
	Range rangemap.RangeID `json:"range"`
	From  rangemap.NodeID  `json:"from"`
	To    rangemap.NodeID  `json:"to"`
}

// PinHandoff is a pin that heat or balance has set.
type PinHandoff struct {
	Range    rangemap.RangeID  `json:"range"`
	For      time.Duration     `json:"for_ns"`
	MovedOff []rangemap.NodeID `json:"left,omitempty"`
	Firm     bool              `json:"firm,omitempty"`
}

func (t *pinTable) handOver(now time.Duration) (pins []PinHandoff) {
	for _, id := range t.recent[max(len(t.recent)-maxHandedOver, 0):] {
		if pin := t.byRange[id]; pin != nil {
			pins = append(pins, PinHandoff{
				id, pin.until - now, slices.Clone(pin.movedOff), pin.firm,
			})
		}
	}
	return pins
}

func (t *pinTable) inherit(pins []PinHandoff, madeAt time.Duration) {
	for _, h := range pins {
		if t.byRange[h.Range] == nil {
			t.recent = append(t.recent, h.Range)
		}
		t.byRange[h.Range] = &pin{until: madeAt + h.For, movedOff: h.MovedOff, firm: h.Firm}
	}
}

// HotSpanHandoff is a hotSpan. Without it, each new leader would split a hot key's range again.
type HotSpanHandoff struct {
	Start         []byte        `json:"start,omitempty"`
	End           []byte        `json:"end,omitempty"`
	UselessSplits int           `json:"useless_splits,omitempty"`
	SeenAgo       time.Duration `json:"seen_ago_ns"`
}

// handOver leaves out the spans that are ignored by now, and then the oldest if the keys are long.
func (s hotSpans) handOver(now time.Duration) (spans []HotSpanHandoff) {
	keyBytes := 0
	for _, span := range slices.Backward(s) {
		if now-span.seenAt > pinFor {
			continue
		}
		keyBytes += len(span.start) + len(span.end)
		if keyBytes > maxHandedKeyBytes {
			break
		}
		spans = append(spans, HotSpanHandoff{
			slices.Clone(span.start), slices.Clone(span.end), span.uselessSplits, now - span.seenAt,
		})
	}
	slices.Reverse(spans)
	return spans
}

func (s *hotSpans) inherit(spans []HotSpanHandoff, madeAt time.Duration) {
	for _, h := range spans {
		s.add(hotSpan{h.Start, h.End, h.UselessSplits, madeAt - h.SeenAgo})
	}
}

// Handoff returns what a successor should Inherit. It shares no memory with the planner.
func (p *Planner) Handoff() Handoff {
	s := &p.takeover
	h := Handoff{
		SinceMostlySilent: p.now - p.nodes.mostlySilentUntil,
		SinceZoneSilent:   p.handOverZones(),
		ScanKey:           slices.Clone(s.scanKey),
	}
	h.Throttle = p.throttle.handOver()
	h.ReviewedRules = p.reviewedRules()
	h.ReviewedLabels = p.surveyedLabels
	if !p.ranges.AllFresh() {
		h.IncompleteFor = s.waitedBefore + p.now - p.ranges.TermStart()
	}
	for _, n := range p.nodes.all {
		if n.State != rangemap.Removed {
			h.Nodes = append(h.Nodes, p.handOverNode(n))
		}
	}
	h.Pins = p.pins.handOver(p.now)
	h.HotSpans = p.hotSpans.handOver(p.now)
	p.handOverTasks(&h)
	return h
}

func (p *Planner) handOverNode(n *node) NodeHandoff {
	h := NodeHandoff{
		ID: n.ID, BackoffFor: max(n.backoffUntil-p.now, 0),
		Throttle: n.throttle.handOver(),
	}
	h.SendsSlowlyFor = max(n.copySpeed.sent.slowUntil-p.now, 0)
	h.ReceivesSlowlyFor = max(n.copySpeed.received.slowUntil-p.now, 0)
	// A shorter silence may be just the time between two heartbeats of a healthy node.
	if silence := p.now - n.HeardAt; silence >= rangemap.AliveWithin {
		h.Silence = silence
	}
	if n.State == rangemap.Draining && n.drainingSince != longAgo {
		h.DrainingFor = max(p.now-n.drainingSince, 0)
	}
	if n.hotSince != 0 {
		h.HotFor = p.now - n.hotSince
	}
	if n.returnedAt != longAgo {
		h.BackFor = p.now - n.returnedAt
	}
	for _, at := range n.failures.outages {
		h.ReturnedAgo = append(h.ReturnedAgo, p.now-at)
	}
	for _, at := range n.failures.crashes {
		h.CrashedAgo = append(h.CrashedAgo, p.now-at)
	}
	return h
}

func (p *Planner) handOverTasks(h *Handoff) {
	// If this term has only just begun, it may not yet have made tasks of all that it inherited. So
	// it passes that on as well.
	if p.now-p.ranges.TermStart() < takeoverPeriod {
		h.Waiting = slices.Clone(p.takeover.waiting[:min(len(p.takeover.waiting), maxHandedOver)])
		h.Copies = slices.SortedFunc(maps.Values(p.takeover.copies), func(a, b CopyHandoff) int {
			return cmp.Compare(a.Range, b.Range)
		})
	}
	left := maxHandedOver
	add := func(t *task) bool {
		if m := t.move; m != nil && m.Kind == AddLearner && m.From != 0 && !m.abandoned {
			h.Copies = append(h.Copies, CopyHandoff{t.id, m.From, m.To})
		}
		looksHealthy := t.voters.healthy == t.voters.voters && t.voters.learner == 0
		if looksHealthy && len(h.Waiting) < maxHandedOver {
			h.Waiting = append(h.Waiting, t.id)
		}
		left--
		return left > 0
	}
	p.tasks.moving.Scan(add)
	p.tasks.held.ascend(wakeKey{at: longAgo}, add)
	for _, n := range p.nodes.all {
		left = queuedHandedOver
		n.copyQueue.Scan(add)
		left = queuedHandedOver
		n.lightQueue.Scan(add)
	}
}

// Inherit takes up a Handoff that was made at least age before this term began. It must come before
// the first Plan.
func (p *Planner) Inherit(h Handoff, age time.Duration) {
	assert(p.surveyedAt == longAgo, "Inherit was called after Plan")
	madeAt := p.ranges.TermStart() - age
	s := &p.takeover
	s.waitedBefore = h.IncompleteFor
	s.scanKey = h.ScanKey
	if h.ReviewedRules != 0 && h.ReviewedRules != p.policy.Rules.digest() {
		p.nodes.reviewUnderNewRules()
	}
	s.hasComparedAll = h.ReviewedRules != 0 && h.ReviewedLabels == p.labelsDigest()
	p.throttle.throttle = h.Throttle.inherit()
	p.nodes.mostlySilentUntil = max(madeAt-h.SinceMostlySilent, longAgo)
	p.inheritZones(h.SinceZoneSilent, madeAt)
	for _, each := range h.Nodes {
		if n := p.nodes.byID[each.ID]; n != nil {
			p.inheritNode(n, each, madeAt)
		}
	}
	s.copies = map[rangemap.RangeID]CopyHandoff{}
	for _, each := range h.Copies {
		s.copies[each.Range] = each
	}
	p.pins.inherit(h.Pins, madeAt)
	p.hotSpans.inherit(h.HotSpans, madeAt)
	s.waiting = slices.Compact(slices.Sorted(slices.Values(h.Waiting)))
	for _, id := range s.waiting {
		p.ranges.Watch(id)
	}
	p.surveyBudgets()
}

func (p *Planner) inheritNode(n *node, h NodeHandoff, madeAt time.Duration) {
	n.throttle = h.Throttle.inherit()
	if h.BackoffFor > 0 {
		n.backoffUntil = madeAt + h.BackoffFor
	}
	if h.SendsSlowlyFor > 0 {
		n.copySpeed.sent.slowUntil = madeAt + h.SendsSlowlyFor
	}
	if h.ReceivesSlowlyFor > 0 {
		n.copySpeed.received.slowUntil = madeAt + h.ReceivesSlowlyFor
	}
	if h.DrainingFor > 0 {
		n.drainingSince = madeAt - h.DrainingFor
	}
	if h.HotFor > 0 {
		n.hotSince = madeAt - h.HotFor
	}
	for _, ago := range h.ReturnedAgo {
		n.returnedAt = madeAt - ago
		n.failures.noteOutage(madeAt - ago)
	}
	if h.BackFor > 0 {
		n.returnedAt = madeAt - h.BackFor
	}
	for _, ago := range h.CrashedAgo {
		n.failures.noteCrash(madeAt - ago)
	}
	// The consensus log has the same silence, but rounded down by up to 10 s.
	if heard := madeAt - h.Silence; h.Silence > 0 && heard < n.HeardAt {
		p.ranges.Backdate(n.ID, n.HeardAt-heard)
	}
}

// inheritedVoterToRemove returns the node whose replica a predecessor's copy of this range was
// meant to replace, or 0 if that is unknown. It forgets the answer, which is for one move only.
func (p *Planner) inheritedVoterToRemove(r *rangemap.Range) rangemap.NodeID {
	leaver := p.handedOffLeaver(r)
	delete(p.takeover.copies, r.ID)
	return leaver
}

// handedOffLeaver is inheritedVoterToRemove for a dry run: it forgets nothing.
func (p *Planner) handedOffLeaver(r *rangemap.Range) rangemap.NodeID {
	inherited := p.takeover.copies[r.ID]
	if hasReplicaOn(r, inherited.To) && hasReplicaOn(r, inherited.From) {
		return inherited.From
	}
	return 0
}
