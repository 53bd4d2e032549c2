package load

// seenSet remembers recent timestamps in a paged bitmap, to catch one that is given out twice.
//
// It can forget old timestamps without missing a repeat. If a timestamp is repeated for a request
// that was sent after it was first received, the check of order catches that. Only requests that
// overlap in time need the seenSet.
type seenSet struct {
	young, old map[uint64]*page
	// Timestamps come in runs, so most fall on the same page as the one before.
	last       *page
	lastNumber uint64
}

const pageBits = 2048

type page [pageBits / 64]uint64

// add inserts ts, and reports whether it is new.
func (l *seenSet) add(ts uint64) bool {
	if number := ts / pageBits; l.last == nil || number != l.lastNumber {
		l.last = l.page(number)
		l.lastNumber = number
	}
	word := &l.last[ts%pageBits/64]
	bit := uint64(1) << (ts % 64)
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}

func (l *seenSet) page(number uint64) *page {
	if p := l.young[number]; p != nil {
		return p
	}
	p := l.old[number]
	if p == nil {
		p = new(page)
	}
	if l.young == nil {
		l.young = map[uint64]*page{}
	}
	l.young[number] = p
	return p
}

// age forgets the pages that have not been touched since the call before last.
func (l *seenSet) age() { *l = seenSet{old: l.young} }
