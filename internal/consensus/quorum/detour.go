package quorum

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxHops is how many members may pass a check on. Two are enough whenever a majority can reach
	// each other: the first helper reaches some member of that majority, and that member reaches
	// the leader.
	MaxHops = 2

	// A detour is kept while it clearly wins at least one check in keepOneIn, judged every
	// reviewEvery. So it stays on for a link that loses a tenth of its packets, and not for 1%.
	keepOneIn   = 20
	reviewEvery = 500 * time.Millisecond
	// A new detour is first judged after trialChecks, since it may have won once by bad luck.
	trialChecks = 2 * keepOneIn

	// Late checks try a helper at most every tryEvery. During a failover all checks are late, and
	// the members need their time for the election.
	tryEvery = 2 * time.Millisecond
	// A link that has always been slow makes no check look late. So if checks take longer than
	// twice the round trip to some member plus exploreGain, a detour through that member is tried
	// every exploreEvery.
	exploreEvery = 100 * time.Millisecond
	exploreGain  = 2 * time.Millisecond
)

// detours chooses the helper: the member that makes checks on this frontend's behalf.
type detours struct {
	// helper gets a detour for every check. It is empty while polling directly is good enough.
	helper string
	// checks and wins are counted since reviewedAt.
	checks, wins int
	reviewedAt   time.Duration
	onTrial      bool

	// tries counts the helpers tried since a check was last settled, the latest at triedAt.
	tries   int
	triedAt time.Duration
}

// Helper is the member through which checks now go as well, or empty.
func (p *Poller[T]) Helper() string { return p.detours.helper }

func (d *detours) noteWin(now time.Duration, helper string) {
	if d.helper == "" {
		d.onTrial = true
		d.checks = 0
		d.wins = 0
		d.reviewedAt = now
	}
	d.helper = helper
	d.wins++
}

// noteTie takes back a win, because the direct replies came only just after it.
func (d *detours) noteTie() {
	d.wins--
	if d.wins <= 0 {
		d.helper = ""
	}
}

// review drops the helper if too few of its detours have won.
func (d *detours) review(now time.Duration) {
	trialIsOver := d.onTrial && d.checks >= trialChecks
	if d.helper == "" || (now-d.reviewedAt < reviewEvery && !trialIsOver) {
		return
	}
	d.onTrial = false
	if d.wins*keepOneIn <= d.checks {
		d.helper = ""
	}
	d.checks = 0
	d.wins = 0
	d.reviewedAt = now
}

// chooseHelper returns the member to send a check's detour to, or empty for none.
func (p *Poller[T]) chooseHelper(now time.Duration, c *Check[T], late bool) string {
	d := &p.detours
	d.review(now)
	d.checks++
	if late && now-d.triedAt >= tryEvery {
		d.triedAt = now
		d.tries++
		return p.rankedHelper(now, c.From, d.tries-1)
	}
	if d.helper == "" && now-d.triedAt >= exploreEvery {
		d.triedAt = now
		return p.nearerHelper(now, c.From)
	}
	if d.helper == c.From {
		return ""
	}
	return d.helper
}

// rankedHelper takes in turn the members that still answer, nearest first. The last known leader
// comes after the others, since it is of help only to a frontend that lacks a majority.
func (p *Poller[T]) rankedHelper(now time.Duration, except string, nth int) string {
	var room [maxLinks]*link
	helpers := room[:0]
	for _, l := range p.links {
		answers := l.roundTrip != 0 && l.silentFor(now) <= l.roundTrip+tryEvery
		if answers && l.addr != except {
			helpers = append(helpers, l)
		}
	}
	if len(helpers) == 0 {
		return ""
	}
	rank := func(l *link) time.Duration {
		if l.addr == p.granter {
			return time.Hour
		}
		return l.wait(now)
	}
	slices.SortStableFunc(helpers, func(a, b *link) int { return cmp.Compare(rank(a), rank(b)) })
	return helpers[nth%len(helpers)].addr
}

// nearerHelper finds the way round a link that has been slow for so long that no check looks late.
func (p *Poller[T]) nearerHelper(now time.Duration, except string) string {
	p.explored++
	helper := p.rankedHelper(now, except, p.explored)
	_, l := p.find(helper)
	if l == nil || 2*l.wait(now)+exploreGain > p.took {
		return ""
	}
	return helper
}
