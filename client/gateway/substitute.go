package gateway

// A pause protects the frontend that demands it, and no other. But a gateway that obeyed a long one
// by sending nothing could be held up at will by a relay with a stolen certificate. So during
// a long pause, batches go to a substitute: a standby that is not known to be half as busy. The
// gateway does not move. If every frontend is busy, each standby gets one batch, demands a pause of
// its own, and is left alone for demandMemory. journal/bugs/pausing-relay.md has the figures.

import "time"

const (
	// A shorter pause than longPause costs no more than a withheld answer does.
	longPause    = maxHedgeDelay
	demandMemory = 2 * time.Second
)

// demand is the pause that a frontend last asked for, after the batch that was sent at since.
type demand struct{ since, pause time.Duration }

func (d demand) endsAt() time.Duration { return d.since + d.pause }

// recalledAt is the pause, or zero once it is too old to say anything.
func (d demand) recalledAt(now time.Duration) time.Duration {
	if now-d.since > demandMemory {
		return 0
	}
	return d.pause
}

// noteLateSubstitute counts silence as a long pause. A member that has just come back demands none,
// since it answers nobody, and would otherwise stay everybody's substitute. But lateness says
// nothing of one frontend while the current one has a queue too.
func (c *choice) noteLateSubstitute(now time.Duration, f *Frontend) {
	if c.current != nil && c.waits.recent <= c.current.pauses.last {
		f.demand = demand{now, max(f.demand.recalledAt(now), longPause)}
	}
}

// obey takes the pause that a frontend demands after the batch that was sent at askedAt. It returns
// the least time from that batch to the next, or false if that frontend does not set the pace.
func (c *choice) obey(by *Frontend, askedAt, pause time.Duration) (time.Duration, bool) {
	by.demand = demand{askedAt, pause}
	if c.current == nil || (by != c.current && by != c.substitute) {
		return 0, false
	}
	c.substitute = c.chooseSubstitute(askedAt)
	rest := max(c.current.demand.endsAt()-askedAt, 0)
	if c.substitute == nil {
		return rest, true
	}
	return min(rest, c.substitute.demand.recalledAt(askedAt)), true
}

func (c *choice) chooseSubstitute(now time.Duration) (best *Frontend) {
	pause := c.current.demand.pause
	if pause < longPause {
		return nil
	}
	for _, f := range c.sessions.open {
		isCalm := f != c.current && c.isUsable(f) && f.demand.recalledAt(now) < pause/2
		if isCalm && (best == nil || c.compareStandbys(f, best) < 0) {
			best = f
		}
	}
	return best
}

// substituteAt returns the frontend that takes the current one's batches, or nil if none does.
func (c *choice) substituteAt(now time.Duration) *Frontend {
	if c.substitute != nil && c.isUsable(c.substitute) && now < c.current.demand.endsAt() {
		return c.substitute
	}
	return nil
}
