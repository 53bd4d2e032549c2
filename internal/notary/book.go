package notary

import (
	"maps"
	"slices"
)

// Book is a notary's side: the mark that it holds for each node. It keeps a mark after it has lost
// its seat, since a branch from before that change still asks the earlier seats.
//
// Its answers leave Era to the caller.
type Book struct {
	pages map[uint64]*page
	// unsaved has the number of the last probe from each node that waits for a sync.
	unsaved map[uint64]uint64
}

// page has the last mark that was accepted from a node, and the last that is on the disk.
type page struct{ held, synced Mark }

// Receipt is a mark to be stored for a node, as Answer.Held, and the answer to send after the sync.
type Receipt struct {
	Node uint64
	Answer
}

// NewBook takes the marks that are on the notary's disk, by node.
func NewBook(stored map[uint64]Mark) *Book {
	b := &Book{pages: map[uint64]*page{}, unsaved: map[uint64]uint64{}}
	for node, mark := range stored {
		b.pages[node] = &page{mark, mark}
	}
	return b
}

// Take judges a probe. It returns false if the only answer is the one that follows the sync.
func (b *Book) Take(from uint64, probe Probe) (_ Answer, isDue bool) {
	p := b.pages[from]
	if p == nil {
		p = new(page)
		b.pages[from] = p
	}
	next, ok := probe.Accept(p.held)
	if !ok {
		return Answer{Number: probe.Number, Held: p.held}, true
	}
	isNew := next != p.held
	if isNew {
		p.held = next
		b.unsaved[from] = probe.Number
	}
	answer := Answer{Number: probe.Number, IsAccepted: true, Held: p.synced}
	return answer, probe.IsUrgent || !isNew
}

// HasUnsaved says whether a probe waits for a sync.
func (b *Book) HasUnsaved() bool { return len(b.unsaved) > 0 }

// Unsaved hands out the marks that have been accepted since the last call.
func (b *Book) Unsaved() (receipts []Receipt) {
	for _, node := range slices.Sorted(maps.Keys(b.unsaved)) {
		answer := Answer{Number: b.unsaved[node], IsAccepted: true, Held: b.pages[node].held}
		receipts = append(receipts, Receipt{node, answer})
	}
	clear(b.unsaved)
	return receipts
}

// Synced notes that a receipt's mark is on the disk.
func (b *Book) Synced(r Receipt) { b.pages[r.Node].synced = r.Held }
