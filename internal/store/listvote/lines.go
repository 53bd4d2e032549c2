package listvote

import (
	"encoding/binary"
	"iter"
)

// Step says what a line asks or answers. The numbers are sent, so only add to the end.
type Step uint64

const (
	// Canvass asks whether the receiver would vote in a term, and Willing says that it would.
	// Neither changes anything.
	Canvass Step = iota + 1
	Willing
	// Request asks for a vote in a term, and Vote gives it.
	Request
	Vote
	// Leading says that the sender has won a term, and Following that its sender has entered it.
	Leading
	Following
	// HandOver is from the leader of a term, and has the receiver stand in the next.
	HandOver
)

// Line is one message about one range.
type Line struct {
	Step  Step
	Range uint64
	// From is the sender's replica ID, and Last is where its log ends.
	From, Last uint64
	Term       uint64
}

// MaxLineBytes is the most that an encoded line takes.
const MaxLineBytes = 5 * binary.MaxVarintLen64

func (l *Line) numbers() [5]*uint64 {
	return [...]*uint64{(*uint64)(&l.Step), &l.Range, &l.From, &l.Last, &l.Term}
}

// Append encodes the line at the end of a list.
func (l Line) Append(list []byte) []byte {
	for _, number := range l.numbers() {
		list = binary.AppendUvarint(list, *number)
	}
	return list
}

// Lines reads a list, as far as it is well formed.
func Lines(list []byte) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		for rest := list; len(rest) > 0; {
			var l Line
			for _, number := range l.numbers() {
				var size int
				*number, size = binary.Uvarint(rest)
				if size <= 0 {
					return
				}
				rest = rest[size:]
			}
			if !yield(l) {
				return
			}
		}
	}
}
