package batch

// This file decides when the next batch may be sent. With one batch in flight, a request waits for
// up to two round trips: one for its turn, and one for its answer. More batches in flight shorten
// the first, which matters on a long path. But a queue at a saturated frontend also makes round
// trips long, and there more batches only lengthen the queue. So a long round trip earns more
// batches in flight only where there is evidence that no queue is its cause.

import (
	"cmp"
	"time"
)

// defaultMaxInFlight lets a request wait for an eighth of a long round trip before it is sent.
const defaultMaxInFlight = 8

// Pace sets the least time from one batch to the next, as a busy frontend demands. Requests gather
// meanwhile. They still join only a batch that has not been sent, so P1 is not affected.
func (q *Queue[T]) Pace(interval time.Duration) {
	q.interval = interval
	q.unpacedAnswers = min(q.unpacedAnswers+1, enoughUnpaced)
	if interval > 0 {
		q.unpacedAnswers = 0
	}
}

// lingerMemory is how long after its last answer a queue still lingers. What a frontend said before
// that may be about a peak that is over, and so quiet a queue would gather nothing anyway.
const lingerMemory = time.Second

// Linger has each batch leave that long after its first request. For a given longest wait, no rule
// sends fewer batches. As with Pace, requests join only a batch that has not been sent.
func (q *Queue[T]) Linger(linger time.Duration) {
	q.linger = linger
	q.lastLinger = linger
}

// lingersUntil is when the first request that has not been sent has lingered for long enough. It is
// zero if that request need not linger.
func (q *Queue[T]) lingersUntil() time.Duration {
	arrived := q.at(q.unsent).arrived
	if q.linger == 0 || arrived-q.answeredAt > lingerMemory {
		return 0
	}
	return arrived + q.linger
}

// Plenty is how many requests make a batch worth sending without its linger. A few gateways make
// most of the requests, so this shortens many waits for a few more messages. At the target, 32
// would cost 6% more messages than this, and so an eighth more linger.
const Plenty = 128

// pacedUntil is when the interval and the linger allow a batch, if the one before left at last.
func (q *Queue[T]) pacedUntil(last time.Duration) time.Duration {
	if q.tail-q.unsent >= Plenty {
		return last + q.interval - q.linger
	}
	return max(last+q.interval, q.lingersUntil())
}

// IsGathering says that the latest request waits for the same moment as an earlier one did.
func (q *Queue[T]) IsGathering() bool {
	gathered := q.tail - q.unsent
	return gathered > 1 && gathered != Plenty && !q.isFull(q.unsent, q.tail)
}

// IsLingering says whether requests wait for nothing but the end of their linger or pause.
func (q *Queue[T]) IsLingering() bool {
	return q.head == q.unsent && q.unsent < q.tail && q.lingersUntil() != 0
}

// SetLeastHeld takes the least time for which the frontend has lately held a batch. That is its own
// round trip to a majority of the members, and not a queue that our batches cause. So it earns
// batches in flight even on an unsteady path, unless the frontend's interval is too long to leave
// room for them.
func (q *Queue[T]) SetLeastHeld(held time.Duration) { q.leastHeld = held }

// sendAt is when the next batch may be sent, or false if that must wait for an answer. Batches in
// flight are spread over a round trip, because two that left together would be no better than one.
func (q *Queue[T]) sendAt() (time.Duration, bool) {
	for q.oldest <= q.serial && !q.IsOpen(q.oldest) {
		q.oldest++
	}
	inFlight := int(q.serial + 1 - q.oldest)
	last := q.slot(q.serial).sentAt
	pacedUntil := q.pacedUntil(last)
	if inFlight == 0 {
		return pacedUntil, true
	}
	if q.isFull(q.unsent, q.tail) {
		return last, !q.isProbing && inFlight < len(q.batches)/2
	}
	limit := q.inFlightLimit()
	spreadUntil := last + q.roundTrip/time.Duration(limit)
	return max(pacedUntil, spreadUntil), q.retries == 0 && inFlight < limit
}

// Each steady round trip adds 1 to the steadiness, up to maxSteadiness, and each other takes off 3.
// From enoughSteadiness on, the path is taken to have no queue.
const (
	enoughSteadiness = 8
	maxSteadiness    = 16
)

// noteSteadiness takes a round trip. One within a quarter of the base round trip counts as steady.
func (q *Queue[T]) noteSteadiness(took time.Duration) {
	if q.steadiness < enoughSteadiness && (q.unpacedAnswers > 0 || !q.policy.Paced) {
		// The path may have become longer. The base follows it only while the path is unsteady, and
		// so has few batches in flight. A queue that our own batches cause therefore cannot earn
		// more.
		q.baseRoundTrip += (took - q.baseRoundTrip) / 4
	}
	q.baseRoundTrip = min(q.baseRoundTrip, took)
	if took <= q.baseRoundTrip+q.baseRoundTrip/4 {
		q.steadiness = min(q.steadiness+1, maxSteadiness)
	} else {
		q.steadiness = max(q.steadiness-3, 0)
	}
}

// enoughUnpaced is how many answers in a row must demand no interval before the minimum round trip
// is believed. If every round trip so far has met a queue, their minimum is the length of that
// queue.
const enoughUnpaced = 16

// inFlightLimit is the most that any of the rules in Policy allows.
func (q *Queue[T]) inFlightLimit() int {
	limit := q.policy.InFlight
	if !q.policy.Paced || q.unpacedAnswers == enoughUnpaced {
		limit += int(q.minRoundTrip / q.policy.Stride)
	}
	if q.policy.FineStride > 0 && q.steadiness >= enoughSteadiness {
		limit = max(limit, int(q.baseRoundTrip/q.policy.FineStride))
	}
	if q.policy.FineStride > 0 && 2*q.interval < q.leastHeld {
		limit = max(limit, int(q.leastHeld/q.policy.FineStride))
	}
	return min(limit, cmp.Or(q.policy.MaxInFlight, defaultMaxInFlight))
}

// WakeAt is when Next must be called again, if nothing else happens: at RetryAt, or when the
// requests that have gathered may be sent. It returns false if there is no such time.
func (q *Queue[T]) WakeAt() (time.Duration, bool) {
	retryAt, awaitingAnswer := q.RetryAt()
	if q.unsent == q.tail {
		return retryAt, awaitingAnswer
	}
	sendAt, ok := q.sendAt()
	if ok && (!awaitingAnswer || sendAt < retryAt) {
		return sendAt, true
	}
	return retryAt, awaitingAnswer
}
