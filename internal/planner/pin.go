package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// pinFor runs from when a move begins, and is meant to last half an hour beyond its end.
	pinFor  = 35 * time.Minute
	maxLeft = 8
)

// A pin keeps heat and balance from undoing each other's moves, or an operator's. Repair ignores it.
type pin struct {
	until time.Duration
	// left has the nodes that the range was moved off, to which neither its replicas nor its lead go back.
	left []atlas.NodeID
	// firm ranges are where they are for a better reason than balance.
	firm bool
	// unsplittable is set after a split that got stuck, as it does on one huge key.
	unsplittable bool
	// partner is the neighbour that it is being merged with. Only the one that proposed it moves.
	partner  atlas.RangeID
	proposed bool
}

func (p *Planner) pin(id atlas.RangeID) *pin {
	if p.pins[id] == nil {
		p.pins[id] = &pin{}
	}
	p.pins[id].until = p.now + pinFor
	return p.pins[id]
}

// pinned returns the zero pin for a range that has none.
func (p *Planner) pinned(id atlas.RangeID) pin {
	if pin := p.pins[id]; pin != nil {
		return *pin
	}
	return pin{}
}

func (p *Planner) pinAfter(m *Move) {
	switch m.Reason.Cause {
	case Hot, Requested, DiskFull, DiskBalance, LeaderBalance:
		pin := p.pin(m.Range)
		pin.firm = pin.firm || m.Reason.Cause == Hot || m.Reason.Cause == Requested
		if m.From != 0 {
			pin.left = append(pin.left[max(len(pin.left)+1-maxLeft, 0):], m.From)
		}
	}
	if m.Into != 0 {
		mover, into := p.pin(m.Range), p.pin(m.Into)
		mover.partner, mover.proposed, into.partner, into.proposed = m.Into, true, m.Range, false
	}
}

func (p *Planner) left(id atlas.RangeID, n *node) bool {
	return slices.Contains(p.pinned(id).left, n.ID)
}

func (p *Planner) partner(id atlas.RangeID) atlas.RangeID {
	partner, _ := p.view.Range(p.pinned(id).partner)
	return partner.ID
}

// loose says whether balance may move a range.
func (p *Planner) loose(r *atlas.Range) bool {
	return !p.pinned(r.ID).firm && p.partner(r.ID) == 0 && p.sound(r)
}

func (p *Planner) expirePins() {
	if p.now < p.pinsExpireAt {
		return
	}
	p.pinsExpireAt = p.now + time.Minute
	for id, pin := range p.pins {
		if pin.until <= p.now {
			delete(p.pins, id)
		}
	}
}
