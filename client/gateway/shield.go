package gateway

// A member's link carries its Raft messages and every relay's polls, and the queue for that link is
// ahead of its sockets, where it can favour nobody. In a stall, all gateways have the same reason
// to try the members at the same moment. A large fleet would fill the links, so that the members
// could not hear each other, and the stall would never end.
//
// So each member says how large the fleet is. Where relays suffice, a gateway of a large fleet
// keeps its sessions with the members, but sends no batch there. The exception is a probe: one
// retry of a batch that is very late when the gateway's turn comes. All gateways together have a
// fixed number of turns a second. If several probes in a row are answered first, and no relay has
// answered promptly in between, then the members work and the relays do not. The gateway then uses
// the members, at a fixed rate too, until a relay answers promptly again.
//
// This rests on no relay's word, so a relay can neither raise the shield nor lower it.
// journal/shield.md has the measurements.

import (
	"slices"
	"time"
)

const (
	// LargeFleet is the least number of gateways that take turns. A smaller fleet fills a member's
	// link for under 10 ms, even if all of it sends at once.
	LargeFleet = 500
	// turnPerGateway gives a fleet 5,000 turns a second. The slowest members that we have measured
	// were full at 60,000 messages a second each.
	turnPerGateway = 200 * time.Microsecond
	// maxFleet bounds the waits that a thief can cause by opening many sessions.
	maxFleet = 20_000
	// fleetMemory outlasts an outage, and the return of the fleet's sessions after it.
	fleetMemory = 5 * time.Minute

	// A relay's answer is prompt if it takes at most promptAnswer longer than a member's. A probe
	// gives the relays that head start.
	promptAnswer = 100 * time.Millisecond
	// The first answer after any stall may come from a member, so one won probe proves nothing.
	probesToFallBack = 3
	maxSkippedTurns  = 3
	// A fleet that has fallen back sends this many batches in each turn, or 50,000 a second. The
	// members' own pacing would keep their links full, and so keep the relays from returning.
	batchesPerTurn = 10
	// relayMemory outlasts the moments in which a member has lost its sessions with the relays.
	relayMemory = time.Minute

	// A fleet sends each member about 700 Check frames a second. The longest gap stays below the
	// 15 s after which TCP would send keep-alives instead.
	checkGapPerGateway = 1400 * time.Microsecond
	maxMemberCheckGap  = 13500 * time.Millisecond
)

// Fleet is how many gateways a cluster has, or zero if that is not known.
type Fleet int

// IsLarge says whether its gateways take turns.
func (n Fleet) IsLarge() bool { return n >= LargeFleet }

// TurnGap is the time between two turns of one gateway. It is zero unless the fleet is large.
func (n Fleet) TurnGap() time.Duration {
	if !n.IsLarge() {
		return 0
	}
	return time.Duration(n) * turnPerGateway
}

// CheckGap is the least time between a gateway's Check frames to a member that it does not use.
func (n Fleet) CheckGap() time.Duration {
	return min(max(time.Duration(n)*checkGapPerGateway, standbyCheckGap), maxMemberCheckGap)
}

// FleetPeak is the largest count of the last minutes. A member that has been away counts few
// sessions, just when the whole fleet is about to return to it.
type FleetPeak struct {
	size Fleet
	at   time.Duration
}

// Note takes a count, and returns the peak.
func (p *FleetPeak) Note(now time.Duration, count uint64) Fleet {
	size := Fleet(min(count, maxFleet))
	if size >= p.size || now-p.at > fleetMemory {
		*p = FleetPeak{size, now}
	}
	return p.size
}

// shield says whether the members may be sent batches.
type shield struct {
	fleet FleetPeak
	// hasRelays says that a member has lately listed enough of them, last at relaysListedAt.
	hasRelays      bool
	relaysListedAt time.Duration
	// phase is the gateway's place in each round of turns, from 0 to 1.
	phase    float64
	probedAt time.Duration
	// wonProbes counts those that were answered first, since a relay last answered promptly.
	wonProbes int
	// wonAt is the time of the last. All that were held through one outage count as one.
	wonAt time.Duration
	// memberRoundTrip is that of the last answer from a member.
	memberRoundTrip time.Duration
	// givenUpWait is when a wait began that callers have given up, and no answer has ended yet.
	// It is nil if there is none.
	givenUpWait *time.Duration
}

// waitingSince is when the gateway's present wait began. Requests that were withdrawn count too, or
// callers with short deadlines would never wait long enough for a probe.
func (g *Gateway[T]) waitingSince() time.Duration {
	if since := g.choice.roster.shield.givenUpWait; since != nil {
		return *since
	}
	return g.queue.WaitingSince()
}

func (s *shield) isArmed() bool { return s.hasRelays && s.fleet.size.IsLarge() }

func (s *shield) isUp() bool { return s.isArmed() && s.wonProbes < probesToFallBack }

// fallbackGap is the least time between two batches. It is zero unless the shield has been lowered.
func (s *shield) fallbackGap() time.Duration {
	if !s.isArmed() || s.isUp() {
		return 0
	}
	return s.fleet.size.TurnGap() / batchesPerTurn
}

// covers says whether a frontend may be sent only probes.
func (s *shield) covers(f *Frontend) bool { return f.fleet > 0 && s.isUp() }

// probeDueAt is the first turn since the oldest request became very late. The age of the last batch
// would not do, since a relay can keep that low by answering old ones. Turns cannot be saved, or
// the whole fleet would spend them at the start of a stall. The shield must be up.
func (s *shield) probeDueAt(waitingSince time.Duration) time.Duration {
	gap := s.fleet.size.TurnGap()
	// Once each member has had a probe in vain, it is an outage, and ever more turns are left out.
	backoff := min(max(s.probedAt-waitingSince-2*gap, 0), maxSkippedTurns*gap)
	since := max(waitingSince+promptAnswer, s.probedAt+backoff)
	return since + gap - (since+time.Duration(s.phase*float64(gap)))%gap
}

// TakeFleetSize follows TakeRoster if a member has sent that roster. The count is zero from a
// member of release 0.1.1, which is then not shielded.
func (g *Gateway[T]) TakeFleetSize(now time.Duration, from *Frontend, count uint64) {
	if count == 0 {
		return
	}
	r := &g.choice.roster
	from.fleet = Fleet(min(count, maxFleet))
	r.shield.fleet.Note(now, count)
	if r.relaysSuffice {
		r.shield.hasRelays = true
		r.shield.relaysListedAt = now
	} else if now-r.shield.relaysListedAt > relayMemory {
		r.shield.hasRelays = false
	}
}

// Fleet is the largest that a member has lately reported.
func (g *Gateway[T]) Fleet() Fleet { return g.choice.roster.shield.fleet.size }

// Shields says whether a frontend is a member that the owner should leave alone. That still holds
// while batches go there, since the members then have the least to spare.
func (g *Gateway[T]) Shields(f *Frontend) bool {
	return f.fleet > 0 && g.choice.roster.shield.isArmed()
}

// HasFallenBack says that batches go to shielded members, because the relays have failed.
func (g *Gateway[T]) HasFallenBack() bool { return g.choice.roster.shield.fallbackGap() > 0 }

// IsInOutage says that the relays do not answer, and that the members have done no better.
func (g *Gateway[T]) IsInOutage() bool {
	return g.IsStalled() && g.choice.roster.shield.wonProbes == 0
}

// relayToProbe returns a random relay while the gateway has fallen back, and otherwise nil.
func (c *choice) relayToProbe() *Frontend {
	if c.roster.shield.fallbackGap() == 0 {
		return nil
	}
	f := c.sessions.open[c.random.IntN(len(c.sessions.open))]
	if f.fleet > 0 || !isUp(f) || f == c.current {
		return nil
	}
	return f
}

// memberToProbe returns nil unless a probe is due. The members get them in turn.
func (c *choice) memberToProbe(now, waitingSince time.Duration) *Frontend {
	s := &c.roster.shield
	if !s.isUp() || now < s.probeDueAt(waitingSince) {
		return nil
	}
	s.probedAt = now
	open := c.sessions.open
	first := slices.Index(open, c.probed) + 1
	if c.hasProbeWon {
		first = max(first-1, 0)
	}
	c.hasProbeWon = false
	for i := range open {
		if f := open[(first+i)%len(open)]; isUp(f) && s.covers(f) {
			c.probed = f
			return f
		}
	}
	return nil
}

// weighShield takes an answer, which is useful if it serves some request.
func (c *choice) weighShield(now time.Duration, from *Frontend, sentAt time.Duration, useful bool) {
	s := &c.roster.shield
	mayServe := func(f *Frontend) bool { return !f.member && f.state != failed }
	if from.fleet > 0 {
		s.memberRoundTrip = now - sentAt
	}
	isFirst := useful || (s.givenUpWait != nil && *s.givenUpWait <= sentAt)
	if useful {
		s.givenUpWait = nil
	}
	switch {
	case from.fleet == 0 && now-sentAt < s.memberRoundTrip+promptAnswer:
		s.wonProbes = 0
		s.givenUpWait = nil
	case isFirst && s.covers(from) && sentAt >= s.wonAt:
		s.wonAt = now
		c.hasProbeWon = true
		s.wonProbes++
		if c.sessions.count(mayServe) == 0 {
			s.wonProbes = probesToFallBack
		}
		if !s.isUp() {
			c.moveTo(from)
		}
	}
}

// leaveShieldedMember moves to a relay if there is a session with any, and says whether it has.
func (c *choice) leaveShieldedMember() bool {
	if c.current == nil || !c.isCovered(c.current) {
		return false
	}
	relay := c.standby(1)
	if relay != nil {
		c.moveTo(relay)
	}
	return relay != nil
}

func (c *choice) isCovered(f *Frontend) bool { return c.roster.shield.covers(f) }

// isUsable says whether a frontend may be sent batches other than probes.
func (c *choice) isUsable(f *Frontend) bool { return isUp(f) && !c.isCovered(f) }

// keepRefuge returns a relay in another zone than the current frontend's, and connects to one if
// need be. When a zone falls silent, it takes the hedge that a member would otherwise get.
func (s *sessions) keepRefuge(now time.Duration, current *Frontend) *Frontend {
	if current == nil || !s.roster.shield.isArmed() {
		return nil
	}
	isElsewhere := func(f *Frontend) bool {
		return !f.member && f.listed && f.listing.Zone != current.listing.Zone
	}
	mayServe := func(f *Frontend) bool { return isElsewhere(f) && f.state != failed }
	if i := slices.IndexFunc(s.open, mayServe); i >= 0 {
		return s.open[i]
	}
	refuge := s.roster.draw(s.random, func(f *Frontend) bool {
		return isElsewhere(f) && s.mayDial(now, f)
	})
	if refuge != nil {
		s.connect(now, refuge)
	}
	return refuge
}
