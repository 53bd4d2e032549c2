package leadership

import (
	"slices"
	"time"
)

// This file finds out whether a peer can have been put back with its memory, and doubt.go acts on
// that. A process tells how long it has run: its monotonic clock, less its long pauses. Two running
// times differ by a steady offset. If either process is put back by 2 s, the offset moves by as
// much, whatever the hypervisor does with the clocks. So while messages keep coming with the same
// offset, neither process has forgotten anything. Such a series is called a contact.
//
// Silence ends a contact too, since it could hide a clock that has gained those 2 s. So do a long
// pause and a slow restart, which look the same as a rollback.

const (
	// youngestSnapshot is the least rollback that docs/promises.md covers.
	youngestSnapshot = 2 * time.Second
	// A contact is measured by messages that took up to maxRoundTrip, so it can bridge the rest.
	maxGap = youngestSnapshot - maxRoundTrip
	// maxShift is how late a message may be, or seem to be, and still belong to a contact.
	maxShift = youngestSnapshot / 2
	// maxForgettable bounds a nap and a shift together. A nap is measured only from the next tick,
	// and the rest of the margin is for drift.
	maxForgettable = maxGap - idleTickEvery - 50*time.Millisecond
	// The offset follows a clock whose rate is wrong by up to 1 in driftDivisor.
	driftDivisor = 8
)

// Moment is a point in the life of a process.
type Moment struct {
	Incarnation uint64        `json:"incarnation"`
	Ran         time.Duration `json:"ran"`
}

// contact is an unbroken series of messages from a peer.
type contact struct {
	incarnation uint64
	// since is when it began, on the monotonic clock. Whatever either process has forgotten had
	// happened by then.
	since time.Duration
	// offset is the peer's running time less our own, which was renewedAt at the last measurement.
	offset, renewedAt time.Duration
	// answeredAt is the latest running time by which the peer is known to have heard us. Silence
	// counts from then, since messages that answer nothing newer may all predate a rollback.
	answeredAt time.Duration
	// pauses are the sums of the two processes' long pauses. A new one ends the contact outright,
	// since it could cancel out a rollback of the other process.
	pauses [2]time.Duration
	// ownNaps and peersNaps were the sums of their naps at the last measurement.
	ownNaps, peersNaps time.Duration
}

// contacts keeps this process's running time, and says with which peers it has been in contact
// since when. It only reads what the member has learnt (doubt.go).
type contacts struct {
	*Time
	peers *peerTable
	knows *knowledge
	// paused is the sum of this process's long pauses, and allNaps that of its naps, of which nap
	// is the latest.
	paused, allNaps time.Duration
	nap             nap
	sendings        sendings
	// A peer last vouched for this member's clock at vouchedAt. unsureUntil is the last moment at
	// which it may have been catching up (solitude.go).
	vouchedAt, unsureUntil time.Duration
}

// nap is a pause that is too short to end a contact. It may still be one part of a rollback, after
// which the clock was set forward only part of the way. The rest then shows as a shift.
type nap struct{ length, endedAt time.Duration }

// napped is zero once every contact from before the last nap has been measured again, or has ended.
func (cs *contacts) napped() time.Duration {
	if cs.Now-cs.nap.endedAt > maxGap {
		return 0
	}
	return cs.nap.length
}

// sendings are the moments at which this process has lately sent messages, in order.
//
// After a rollback, answers to what it has forgotten may still be on their way. Once its clock has
// passed their echoes they would seem prompt, and tell it an old time. But the clock counts
// nanoseconds, so such an echo is not among these moments.
type sendings []time.Duration

// sendingsKept is well over the time for which an answer gives support, or belongs to a contact.
const sendingsKept = 2 * youngestSnapshot

func (s sendings) with(now time.Duration) sendings {
	for len(s) > 1 && now-s[1] > sendingsKept {
		s = s[1:]
	}
	if len(s) > 0 && s[len(s)-1] == now {
		return s
	}
	return append(s, now)
}

// excludes says whether the process is known to have sent nothing at a moment.
func (s sendings) excludes(moment time.Duration) bool {
	i, found := slices.BinarySearch(s, moment)
	return i > 0 && !found
}

func (cs *contacts) ran() time.Duration { return cs.Now - cs.paused }

func (cs *contacts) isInContact(p *peer) bool {
	return p.contact.incarnation != 0 && cs.ran()-p.contact.answeredAt <= maxGap
}

// follow takes a message that answers this process. It returns false if the message is too
// late to belong to the contact, or to begin another, or if it answers a forgotten message.
func (cs *contacts) follow(p *peer, m Message) bool {
	if cs.sendings.excludes(m.Echo) {
		return false
	}
	c := &p.contact
	roundTrip := (cs.Now - m.Echo - m.EchoAge).Abs()
	offset := m.Sent - m.Paused - cs.ran()
	pauses := [2]time.Duration{cs.paused, m.Paused}
	ownNaps := max(cs.napped(), cs.allNaps-c.ownNaps)
	peersNaps := max(m.Napped, m.AllNaps-c.peersNaps)
	forgettable := max(ownNaps+offset+roundTrip-c.offset, peersNaps+c.offset-offset)
	fits := cs.isInContact(p) && m.Incarnation == c.incarnation && pauses == c.pauses &&
		(offset-c.offset).Abs() < maxShift && forgettable <= maxForgettable
	if fits {
		cs.vouchBy(c, m.Echo)
	}
	if roundTrip > maxRoundTrip {
		return fits && roundTrip < maxShift
	}
	if fits {
		drift := (cs.ran() - c.renewedAt) / driftDivisor
		offset = min(max(offset, c.offset-drift), c.offset+drift)
	} else if !cs.hasJustRestarted(p, m.Header) {
		c.since = cs.Now
	}
	answeredAt := max(c.answeredAt, cs.ran()-m.EchoAge)
	*c = contact{
		m.Incarnation, c.since, offset, cs.ran(), answeredAt, pauses, cs.allNaps, m.AllNaps,
	}
	return true
}

// hasJustRestarted says that a new process has a disk which the process of the contact wrote a
// moment ago. It has forgotten only what the rules for restarts allow for, so the contact goes on.
func (cs *contacts) hasJustRestarted(p *peer, h Header) bool {
	c := &p.contact
	age := cs.ran() + c.offset - h.Inherits.Ran
	return cs.isInContact(p) && h.Inherits.Incarnation == c.incarnation && age.Abs() < maxGap
}
