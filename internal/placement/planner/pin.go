package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Heat, disk balance and leader balance each have their own goal, so one can undo what another has
// just done, and a range then moves back and forth for ever (tikv/pd issues 6297 and 11133). A pin
// is the memory that prevents this. It is a form of hysteresis, and repair ignores it.

const (
	// pinFor runs from when a move begins, and is meant to last half an hour beyond its end.
	pinFor = 35 * time.Minute
	// maxMovedOff is how many former nodes a pin remembers.
	maxMovedOff = 8
)

// A pin is what the planner remembers of one range's recent moves.
type pin struct {
	until time.Duration
	// movedOff has the nodes that a replica or the lead was moved off. Heat and balance move
	// neither back to them.
	movedOff []rangemap.NodeID
	// firm means that heat or an operator placed the range, so balance must not move it at all.
	firm        bool
	failedSplit failedSplit
	// partner is the neighbour that the range is being merged with. Of the two, only the one that
	// proposed the merge moves.
	partner  rangemap.RangeID
	proposed bool
}

func (pin *pin) noteMovedOff(node rangemap.NodeID) {
	pin.movedOff = append(pin.movedOff[max(len(pin.movedOff)+1-maxMovedOff, 0):], node)
}

// pinTable has the pins of all ranges.
type pinTable struct {
	byRange map[rangemap.RangeID]*pin
	// nextExpiryAt is when the table is next searched for pins that have run out.
	nextExpiryAt time.Duration
	// recent lists the ranges that were pinned last, since a Handoff has no time to visit all pins.
	recent []rangemap.RangeID
	// parted lists the ranges that have lost their partners or deals, and have yet to be reviewed.
	parted []rangemap.RangeID
}

// of returns a copy of a range's pin, or the zero pin if it has none.
func (t *pinTable) of(id rangemap.RangeID) pin {
	if pin := t.byRange[id]; pin != nil {
		return *pin
	}
	return pin{}
}

func (t *pinTable) wasMovedOff(id rangemap.RangeID, n *node) bool {
	return slices.Contains(t.of(id).movedOff, n.ID)
}

// extend returns a range's pin, which is new if it had none, and makes it last for pinFor from now.
func (t *pinTable) extend(id rangemap.RangeID, now time.Duration) *pin {
	if t.byRange[id] == nil {
		t.byRange[id] = &pin{}
	}
	t.byRange[id].until = now + pinFor
	return t.byRange[id]
}

// noteMove updates the pins for a move that is beginning.
func (t *pinTable) noteMove(m *Move, now time.Duration) {
	if m.Kind == Split {
		// A split places nothing. The half that keeps the ID may well be the cold one, as in a bulk
		// load, and balance must be free to move it.
		if pin := t.byRange[m.Range]; pin != nil {
			pin.firm = false
			t.noteRecent(m.Range)
		}
		return
	}
	switch m.Reason.Cause {
	case Hot, Requested, DiskFull, DiskBalance, LeaderBalance:
		pin := t.extend(m.Range, now)
		t.noteRecent(m.Range)
		pin.firm = pin.firm || m.Reason.Cause == Hot || m.Reason.Cause == Requested
		if m.From != 0 {
			pin.noteMovedOff(m.From)
		}
	}
	if m.Into != 0 {
		mover := t.extend(m.Range, now)
		mover.partner = m.Into
		mover.proposed = true
		into := t.extend(m.Into, now)
		into.partner = m.Range
		into.proposed = false
	}
}

func (t *pinTable) noteRecent(id rangemap.RangeID) {
	if len(t.recent) == 2*maxHandedOver {
		t.recent = append(t.recent[:0], t.recent[maxHandedOver:]...)
	}
	t.recent = append(t.recent, id)
}

// expire drops the pins that have run out. It visits all pins, so it does that only once a minute.
func (t *pinTable) expire(now time.Duration) {
	if now < t.nextExpiryAt {
		return
	}
	t.nextExpiryAt = now + time.Minute
	for id, pin := range t.byRange {
		if pin.until <= now {
			delete(t.byRange, id)
		}
	}
}

// wouldUndoTransfer says whether moving the leader's replica to n would send the lead back to a
// node that it has just left. If n shares a failure domain with the leader, the leader must hand
// over before n is promoted (see promoteStep), and only such nodes may be there to take over.
func (p *Planner) wouldUndoTransfer(v *vacancy, n *node) bool {
	leader := p.node(v.Leader)
	mayTakeOver := func(other *node) bool {
		return other == leader || !p.pins.wasMovedOff(v.ID, other)
	}
	return n.crowding([]*node{leader}) > 0 && !slices.ContainsFunc(v.staying, mayTakeOver)
}

// mergePartner returns the range that this one is being merged with, or 0 if no such range exists.
func (p *Planner) mergePartner(id rangemap.RangeID) rangemap.RangeID {
	partner, _ := p.ranges.Range(p.pins.of(id).partner)
	if p.pins.of(partner.ID).partner != id {
		return 0
	}
	return partner.ID
}

// partIfMergeIsOver ends a partnership once the range that proposed it no longer works towards the
// merge, for whatever reason. A transfer of leadership is only an interruption.
func (p *Planner) partIfMergeIsOver(t *task) {
	pin := p.pins.byRange[t.id]
	if pin == nil || !pin.proposed || t.need.Into == pin.partner || t.need.Kind == Transfer {
		return
	}
	p.pins.parted = append(p.pins.parted, t.id, pin.partner)
	pin.partner = 0
	pin.proposed = false
}

func (t *pinTable) nextParted() (rangemap.RangeID, bool) {
	if len(t.parted) == 0 {
		return 0, false
	}
	id := t.parted[0]
	t.parted = t.parted[1:]
	return id, true
}

// mayBalance is false for a range that something else than balance is placing.
func (p *Planner) mayBalance(r *rangemap.Range) bool {
	return !p.pins.of(r.ID).firm && p.mergePartner(r.ID) == 0 && !p.Dealer.keeps(r)
}
