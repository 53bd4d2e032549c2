package planner

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// Ranges that are split ahead of their load all begin on the same nodes, with the same leader.
// Balancing does not part them, since it evens only each node's totals, and they weigh nothing yet.
// So such ranges form a deal: a set that is evened out by itself, by count (dealing.go). While the
// deal lasts, its ranges are neither merged nor moved for balance.
//
// An operator's deal is a span of keys, and part of the Policy. PD's clients name ranges instead,
// and their deals end with the term, as they do in PD. journal/spreading-a-span.md has the options.

const (
	// MaxDealRanges bounds the ranges of one deal, all of which are counted in each pass.
	MaxDealRanges = 16 << 10
	// maxDeals bounds those of the Policy, and also those of PD's clients.
	maxDeals = 32
)

// A Deal keeps the ranges that begin in [Start, End) evenly spread, until a time.
type Deal struct {
	Start []byte    `json:"start,omitempty"`
	End   []byte    `json:"end,omitempty"`
	Until time.Time `json:"until"`
}

// Contains says whether a key is in the span.
func (d Deal) Contains(key []byte) bool {
	return bytes.Compare(d.Start, key) <= 0 && model.BeforeEnd(key, d.End)
}

// HasSpanOf says whether two deals are for the same keys.
func (d Deal) HasSpanOf(other Deal) bool {
	return bytes.Equal(d.Start, other.Start) && bytes.Equal(d.End, other.End)
}

// Overlaps says whether two deals have a key in common.
func (d Deal) Overlaps(other Deal) bool {
	return d.Contains(other.Start) || other.Contains(d.Start)
}

// CheckDeals refuses a policy with too many.
func (p Policy) CheckDeals() error {
	if len(p.Deals) > maxDeals {
		return refused("%d spans are kept spread already, which is the most: "+
			"end one with `meridian range unspread`", maxDeals)
	}
	return nil
}

// DealProgress is what the last pass over a deal's ranges found.
type DealProgress struct {
	Ranges int `json:"ranges"`
	// Unsettled counts the ranges that are being moved, wait for room to be, or have yet to report.
	Unsettled int `json:"unsettled"`
	// Held counts those that wait for something else, such as a dead node.
	Held int `json:"held,omitempty"`
	// IsDone says that no move is under way, and that none of the other ranges would make the deal
	// more even.
	IsDone bool `json:"done"`
	// Hands has every node that is fit, or has a replica.
	Hands map[rangemap.NodeID]Hand `json:"nodes"`
}

// A Hand is one node's part of a deal, once the moves under way are done.
type Hand struct {
	Replicas int `json:"replicas"`
	Leaders  int `json:"leaders"`
}

// A dealing is a deal in force.
type dealing struct {
	Deal
	// scatter is nil for a deal of the Policy.
	*scatter
	progress DealProgress
	// passAt is when its ranges are next counted.
	passAt time.Duration
}

// A scatter is the ranges that PD's clients have named for one group.
type scatter struct {
	group string
	// order has each range's place among them. Those before placed count, but stay where they are:
	// a client may name one range at a time, and wait for each.
	order  map[rangemap.RangeID]int
	placed int
}

func (d *dealing) has(r *rangemap.Range) bool {
	if d.scatter == nil {
		return d.Contains(r.Start)
	}
	_, isNamed := d.order[r.ID]
	return isNamed
}

func (d *dealing) mayMove(id rangemap.RangeID) bool {
	return d.scatter == nil || d.order[id] >= d.placed
}

// ids lists the deal's ranges. A span that has grown to too many gives its first ones.
func (d *dealing) ids(ranges *rangemap.Map) (ids []rangemap.RangeID) {
	if d.scatter != nil {
		ids = make([]rangemap.RangeID, len(d.order))
		for id, i := range d.order {
			ids[i] = id
		}
		return ids
	}
	for r := range ranges.Scan(d.Start, d.End) {
		if len(ids) == MaxDealRanges {
			break
		}
		if d.has(&r) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// A Dealer has a planner's deals.
type Dealer struct {
	// Wall tells the time by which deals end. Until it is set, none does.
	Wall func() time.Time

	planner  *Planner
	dealings []*dealing
}

// follow puts a Policy's deals into force.
func (d *Dealer) follow(deals []Deal) {
	isSameAs := func(a Deal) func(Deal) bool {
		return func(b Deal) bool { return a.HasSpanOf(b) && a.Until.Equal(b.Until) }
	}
	deals = slices.Clone(deals)
	d.end(func(old *dealing) bool {
		return old.scatter == nil && !slices.ContainsFunc(deals, isSameAs(old.Deal))
	})
	for _, old := range d.dealings {
		deals = slices.DeleteFunc(deals, isSameAs(old.Deal))
	}
	for _, deal := range deals {
		d.dealings = append(d.dealings, &dealing{Deal: deal})
	}
}

// end drops some deals, and has their ranges reviewed, since those may now be due for a merge.
func (d *Dealer) end(isOver func(*dealing) bool) {
	d.dealings = slices.DeleteFunc(d.dealings, func(each *dealing) bool {
		if !isOver(each) {
			return false
		}
		pins := &d.planner.pins
		pins.parted = append(pins.parted, each.ids(d.planner.ranges)...)
		return true
	})
}

// keeps says whether a range belongs to a deal.
func (d *Dealer) keeps(r *rangemap.Range) bool {
	return slices.ContainsFunc(d.dealings, func(each *dealing) bool { return each.has(r) })
}

// Scatter adds a range to the deal of a group, which then lasts for as long as a pin does. Like any
// request, it is also dealt while planning is paused.
func (d *Dealer) Scatter(group string, id rangemap.RangeID) error {
	r, err := d.planner.findRange(id)
	if err != nil {
		return err
	}
	if d.keeps(&r) {
		return nil // Two deals would move it back and forth.
	}
	var scatters []*dealing
	var to *dealing
	for _, each := range d.dealings {
		if each.scatter != nil {
			scatters = append(scatters, each)
			if each.group == group && len(each.order) < MaxDealRanges {
				to = each
			}
		}
	}
	if to == nil {
		if len(scatters) == maxDeals {
			d.end(func(each *dealing) bool { return each == scatters[0] })
		}
		to = &dealing{scatter: &scatter{group: group, order: map[rangemap.RangeID]int{}}}
		d.dealings = append(d.dealings, to)
	}
	to.order[id] = len(to.order)
	to.Until = d.Wall().Add(pinFor)
	to.passAt = 0
	return nil
}

// IsScattering says whether a range that was given to Scatter may yet be moved for it.
func (d *Dealer) IsScattering(id rangemap.RangeID) bool {
	r, exists := d.planner.ranges.Range(id)
	return exists && slices.ContainsFunc(d.dealings, func(each *dealing) bool {
		return each.scatter != nil && each.has(&r) && each.mayMove(id)
	})
}

// ProgressOf is for a deal of the Policy. It is zero until the first pass, and once the deal is
// over.
func (d *Dealer) ProgressOf(deal Deal) DealProgress {
	for _, each := range d.dealings {
		if each.scatter == nil && each.HasSpanOf(deal) {
			return each.progress
		}
	}
	return DealProgress{}
}
