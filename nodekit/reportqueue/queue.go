// Package reportqueue decides which ranges a storage node reports next, and when.
//
// After the loss of a zone every range has something to report, and the coordinator's leader needs
// many seconds for millions of reports. Only a third of them change a route. If a node sent them
// all at once, those would wait on the stream behind the others, and so would the node's answers
// to the leader's questions, without which no route can change.
//
// So the backlog stays here, where it can be reordered, and where a range that changes many times
// is listed once. Each [Urgency] has at most one pack on its way, and the leader's receipt for
// that lets the next one go. A leader that sends no receipts is sent everything without waiting.
//
// Within an urgency, ranges keep their order. A node that queues them in the order of their keys
// moves through the keys together with the other nodes, so the leader's inserts hit its caches.
//
// journal/report-floods.md has the measurements.
package reportqueue

import "iter"

// Urgency says how soon a report is needed.
type Urgency int

// The urgencies go from the highest to the lowest.
const (
	// Awaited reports hold up a lookup or a move.
	Awaited Urgency = iota
	// Changed ranges have news of their own, such as a new leader.
	Changed
	// Bulk reports have a cause that is common to thousands of ranges.
	Bulk
	urgencies
)

// Queue holds ranges and not reports, so each is described as it is when its turn comes.
type Queue[R comparable] struct {
	// A range is in at most one of the sets of due. Those in postponed wait for Retry.
	due       [urgencies]map[R]bool
	postponed map[R]Urgency
	// order lists each set of due, the oldest first. It may also have ranges that have left it.
	order [urgencies][]R

	// These are serial numbers of packs: the last that was sent, the last with a report of each
	// urgency, and the last for which no receipt is awaited any more.
	sent      uint64
	lastWith  [urgencies]uint64
	receipted uint64
	// getsReceipts says that the present stream has brought one.
	getsReceipts bool
}

// New returns an empty queue.
func New[R comparable]() *Queue[R] {
	return &Queue[R]{due: [urgencies]map[R]bool{{}, {}, {}}, postponed: map[R]Urgency{}}
}

// Add makes a range due. If it is due or postponed already, it keeps the higher urgency.
func (q *Queue[R]) Add(r R, urgency Urgency) {
	if earlier, ok := q.postponed[r]; ok {
		urgency = min(urgency, earlier)
		delete(q.postponed, r)
	}
	for earlier := range urgencies {
		if earlier > urgency {
			delete(q.due[earlier], r)
		} else if q.due[earlier][r] {
			return
		}
	}
	q.due[urgency][r] = true
	q.order[urgency] = append(q.order[urgency], r)
}

// Postpone keeps a range until the next Retry, Resume or Add.
func (q *Queue[R]) Postpone(r R, urgency Urgency) {
	if earlier, ok := q.postponed[r]; ok {
		urgency = min(urgency, earlier)
	}
	q.postponed[r] = urgency
}

// Resume makes a range due, if it was postponed.
func (q *Queue[R]) Resume(r R) {
	if urgency, ok := q.postponed[r]; ok {
		q.Add(r, urgency)
	}
}

// Retry makes the postponed ranges due.
func (q *Queue[R]) Retry() {
	for r, urgency := range q.postponed {
		q.Add(r, urgency)
	}
}

// DropBulk is for when a digest of all ranges takes the place of their bulk reports.
func (q *Queue[R]) DropBulk() {
	clear(q.due[Bulk])
	q.order[Bulk] = nil
}

// IsReady says that Take would yield a range.
func (q *Queue[R]) IsReady() bool {
	for urgency := range urgencies {
		if len(q.due[urgency]) > 0 {
			return !q.AwaitsReceipt(q.lastWith[urgency])
		}
	}
	return false
}

// Take removes and yields the ranges that may go in the next pack, the most urgent first. The
// caller passes those that it reports to Include, and then calls Seal.
func (q *Queue[R]) Take() iter.Seq2[R, Urgency] {
	return func(yield func(R, Urgency) bool) {
		for urgency := range urgencies {
			if len(q.due[urgency]) > 0 && q.AwaitsReceipt(q.lastWith[urgency]) {
				return
			}
			for len(q.order[urgency]) > 0 {
				r := q.order[urgency][0]
				q.order[urgency] = q.order[urgency][1:]
				isDue := q.due[urgency][r]
				delete(q.due[urgency], r)
				if isDue && !yield(r, urgency) {
					return
				}
			}
			q.order[urgency] = nil
		}
	}
}

// Include notes that the next pack has a report of some urgency, and returns its serial number.
func (q *Queue[R]) Include(urgency Urgency) uint64 {
	q.lastWith[urgency] = q.sent + 1
	return q.sent + 1
}

// Seal returns the serial number with which the next pack must be sent.
func (q *Queue[R]) Seal() uint64 {
	q.sent++
	return q.sent
}

// AwaitsReceipt says that the leader sends receipts, and has yet to deal with a pack.
func (q *Queue[R]) AwaitsReceipt(serial uint64) bool {
	return q.getsReceipts && serial > q.receipted
}

// NoteReceipt ignores a receipt that is not for an open pack of the present stream.
func (q *Queue[R]) NoteReceipt(serial uint64) {
	if serial > q.receipted && serial <= q.sent {
		q.receipted = serial
		q.getsReceipts = true
	}
}

// BeginStream returns the serial number after which packs may have been lost with the last stream.
func (q *Queue[R]) BeginStream() (receipted uint64) {
	receipted = q.receipted
	q.receipted = q.sent
	q.getsReceipts = false
	return receipted
}
