package notary

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/seats"
)

// Milestone is a condition that the notaries' answers fulfil sooner or later. Once the disk is
// verified, its zero value has passed.
type Milestone struct {
	// mark is the serial that must be countersigned, and probe the round from which a majority
	// must have accepted one.
	mark, probe uint64
}

// Rounds is a node's side. In each iteration that makes a promise, the caller uses Promise, stores
// what Stage returns in the same write, and calls Synced. It then sends a Probe to all the
// notaries.
type Rounds struct {
	secret   incarnation.Secret
	standing Standing
	// isUnsaved says that standing has changed since Stage last handed it out.
	isUnsaved bool
	notaries  seats.Seats
	chain     Chain
	// synced is the serial of the last mark on this node's disk. No later one may be shown, or a
	// crash would make the disk look old.
	synced uint64
	// Each probe begins a round. Rounds count up to last, and only this process knows that count.
	last  uint64
	asked asked
	nonce func() uint64
	// accepted is the highest round at or above which a majority has accepted a probe.
	accepted uint64
	// doubtedFrom is the last round when a notary last showed a new era.
	doubtedFrom uint64
	// vouched is the same, but leaves out the answers of notaries that may miss a ban.
	vouched uint64
	// forged is the last mark that the log was found to hold, and that this disk has not signed.
	forged Mark
	heard  map[uint64]progress
	gone   map[uint64]bool
}

// progress is how far one notary has answered this process.
type progress struct {
	// accepted and vouched are rounds, and synced is the serial of a mark.
	accepted, vouched, synced uint64
	era                       uint64
}

// NewRounds takes what is on the node's disk. nonce draws the number of each probe. It must not
// repeat in another process, or in a branch that shares this one's memory.
func NewRounds(
	secret incarnation.Secret, standing Standing, chain Chain, nonce func() uint64,
) *Rounds {
	if standing.Eras == nil {
		standing.Eras = map[uint64]uint64{}
	}
	return &Rounds{
		secret: secret, standing: standing, notaries: standing.Notaries(), chain: chain,
		synced: chain.lastSerial(), nonce: nonce, asked: asked{rounds: map[uint64]uint64{}},
		last:  1, // A doubtedFrom of 0 thus lies before the start.
		heard: map[uint64]progress{}, gone: map[uint64]bool{},
	}
}

// Assignment is the latest that the node has adopted.
func (r *Rounds) Assignment() seats.Assignment { return r.standing.Assignment }

// Notaries returns all who must be sent a probe.
func (r *Rounds) Notaries() seats.Seats { return r.notaries }

// Era is for this node's own answers as a notary.
func (r *Rounds) Era() uint64 { return r.standing.Era }

// IsVerified says whether the node may take part in its ranges.
func (r *Rounds) IsVerified() bool { return !r.standing.IsUnverified }

// Doubt notes a start that could not prove the disk current. era has never been used before.
func (r *Rounds) Doubt(era uint64) {
	r.standing.IsUnverified = true
	r.standing.Era = era
	r.isUnsaved = true
}

// Adopt takes the coordinator's assignment, if that is later than the node's. That is a promise.
func (r *Rounds) Adopt(a seats.Assignment) {
	s := &r.standing
	old := s.Assignment
	if a.IsZero() || (!old.IsZero() && a.Version <= old.Version) {
		return
	}
	followsOld := slices.Equal(a.Seats, old.Seats) || slices.Equal(a.Seats, old.Next)
	if !followsOld && len(s.Former) == 0 {
		s.Former = old.Seats
	}
	s.Assignment = a
	s.ChangedAt = r.chain.lastSerial() + 1
	r.Promise(a.Version)
	r.reseat()
	r.count()
}

// reseat forgets those who are no longer notaries.
func (r *Rounds) reseat() {
	r.isUnsaved = true
	r.notaries = r.standing.Notaries()
	maps.DeleteFunc(r.heard, func(id uint64, _ progress) bool { return !r.notaries.Has(id) })
	maps.DeleteFunc(r.standing.Eras, func(id, _ uint64) bool { return !r.notaries.Has(id) })
}

// NoteGone takes which of the notaries are lost or removed.
func (r *Rounds) NoteGone(isGone func(notary uint64) bool) {
	clear(r.gone)
	for _, notary := range r.notaries {
		r.gone[notary] = isGone(notary)
	}
	r.count()
}

// Awaited returns the storage nodes that have yet to do their part for a milestone, and still can.
func (r *Rounds) Awaited(t Milestone) []uint64 {
	return slices.DeleteFunc(slices.Clone(r.notaries.Nodes()), func(node uint64) bool {
		return r.isGone(node) || r.HasPassedAt(node, t)
	})
}

func (r *Rounds) isGone(notary uint64) bool { return r.gone[notary] }

// Promise notes a write that is about to be synced, by a hash of its content.
func (r *Rounds) Promise(content uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15 // This is 2^64 divided by the golden ratio.
	r.chain.Digest = bits.RotateLeft64(r.chain.Digest*oddMultiplier, 31) ^ content
	r.chain.IsOwed = true
}

// mayMark keeps a disk that may be old from leaving its marks with notaries that lag.
func (r *Rounds) mayMark() bool {
	return r.chain.IsOwed && r.IsVerified() && len(r.chain.Pending) < maxPending
}

// WantsSync says that Stage has something new to store, even if the iteration makes no promise.
func (r *Rounds) WantsSync() bool { return r.mayMark() || r.isUnsaved }

// Stage returns what to store in the synced write that is about to be made, and whether that has a
// new mark. The standing is nil unless it has changed. Both are valid until the next call on r.
func (r *Rounds) Stage() (_ Chain, changed *Standing, isMarked bool) {
	isMarked = r.mayMark()
	if isMarked {
		c := &r.chain
		c.Pending = append(c.Pending, sign(r.secret, c.lastSerial()+1, c.Digest))
		c.IsOwed = false
	}
	if r.isUnsaved {
		changed = &r.standing
		r.isUnsaved = false
	}
	return r.chain, changed, isMarked
}

// Synced notes that what Stage returned is on the disk.
func (r *Rounds) Synced() { r.synced = r.chain.lastSerial() }

// Probe begins a round.
func (r *Rounds) Probe(isUrgent bool) Probe {
	r.last++
	number := r.nonce()
	r.asked.add(number, r.last)
	c := r.chain
	onDisk := slices.Clone(c.Pending[:r.synced-c.Countersigned])
	return Probe{number, isUrgent, r.forged, Window{c.Countersigned, onDisk}}
}

// AfterPromises passes once every promise so far is countersigned.
func (r *Rounds) AfterPromises() Milestone {
	return Milestone{mark: r.chain.lastSerial() + bit(r.chain.IsOwed)}
}

// AfterNow passes once a majority has accepted a probe that has yet to be made.
func (r *Rounds) AfterNow() Milestone { return Milestone{probe: r.last + 1} }

// Passed says whether a milestone has passed. It then stays so.
func (r *Rounds) Passed(t Milestone) bool {
	return r.IsVerified() && r.chain.Countersigned >= t.mark && r.accepted >= t.probe
}

// Vouched is Passed for a milestone from AfterNow, without the notaries that may miss a ban.
func (r *Rounds) Vouched(t Milestone) bool { return r.Passed(t) && r.vouched >= t.probe }

// Latest passes once the last probe, and every mark on the disk, has been answered in full.
func (r *Rounds) Latest() Milestone { return Milestone{mark: r.synced, probe: r.last} }

// HasPassedAt says whether one notary has done its part for a milestone.
func (r *Rounds) HasPassedAt(notary uint64, t Milestone) bool {
	p := r.heard[notary]
	return p.accepted >= t.probe && (p.synced >= t.mark || r.chain.Countersigned >= t.mark)
}

// NodesSuffice says whether a milestone would have passed without the coordinator's log.
func (r *Rounds) NodesSuffice(t Milestone) bool {
	agrees := func(notary uint64) bool {
		return notary != seats.Log && r.HasPassedAt(notary, t) && !r.isInDoubt(notary)
	}
	return r.IsVerified() && r.standing.isQuorum(agrees, r.isGone)
}

// Consent is the node's answer to a change of its seats. It is zero until the next seats have
// synced that change.
func (r *Rounds) Consent() seats.Consent {
	s := &r.standing
	byBoth := r.chain.Countersigned >= s.ChangedAt
	byNext := r.hasSyncedChange(s.Assignment.Next)
	if !s.Assignment.IsChanging() || !r.IsVerified() || len(s.Former) > 0 || !(byBoth || byNext) {
		return seats.Consent{}
	}
	return seats.Consent{Version: s.Assignment.Version, ByBoth: byBoth}
}

// hasSyncedChange says whether most of a list have the mark that covers the assignment. If there is
// no room for that mark, the last one will do, since nobody has heard of a later promise.
func (r *Rounds) hasSyncedChange(list seats.Seats) bool {
	needed := r.standing.ChangedAt
	if len(r.chain.Pending) == maxPending {
		needed = min(needed, r.chain.lastSerial())
	}
	return list.Majority(func(notary uint64) bool { return r.heard[notary].synced >= needed })
}

// Hear takes an answer. It fails with incarnation.ErrOldDisk if that proves that another branch of
// this node's history has gone on without this one.
func (r *Rounds) Hear(from uint64, a Answer) error { return r.take(from, a, true) }

// HearLetter is Hear for an answer that has waited at the coordinator. That hands it to whichever
// branch calls next, and no read needs it. So it counts for the mark that it names, but does not
// speak of the present, even if a nonce has repeated.
func (r *Rounds) HearLetter(from uint64, a Answer) error { return r.take(from, a, !r.IsVerified()) }

func (r *Rounds) take(from uint64, a Answer, isPresent bool) error {
	round, wasAsked := r.asked.rounds[a.Number]
	if !wasAsked || !r.notaries.Has(from) {
		return nil
	}
	if from == seats.Log && a.Era < r.standing.Eras[seats.Log] {
		return nil // A group that has been replaced may still run, but no later start would ask it.
	}
	if !a.IsAccepted {
		isOwnMake := a.Held == sign(r.secret, a.Held.Serial, a.Held.Digest)
		if isOwnMake && !r.chain.continues(a.Held) {
			return fmt.Errorf("%w: it holds mark %d, which was not made here",
				incarnation.ErrOldDisk, a.Held.Serial)
		}
		if !isOwnMake && from == seats.Log {
			r.forged = a.Held // A notary that passes probes on to the log has lied to it.
		}
		return nil // The probe was overtaken by a later one, or the notary lies.
	}
	p := r.heard[from]
	if round < p.accepted && a.Era != p.era {
		return nil // It is a late answer from before the notary's restart.
	}
	if a.Era != p.era && a.Era != r.standing.Eras[from] {
		r.doubtedFrom = r.last
	}
	if isPresent {
		p.accepted = max(p.accepted, round)
	}
	p.era = a.Era
	if isPresent && !a.MayMissBans {
		p.vouched = max(p.vouched, round)
	}
	if a.Held.Serial <= r.synced && slices.Contains(r.chain.Pending, a.Held) {
		p.synced = max(p.synced, a.Held.Serial)
	}
	r.heard[from] = p
	r.count()
	return nil
}

// Trust takes a milestone from AfterNow, after which the coordinator of this generation has said
// that the process is still the node's latest. No clone had been started, so a notary whose new era
// was known by then cannot have forgotten one. The generation is the era of the log, which a
// healthy node never asks.
func (r *Rounds) Trust(t Milestone, generation uint64) {
	if !r.IsVerified() || t.probe <= r.doubtedFrom+1 {
		return
	}
	r.learnEras()
	if r.notaries.Has(seats.Log) && r.standing.Eras[seats.Log] < generation {
		delete(r.heard, seats.Log)
		r.standing.Eras[seats.Log] = generation
		r.isUnsaved = true
	}
	r.count()
}

// GiveUpFormer is for when a round has long been overdue. See Standing.Former.
func (r *Rounds) GiveUpFormer() {
	s := &r.standing
	othersAnswer := r.hasSyncedChange(s.Assignment.Seats) || r.hasSyncedChange(s.Assignment.Next)
	if len(s.Former) > 0 && r.IsVerified() && othersAnswer {
		s.Former = nil
		r.reseat()
		r.count()
	}
}

// isInDoubt says that a notary may have forgotten a mark since this disk last stored its era.
func (r *Rounds) isInDoubt(notary uint64) bool {
	known, isKnown := r.standing.Eras[notary]
	p, wasHeard := r.heard[notary]
	return wasHeard && p.era != known && (isKnown || !r.IsVerified())
}

// learnEras ends every doubt.
func (r *Rounds) learnEras() {
	for _, notary := range r.notaries {
		if p, wasHeard := r.heard[notary]; wasHeard && r.standing.Eras[notary] != p.era {
			r.standing.Eras[notary] = p.era
			r.isUnsaved = true
		}
	}
}

// count draws the conclusions from all answers so far.
func (r *Rounds) count() {
	s := &r.standing
	hasDoubts := s.IsUnverified || slices.ContainsFunc(r.notaries, r.isInDoubt)
	if !hasDoubts || r.isBranchAccepted() {
		r.isUnsaved = r.isUnsaved || s.IsUnverified
		s.IsUnverified = false
		r.learnEras()
	}
	if s.IsUnverified {
		return
	}
	r.accepted = r.reachedByQuorum(r.accepted, func(p progress) uint64 { return p.accepted })
	r.vouched = r.reachedByQuorum(r.vouched, func(p progress) uint64 { return p.vouched })
	c := &r.chain
	serial := r.reachedByQuorum(c.Countersigned, func(p progress) uint64 { return p.synced })
	c.Pending = c.Pending[serial-c.Countersigned:]
	c.Countersigned = serial
	if len(s.Former) > 0 && serial >= s.ChangedAt {
		s.Former = nil
		r.reseat()
	}
}

// reachedByQuorum returns the highest value that a quorum has reached, or known if that is higher.
func (r *Rounds) reachedByQuorum(known uint64, value func(progress) uint64) uint64 {
	for _, notary := range r.notaries {
		candidate := value(r.heard[notary])
		reaches := func(other uint64) bool {
			return value(r.heard[other]) >= candidate && !r.isInDoubt(other)
		}
		if candidate > known && r.standing.isQuorum(reaches, r.isGone) {
			known = candidate
		}
	}
	return known
}

// isBranchAccepted makes the stricter count, which allows for an old notary. A process that has
// been taking part may have been replaced meanwhile, so its earlier probes do not count.
func (r *Rounds) isBranchAccepted() bool {
	s := &r.standing
	since := r.doubtedFrom
	if s.IsUnverified {
		since = 0
	}
	accepts := func(notary uint64) bool { return r.heard[notary].accepted > since }
	isSound := func(notary uint64) bool { return !r.isInDoubt(notary) }
	return verifies(s.Assignment.Seats, accepts, isSound, r.isGone) &&
		verifies(s.Former, accepts, isSound, r.isGone)
}
