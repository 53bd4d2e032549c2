package gateway

// This file decides when a late batch is sent again. A long timeout makes every lost packet cost
// that long: at 1% loss, the timeout is the p99 wait. A short one causes retries that feed an
// overload. So the delay follows a high percentile of the round trip, and a token bucket bounds the
// extra messages. The figures behind the constants are in journal/choosing-a-frontend.md.

import (
	"time"

	"github.com/ledgerline/meridian/client/batch"
)

const (
	// The first retry of a batch is called a hedge. It is sent after a delay between these bounds,
	// unless round trips themselves are longer. Timers are no more exact than 1 ms, and the upper
	// bound limits what a frozen frontend costs.
	minHedgeDelay = 2 * time.Millisecond
	maxHedgeDelay = 20 * time.Millisecond
	// While the frontend paces its gateways, it has no capacity to spare, and probably neither have
	// the others. Hedges then wait for lazyHedgeDelay, unless a batch was lost within lossMemory.
	lazyHedgeDelay = 8 * time.Millisecond
	pacedMemory    = 250 * time.Millisecond
	lossMemory     = 2 * time.Second
	// An answer that takes over shortestPause shows that the frontend paused, and not that it has a
	// queue, if one of the next answersAfterPause answers is timely again.
	shortestPause     = 12 * time.Millisecond
	answersAfterPause = 3
	// firstHedgeDelay applies until a round trip has been measured.
	firstHedgeDelay = 40 * time.Millisecond

	// Later retries are at least minRetryGap apart, so an election of 25 ms draws three from a
	// gateway, which is fewer messages than a busy gateway would have sent anyway.
	minRetryGap = 8 * time.Millisecond
	maxRetryGap = batch.MaxRetryGap
	// maxFleetRetryGap takes its place in a large fleet.
	maxFleetRetryGap = time.Second
	// Once two standbys have had their turns, the first retry after connectionAfter goes to the
	// current frontend. It is sent over TCP too, which helps if all datagrams are blocked.
	connectionAfter = batch.ElectionTime
	// A frontend that paces has no time to spare, so it needs long to catch up after a pause.
	// After one of 50 ms, requests waited for up to 150 ms (journal/spells.md), which is when the
	// first retry after pacedPatience leaves.
	pacedPatience = 120 * time.Millisecond
	// A wait beyond doubleAfter has outlasted an election, and is more likely a long queue. The
	// gaps then double, or thousands of gateways would keep that queue long with their retries.
	doubleAfter = 2 * batch.ElectionTime
	// unpaidRetryGap is the least time between retries when the token bucket is empty. Retries
	// cannot stop altogether, because a lost batch would then never be answered.
	unpaidRetryGap = 24 * time.Millisecond

	// Each first attempt earns tokensPerBatch, and each retry or race costs one token.
	tokensPerBatch = 0.08
	maxTokens      = 32
	// A race is run only if this many tokens are left. That keeps the last tokens for hedges, and
	// then for the races that matter most: a trial comes before the search for a faster frontend,
	// and that before a routine race.
	trialReserve   = 2
	searchReserve  = 4
	routineReserve = 16
)

// hedger says when to retry, and keeps the token bucket for extra messages.
type hedger struct {
	// delay follows the 98th percentile of the round trip, by stochastic approximation: it rises by
	// half after each needless hedge, and falls by 1/128 after each timely answer. It is zero at
	// first.
	delay time.Duration
	// roundTrip is an EWMA. It leaves out the pause between batches, which makes no answer late.
	roundTrip time.Duration
	// needless counts the hedges in a row that gained nothing, because the first attempt was
	// answered first after all.
	needless int
	tokens   float64
	// The current frontend counts as saturated until pacedUntil, and the path to it as lossy until
	// lossyUntil.
	pacedUntil, lossyUntil time.Duration
	// patience is the longest silence that a queue would explain, by the last answer.
	patience time.Duration
	// delayBeforePause is restored if one of the next answersToWatch is timely.
	delayBeforePause time.Duration
	answersToWatch   int
}

func newHedger() hedger { return hedger{tokens: maxTokens} }

func (h *hedger) earn() { h.tokens = min(h.tokens+tokensPerBatch, maxTokens) }

func (h *hedger) spend() { h.tokens = max(h.tokens-1, 0) }

// measure takes the round trip of a first attempt. If that was late and its hedge was needless, the
// delay rises. If the hedge helped, the delay stays as it is, unless tokens are running out. A lost
// batch is never measured, so loss does not delay the hedges that make up for it.
func (h *hedger) measure(roundTrip time.Duration, needless bool) {
	switch {
	case h.delay == 0:
		h.delay = 2 * roundTrip
	case roundTrip <= h.delay:
		h.delay -= h.delay / 128
		h.needless = 0
	case needless || h.tokens < searchReserve:
		h.delay += h.delay / 2
		h.needless++
	}
	if h.needless >= 2 {
		// The path has become longer. Rising to it by halves would empty the bucket, so the delay
		// jumps.
		h.delay = max(h.delay, roundTrip+roundTrip/4)
	}
	// On a steady path the delay would otherwise sink to the round trip, and then rise by half.
	h.delay = min(max(h.delay, minHedgeDelay, h.roundTrip+h.roundTrip/4), maxRetryGap)
}

func (h *hedger) noteRoundTrip(took time.Duration) { h.roundTrip = followCapped(h.roundTrip, took) }

// followCapped moves a fast EWMA, which is zero at first. The sample is capped. Otherwise one stall
// would look like a long path, and the next failure would be noticed late.
func followCapped(mean, sample time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (min(sample, 2*mean+8*time.Millisecond)-mean)/8
}

// notePatience takes any answer. A copy over TCP costs a frontend three times what a datagram does.
// If a queue drew copies from a whole fleet, they would keep that queue long (journal/spells.md).
func (h *hedger) notePatience(now, roundTrip, interval time.Duration) {
	h.patience = min(2*roundTrip, maxFleetRetryGap)
	if interval > 0 || now < h.pacedUntil {
		h.patience = max(h.patience, pacedPatience)
	}
}

// notePause undoes the rise in the delay that a pause of the frontend has caused. Hedges must stay
// quick at a frontend that keeps pausing, even one that paces, because only they can expose it.
// Races seldom do: a gateway sends few new batches during a pause, so most races fall between
// pauses.
func (h *hedger) notePause(roundTrip time.Duration, overtaken bool) {
	switch {
	case h.answersToWatch > 0 && roundTrip <= h.delayBeforePause && h.tokens >= searchReserve:
		h.delay = h.delayBeforePause
		h.answersToWatch = 0
	case h.answersToWatch > 0:
		h.answersToWatch--
	case overtaken && roundTrip > shortestPause:
		h.delayBeforePause = h.delay
		h.answersToWatch = answersAfterPause
	}
}

// timeout is how long to wait for an answer before the next retry, given the retries so far and
// the time since the first attempt.
func (h *hedger) timeout(now time.Duration, retries int, waited time.Duration) time.Duration {
	recent := h.roundTrip
	timeout := firstHedgeDelay
	if h.delay != 0 {
		timeout = min(max(h.delay, recent+recent/4), max(maxHedgeDelay, 2*recent))
	}
	if now < h.pacedUntil && now >= h.lossyUntil {
		timeout = max(timeout, lazyHedgeDelay, 2*recent)
	}
	if retries > 0 {
		timeout = max(timeout/2, minRetryGap, waited/3)
	}
	if waited > doubleAfter {
		timeout = max(timeout, waited)
	}
	if h.tokens < 1 {
		timeout = max(timeout, unpaidRetryGap, 2*recent)
	}
	return min(timeout, maxRetryGap)
}

// waits summarises the answers of the current frontend, whichever that was at the time.
type waits struct {
	// recent and usual are a fast and a slow EWMA of the cost of a batch, which Gateway.learn
	// defines.
	recent, usual time.Duration
	// leastPath is the shortest time that the network took since the last review, or zero.
	leastPath time.Duration
	// held is the least time for which a frontend has lately held a batch, which is its round trip
	// to a majority of the members.
	held windowedMin
}

// windowedMin is the least sample of the last one or two periods of minWindow.
type windowedMin struct {
	present, previous time.Duration
	beganAt           time.Duration
}

// minWindow outlasts an election, and the time that a frontend's pacer needs to drain a queue.
const minWindow = 2 * time.Second

func (w *windowedMin) note(now, sample time.Duration) {
	if now-w.beganAt > minWindow {
		w.previous = w.present
		w.present = sample
		w.beganAt = now
	}
	w.present = min(w.present, sample)
}

func (w *windowedMin) least() time.Duration { return min(w.present, w.previous) }

// measure takes the cost of a batch, and the part of its round trip that the network took.
func (w *waits) measure(cost, path time.Duration) {
	if w.recent == 0 {
		w.usual = cost
	}
	w.recent = followCapped(w.recent, cost)
	if w.recent > w.usual {
		w.usual += (w.recent - w.usual) / 128
	} else {
		w.usual -= (w.usual - w.recent) / 32
	}
	if w.leastPath == 0 || path < w.leastPath {
		w.leastPath = max(path, 1)
	}
}

// haveRisen says whether waits are clearly longer than they used to be.
func (w *waits) haveRisen() bool { return w.recent-w.usual > margin(w.usual, false) }
