package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Nothing acknowledges a step. A move keeps only its goal, and each time that its range is
// reviewed, the next step is worked out from the range's latest report. A lost step is therefore
// sent again, and a step that took effect is not. Moving a replica takes these steps:
//
//	AddLearner → (the copy runs) → Promote → Transfer, if the old replica leads → Remove
//
// Where it can, the planner makes Promote and Remove as one change, after any Transfer. See
// voterToSwapOut.

const (
	// A step that shows no effect is sent again after firstResend, by when its report should have
	// come. The wait then doubles each time, up to maxResend (exponential backoff).
	firstResend = 1500 * time.Millisecond
	maxResend   = 8 * time.Second
	// learnerSettlesWithin is long enough for a transfer of leadership, and for the new leader's
	// first two reports.
	learnerSettlesWithin = 5 * time.Second
	// splitBeforeRepair is how long a range that lacks a replica waits for its split. It may have
	// no key to split at, and each new leader has to find that out again.
	splitBeforeRepair = 10 * time.Second
	// admissionRetry is how often an adopted learner's copy asks whether it may have a grant.
	admissionRetry = 100 * time.Millisecond
)

// advance sends a move's next step, if that is due and safe. It ends the move if it is done, or if
// it has run out of time. Every step that the planner returns passes through here.
func (p *Planner) advance(r *rangemap.Range, t *task) {
	m := t.move
	replica, inRange := r.On(m.To)
	awaitsPromotion := (!inRange && !m.added) || replica.Learner
	if m.Kind == AddLearner && !m.abandoned && awaitsPromotion {
		p.superviseCopy(r, t)
	}
	step, done := p.nextStep(r, m)
	if done {
		if t.needsCopy() && !m.abandoned && hasReplicaOn(r, m.To) {
			p.meter.finishedBytes += t.bytes
		}
		t.stalled = t.stalled && m.abandoned
		p.endMove(t)
		return
	}
	splitIsOverdue := m.Kind == Split && m.Reason.Cause == TooLarge &&
		p.now-m.Began >= splitBeforeRepair
	if splitIsOverdue && p.lacksReplicas(r) {
		p.noteFailedSplit(r, true)
		p.endMove(t)
		return
	}
	if step.Kind != "" && p.commandable(r) && p.safe(r, step) {
		p.send(m, step)
	}
	if p.now >= m.deadline {
		p.endMove(t)
		p.backOffFrom(m.sent)
		if m.Kind == Split && m.Reason.Cause == TooLarge {
			p.noteFailedSplit(r, false)
		}
		t.need = onHold(Reason{Cause: Stuck}, stuckAfter)
		t.stalled = true
		return
	}
	p.project(r, m)
	m.wakeAt = min(m.deadline, max(m.resendAt, p.now+firstResend))
	if m.lateAt > p.now {
		m.wakeAt = min(m.wakeAt, m.lateAt)
	}
	if m.Reason.Cause == Adopted && m.sent.Kind == "" {
		m.wakeAt = min(m.wakeAt, p.now+admissionRetry)
	}
}

// nextStep works out from a range's report what its move should do next. A step without a Kind
// means that the move must wait. done means that the move has reached its goal, or no longer can.
func (p *Planner) nextStep(r *rangemap.Range, m *move) (step Step, done bool) {
	step = Step{
		Range:  r.ID,
		Epoch:  r.Epoch,
		Leader: r.Leader,
		Kind:   m.Kind,
		Node:   m.To,
		Reason: m.Reason,
	}
	switch m.Kind {
	case Split:
		step.Key = m.Key
		return step, r.Epoch.Version != m.version
	case Merge:
		into, ok := p.ranges.Range(m.Into)
		step.Into = m.Into
		return step, r.Epoch.Version != m.version || !ok || !p.commandable(&into) ||
			!sameNodes(r, &into)
	case Transfer:
		to, ok := r.On(m.To)
		return step, r.Leader != m.From || !ok || !p.healthy(to)
	case AddLearner:
		replica, ok := r.On(m.To)
		if ok && !m.added {
			m.added = true
			m.addedAt = p.now
		}
		// Either our learner has been removed, or another learner got into the range first.
		if !ok && (m.added || p.countVoters(r).learner != 0) {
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
func (p *Planner) copyStep(r *rangemap.Range, m *move, step Step) (_ Step, done bool) {
	learner, added := r.On(m.To)
	source := p.node(r.Leader)
	// A new leader begins the copy again, from its own node. And a range that has outgrown its
	// reservation refuses to start the copy.
	needsReservation := m.reservation == nil || m.reservation.source.ID != r.Leader ||
		(!added && r.Bytes > m.reservation.BytesInFlight)
	switch sender := p.senderRoundCut(r, m); {
	case m.abandoned && !added:
		// The command that adds the learner may still be on its way, or the report that it was
		// carried out. So if one was sent, wait until the deadline for the learner to appear.
		return Step{}, m.sent.Kind == "" || p.now >= m.deadline
	case m.abandoned:
		step.Kind = Remove
		step.Reason = m.Reason
		return step, false
	case added && p.healthy(learner):
		m.release()
		return p.promoteStep(r, m, step), false
	case !p.commandable(r), added && p.now < m.settlesAt:
		return Step{}, false
	case sender != nil:
		step.Kind = Transfer
		step.Node = sender.ID
		return step, false
	case needsReservation && added && (!source.Fresh || p.mayHideCopies(source)):
		// The copy may be running, and is charged as part of all that its source is assumed to
		// send. Or it may be paused, with a size of its own. The source's first heartbeat will
		// tell.
		return Step{}, false
	case needsReservation && m.reservation != nil && p.tooLarge(r):
		// The copy has yet to begin, or must begin again, so nothing is lost if the range is split
		// first. Its halves fit into the budgets beside other copies.
		p.abandon(m, TooLarge)
		return p.copyStep(r, m, step)
	case needsReservation:
		if !p.reserve(r, m, added) {
			if _, isPaused := p.progressOf(r); added && isPaused {
				// Its sender keeps what has been sent for a while, in which there may be room.
				return Step{}, false
			}
			p.abandon(m, OverBudget)
			return p.copyStep(r, m, step)
		}
	}
	// The reservation for an existing learner was made without regard to inherited copies, so its
	// copy begins only once there is room beside them.
	if !m.reservation.granted() && m.reservation.overdrawn() {
		return Step{}, false
	}
	step.BytesPerS = p.throttledBytesPerS(r, m)
	step.MaxBytes = m.reservation.BytesInFlight
	step.Term = r.Term
	m.withheld = 1 - float64(step.BytesPerS)/float64(max(m.BytesPerS, 1))
	return step, false
}

// promoteStep gives a learner its vote. If the same change is to remove the leader's own replica,
// it returns a transfer of leadership instead, and the promotion follows later.
func (p *Planner) promoteStep(r *rangemap.Range, m *move, step Step) Step {
	step.Kind = Promote
	replaced := p.voterToSwapOut(r, m)
	if leaver, swaps := r.On(replaced); swaps && !p.away(leaver) && p.isOfUnknownKind(r.Leader) {
		return Step{} // The node's first heartbeat will tell whether it can make the swap.
	}
	if replaced != r.Leader {
		step.Replaces = replaced
		return step
	}
	if next := p.leaderToFinish(r, m); next != nil {
		step.Kind = Transfer
		step.Node = next.ID
		m.settlesAt = p.now + learnerSettlesWithin
	} else if slices.ContainsFunc(r.Replicas, p.isUnheardVoter) {
		return Step{} // Once its node has been heard, that voter can take the lead.
	}
	return step
}

func (p *Planner) isUnheardVoter(replica rangemap.Replica) bool {
	return !replica.Learner && !p.away(replica) && !p.node(replica.Node).Fresh
}

// isOfUnknownKind says whether a node has yet to show if it is one of our own storage nodes.
func (p *Planner) isOfUnknownKind(id rangemap.NodeID) bool {
	return !p.node(id).Fresh && !p.node(id).Stats.DetectsDownReplicas
}

// voterToSwapOut returns the voter that must be removed in the same change as the learner is
// promoted (joint consensus), or 0 if the two can be separate steps.
//
// Separate steps give the range an extra voter for a moment, which is a risk in three ways. If the
// old voter is dead, two live voters of three become three of four, and the loss of the new one
// would then stop the range for good. If the move is within one rack, that rack has two voters of
// four, and its loss would stop the range. And a successor that is paused would keep the extra
// voter, since it cannot tell that one from the surplus of a lowered rule.
//
// Our own storage nodes leave the joint configuration by themselves, so they swap in every move,
// with one exception. A leader must hand over before it is swapped out. Outside a pause, the last
// risk alone is not worth sending the lead back to a node that has just been relieved of it.
func (p *Planner) voterToSwapOut(r *rangemap.Range, m *move) rangemap.NodeID {
	c := p.countVoters(r)
	c.voters++
	if !p.hasSurplus(r, c) {
		if p.takesDomainOfFrom(r, m) {
			return m.From
		}
		return 0
	}
	// A move that was adopted without a handoff does not say whose replica it replaces.
	leaver, _ := r.On(p.leaverOf(r, m))
	needsTheLearner := p.away(leaver) && !isMajority(c.healthy, c.voters)
	isOurs := p.node(r.Leader).Stats.DetectsDownReplicas || p.isOfUnknownKind(r.Leader)
	maySwap := isOurs && (leaver.Node == m.From || m.From == 0)
	sharesDomain := p.node(m.To).crowding([]*node{p.node(leaver.Node)}) > 0
	undoesMove := leaver.Node == r.Leader && p.leadWouldGoBack(r)
	wouldStay := p.policy.Paused || p.policy.KeepsSurplus
	if needsTheLearner || (maySwap && (sharesDomain || wouldStay || !undoesMove)) {
		return leaver.Node
	}
	return 0
}

// leadWouldGoBack says that the best voter to take the lead is one that it was lately moved off.
func (p *Planner) leadWouldGoBack(r *rangemap.Range) bool {
	next := p.bestNextLeader(r)
	return next != nil && p.pins.wasMovedOff(r.ID, next)
}

// dropStep is the last part of a move. It removes a voter if the range has one too many, after
// taking the lead away from that voter.
func (p *Planner) dropStep(r *rangemap.Range, m *move, step Step) (_ Step, done bool) {
	next, inRange := r.On(m.nextLeader)
	nextCanLead := inRange && m.nextLeader != r.Leader && p.healthy(next)
	alreadyRemoved := m.From != 0 && !hasReplicaOn(r, m.From)
	// A copy that replaces no known voter may find a surplus that is due to a lowered rule.
	isHeld := m.From == 0 && p.policy.Paused
	isKept := p.policy.KeepsSurplus && (m.From == 0 || m.Kind == Remove)
	if !p.hasSurplus(r, p.countVoters(r)) || alreadyRemoved || isHeld || isKept {
		// Nothing is left to remove. But if the new replica was meant to lead, it could not take
		// over while it was a learner, so the lead went to another voter. Pass it on now.
		transferIsDue := m.settlesAt != 0 && nextCanLead
		if transferIsDue && !p.pins.wasMovedOff(r.ID, p.node(r.Leader)) {
			p.pins.extend(r.ID, p.now).noteMovedOff(r.Leader)
		}
		step.Kind = Transfer
		step.Node = m.nextLeader
		return step, !transferIsDue
	}
	m.From = p.leaverOf(r, m)
	if m.From != r.Leader {
		step.Kind = Remove
		step.Node = m.From
		return step, false
	}
	if !nextCanLead {
		best := p.leaderToFinish(r, m)
		if best == nil {
			return Step{}, false
		}
		m.nextLeader = best.ID
	}
	step.Kind = Transfer
	step.Node = m.nextLeader
	return step, false
}

// send adds a step to this round's output, unless it repeats the last one and is not yet due to be
// sent again.
func (p *Planner) send(m *move, step Step) {
	switch {
	case !step.repeats(m.sent):
		m.resendAfter = firstResend
		if step.Kind != AddLearner {
			m.deadline = p.now + stuckAfter
		} else if m.added {
			// The learner exists, so this step only sets the rate and renews the grant. It is
			// repeated, slowly, for as long as the copy runs.
			m.resendAfter = maxResend
		}
	case p.now < m.resendAt:
		return
	default:
		m.resendAfter = min(2*m.resendAfter, maxResend)
	}
	if step.Kind == AddLearner {
		m.reservation.noteGrant(step.Epoch, p.now)
	}
	m.sent = step
	m.resendAt = p.now + m.resendAfter
	p.steps = append(p.steps, step)
}
