// Package batch gathers requests for timestamps into questions, and splits the answers. Gateways and doors
// both use it. It is a core: no sockets, files, goroutines or wall clock.
//
// Its one rule keeps P1: a question holds only requests that arrived before it was asked, and its answer
// goes to no others. Nothing is fetched ahead, and what is left over is thrown away.
package batch

import (
	"time"

	"github.com/ledgerline/meridian/internal/oracle"
)

// Window is how many questions are remembered. Callers may index their own notes by Serial % Window.
const Window = 16

// Time passes this many times faster than wariness falls, and than a distance that is no longer seen rises.
const (
	waryFades     = 32
	distanceFades = 1 << 17
)

// Policy is how eagerly a queue asks.
type Policy struct {
	// Capacity bounds the requests that wait, and is a power of two. Beyond it Add refuses.
	Capacity uint64
	// InFlight is how many questions may be open at once. A long distance earns one more for each Stride in it.
	InFlight int
	Stride   time.Duration
	// A question is asked again after four round trips, at least MinRetry, or 1/Backoff of the time already waited.
	MinRetry, MaxRetry time.Duration
	Backoff            time.Duration
	// MaxWary bounds how far frequent retries raise the patience for the next. Retries are load too: if every
	// gateway retried whenever doors were slow, they would keep them slow.
	MaxWary time.Duration
}

// Question asks for Count consecutive timestamps.
type Question struct {
	Serial uint64
	Count  uint32
	// Retries is how often the queue has asked again since its last answer.
	Retries int
}

type request[T any] struct {
	who     T
	count   uint32
	done    bool
	arrived time.Duration
	askedAt time.Duration
}

type question struct {
	Question
	// from and to are positions, and the requests in between that were not done add up to Count.
	from, to uint64
	askedAt  time.Duration
	open     bool
}

// Queue is not safe for concurrent use.
type Queue[T any] struct {
	policy Policy
	ring   []request[T]
	// head <= asked <= tail are positions: the oldest that waits, the first not yet asked for, and the next free.
	head, asked, tail uint64

	questions [Window]question
	serial    uint64
	// Questions before oldest no longer count as in flight, though their answers are still welcome.
	oldest  uint64
	retries int
	// roundTrip is smoothed. distance is the least for minutes, so it leaves out queues, which more questions would only lengthen.
	roundTrip, distance time.Duration
	// wary doubles with each request that needs a retry, and fades as time passes from answeredAt.
	wary, answeredAt time.Duration
}

// New returns an empty queue, which grows with its load.
func New[T any](policy Policy) *Queue[T] {
	return &Queue[T]{policy: policy, ring: make([]request[T], 16), oldest: 1}
}

func (q *Queue[T]) at(position uint64) *request[T] { return &q.ring[position&uint64(len(q.ring)-1)] }

// Add queues a request for at most oracle.MaxCount timestamps, and returns its position.
func (q *Queue[T]) Add(now time.Duration, count uint32, who T) (uint64, bool) {
	if size := uint64(len(q.ring)); q.tail-q.head == size {
		if size >= q.policy.Capacity {
			return 0, false
		}
		q.ring = append(q.ring, q.ring...) // Each position's new slot is one of the two copies of its old one.
	}
	*q.at(q.tail) = request[T]{who: who, count: count, arrived: now}
	q.tail++
	return q.tail - 1, true
}

// Next returns a question to send, if one is due. Call it until it returns false, after every other call and at RetryAt.
func (q *Queue[T]) Next(now time.Duration) (Question, bool) {
	if at, ok := q.RetryAt(); ok && now >= at {
		if q.retries++; q.retries == 1 {
			q.wary = min(2*max(q.wary, q.policy.MinRetry), q.policy.MaxWary)
		}
		q.Restart()
	}
	for q.asked < q.tail && q.at(q.asked).done {
		q.asked++
	}
	if q.asked == q.tail || !q.mayAsk(now) {
		return Question{}, false
	}
	q.serial++
	next := &q.questions[q.serial%Window]
	*next = question{Question: Question{Serial: q.serial, Retries: q.retries}, from: q.asked, askedAt: now, open: true}
	for ; q.asked < q.tail; q.asked++ {
		if r := q.at(q.asked); !r.done {
			if next.Count+r.count > oracle.MaxCount {
				break
			}
			next.Count += r.count
			r.askedAt = now
		}
	}
	next.to = q.asked
	return next.Question, true
}

// mayAsk spreads the questions in flight over a round trip: two that left together would be no better than one.
func (q *Queue[T]) mayAsk(now time.Duration) bool {
	for q.oldest <= q.serial && !q.Open(q.oldest) {
		q.oldest++
	}
	inFlight := int(q.serial + 1 - q.oldest)
	if inFlight == 0 {
		return true
	}
	limit := min(q.policy.InFlight+int(q.distance/q.policy.Stride), Window/2)
	return q.retries == 0 && inFlight < limit && now-q.questions[q.serial%Window].askedAt >= q.roundTrip/time.Duration(limit)
}

// Restart has everything that waits asked for again.
func (q *Queue[T]) Restart() { q.asked, q.oldest = q.head, q.serial+1 }

// RetryAt is when the oldest request will have waited too long for its question.
func (q *Queue[T]) RetryAt() (time.Duration, bool) {
	if q.head == q.asked {
		return 0, false
	}
	r, p := q.at(q.head), &q.policy
	patience := max(4*q.roundTrip, p.MinRetry, q.wary)
	if q.retries > 0 {
		patience = max(patience, (r.askedAt-r.arrived)/p.Backoff)
	}
	return r.askedAt + min(patience, p.MaxRetry), true
}

// Open says whether an answer to this question would serve anyone.
func (q *Queue[T]) Open(serial uint64) bool {
	asked := &q.questions[serial%Window]
	return asked.Serial == serial && asked.open && asked.to > q.head
}

// Answer splits the timestamps that end at last among the question's requests, each of which gets the last of
// its share. It returns how long the oldest of them waited.
func (q *Queue[T]) Answer(now time.Duration, serial uint64, last oracle.Timestamp, give func(who *T, last oracle.Timestamp)) (waited time.Duration) {
	if !q.Open(serial) {
		return 0
	}
	asked := &q.questions[serial%Window]
	if q.retries > 0 {
		defer q.Restart() // The retries may have gone to someone dead, and now we know who is alive.
	}
	asked.open, q.retries = false, 0
	q.measure(now, now-asked.askedAt)
	next := last - oracle.Timestamp(asked.Count)
	for position := max(asked.from, q.head); position < asked.to; position++ {
		if r := q.at(position); !r.done {
			next += oracle.Timestamp(r.count)
			waited = max(waited, now-r.arrived)
			give(&r.who, next)
			*r = request[T]{done: true}
		}
	}
	q.trim()
	return waited
}

func (q *Queue[T]) measure(now, took time.Duration) {
	passed := now - q.answeredAt
	if q.answeredAt == 0 {
		q.distance = took
	}
	// One stall must not look like a long link, or the next failure would be noticed late.
	q.roundTrip += (min(took, 4*q.roundTrip+q.policy.MinRetry) - q.roundTrip) / 8
	q.distance = min(took, q.distance+passed/distanceFades)
	q.wary, q.answeredAt = max(q.wary-passed/waryFades, 0), now
}

// Count is what an open question asked for.
func (q *Queue[T]) Count(serial uint64) uint32 { return q.questions[serial%Window].Count }

// Remove withdraws a request, and reports whether it was still waiting.
func (q *Queue[T]) Remove(position uint64) bool {
	if position < q.head || q.at(position).done {
		return false
	}
	*q.at(position) = request[T]{done: true}
	q.trim()
	return true
}

// Expire withdraws the requests that arrived before a moment.
func (q *Queue[T]) Expire(before time.Duration, refuse func(who *T)) {
	for q.head < q.tail && q.at(q.head).arrived < before {
		refuse(&q.at(q.head).who)
		q.Remove(q.head)
	}
}

func (q *Queue[T]) trim() {
	for q.head < q.tail && q.at(q.head).done {
		q.head++
	}
	q.asked = max(q.asked, q.head)
}
