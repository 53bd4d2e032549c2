package load

// ledger remembers recent timestamps, a bit for each, to catch one that is given twice.
//
// It may forget: a repeat of a timestamp received before the request was sent is caught by the check of
// order, so only requests that overlap in time need the ledger.
type ledger struct {
	young, old map[uint64]*page
	// Timestamps come in runs, so most fall on the same page as the one before.
	last       *page
	lastNumber uint64
}

const pageBits = 2048

type page [pageBits / 64]uint64

// add enters ts, and reports whether it is new.
func (l *ledger) add(ts uint64) bool {
	if number := ts / pageBits; l.last == nil || number != l.lastNumber {
		l.last, l.lastNumber = l.page(number), number
	}
	word, bit := &l.last[ts%pageBits/64], uint64(1)<<(ts%64)
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}

func (l *ledger) page(number uint64) *page {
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
func (l *ledger) age() { *l = ledger{old: l.young} }
