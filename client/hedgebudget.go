package client

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// Each lookup earns one token, and a hedge costs hedgeCost.
	hedgeCost = 20
	// startTokens take a lookup past three bad addresses.
	startTokens = 3 * hedgeCost
	maxTokens   = 16 * hedgeCost
	// An answer within quickAnswer shows that the leader has no backlog.
	quickAnswer = 25 * time.Millisecond
	// A hedge without tokens waits for three times as long as the last answer took, within these
	// bounds. Each further one of that lookup waits twice as long.
	minUnpaidDelay = 100 * time.Millisecond
	maxUnpaidDelay = 2 * time.Second
)

// hedgeBudget limits the hedges of all a Router's lookups. It is safe for concurrent use.
//
// Every copy of a lookup ends at the same leader. If lookups are late because that is busy, hedges
// make them later still, and a fleet with cold caches never catches up. So while no answer comes
// quickly, only one lookup in twenty may hedge early. A quick answer shows that the fault is with
// one frontend or link, which is what hedges are for, and lifts the limit.
type hedgeBudget struct {
	mu sync.Mutex
	// spent is how many tokens are missing from startTokens. It is negative if some were saved.
	spent int
	// lastWait is how long the last answer took, which came at lastAt. quickAt is when the last
	// quick one came.
	lastWait        time.Duration
	lastAt, quickAt time.Time
}

// hedges is the state of one lookup's hedges.
type hedges struct {
	budget *hedgeBudget
	// sentAt is when the lookup's last copy left.
	sentAt time.Time
	// unpaidDelay is how long after sentAt the next may leave without tokens.
	unpaidDelay time.Duration
}

// begin counts a new lookup.
func (b *hedgeBudget) begin() *hedges {
	b.mu.Lock()
	b.spent = max(b.spent-1, startTokens-maxTokens)
	b.mu.Unlock()
	return b.beginUncounted()
}

func (b *hedgeBudget) beginUncounted() *hedges {
	b.mu.Lock()
	defer b.mu.Unlock()
	delay := min(max(3*b.lastWait, minUnpaidDelay), maxUnpaidDelay)
	if time.Since(b.lastAt) > delay {
		delay = minUnpaidDelay // That backlog has probably gone.
	}
	return &hedges{budget: b, sentAt: time.Now(), unpaidDelay: delay}
}

// forErrand charges the retry of a datagram as a hedge. It is due before the hedges of the keys
// that the datagram carries, since it costs the members less than those.
func (b *hedgeBudget) forErrand() fastlane.Retry {
	hedges := b.beginUncounted()
	return fastlane.Retry{After: framePatience / 2, IsAllowed: func() (isAllowed bool) {
		hedges.try(func() bool {
			isAllowed = true
			return true
		})
		return isAllowed
	}}
}

// learn takes the time that the winning copy of a lookup took.
func (b *hedgeBudget) learn(took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lastWait = took
	b.lastAt = time.Now()
	if took <= quickAnswer {
		b.quickAt = time.Now()
		b.spent = min(b.spent, 0)
	}
}

// try calls send if the budget allows a hedge, and charges for it if it was sent.
func (h *hedges) try(send func() (sent bool)) {
	b := h.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	cost := 0
	nextDelay := h.unpaidDelay
	switch {
	case b.quickAt.After(h.sentAt): // Another lookup has overtaken this one.
	case b.spent+hedgeCost <= startTokens:
		cost = hedgeCost
	case time.Since(h.sentAt) >= h.unpaidDelay:
		nextDelay = min(2*h.unpaidDelay, maxUnpaidDelay)
	default:
		return
	}
	if send() {
		b.spent += cost
		h.sentAt = time.Now()
		h.unpaidDelay = nextDelay
	}
}
