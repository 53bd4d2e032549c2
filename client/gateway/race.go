package gateway

// This file compares frontends by racing them. A frontend's score counts its races won, less those
// lost, against the current one. There are two kinds of trial. A challenger is any standby that has
// won a race, and it must go on winning clearly. The proposed frontend is wanted for its load or
// its role, so it need only draw.

import "time"

const (
	// A challenger becomes current at a score of winsToMove. One in a lower tier needs
	// winsToMoveDown, so that an equally fast one in the current frontend's tier gets there first.
	winsToMove     = 4
	winsToMoveDown = 6
	// The proposed frontend is accepted at a score of drawsToAccept, and rejected at minus
	// lossesToReject. A draw counts as a win.
	drawsToAccept  = 3
	lossesToReject = 2
	// A difference below minTolerance is a draw on any network. It allows for another rack, and for
	// waking an idle core.
	minTolerance = 500 * time.Microsecond
	// Against a relay that paces, a spared member must be this many times as fast to draw.
	sparedCostFactor = 2

	// The races of a trial are a random time apart, so that gateways which notice the same thing
	// move one by one, and the later ones see what the earlier ones have done.
	minTrialGap = 10 * time.Millisecond
	maxTrialGap = 110 * time.Millisecond
	// Outside a trial, a standby is raced about every routineGap. While waits are longer than
	// usual, the gateway searches for a faster frontend, and races each every searchGap. One in a
	// lower tier is raced sparedFactor times less often.
	routineGap   = 1500 * time.Millisecond
	searchGap    = 150 * time.Millisecond
	sparedFactor = 4
	// If waits have risen everywhere, the search finds nothing. searchGap then doubles, up to this
	// many times.
	maxSearchBackoff = 3
	// After each failed trial the next comes twice as late, from searchGap up. This many doublings
	// exceed any routine gap.
	maxFailedTrials = 6

	// raceTimeout ends a race that neither frontend has answered.
	raceTimeout = 500 * time.Millisecond
)

// race is one batch that was sent to the current frontend and to a rival at the same moment.
type race struct {
	// rival is nil if there is no race.
	current, rival *Frontend
	serial         uint64
	at             time.Duration
	// A cost is zero until that frontend has answered.
	currentCost, rivalCost time.Duration
}

func (r *race) record(from *Frontend, serial uint64, cost time.Duration) {
	switch {
	case r.rival == nil || serial != r.serial:
		// This answer is not part of a race.
	case from == r.current:
		r.currentCost = cost
	case from == r.rival:
		r.rivalCost = cost
	}
}

// margin is how much longer than base a wait must be to count as clearly longer. It is wider
// between tiers, because members are spared for the sake of all gateways, which is a benefit that
// one gateway cannot measure.
func margin(base time.Duration, betweenTiers bool) time.Duration {
	if betweenTiers {
		return max(3*time.Millisecond, min(base/2, 5*time.Millisecond), base/4)
	}
	return max(2*time.Millisecond, base/4)
}

// startRace returns the frontend that should get this batch as well, or nil.
func (c *choice) startRace(now time.Duration, serial uint64, tokens float64) *Frontend {
	c.settleRace(now)
	if now < c.nextRaceAt || c.race.rival != nil {
		return nil
	}
	c.nextRaceAt = now + minTrialGap
	var rival *Frontend
	for _, f := range c.sessions.open {
		if c.isDueToRace(now, f, tokens) && (rival == nil || racesBefore(f, rival)) {
			rival = f
		}
	}
	if rival != nil {
		rival.racedAt = now
		c.race = race{current: c.current, rival: rival, serial: serial, at: now}
	}
	return rival
}

// racesBefore gives scarce tokens to the most promising frontend, or else to each in turn.
func racesBefore(a, b *Frontend) bool {
	if a.score != b.score {
		return a.score > b.score
	}
	return a.racedAt < b.racedAt
}

// isDueToRace goes through the reasons for a race from the most urgent to the least. Each needs
// more tokens to be left than the one before.
func (c *choice) isDueToRace(now time.Duration, f *Frontend, tokens float64) bool {
	switch {
	case f == c.current || !c.isUsable(f) || tokens < trialReserve:
		return false
	case c.isOnTrial(f):
		return now >= f.raceAt
	case tokens < searchReserve:
		return false
	case !f.raced:
		return true
	case c.isAsBusy(f):
		return now-f.racedAt >= sparedFactor*routineGap && tokens >= routineReserve
	case c.waits.haveRisen() && now-f.racedAt >= c.raceGap(f, searchGap<<f.searchBackoff):
		return true
	}
	return now >= f.raceAt && tokens >= routineReserve
}

// isAsBusy says that pacing explains the gateway's waits, and that a standby paced about as much in
// its last answer. Races would then only take capacity, and balancing evens such frontends out.
func (c *choice) isAsBusy(f *Frontend) bool {
	interval := c.current.pauses.last
	return c.waits.recent <= interval && f.pauses.last > interval/2
}

func (c *choice) isOnTrial(f *Frontend) bool { return f == c.proposed || f.score > 0 }

func (c *choice) raceGap(f *Frontend, gap time.Duration) time.Duration {
	if f.tier < c.current.tier {
		return sparedFactor * gap
	}
	return gap
}

// settleRace judges the race once both frontends have answered, or once one is so late that it has
// clearly lost.
func (c *choice) settleRace(now time.Duration) {
	r := c.race
	if r.rival == nil {
		return
	}
	elapsed := now - r.at
	if r.currentCost == 0 || r.rivalCost == 0 {
		first := max(r.currentCost, r.rivalCost)
		if first == 0 && elapsed > raceTimeout {
			c.race = race{}
		}
		if first == 0 || elapsed <= first+margin(first, true) {
			return
		}
	}
	c.race = race{}
	if r.currentCost == 0 {
		r.currentCost = elapsed
	}
	if r.rivalCost == 0 {
		r.rivalCost = elapsed
	}
	if r.rival.state == up {
		r.countPauses()
		c.handicapSparedMember(&r)
		c.judge(now, r)
	}
}

// handicapSparedMember keeps the gateways of busy relays from crowding onto the members. One hop
// beats two until a member is full, and its queue then delays the polls of every relay as well.
func (c *choice) handicapSparedMember(r *race) {
	isBusyRelay := func(f *Frontend) bool {
		return !f.member && max(f.listing.Interval, f.pauses.last) > 0
	}
	switch {
	case c.roster.sparesForRelays(r.rival) && isBusyRelay(r.current):
		r.rivalCost *= sparedCostFactor
	case c.roster.sparesForRelays(r.current) && isBusyRelay(r.rival):
		r.currentCost *= sparedCostFactor
	}
}

// judge scores a finished race, and schedules the rival's next.
func (c *choice) judge(now time.Duration, r race) {
	f := r.rival
	// lead is positive if the rival was faster.
	lead := r.currentCost - r.rivalCost
	wasChallenging := f != c.proposed && f.score > 0
	f.raced = true
	f.slow = -lead > margin(r.currentCost, false)

	if f == c.proposed {
		tolerance := margin(r.currentCost, f.tier > c.current.tier)
		if f != c.failedOverFrom {
			// Where waits are very short, a frontend that takes twice as long is already queueing.
			tolerance = min(tolerance/2, max(r.currentCost, minTolerance))
		}
		c.scoreProposed(now, -lead <= tolerance)
	} else {
		needed := margin(r.rivalCost, f.tier < c.current.tier)
		if f.score == 0 {
			// Half the margin is enough to open a trial. A trial is cheap, and the next routine
			// race may be seconds away.
			needed /= 2
		}
		// If waits are long only now and then, a race can fall in a good moment, and be far quicker
		// than the recent waits. A draw then says nothing, so it does not count against a trial.
		missedTrouble := lead.Abs() <= needed && r.currentCost+2*needed < c.waits.recent
		if !missedTrouble || f.score == 0 {
			c.scoreChallenger(now, f, lead > needed)
		}
	}

	if c.isOnTrial(f) {
		f.raceAt = now + c.randomBetween(minTrialGap, maxTrialGap)
		return
	}
	gap := c.raceGap(f, routineGap)
	if wasChallenging && f != c.current {
		// One unlucky race can end a trial, so there is another soon, with exponential backoff.
		f.failedTrials = min(f.failedTrials+1, maxFailedTrials)
		gap = min(gap, searchGap<<f.failedTrials)
	}
	f.raceAt = now + c.randomBetween(gap/2, gap+gap/2)
}

// scoreProposed takes one race of the proposed frontend's trial.
func (c *choice) scoreProposed(now time.Duration, drew bool) {
	f := c.proposed
	if drew {
		f.score++
	} else {
		f.score--
	}
	if f.score >= drawsToAccept {
		c.moveTo(f)
	} else if f.score <= -lossesToReject {
		c.reject(now)
	}
}

// scoreChallenger takes one race of any other standby.
func (c *choice) scoreChallenger(now time.Duration, f *Frontend, won bool) {
	if !won {
		f.score = max(f.score-1, 0)
		f.searchBackoff = min(f.searchBackoff+1, maxSearchBackoff)
		if !c.waits.haveRisen() {
			f.searchBackoff = 0
		}
		return
	}
	f.searchBackoff = 0
	f.score++
	needed := winsToMove
	if f.tier < c.current.tier {
		needed = winsToMoveDown
	}
	if f.score < needed {
		return
	}
	// The others were compared with a slow frontend, which says little about them now.
	for _, other := range c.sessions.open {
		other.raced = other == f || other == c.current
	}
	c.current.slow = true
	c.avoid(now, c.current)
	c.moveTo(f)
	c.madeFirstChoice = true
}

// countPauses raises a race's costs by the pauses that it has missed.
//
// A standby is heard too seldom to show its own. So whenever all frontends had been busy, the
// current one would look the worst, and gateways would end up at the members. Its pauses therefore
// count only against a rival that has been seen to do without them. Lone ones always count, since
// no race meets them: one that falls due in a pause is run after it.
func (r *race) countPauses() {
	current := r.current.pauses
	rival := r.rival.pauses
	if current.last > 0 {
		r.rival.calmerThan = nil
		if rival.last < current.last/2 {
			r.rival.calmerThan = r.current
		}
	}
	missed := current.loneMean
	if r.rival.calmerThan == r.current {
		missed = current.mean
	}
	r.currentCost = max(r.currentCost, missed/2)
	r.rivalCost = max(r.rivalCost, rival.mean/2)
}

// pauses sums up the intervals that a frontend has lately demanded.
type pauses struct {
	// mean is an EWMA of them all, and loneMean of the part that exceeded both its neighbours.
	mean, loneMean time.Duration
	// last was demanded at lastAt, and beforeLast by the answer before.
	beforeLast, last, lastAt time.Duration
}

// pauseMemory is the time constant of those EWMAs.
const pauseMemory = time.Second

// note takes an answer's interval.
func (p *pauses) note(now, interval time.Duration) {
	elapsed := now - p.lastAt
	p.mean = addPause(p.mean, p.last, elapsed)
	p.loneMean = addPause(p.loneMean, max(p.last-max(p.beforeLast, interval), 0), elapsed)
	p.beforeLast = p.last
	p.last = interval
	p.lastAt = now
}

// addPause weights a pause by the time for which it was in force. Counting answers would hide a
// long one, which leaves room for few.
func addPause(mean, pause, elapsed time.Duration) time.Duration {
	// A pause holds up one batch, so the rest of the time counts as unpaced.
	paced := min(elapsed, pause)
	mean += (pause - mean) * paced / pauseMemory
	return mean * pauseMemory / (pauseMemory + elapsed - paced)
}
