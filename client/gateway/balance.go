package gateway

// This file spreads gateways over the frontends by load. No coordinator assigns them. Each gateway
// sees the same roster, so if all of them moved to the least loaded frontend, they would overload
// it together. Instead each draws one frontend at random, and moves with a probability that is
// just high enough, over all gateways, to even the two out.

import "time"

const (
	// Gateways move away from a frontend only if it is unevenBy times as busy as another.
	unevenBy = 1.2
	// The longest interval of all sets the fleet's p99, so pressures must be closer. With 1.2,
	// three members' lingers stayed at 4.5, 6.1 and 8 ms.
	unevenPressure = 1.05
	// Below quietMessages a second, a difference between two announced loads is mostly chance.
	quietMessages = 200

	// A frontend counts as saturated once it demands this interval. Its rate of messages then says
	// nothing about its load, because it answers no more of them than one that just keeps up.
	saturated = time.Millisecond
	// usualGap is the time between two requests of a typical gateway at peak.
	usualGap = time.Second / 600
	// The interval of a member that is spared for the sake of relays counts as this much longer, so
	// it gets only the load that they cannot carry.
	sparedHandicap = 2 * time.Millisecond

	// maxTrial is how long a proposal lasts if its races do not decide its trial.
	maxTrial = 10 * time.Second
	// If the network's round trip to the current frontend is over farPath, a nearer one could
	// clearly beat it.
	farPath = 4 * time.Millisecond
)

// balance draws a frontend from the best tier, weighted by capacity, and may propose it. It does so
// always if the current frontend is in a worse tier, and otherwise only if the loads are uneven.
func (c *choice) balance(now time.Duration) {
	idle := c.madeFirstChoice && !c.hasAsked
	if c.proposed != nil || idle {
		return
	}
	c.hasAsked = c.batchesPerS+c.batches > 0
	eligible := func(f *Frontend) bool {
		reachable := f.state == up || f.state == connecting || c.sessions.mayDial(now, f)
		isWelcome := f == c.current || (reachable && now >= f.avoidUntil)
		return isWelcome && !c.roster.shield.covers(f)
	}
	drawn := c.roster.draw(c.random, eligible)
	switch {
	case drawn == nil:
		// Nothing that is listed can be used.
	case drawn == c.current:
		c.madeFirstChoice = true
	case !c.madeFirstChoice || c.shouldMoveTo(drawn):
		c.propose(now, drawn)
		c.takeFirstChoice()
	}
}

func (c *choice) shouldMoveTo(other *Frontend) bool {
	current := c.current
	r := &c.roster
	listed := current.tier > down
	interval := max(current.listing.Interval, other.listing.Interval)
	switch {
	case listed && interval >= saturated:
		return c.evensOut(r.pressure(current, other), r.pressure(other, current), unevenPressure)
	case other.tier != current.tier:
		return other.tier > current.tier
	case current.listing.Messages < quietMessages:
		return false
	}
	// If this gateway is most of the load, moving would only take the imbalance with it.
	wouldHelp := r.demand(other, 2*c.batchesPerS) < r.demand(current, 0)
	return wouldHelp && c.evensOut(r.demand(current, 0), r.demand(other, 0), unevenBy)
}

// pressure is proportional to the rate at which a saturated frontend's gateways would like to send,
// divided by the rate that it can answer. Unlike a count of messages, it can be compared between
// machines of different speeds.
func (r *roster) pressure(f, comparedWith *Frontend) float64 {
	if f.tier < comparedWith.tier {
		return float64(usualGap + f.listing.Interval + sparedHandicap)
	}
	return float64(usualGap + f.listing.Interval)
}

// evensOut decides at random whether to move. If every gateway of the busier frontend does the
// same, the share that moves makes the two loads equal.
func (c *choice) evensOut(mine, theirs, leastRatio float64) bool {
	return mine > theirs*leastRatio && c.random.Float64() < (mine-theirs)/(mine+theirs)
}

// propose starts the trial of a frontend that the gateway would like to move to.
func (c *choice) propose(now time.Duration, f *Frontend) {
	if c.proposed != nil {
		c.proposed.score = 0
	}
	c.proposed = f
	c.proposedAt = now
	f.score = 0
	f.raceAt = now
	c.sessions.connect(now, f)
}

// takeFirstChoice makes a new gateway's first move, which needs no trial. Gateways often connect
// long before their load begins, and so have no batches to race with. They must not all meet that
// load at the seed that happened to answer first.
func (c *choice) takeFirstChoice() {
	if !c.madeFirstChoice && c.proposed != nil && c.proposed.state == up {
		c.madeFirstChoice = true
		c.moveTo(c.proposed)
	}
}

// reject gives up on the proposed frontend. If the current one is in a low tier, or is only the
// first seed that answered, another is proposed at once.
func (c *choice) reject(now time.Duration) {
	f := c.proposed
	c.proposed = nil
	f.score = 0
	c.avoid(now, f)
	if f.state != up && !f.member {
		c.sessions.abandon(now, f)
	}
	if c.current != nil && (!c.madeFirstChoice || c.current.tier < ordinary) {
		c.balance(now)
	}
}

// replaceSpare swaps one spare relay for another, in search of a better one. It does so if the
// current frontend is far away, or if every standby is slow, so that a hedge has nowhere good to
// go.
func (c *choice) replaceSpare(now time.Duration) {
	var worst *Frontend
	hasFastStandby := false
	for _, f := range c.sessions.open {
		if f == c.current || f.state != up {
			continue
		}
		hasFastStandby = hasFastStandby || !f.slow
		replaceable := !f.member && f.raced && !c.isOnTrial(f) && f != c.sessions.refuge
		if replaceable && (worst == nil || (f.slow && !worst.slow)) {
			worst = f
		}
	}
	if worst != nil && (c.waits.leastPath > farPath || !hasFastStandby) {
		c.sessions.replace(now, worst)
	}
}
