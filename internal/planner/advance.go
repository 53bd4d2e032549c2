package planner

import (
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// A step that shows no effect is sent again after firstResend, by when its report should have come, and
	// then at twice the wait each time.
	firstResend = 1500 * time.Millisecond
	maxResend   = 8 * time.Second
)

// advance sends a move's next step, if that is due and safe, or ends the move.
func (p *Planner) advance(r *atlas.Range, t *ticket) {
	m := t.move
	if replica, ok := r.On(m.To); m.Kind == AddLearner && !m.abandoned && (!ok && !m.added || replica.Learner) {
		// A learner whose copy has yet to arrive may be reported as down, so only its node's silence counts.
		if target := p.node(m.To); p.now >= m.deadline || target.gone() || !target.wanted() {
			p.abandon(m, Stuck)
		}
	}
	step, done := p.nextStep(r, m)
	if done {
		p.end(t)
		return
	}
	if step.Kind != "" && p.commandable(r) && p.safe(r, step) {
		p.send(m, step)
	}
	if p.now >= m.deadline {
		p.end(t)
		p.shun(m.sent)
		if m.Reason.Cause == TooLarge {
			p.pin(r.ID).unsplittable = true
		}
		t.need = held(Reason{Cause: Stuck}, stuckAfter)
		return
	}
	p.project(r, m)
	m.wake = min(m.deadline, max(m.resendAt, p.now+firstResend))
}

// nextStep reads from a range's report what its move should do next. While it waits, that is no step.
func (p *Planner) nextStep(r *atlas.Range, m *move) (step Step, done bool) {
	step = Step{Range: r.ID, Epoch: r.Epoch, Leader: r.Leader, Kind: m.Kind, Node: m.To, Reason: m.Reason}
	switch m.Kind {
	case Split:
		step.Key = m.Key
		return step, r.Epoch.Version != m.version
	case Merge:
		into, ok := p.view.Range(m.Into)
		step.Into = m.Into
		return step, r.Epoch.Version != m.version || !ok || !p.commandable(&into) || !sameNodes(r, &into)
	case Transfer:
		to, ok := r.On(m.To)
		return step, r.Leader != m.From || !ok || !p.healthy(to)
	case AddLearner:
		replica, ok := r.On(m.To)
		if m.added = m.added || ok; !ok && (m.added || p.census(r).learner != 0) {
			return step, true
		}
		if !ok || replica.Learner {
			return p.copyStep(r, m, step)
		}
		m.release()
	}
	return p.dropStep(r, m, step)
}

// copyStep takes a move as far as the promotion of its learner.
func (p *Planner) copyStep(r *atlas.Range, m *move, step Step) (_ Step, done bool) {
	learner, added := r.On(m.To)
	switch {
	case m.abandoned && !added:
		// The command to add it may still be on its way, or the report that it was carried out.
		return Step{}, m.sent.Kind == "" || p.now >= m.deadline
	case m.abandoned:
		step.Kind, step.Reason = Remove, m.Reason
		return step, false
	case added && p.healthy(learner):
		m.release()
		step.Kind, step.Replaces = Promote, p.replaced(r, m)
		return step, false
	case !p.commandable(r):
		return Step{}, false
	case m.reservation == nil || m.reservation.source.ID != r.Leader || !added && r.Bytes > m.reservation.BytesInFlight:
		// A new leader begins the copy again, from its own node.
		if !p.reserve(r, m, added) {
			p.abandon(m, OverBudget)
			return p.copyStep(r, m, step)
		}
	}
	// A learner that was found may be waiting for a rate, which would add its copy to those assumed.
	if added && m.reservation.uncertain() {
		return Step{}, false
	}
	step.BytesPerS, step.MaxBytes = m.BytesPerS, m.reservation.BytesInFlight
	return step, false
}

// replaced is the dead voter that must go as the learner is promoted, if there is one. Were it removed afterwards,
// two live voters of three would become three of four, and the loss of the new one would stop the range for good.
func (p *Planner) replaced(r *atlas.Range, m *move) atlas.NodeID {
	c := p.census(r)
	c.voters++
	leaver, _ := r.On(p.leaver(r, m.From))
	if isMajority(c.healthy, c.voters) || !p.hasSurplus(r, c) || !p.away(leaver) {
		return 0
	}
	return leaver.Node
}

// dropStep removes a voter, if the range has one too many, after taking the lead away from it.
func (p *Planner) dropStep(r *atlas.Range, m *move, step Step) (_ Step, done bool) {
	if !p.hasSurplus(r, p.census(r)) || m.From != 0 && !holds(r, m.From) {
		return step, true
	}
	m.From = p.leaver(r, m.From)
	if step.Kind, step.Node = Remove, m.From; m.From != r.Leader {
		return step, false
	}
	if heir, ok := r.On(m.heir); !ok || m.heir == r.Leader || !p.healthy(heir) {
		next := p.successor(r)
		if next == nil {
			return Step{}, false
		}
		m.heir = next.ID
	}
	step.Kind, step.Node = Transfer, m.heir
	return step, false
}

func (p *Planner) send(m *move, step Step) {
	switch {
	case !step.repeats(m.sent):
		m.resendAfter = firstResend
		if step.Kind != AddLearner {
			m.deadline = p.now + stuckAfter
		} else if m.added {
			m.resendAfter = maxResend // No report shows a rate, so it is repeated for as long as the copy runs.
		}
	case p.now < m.resendAt:
		return
	default:
		m.resendAfter = min(2*m.resendAfter, maxResend)
	}
	m.sent, m.resendAt = step, p.now+m.resendAfter
	p.steps = append(p.steps, step)
}
