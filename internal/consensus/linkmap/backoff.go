package linkmap

// This file learns from handovers that were needless. A leader may be slow because its machine is
// sick, or just because it leads. While it leads, the two look the same. Afterwards they do not: a
// sick machine is still slower than its successor, and any other is well at once.
//
// So each handover for slowness raises a backoff, which every member keeps through elections and
// quiet times. The rise is taken back only if the old leader stays slow, or stays the leader.

import "time"

const (
	// The old leader is watched from probationStart after the handover, when its queues have
	// drained, until probationEnd. It was sick if it is slower for sickEvidence of that time. That
	// is a fifth, so a machine that pauses for 90 ms in every 400 ms counts too.
	probationStart = time.Second
	probationEnd   = 4 * time.Second
	sickEvidence   = 600 * time.Millisecond

	// These bound the patience after a needless handover. Each further one quadruples it.
	firstPatience = 15 * time.Second
	maxPatience   = time.Hour
)

// Backoff is how hard it is for a member to replace a leader that still answers.
type Backoff struct {
	// A gain of over Margin is acted on at once. A smaller one must have lasted for Patience.
	Margin   time.Duration `json:"margin,omitempty"`
	Patience time.Duration `json:"patience,omitempty"`
}

// raised is the backoff for a successor that may be as slow as its predecessor, which cost the
// frontends this much. It allows for bursts of three times that.
func (b Backoff) raised(slowness time.Duration) Backoff {
	return Backoff{
		Margin:   min(max(4*b.Margin, 3*slowness), 2*unreachable),
		Patience: min(max(4*b.Patience, firstPatience), maxPatience),
	}
}

// probation is the watch on a member that has handed over for being slow.
type probation struct {
	// member is empty if nobody is being watched.
	member         string
	since, sickFor time.Duration
	before         Backoff
}

func (j *judge) backoff(now time.Duration) Backoff {
	return Backoff{Margin: max(j.margin.at(now), baseMargin), Patience: j.patience.at(now)}
}

func (j *judge) setBackoff(now time.Duration, b Backoff) {
	j.margin = decaying{b.Margin, now}
	j.patience = decaying{b.Patience, now}
}

// backoffInForce lets no slowness count at once while the leader settles in.
func (m *Map) backoffInForce(now time.Duration) Backoff {
	b := m.judge.backoff(now)
	if m.group.IsSettling {
		return Backoff{Margin: 2 * unreachable, Patience: max(b.Patience, firstPatience)}
	}
	return b
}

// adopt takes a handover that this member or another has announced.
func (m *Map) adopt(now time.Duration, handover Handover) {
	isNew := m.history.adopt(now, handover)
	if !isNew || !handover.Automatic {
		return
	}
	j := &m.judge
	j.probation = probation{member: handover.Slow, since: now, before: j.backoff(now)}
	j.setBackoff(now, handover.Backoff)
	j.handoversPaidAt = max(j.handoversPaidAt, now) + handoverCost
}

// watchProbation runs on every member, since any of them may lead next.
func (m *Map) watchProbation(now, step time.Duration, leader Member) {
	p := &m.judge.probation
	watched, isListed := m.group.Members.named(p.member)
	age := now - p.since
	if isListed && age > probationEnd && m.history.changedAt < p.since && watched == leader {
		m.judge.takeRiseBack(now) // The handover has failed, so it has shown nothing.
	}
	if !isListed || watched == leader || age < probationStart || age > probationEnd {
		return
	}
	asIfItLed, _ := m.weighFrontends(now, watched.Addr)
	_, lostGateways := m.lostGateways(watched, leader)
	isSlower := m.compare(asIfItLed, watched.Addr, leader.Addr, baseMargin, linkCost).better()
	if isSlower || lostGateways || !m.canLead(now, watched) {
		p.sickFor += step
	}
	if p.sickFor >= sickEvidence {
		m.judge.takeRiseBack(now)
	}
}

func (j *judge) takeRiseBack(now time.Duration) {
	j.setBackoff(now, j.probation.before)
	j.probation = probation{}
}
