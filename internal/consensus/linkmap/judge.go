package linkmap

import (
	"fmt"
	"math"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	// baseMargin is the least gain that is worth a handover.
	baseMargin = 2 * time.Millisecond
	// busyMargin takes its place while the leader has a backlog. That load slows its answers a
	// little, and would follow the lead to any other member.
	busyMargin = 50 * time.Millisecond
	// Such a leader must also be slow for busyPatience longer, which outlasts a garbage collection.
	busyPatience = 3 * time.Second
	// Below minLoad timestamps a second, the group counts as idle, and no member is judged better
	// than the leader.
	minLoad = 20
	// Below busyLoad, few gateways or none would gain, since 1,000 storage nodes take 100
	// timestamps a second. A handover must then gain quietMargin.
	busyLoad    = 300
	quietMargin = 15 * time.Millisecond

	// A member takes over once it has enoughEvidence, which is measured in time. Its evidence grows
	// in real time while it is better than the leader. It shrinks at a quarter of that rate while
	// there is no difference, so that a fault which comes and goes adds up too. It shrinks at twice
	// that rate while the member is worse, so that noise does not add up.
	enoughEvidence = 300 * time.Millisecond
	// A member needs up to evidenceIfWorse more, in proportion to how much of the last worseMemory
	// it was worse than the leader.
	evidenceIfWorse = 3 * time.Second
	worseMemory     = 5 * time.Second
	// A new leader judges nothing for settleTime, because reports from before and during the change
	// of leader are still arriving.
	settleTime = 400 * time.Millisecond

	// A backoff that was raised (backoff.go) halves every marginHalfLife.
	marginHalfLife = 10 * time.Minute

	// Each automatic handover adds handoverCost to a leaky bucket that drains in real time, and
	// none is made while that holds over maxHandoverDebt. This allows a burst of six, and then one
	// every 20 s.
	handoverCost    = 20 * time.Second
	maxHandoverDebt = 5 * handoverCost
)

// Group is what a member's consensus knows.
type Group struct {
	// Self and Leader are names. Leader is empty while none is known.
	Self, Leader string
	Fence        quorum.Fence
	Members      Members
	// Preferred names the member that the operator wants to lead, if any.
	Preferred string
	// PreferredZones are those in which the operator wants the leader, if any.
	PreferredZones zone.Order
	// HasBacklog says that handshakes or lookups have lately had to wait at this member.
	HasBacklog bool
	// IsSettling says that this member is a new leader, and still busy taking placement over.
	IsSettling bool
}

// decaying is a duration that halves every marginHalfLife.
type decaying struct{ value, setAt time.Duration }

func (f decaying) at(now time.Duration) time.Duration {
	return f.value >> ((now - f.setAt) / marginHalfLife)
}

// judge is the hysteresis on handovers. Every member updates its first group of fields from the
// handovers that are announced, so that a new leader goes on where the last one stopped.
type judge struct {
	margin, patience decaying
	probation        probation
	// returnAfter is by the name of a preferred member.
	returnAfter map[string]decaying
	// handoversPaidAt is when the bucket will be empty.
	handoversPaidAt time.Duration

	reviewedAt time.Duration
	thisTerm   thisTerm
}

// thisTerm is what the leader has seen in its own term.
type thisTerm struct {
	candidates map[string]candidate
	// wellFor is for how long each preferred member has been fit to lead.
	wellFor map[string]time.Duration
}

// Observe takes the state of the group. Call it whenever the leader or the members change.
func (m *Map) Observe(now time.Duration, group Group) {
	m.group = group
	previous := m.history.leader
	if !m.history.observe(now, group) {
		return
	}
	m.judge.thisTerm = thisTerm{}
	m.delayReturn(now, previous)
}

// Review says whether this member should now hand leadership over. Call it after each report of the
// member's own frontend. A handover that it returns has been announced.
func (m *Map) Review(now time.Duration) (Handover, bool) {
	m.forget(now)
	j := &m.judge
	step := min(now-j.reviewedAt, IdleEvery)
	j.reviewedAt = now
	leader, known := m.group.Members.named(m.group.Leader)
	if !known {
		return Handover{}, false
	}
	m.watchProbation(now, step, leader)
	if leader.Name != m.group.Self || now-m.history.changedAt < settleTime {
		return Handover{}, false
	}
	weighted, load := m.weighFrontends(now, leader.Addr)
	var handover Handover
	if load >= minLoad {
		// If this member has paused, the length of the pause must not count as evidence.
		step = min(step, BusyEvery*5/4)
		leastGain := baseMargin
		if load < busyLoad {
			leastGain = quietMargin
		}
		if m.group.HasBacklog {
			leastGain = busyMargin
		}
		handover = m.betterMember(now, step, leader, weighted, leastGain)
	}
	if handover.To == "" {
		handover = m.preferredMember(now, step, leader)
		handover.Backoff = j.backoff(now)
	}
	if handover.To == "" || j.handoversPaidAt-now > maxHandoverDebt {
		return Handover{}, false
	}
	handover.Automatic = true
	j.thisTerm.candidates = nil
	j.thisTerm.wellFor = nil
	return m.Announce(now, handover), true
}

// canLead says whether a member is fit, and by its own report reaches a majority.
func (m *Map) canLead(now time.Duration, member Member) bool {
	f := m.frontends[member.Addr]
	if !member.Voter || !member.Fit || f == nil || now-f.heardAt >= freshFor {
		return false
	}
	return m.checkCost(f, member.Addr, linkCost) < unreachable
}

// candidate is the leader's record of another member: whether that is so much better that it should
// take over at once, and whether it is better at all.
type candidate struct{ urgently, atAll evidence }

// evidence adds up the comparisons of one member with the leader.
type evidence struct {
	betterFor time.Duration
	// worse is the fraction of the last few seconds for which it was worse than the leader.
	worse float64
}

// note adds a step of time, and says whether the member should take over.
func (e *evidence) note(step, patience time.Duration, better, worse bool) (convinced bool) {
	share := float64(step) / float64(worseMemory)
	e.worse -= share * e.worse
	switch {
	case better:
		e.betterFor += step
	case worse:
		e.betterFor = max(e.betterFor-2*step, 0)
		e.worse += share
	default:
		e.betterFor = max(e.betterFor-step/4, 0)
	}
	needed := patience + enoughEvidence + time.Duration(e.worse*float64(evidenceIfWorse))
	e.betterFor = min(e.betterFor, needed)
	// Reports come a little early or late, and the last must not be missed by a hair.
	return better && e.betterFor >= needed-BusyEvery/4
}

// betterMember adds a step of time to each member's evidence. It returns a handover to the best
// member that has enough, or one with an empty To.
func (m *Map) betterMember(
	now, step time.Duration, leader Member, weighted []weightedFrontend, leastGain time.Duration,
) (best Handover) {
	j := &m.judge
	backoff := m.backoffInForce(now)
	candidates := map[string]candidate{}
	var bestGain float64
	// No member is chosen while one that the operator prefers to it is better than the leader too.
	worstRank := math.MaxInt
	for _, member := range m.group.byRank() {
		if member == leader || !m.canLead(now, member) {
			continue
		}
		c := m.compareWithLeader(weighted, leader, member, leastGain)
		reason, lostGateways := m.lostGateways(leader, member)
		better := c.better() || (lostGateways && !c.worse())
		isCutOff := m.compare(weighted, leader.Addr, member.Addr, leastGain, silenceCost).better()
		isUrgent := isCutOff ||
			m.compareWithLeader(weighted, leader, member, backoff.Margin).better()

		var patience time.Duration
		if m.group.HasBacklog && !isCutOff {
			patience = busyPatience
		}
		record := j.thisTerm.candidates[member.Name]
		isDue := record.urgently.note(step, patience, better && isUrgent, c.worse())
		hasWaited := record.atAll.note(step, patience+backoff.Patience, better, c.worse())
		candidates[member.Name] = record
		isOutranked := m.group.rank(member) > worstRank
		if better && (isUrgent || hasWaited || backoff.Patience == 0) {
			worstRank = min(worstRank, m.group.rank(member))
		}
		gainsLess := best.To != "" && c.gain-c.loss <= bestGain
		if !(isDue || hasWaited) || gainsLess || isOutranked {
			continue
		}
		if c.better() {
			reason = c.explain(leader, member, len(weighted))
		}
		best = Handover{To: member.Name, Reason: reason, Slow: leader.Name}
		best.Backoff = j.backoff(now).raised(c.mostGained)
		bestGain = c.gain - c.loss
	}
	j.thisTerm.candidates = candidates
	return best
}

// compareWithLeader compares a member with the leader. The operator may have preferred a leader
// that is far away on purpose, so against that one only the excess over the usual round trips
// counts.
func (m *Map) compareWithLeader(
	weighted []weightedFrontend, leader, member Member, margin time.Duration,
) comparison {
	c := m.compare(weighted, leader.Addr, member.Addr, margin, linkCost)
	if m.group.prefers(leader, member) && c.better() {
		return m.compare(weighted, leader.Addr, member.Addr, margin, excessCost)
	}
	return c
}

// lostGateways says whether most gateways have gone silent to the leader, but not to another
// member.
func (m *Map) lostGateways(leader, member Member) (reason string, lost bool) {
	here := m.frontends[leader.Addr]
	there := m.frontends[member.Addr]
	if here == nil || there == nil {
		return "", false
	}
	silent := here.Gateways.Silent
	heardOnlyThere := there.Gateways.Heard - here.Gateways.Heard
	mostAreHeardThere := 2*heardOnlyThere > silent && 2*there.Gateways.Silent < silent
	if silent <= here.Gateways.Heard || !mostAreHeardThere {
		return "", false
	}
	return fmt.Sprintf(
		"the gateways on %d of %d hosts had gone silent to %s, while %s heard %d hosts",
		silent, silent+here.Gateways.Heard, leader.Name, member.Name, there.Gateways.Heard), true
}
