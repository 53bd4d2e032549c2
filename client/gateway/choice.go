package gateway

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// The current frontend gets a strike each time that it is overtaken, and failoverStrikes more
	// if that causes a failover. At maxStrikes the gateway leaves it, and a late answer no longer
	// brings the gateway back. Each timely answer takes off strikeDecay, plus twice the share of
	// batches that are usually overtaken. This is a CUSUM test: it finds a frontend that is worse
	// than the network as a whole, however bad that is.
	failoverStrikes = 2
	maxStrikes      = 6
	strikeDecay     = 0.02

	// A frontend that was rejected or left is not proposed again for between one and two times
	// avoidFor.
	avoidFor = 2 * time.Second
)

// choice holds the current frontend, and the evidence for leaving it.
type choice struct {
	random   *rand.Rand
	roster   roster
	sessions sessions
	waits    waits

	// current is the frontend that gets the batches. Its session is up. It is nil if no session is.
	current *Frontend
	moves   uint64
	// substitute takes the batches during a long pause of current (substitute.go).
	substitute *Frontend

	// misses counts the batches in a row for which current was overtaken, last by overtaker.
	misses    int
	overtaker *Frontend
	strikes   float64
	// isSilent says that current has sent nothing since overtakenAt, when it was overtaken after
	// several retries.
	isSilent    bool
	overtakenAt time.Duration
	// missRate is a slow EWMA of the share of batches that were overtaken.
	missRate float64
	// failedOverFrom is set during a failover that may be undone. That frontend was current until
	// failedOverAt, and had strikesAtFailover against it.
	failedOverFrom    *Frontend
	failedOverAt      time.Duration
	strikesAtFailover float64

	race race
	// nextRaceAt is when to look again for a frontend that is due to be raced.
	nextRaceAt time.Duration

	// proposed is the frontend that balance would like to move to. It has been on trial since
	// proposedAt, not counting the reviews without a batch.
	proposed   *Frontend
	proposedAt time.Duration
	// madeFirstChoice is false while the gateway is still at whichever seed answered first.
	madeFirstChoice bool
	// balanceDue says that the next roster is to be used for balancing. It is set once in each
	// review.
	balanceDue bool
	// batches have been sent since the last review, and batchesPerS in the period before it.
	batches, batchesPerS int
	// hasAsked is set by a batch, and cleared by a balancing that finds none recent. Rosters are
	// rarer than reviews, so batchesPerS alone could be 0 at every one of them.
	hasAsked bool

	// standbys is the order of the present round of retries, and triedStandbys how far that has
	// got.
	standbys      []*Frontend
	triedStandbys int
	// probed got the last probe (shield.go), and gets the next too if hasProbeWon.
	probed      *Frontend
	hasProbeWon bool
}

// moveTo makes a frontend the current one, or none if f is nil.
func (c *choice) moveTo(f *Frontend) {
	c.current = f
	c.misses = 0
	c.strikes = 0
	c.isSilent = false
	c.overtaker = nil
	c.failedOverFrom = nil
	c.race = race{}
	if f == nil {
		return
	}
	c.moves++
	f.slow = false
	// Races against the last frontend say nothing about this one.
	for _, other := range c.sessions.open {
		other.racedAt = 0
		other.searchBackoff = 0
		other.score = 0
		other.failedTrials = 0
	}
	if f == c.proposed {
		c.proposed = nil
	}
}

// answeredInTime notes that the current frontend answered before any standby did.
func (c *choice) answeredInTime() {
	c.misses = 0
	c.overtaker = nil
	c.strikes = max(c.strikes-strikeDecay-2*c.missRate, 0)
	c.missRate -= c.missRate / 1024
}

// overtakenBy notes that a standby answered a retry before the current frontend answered at all.
func (c *choice) overtakenBy(now time.Duration, standby *Frontend) {
	c.misses++
	c.overtaker = standby
	c.strikes++
	c.missRate += (1 - c.missRate) / 1024
	silent := c.misses >= 2
	if silent {
		c.strikes += failoverStrikes
	}
	left := c.current
	strikes := c.strikes
	switch {
	case strikes >= maxStrikes && (silent || !standby.slow):
		c.moveTo(standby)
		left.slow = true
		c.avoid(now, left)
	case silent:
		c.moveTo(standby)
		left.slow = true
		c.failedOverFrom = left
		c.failedOverAt = now
		c.strikesAtFailover = strikes
		// If both batches were lost, no late answer will come to bring the gateway back. So the old
		// frontend is also given a trial.
		c.propose(now, left)
		left.raceAt = now + c.randomBetween(100*time.Millisecond, 300*time.Millisecond)
	}
}

// failBack undoes a failover, when a late answer shows that the old frontend had only paused. It
// gets its gateways back at once, because the others may not be able to carry them for long.
func (c *choice) failBack() {
	strikes := c.strikesAtFailover
	standby := c.current
	c.moveTo(c.failedOverFrom)
	c.strikes = strikes
	// In case it was more than a pause, the standby is put on trial.
	standby.score = 1
	standby.raceAt = 0
}

// noteWaking is failBack for a long pause. The old frontend then has a backlog, and must not get
// all its gateways back at once. So it gets a new trial, having lost the first in its sleep.
func (c *choice) noteWaking(now time.Duration) {
	woken := c.failedOverFrom
	c.failedOverFrom = nil
	c.propose(now, woken)
	woken.raceAt = now + c.randomBetween(minTrialGap, maxTrialGap)
}

// sessionEnded forgets any role that a frontend had, and moves to a standby if it was the current
// one.
func (c *choice) sessionEnded(now time.Duration, f *Frontend) {
	if f == c.failedOverFrom {
		c.failedOverFrom = nil
	}
	if f == c.current {
		c.current = nil
		next := c.standby(1)
		if i := slices.IndexFunc(c.sessions.open, isUp); next == nil && i >= 0 {
			next = c.sessions.open[i] // It is shielded, and gets only probes.
		}
		c.moveTo(next)
	}
	if f == c.proposed {
		c.reject(now)
	}
}

func (c *choice) avoid(now time.Duration, f *Frontend) {
	f.avoidUntil = now + c.randomBetween(avoidFor, 2*avoidFor)
}

func (c *choice) randomBetween(least, most time.Duration) time.Duration {
	return least + time.Duration(c.random.Int64N(int64(most-least)))
}

// standby returns the frontend for a given retry, counted from 1. It returns nil if no session is
// up.
func (c *choice) standby(retry int) *Frontend {
	if retry == 1 {
		c.orderStandbys()
	}
	// Sessions come and go during a round of retries, and none that is up may miss its turn. A new
	// one goes next, as the best hope that is left.
	for _, f := range c.sessions.open {
		if c.isUsable(f) && !slices.Contains(c.standbys, f) {
			c.standbys = slices.Insert(c.standbys, c.triedStandbys, f)
		}
	}
	if !slices.ContainsFunc(c.standbys[c.triedStandbys:], c.isUsable) {
		c.orderStandbys()
	}
	for c.triedStandbys < len(c.standbys) {
		f := c.standbys[c.triedStandbys]
		c.triedStandbys++
		if c.isUsable(f) {
			return f
		}
	}
	return nil
}

// orderStandbys starts a round of retries, in which each of the first tries a different remedy. The
// best other frontend comes first, which cures a lost packet or one sick frontend. A member comes
// second at the latest, which cures the loss of all relays. If possible that is one outside the
// gateway's zone, which cures the loss of all that zone's servers. While the members are shielded,
// a relay in another zone takes that place. The current frontend comes last.
func (c *choice) orderStandbys() {
	order := c.standbys[:0]
	for _, f := range c.sessions.open {
		if c.isUsable(f) && f != c.current {
			order = append(order, f)
		}
	}
	slices.SortStableFunc(order, c.compareStandbys)
	i := slices.IndexFunc(order, func(f *Frontend) bool { return f.member && !f.atHome })
	if i < 0 {
		i = slices.IndexFunc(order, isMember)
	}
	if i < 0 {
		i = slices.Index(order, c.sessions.refuge)
	}
	if i > 1 {
		member := order[i]
		copy(order[2:], order[1:i])
		order[1] = member
	}
	if c.current != nil {
		order = append(order, c.current)
	}
	c.standbys = order
	c.triedStandbys = 0
}

// compareStandbys puts the better first. Even a slow relay comes before a spared member, since one
// hiccup makes the whole fleet hedge, and that would hold up every relay's polls.
func (c *choice) compareStandbys(a, b *Frontend) int {
	return cmp.Or(
		trueFirst(a == c.overtaker, b == c.overtaker),
		trueFirst(!c.roster.sparesForRelays(a), !c.roster.sparesForRelays(b)),
		trueFirst(!a.slow, !b.slow),
		cmp.Compare(b.tier, a.tier),
	)
}

// trueFirst compares two conditions, so that the one which holds sorts first.
func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// review runs every ReviewEvery.
func (c *choice) review(now time.Duration) {
	c.batchesPerS = c.batches
	c.batches = 0
	c.balanceDue = true
	if c.awaitsRaces() && c.batchesPerS == 0 {
		c.proposedAt += ReviewEvery
	}
	if c.proposed != nil && now-c.proposedAt > maxTrial {
		c.reject(now)
	}
	c.sessions.earnDial()
	c.replaceSpare(now)
	c.waits.leastPath = 0
	c.maintainSessions(now)
	c.sessions.check(now, c.current)
}

// awaitsRaces says whether a trial lacks nothing but batches.
func (c *choice) awaitsRaces() bool { return c.proposed != nil && c.isUsable(c.proposed) }

func (c *choice) maintainSessions(now time.Duration) {
	c.sessions.maintain(now, c.current, c.proposed, c.overtaker)
	if c.failedOverFrom != nil && c.failedOverFrom.state != up {
		c.failedOverFrom = nil
	}
}
