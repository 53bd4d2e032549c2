package leadership

import (
	"math/bits"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/lease"
)

// This file decides when to claim the timestamp lease, and whose claim to promise. It affects only
// how fast a failover is: package lease is safe whoever claims, and whenever.
//
// A member claims as soon as it suspects the holder, and promises only while it does so too. So one
// noisy member changes nothing. Raft's leader then takes the lease back, once it has been calm for
// a while, or has just been elected. It insists, which means that it needs nobody's suspicion.

const (
	// A claim has claimSlack and two round trips to win, before another is made. That wait doubles
	// up to maxClaimDoublings times.
	claimSlack        = 10 * time.Millisecond
	maxClaimDoublings = 4
	// A holder of which nothing has been heard for vacantAfter, even through others, is suspected
	// although no poll waits for it.
	vacantAfter = 100 * time.Millisecond
	// returnAfter is how long a leader that has lost the lease must run without a pause, before it
	// takes the lease back.
	returnAfter = time.Second
	// After maxInsisted claims in vain, the leader begins an era, whose first ballot needs no
	// claim.
	maxInsisted = 4
	// An era's proposer waits for the old voters' bounds for finalBoundsWait beyond their round
	// trips. Nobody grants meanwhile, but without them time jumps to the ceiling.
	finalBoundsWait = 40 * time.Millisecond
)

// Claim is a lease.Claim as it travels.
type Claim struct {
	lease.Claim
	// Insists says that the claimant is Raft's leader, or the present holder.
	Insists bool `json:"insists,omitempty"`
}

// takeover is a member's view of the holder, and its part in replacing that.
type takeover struct {
	// known is the member's own report as of the last event. Its ballot or its holder last changed
	// at movedAt, and the holder was last heard of at heardAt.
	known            lease.Report
	movedAt, heardAt time.Duration
	suspecting       bool
	// claimAt is the earliest time for the next claim. Until then, claimed is not given up for a
	// lower one. tries counts the claims since a holder was last trusted, and insisted those of
	// them that were made as Raft's leader.
	claimAt         time.Duration
	claimed         lease.Ballot
	claimedAt       time.Duration
	tries, insisted int
	// early is the best claim that came while the holder was still trusted. If this member comes to
	// suspect the holder a moment later, it is promised after all.
	early     Claim
	earlyFrom ID
	earlyAt   time.Duration
	// The holder has been outbid since outbidAt, and the first ballot waits until firstBallotAt.
	// Each is zero at all other times.
	outbidAt, firstBallotAt time.Duration
	// returnAt is when Raft's leader takes the lease back. It is zero until it has held it.
	returnAt time.Duration
}

// stepLease takes the parts of a message that concern the lease.
func (n *Node) stepLease(p *peer, m Message, isOfContact bool) {
	if n.raft == nil || m.DiskState != Verified {
		return
	}
	n.dropDoubtedWords()
	isDoubted := !isOfContact || n.contacts.isInDoubt(p)
	if isDoubted {
		n.lease.Copy(lease.VoterID(m.Voter), m.Lease)
	} else {
		n.lease.Hear(lease.VoterID(m.Voter), m.Lease)
		n.prolongSupport(m)
		if m.Promise != nil {
			n.lease.Count(lease.VoterID(m.Voter), *m.Promise)
		}
	}
	// A claimant in doubt usually doubts this member too, and could not count its promise. That is
	// not so if this process has just started, and therefore doubts everyone.
	if isDoubted && p.contact.since > n.startedAt+maxGap {
		return
	}
	// A claimant that cannot hear the promises would only spoil the claims of others.
	if m.Claim == nil || n.Now-m.Echo > upWithin+p.minRoundTrip() {
		return
	}
	t := &n.takeover
	if m.Claim.Insists && m.Term >= n.hardState.Term {
		n.promise(p, *m.Claim)
		return
	}
	isBest := m.Claim.Ballot >= t.early.Ballot || n.Now-t.earlyAt > n.peers.claimTime()
	if isBest && !n.tooSoonToPromise(p) {
		t.early = *m.Claim
		t.earlyFrom = p.ID()
		t.earlyAt = n.Now
	}
}

// tooSoonToPromise is like tooSoonToElect. If the claim has itself taken far longer than usual, the
// whole network has become slow, and the holder may only be late.
func (n *Node) tooSoonToPromise(claimant *peer) bool {
	took := claimant.lastRoundTrip()
	isLate := took > 2*claimant.minRoundTrip()+maxSlack
	return isLate && n.peers.silence(n.holderPeer()) < min(2*took, vacantAfter)
}

// promise has the claimant start above the time that this member has kept. The bounds of both may
// be out of date, if the claimant has been put back with its memory (timekeeping.go).
func (n *Node) promise(to *peer, c Claim) {
	promise, isMade := n.lease.Promise(c.Claim, n.horizon.belowReserve(n.keptMillis()))
	if isMade {
		n.takeover.claimAt = n.Now + n.peers.claimTime() + n.jitter(claimSlack)
		n.takeover.claimed = 0
		n.leaseMoves++
		n.send(to, Message{Promise: &promise})
	}
}

// tendLease takes every step of a takeover that is due.
func (n *Node) tendLease() {
	t := &n.takeover
	if !n.state.Era.IsOpen {
		return
	}
	n.takeFirstBallot()
	if n.holdsApart() && !n.mayHoldApart() {
		n.lease.Release()
	}
	n.followHolder()
	t.suspecting = n.lease.Tenure() == nil && n.suspectsHolder()
	isWaiting := n.Now < t.claimAt
	if t.suspecting && t.early.Ballot != 0 && (!isWaiting || t.early.Ballot > t.claimed) {
		from := n.peers.find(t.earlyFrom)
		if from != nil && n.Now-t.earlyAt <= n.peers.claimTime() {
			n.promise(from, t.early)
		}
		t.early = Claim{}
	}
	insists := n.shouldInsist()
	if n.Now >= t.claimAt && (t.suspecting || insists) {
		n.claimLease(insists)
	} else if n.Now >= t.claimAt {
		t.tries = 0
		t.insisted = 0
		if n.Now-t.claimedAt > upWithin {
			n.lease.Abandon()
		}
	}
	n.followHolder()
}

// takeFirstBallot begins to hold the lease in an era that this leader has proposed.
func (n *Node) takeFirstBallot() {
	t := &n.takeover
	has, isComplete := n.lease.HasFirstBallot()
	if !has {
		t.firstBallotAt = 0
		return
	}
	if t.firstBallotAt == 0 {
		t.firstBallotAt = n.Now + n.waitForFinalBounds()
	}
	hasFloor := n.state.Era.Floor == n.state.Era.Sealed
	if isComplete || hasFloor || n.Now >= t.firstBallotAt {
		n.lease.HoldFirstBallot()
		t.firstBallotAt = 0
	}
}

// waitForFinalBounds is zero unless some voter that has a bound has yet to close the old era.
func (n *Node) waitForFinalBounds() time.Duration {
	isAwaited := func(p *peer) bool {
		r := p.last.Lease
		isOpen := r.Ballot.Era() < n.state.Era.Number && r.ClosedBy != n.state.Era.Entry
		return n.peers.up(p) && p.last.Fitness != Sick && r.Bound != 0 && isOpen
	}
	if slices.ContainsFunc(n.peers.all, isAwaited) {
		return finalBoundsWait + n.peers.claimTime()
	}
	return 0
}

// followHolder notes what has changed about the holder, which may be this member.
func (n *Node) followHolder() {
	t := &n.takeover
	was := t.known
	t.known = n.lease.Report(n.Now)
	hasMoved := t.known.Ballot != was.Ballot || t.known.Holder != was.Holder
	if hasMoved || t.known.HolderClock != was.HolderClock {
		t.heardAt = n.Now
	}
	if hasMoved {
		t.movedAt = n.Now
	}
	if hasMoved && t.known.Holder != 0 {
		t.claimAt = 0
		t.tries = 0
		t.insisted = 0
	} else if hasMoved && t.known.Ballot.IsFirst() {
		// The proposer's disk may be slower than this one, and a claim would make time jump.
		t.claimAt = n.Now + vacantAfter + n.peers.claimTime()
		t.insisted = 0
	}
	if n.lease.Tenure() == nil {
		return
	}
	n.notePassedTime()
	if n.leading != nil {
		t.returnAt = n.Now + returnAfter
	}
	if hasMoved {
		n.leaseMoves++
		n.lease.Raise(n.wantedLimit(0))
		n.askVoters(Message{WantsReply: true})
	}
}

// holderPeer is nil if the holder is unknown, or is this member.
func (n *Node) holderPeer() *peer {
	holder := n.lease.Report(n.Now).Holder
	if holder == 0 {
		return nil
	}
	return n.peers.withVoterID(ID(holder))
}

func (n *Node) suspectsHolder() bool {
	holder := n.holderPeer()
	if !n.peers.up(holder) || n.detector.verdict == silent {
		return true
	}
	silence := n.Now - n.takeover.heardAt - holder.minRoundTrip()
	if n.idle() {
		silence -= 2 * idleTickEvery
	}
	return silence > vacantAfter
}

// shouldInsist is true for a leader whose time has come to take the lease back. It is also true for
// a holder that some voter no longer supports, because it has promised a claim that failed.
func (n *Node) shouldInsist() bool {
	t := &n.takeover
	if n.lease.Tenure() == nil || !n.lease.IsOutbid() {
		t.outbidAt = 0
	} else if t.outbidAt == 0 {
		t.outbidAt = n.Now
	}
	if n.lease.Tenure() != nil {
		return t.outbidAt != 0 && n.Now-t.outbidAt > vacantAfter+n.peers.claimTime()
	}
	if !n.leads() {
		return false
	}
	holder := n.holderPeer()
	isDue := n.Now >= t.returnAt || (holder != nil && holder.last.Fitness == Sick)
	return isDue && (n.health.fitness() != Sick || t.suspecting)
}

// mayHoldApart says whether this member's grants could be confirmed, although it does not lead.
func (n *Node) mayHoldApart() bool { return n.Now < min(n.supportEnd, n.endApart()) }

func (n *Node) claimLease(insists bool) {
	t := &n.takeover
	if !n.serving() && (n.health.retiring || !n.mayHoldApart()) {
		return
	}
	counts := func(p *peer) bool { return !n.contacts.isInDoubt(p) }
	if !n.peers.isMajorityWith(n.peers.otherVoters(), counts) {
		return // It could count no majority of promises, and would only spoil other claims.
	}
	needed := t.known.Bound + n.takeover.margin(n.Now)
	if insists {
		// The holder goes on raising the bounds until it has promised.
		tookMillis := (n.peers.claimTime()/2 + claimSlack).Milliseconds()
		needed = max(needed, n.horizon.belowReserve(n.clock.Millis(n.Now)+leadMillis+tookMillis))
	}
	claim, isMade := n.lease.Claim(n.health.rank(n.holderPeer()), n.wantedLimit(needed))
	if !isMade {
		return
	}
	t.claimed = claim.Ballot
	t.claimedAt = n.Now
	t.claimAt = n.Now + n.peers.claimTime()<<min(t.tries, maxClaimDoublings) + n.jitter(claimSlack)
	t.tries++
	n.leaseMoves++
	if insists && n.serving() {
		t.insisted++
	}
	n.askVoters(Message{Claim: &Claim{claim, insists}})
}

func (n *Node) expectsLease() bool {
	t := &n.takeover
	isClaiming := t.claimed > t.known.Ballot && n.Now < t.claimAt
	return isClaiming || t.firstBallotAt != 0 || (n.leading != nil && n.changingEra())
}

// rank prefers the fittest member. Among equals it prefers the better zone, then the one nearest to
// the holder, which suspects first and is nearest to the holder's gateways, and then by name.
func (h *health) rank(holder *peer) lease.Rank {
	const worst = 7
	distance := worst
	if holder != nil {
		distance = min(bits.Len64(uint64(holder.minRoundTrip()/(4*time.Millisecond))), worst)
	}
	distance = h.distanceByZone(distance, worst)
	place := slices.IndexFunc(h.state.Members, func(m Member) bool {
		return m.Name == h.peers.self.Name
	})
	return lease.Rank(int(Sick-h.fitness())<<6 | (worst-distance)<<3 | (worst-place)&worst)
}

// claimTime is long enough for a claim to win, and for the others to hear of that.
func (t *peerTable) claimTime() time.Duration {
	var slowest time.Duration
	for _, p := range t.all {
		if t.up(p) {
			slowest = max(slowest, p.minRoundTrip())
		}
	}
	return claimSlack + min(2*slowest, maxLeaderTimeout)
}

// leaseWake is when tendLease is next needed, if that is before the next tick.
func (n *Node) leaseWake() time.Duration {
	t := &n.takeover
	switch {
	case t.firstBallotAt != 0:
		return t.firstBallotAt
	case t.suspecting && t.claimAt > n.Now:
		return t.claimAt
	}
	return n.nextTick
}
