package planner

import (
	"maps"
	"slices"
	"time"
)

// A copy's size, its progress and its sender's speed are all the sender's word, and a copy that
// makes progress has no deadline. So a stolen certificate could hold whole budgets for ever, and so
// could one very slow link. The planner cannot tell the two apart, and need not: it lets such a
// copy go on, within a share.
//
// A sender's own budget is always charged in full. Of each budget that it shares with other
// senders, its copies that are confined have half between them. A copy's bytes are confined from
// the start if its range is huge. Its rate and its slot are confined too, once it has lasted for
// long while others wait. A sender could avoid that by beginning new copies all the time. So one
// that has held over half of a budget for long, while others wait, must also take a break.

const (
	// HugeSplits times split_bytes is a size that only a range which cannot be split reaches.
	HugeSplits = 16
	// LongCopy is over forty times what a full range takes at the default budgets.
	LongCopy = 10 * time.Minute
)

// confinement is how a reservation is held to a share. The zero value is not held to any.
type confinement struct {
	// parts divides the limit of each shared account.
	parts int64
	// isLong is set once the copy has had to make room for others.
	isLong bool
	// The copy has been told a lower rate than it has reserved. An earlier command may still be in
	// force until lowersAt, so the difference is given back only then.
	lowersAt time.Duration
}

// dominance is how much longer a sender has held over half of some shared budget than not, while
// others waited. It is on a break, and gets no reservation, from LongCopy until that has halved.
type dominance struct {
	lasted    time.Duration
	isOnBreak bool
}

func (d *dominance) observe(dominates bool) {
	if dominates {
		d.lasted = min(d.lasted+surveyEvery, LongCopy)
	} else {
		d.lasted = max(d.lasted-surveyEvery, 0)
	}
	d.isOnBreak = d.lasted == LongCopy || (d.isOnBreak && d.lasted > LongCopy/2)
}

// partsFor is 2 for a huge range, and otherwise 0.
func (b *budgets) partsFor(bytes int64) int64 {
	if bytes/HugeSplits > withHeadroom(b.settings.SplitBytes) {
		return 2
	}
	return 0
}

// shareOf is what a copy that is confined to some parts counts for in a shared account.
func (a *account) shareOf(bytes, parts int64) int64 {
	if parts == 0 {
		return bytes
	}
	return min(bytes, a.limit.BytesInFlight/parts)
}

// bytesIn is what the reservation takes of one of its accounts.
func (r *reservation) bytesIn(a *account) int64 {
	if a == &r.source.out {
		return r.BytesInFlight
	}
	return a.shareOf(r.BytesInFlight, r.parts)
}

// surveyShares must be called once in each surveyEvery.
func (p *Planner) surveyShares() {
	waitingSources := 0
	for _, n := range p.nodes.all {
		waitingSources += min(n.copyQueue.Len(), 1)
	}
	othersWait := func(n *node) bool { return waitingSources > min(n.copyQueue.Len(), 1) }
	p.confineCopies(othersWait)
	dominant := p.dominantSenders()
	for _, n := range p.nodes.all {
		n.dominance.observe(dominant[n] && othersWait(n))
	}
}

// dominantSenders returns those that have over half of a shared account's rate or bytes, or of a
// target's slots.
func (p *Planner) dominantSenders() map[*node]bool {
	type holding struct {
		*node
		*account
	}
	held := map[holding]account{}
	dominant := map[*node]bool{}
	for _, m := range p.copying {
		r := m.reservation
		for i := 1; r != nil && i < len(r.accounts); i++ {
			a := r.accounts[i]
			sum := held[holding{r.source, a}]
			sum.reserved.add(Budget{r.BytesPerS, r.chargedBytes[i]}, +1)
			if a == &r.target.in && !r.isLong {
				sum.slots += r.slots
			}
			held[holding{r.source, a}] = sum
			if sum.reserved.BytesPerS > a.limit.BytesPerS/2 || sum.slots > copySlots/2 ||
				sum.reserved.BytesInFlight > a.limit.BytesInFlight/2 {
				dominant[r.source] = true
			}
		}
	}
	return dominant
}

// confineCopies holds the huge copies, and the long ones that others wait for, to their shares.
func (p *Planner) confineCopies(othersWait func(sender *node) bool) {
	for _, id := range slices.Sorted(maps.Keys(p.copying)) {
		m := p.copying[id]
		r := m.reservation
		if r == nil {
			continue
		}
		isLong := r.isLong || (othersWait(r.source) && m.added && p.now-m.addedAt >= LongCopy)
		if !isLong && r.parts == 0 {
			continue
		}
		r.charge(-1)
		r.isLong = isLong
		r.parts = max(r.parts, 2*int64(r.source.out.copies+1))
		if isLong {
			p.confineRate(m)
		}
		r.charge(+1)
	}
}

// confineRate lowers a copy's rate to its share. The reservation must not be charged meanwhile.
func (p *Planner) confineRate(m *move) {
	r := m.reservation
	if p.now < r.lowersAt {
		return
	}
	r.BytesPerS = m.BytesPerS
	m.BytesPerS = min(m.BytesPerS, r.confinedBytesPerS())
	if m.BytesPerS < r.BytesPerS {
		r.lowersAt = p.now + grantLapsesWithin
	}
}

// confinedBytesPerS is a long copy's share of the accounts that other senders use too.
func (r *reservation) confinedBytesPerS() int64 {
	share := int64(unbounded)
	for _, a := range r.accounts[1:] {
		share = min(share, max(a.limit.BytesPerS/r.parts, 1))
	}
	return share
}
