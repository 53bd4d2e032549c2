// Package followlist keeps both ends of one node's list of the ranges in which it follows a peer.
// The list is sent every second. It has thousands of ranges, of which few change.
//
// So a message has either the whole list, or the digest of the last one and the changes since. A
// link may lose or reorder messages, which is why changes name the list that they apply to. A
// receiver that holds another says so, and is then sent the whole list again.
//
// A list is pairs of a range's ID and its term. In changes, the term 0 takes a range out.
package followlist

import (
	"encoding/binary"
	"iter"
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/meridian/internal/store/wire"
)

// maxPairs fit into one message.
const maxPairs = wire.MaxBodyBytes / (2 * binary.MaxVarintLen64)

// Update is what one message says.
type Update struct {
	// Base is 0 if Pairs is the whole list. Otherwise it is the digest of the list that Pairs
	// changes.
	Base  uint64
	Pairs []byte
}

// digest is that of the list after the update. It is never 0.
func (u Update) digest() uint64 {
	switch {
	case u.Base == 0:
		return xxhash.Sum64(u.Pairs) | 1
	case len(u.Pairs) == 0:
		return u.Base
	}
	return xxhash.Sum64(append(binary.BigEndian.AppendUint64(nil, u.Base), u.Pairs...)) | 1
}

// Pairs reads range IDs with their terms, as far as they are well formed.
func Pairs(list []byte) iter.Seq2[uint64, uint64] {
	return func(yield func(id, term uint64) bool) {
		for rest := list; len(rest) > 0; {
			var id, term uint64
			var err error
			rest, err = wire.ReadNumbers(rest, &id, &term)
			if err != nil || !yield(id, term) {
				return
			}
		}
	}
}

// encode stops once a message is full. A map is visited in random order, so a range that does not
// fit is in a later list.
func encode(terms map[uint64]uint64) (list []byte, isWhole bool) {
	for id, term := range terms {
		if len(list) > wire.MaxBodyBytes-2*binary.MaxVarintLen64 {
			return list, false
		}
		list = wire.AppendNumbers(list, &id, &term)
	}
	return list, true
}

// Sent is the follower's end. Its zero value is an empty list.
type Sent struct {
	// terms is the list, and changes is how it differs from the one that was last sent.
	terms, changes map[uint64]uint64
	// whole is nil, or the encoding of terms.
	whole []byte
	// digest is that of the last list that was sent, or 0 if that was cut short.
	digest uint64
	// PeerHolds is the digest that the peer last said it has, or 0.
	PeerHolds uint64
}

// Set lists a range, or with the term 0 takes it out.
func (s *Sent) Set(id, term uint64) {
	if s.terms[id] == term {
		return
	}
	if s.terms == nil {
		s.terms = map[uint64]uint64{}
	}
	if s.changes == nil {
		s.changes = map[uint64]uint64{}
	}
	s.terms[id] = term
	s.changes[id] = term
	s.whole = nil
	if term == 0 {
		delete(s.terms, id)
	}
}

// Len is the number of ranges in the list.
func (s *Sent) Len() int { return len(s.terms) }

// All yields the list.
func (s *Sent) All() iter.Seq2[uint64, uint64] { return maps.All(s.terms) }

// IsHeld says that the peer is known to have the present list.
func (s *Sent) IsHeld() bool { return s.digest != 0 && s.PeerHolds == s.digest && s.changes == nil }

// Next returns the update to send now. Only a peer of format level 3 reads changes. Its word on
// what it holds is up to a second old, so changes build on the last list that was sent.
func (s *Sent) Next(readsChanges bool) (u Update) {
	mayBuildOn := readsChanges && s.digest != 0 && s.PeerHolds != 0 && len(s.changes) <= maxPairs
	isWhole := true
	switch {
	case s.IsHeld() || mayBuildOn:
		u.Base = s.digest
		u.Pairs, _ = encode(s.changes)
	case s.whole != nil:
		u.Pairs = s.whole
	default:
		u.Pairs, isWhole = encode(s.terms)
		s.whole = u.Pairs
	}
	s.changes = nil
	s.digest = u.digest()
	if !isWhole {
		s.whole = nil
		s.digest = 0
	}
	return u
}

// Heard is the leader's end. Its zero value holds no list.
type Heard struct {
	terms map[uint64]uint64
	// Digest is 0 unless the peer's whole list is held.
	Digest uint64
}

// Term is the one in which a range is listed, or 0.
func (h *Heard) Term(id uint64) uint64 { return h.terms[id] }

// All yields the list.
func (h *Heard) All() iter.Seq2[uint64, uint64] { return maps.All(h.terms) }

// Take applies an update, and returns false if that builds on a list which is not held. It calls
// changed for each range whose term is new, which is 0 for one that has left the list. If that
// returns false, the range is not kept, so that a false list costs no memory.
func (h *Heard) Take(u Update, changed func(id, term uint64) (keep bool)) (isApplied bool) {
	if u.Base != 0 && u.Base != h.Digest {
		h.Digest = 0
		return false
	}
	digest := u.digest()
	if digest == h.Digest {
		return true
	}
	h.Digest = digest
	before := h.terms
	if u.Base == 0 {
		h.terms = make(map[uint64]uint64, len(before))
	}
	for id, term := range Pairs(u.Pairs) {
		isKept := (term != 0 && before[id] == term) || changed(id, term)
		delete(before, id)
		if isKept && term != 0 {
			h.terms[id] = term
		} else if !isKept {
			h.Digest = 0
		}
	}
	if u.Base == 0 {
		for id := range before {
			changed(id, 0)
		}
	}
	return true
}
