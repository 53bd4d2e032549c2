package routefeed

import (
	"errors"
	"slices"
)

const (
	// An Archive keeps up to maxEditions, so far as the blocks which only the older ones hold take
	// at most maxHistoryBytes. At 100 changes a second, either is about half a minute.
	maxEditions     = 150
	maxHistoryBytes = 64 << 20
)

var errGone = errors.New("this server does not have that edition, or not that block")

// Edition is a whole table, with the leader's word for it.
type Edition struct {
	Head Head
	// Signed is the head as a signed statement.
	Signed []byte
	Table  *Table
}

// Archive has a server's latest editions, and answers requests from them. It is never modified, so
// any number of goroutines may use it. The zero Archive is empty.
type Archive struct {
	head Head
	// These begin the answers to the two kinds of poll.
	plainHead, signedHead []byte
	// history ends with the latest edition.
	history []archived
}

type archived struct {
	table *Table
	// step leads here from the edition before. It is nil if it is too large.
	step []byte
	// historyBytes is the memory that is freed by forgetting the edition before.
	historyBytes int
	// changes has the records that the editions up to this one have changed.
	changes changeLog
}

// Latest returns the latest edition's table, or an empty one.
func (a *Archive) Latest() *Table {
	if len(a.history) == 0 {
		return new(Table)
	}
	return a.history[len(a.history)-1].table
}

// With returns an archive whose latest edition is e.
func (a *Archive) With(e Edition) *Archive {
	next := &Archive{
		head:       e.Head,
		plainHead:  appendBytes([]byte{answered}, e.Head.Encode()),
		signedHead: appendBytes([]byte{answered}, e.Signed),
		history:    a.history,
	}
	if e.Head.Contents == a.head.Contents {
		return next
	}
	latest := archived{table: e.Table}
	if len(a.history) > 0 {
		latest.step = makeStep(a.Latest(), e.Table)
		latest.changes = a.history[len(a.history)-1].changes.with(a.Latest(), e.Table, e.Head.Date)
		latest.historyBytes = len(latest.step)
		for _, b := range a.Latest().changedSince(e.Table) {
			latest.historyBytes += b.memoryBytes
		}
	}
	oldest := len(a.history)
	historyBytes := latest.historyBytes
	for oldest > max(len(a.history)+1-maxEditions, 0) && historyBytes <= maxHistoryBytes {
		oldest--
		historyBytes += a.history[oldest].historyBytes
	}
	next.history = slices.Concat(a.history[oldest:], []archived{latest})
	return next
}

// Answer returns nil for a poll that must wait for a later edition.
func (a *Archive) Answer(q *Request) Answer {
	if !q.IsPoll() {
		return a.answerFetch(q)
	}
	isNews := a.head.Contents != q.Contents || a.head.Date > q.QuietUntil
	if a.head.Date <= q.After || !isNews {
		return nil
	}
	head := a.plainHead
	if q.WantsSignature {
		head = a.signedHead
	}
	return append(Answer{head}, a.stepsFrom(q.Contents)...)
}

// indexOf returns the last place of an edition in the history, or -1.
func (a *Archive) indexOf(contents Contents) int {
	for i, e := range slices.Backward(a.history) {
		if e.table.contents == contents {
			return i
		}
	}
	return -1
}

// stepsFrom returns all the steps from an edition to the latest, or none.
func (a *Archive) stepsFrom(contents Contents) (steps Answer) {
	i := a.indexOf(contents)
	if i < 0 {
		return nil
	}
	size := 0
	for _, e := range a.history[i+1:] {
		size += len(e.step)
		if e.step == nil || size > maxStepsBytes {
			return nil
		}
		steps = append(steps, e.step)
	}
	return steps
}

func (a *Archive) answerFetch(q *Request) Answer {
	i := a.indexOf(q.Contents)
	if i < 0 {
		return Decline(errGone)
	}
	if q.WantsChanges {
		return a.history[i].changes.answer(q.Since, q.From)
	}
	table := a.history[i].table
	answer := Answer{{answered}}
	size := 0
	for _, at := range q.Positions {
		ref, isKnown := table.referenceAt(at)
		if !isKnown {
			return Decline(errGone)
		}
		encoded := table.find(ref).encoded
		answer = append(answer, appendNumber(nil, len(encoded)), encoded)
		size += len(encoded)
		if size >= fetchBytes {
			break
		}
	}
	return answer
}
