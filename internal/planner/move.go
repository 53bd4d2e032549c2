package planner

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// stuckAfter is how long a step may take, besides thrice the time of its copy.
	stuckAfter = 30 * time.Second
	// assumedBytesPerS stands in for the rate of a copy that has no limit.
	assumedBytesPerS = 10 * megabyte
	maxHistory       = 256
)

// A Move is one change to a range, which takes one step or several.
type Move struct {
	Range atlas.RangeID `json:"range"`
	// Kind is that of its first step. A copy goes on to promote To, and then to remove From, if any.
	Kind Kind          `json:"kind"`
	From atlas.NodeID  `json:"from,omitempty"`
	To   atlas.NodeID  `json:"to,omitempty"`
	Key  []byte        `json:"key,omitempty"`
	Into atlas.RangeID `json:"into,omitempty"`
	// Bytes and BytesPerS are those of its copy.
	Bytes     int64  `json:"bytes,omitempty"`
	BytesPerS int64  `json:"bytes_per_s,omitempty"`
	Reason    Reason `json:"reason"`
	// Began is on the planner's clock.
	Began time.Duration `json:"began_ns"`
}

// String says what the move does, without its range or reason.
func (m Move) String() string {
	switch {
	case m.Kind == AddLearner && m.From != 0:
		return fmt.Sprintf("copy to node %d, then drop node %d", m.To, m.From)
	case m.Kind == Remove:
		return fmt.Sprintf("drop node %d", m.From)
	}
	return Step{Kind: m.Kind, Node: m.To, Key: m.Key, Into: m.Into}.action()
}

// move is a Move under way. It remembers the goal, and reads how far it has got from each report.
type move struct {
	Move
	version uint64 // the range's, when the move began
	// heir is meant to lead once the move is done, if the leader is to change.
	heir atlas.NodeID
	// added is set once To has been seen in the range. If it then goes, it is not added again.
	added bool
	// abandoned moves only take their learner away again.
	abandoned bool

	// sent is the last step. The move is looked at again at wake, and given up at deadline.
	sent                     Step
	resendAt, wake, deadline time.Duration
	resendAfter              time.Duration

	// These three are what the move has added to the nodes, and must take away again.
	reservation *reservation
	choreOf     *node
	shifts      []shift
}

type shift struct {
	node *node
	weight
	times int
}

// start begins a move that the range itself does not need.
func (p *Planner) start(r *atlas.Range, m Move) {
	t := p.tickets[r.ID]
	if t == nil {
		t = &ticket{id: r.ID, reported: p.now}
	}
	p.unfile(t)
	p.begin(r, t, m)
	p.file(r, t)
}

// begin needs a ticket that is in no queue, and for a copy, room in the budgets.
func (p *Planner) begin(r *atlas.Range, t *ticket, goal Move) {
	goal.Range, goal.Began = r.ID, p.now
	m := &move{Move: goal, version: r.Epoch.Version, deadline: p.now + stuckAfter}
	switch m.Kind {
	case AddLearner:
		m.Bytes = r.Bytes
		if m.From == r.Leader && m.Reason.Cause == Hot {
			m.heir = m.To
		}
	case Transfer:
		m.From, m.heir = r.Leader, m.To
	case Remove:
		m.From = p.leaver(r, 0)
	}
	if m.Kind != AddLearner {
		m.choreOf = p.node(r.Leader)
		m.choreOf.choresRunning++
	}
	if t.request != nil && t.request.Kind == m.Kind && m.Reason.Cause == Requested {
		t.request = nil
	}
	p.pinAfter(&m.Move)
	p.remember(m.Move)
	t.move, t.need = m, need{Move: m.Move}
	p.advance(r, t)
}

// reserve charges a copy to the budgets, in place of what it had, if they have room.
func (p *Planner) reserve(r *atlas.Range, m *move, running bool) bool {
	old := m.reservation
	m.release()
	offer, ok := p.makeOffer(p.node(r.Leader), p.node(m.To), r.Bytes, running)
	if !ok {
		if m.reservation = old; old != nil {
			old.charge(+1)
		}
		return false
	}
	offer.charge(+1)
	m.reservation, m.BytesPerS = &offer, offer.BytesPerS
	rate := float64(offer.BytesPerS)
	if rate == 0 {
		rate = assumedBytesPerS
	}
	m.deadline = p.now + stuckAfter + time.Duration(min(3*float64(r.Bytes)/rate, 1e9)*float64(time.Second))
	return true
}

func (m *move) release() {
	if m.reservation != nil {
		m.reservation.charge(-1)
		m.reservation = nil
	}
}

// abandon gives up a copy. Its reservation stays until the learner is gone, since it may still be running.
func (p *Planner) abandon(m *move, why Cause) {
	if why == Stuck {
		p.shun(Step{Kind: AddLearner, Node: m.To})
	}
	m.abandoned, m.Reason, m.deadline = true, Reason{Cause: why, Node: m.To}, p.now+maxResend
	p.remember(Move{Range: m.Range, Kind: Remove, From: m.To, Reason: m.Reason, Began: p.now})
}

// shun makes a node the last choice for a while, after it failed to take a replica or the lead.
func (p *Planner) shun(failed Step) {
	if failed.Kind == AddLearner || failed.Kind == Transfer {
		p.node(failed.Node).shunnedUntil = p.now + p.policy.Settings.RepairWait/5
	}
}

func (p *Planner) end(t *ticket) {
	if m := t.move; m != nil {
		m.release()
		m.unproject()
		if m.choreOf != nil {
			m.choreOf.choresRunning--
		}
	}
	t.move, t.need = nil, need{}
}

// project shifts the nodes' weights by what is left of a move.
func (p *Planner) project(r *atlas.Range, m *move) {
	m.unproject()
	if m.abandoned {
		return
	}
	add := func(id atlas.NodeID, w weight, times int) {
		m.shifts = append(m.shifts, shift{p.node(id), w, times})
		p.node(id).shift.add(w, times)
	}
	if _, ok := r.On(m.To); !ok && m.Kind == AddLearner {
		add(m.To, holding(r), +1)
	}
	if _, ok := r.On(m.From); ok && m.Kind != Transfer {
		add(m.From, holding(r), -1)
	}
	if m.heir != 0 && m.heir != r.Leader {
		add(r.Leader, leading(r), -1)
		add(m.heir, leading(r), +1)
	}
}

func (m *move) unproject() {
	for _, s := range m.shifts {
		s.node.shift.add(s.weight, -s.times)
	}
	m.shifts = m.shifts[:0]
}

func (p *Planner) remember(m Move) {
	if len(p.history) == 2*maxHistory {
		p.history = append(p.history[:0], p.history[maxHistory:]...)
	}
	p.history = append(p.history, m)
}
