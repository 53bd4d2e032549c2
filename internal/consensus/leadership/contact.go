package leadership

import "time"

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
	// pauses are the sums of the two processes' long pauses. A new one ends the contact outright,
	// since it could cancel out a rollback of the other process.
	pauses [2]time.Duration
}

// nap is a pause that is too short to end a contact. It may still be one part of a rollback, after
// which the clock was set forward only part of the way. The rest then shows as a shift.
type nap struct{ length, endedAt time.Duration }

// napped is zero once every contact from before the last nap has been measured again, or has ended.
func (n *Node) napped() time.Duration {
	if n.Now-n.nap.endedAt > maxGap {
		return 0
	}
	return n.nap.length
}

func (n *Node) ran() time.Duration { return n.Now - n.paused }

func (n *Node) isInContact(p *peer) bool {
	return p.contact.incarnation != 0 && n.ran()-p.contact.renewedAt <= maxGap
}

// followContact takes a message that answers this process. It returns false if the message is too
// late to belong to the contact, or to begin another.
func (n *Node) followContact(p *peer, m Message) bool {
	c := &p.contact
	roundTrip := (n.Now - m.Echo - m.EchoAge).Abs()
	offset := m.Sent - m.Paused - n.ran()
	pauses := [2]time.Duration{n.paused, m.Paused}
	forgettable := max(n.napped()+offset+roundTrip-c.offset, m.Napped+c.offset-offset)
	fits := n.isInContact(p) && m.Incarnation == c.incarnation && pauses == c.pauses &&
		(offset-c.offset).Abs() < maxShift && forgettable <= maxForgettable
	if roundTrip > maxRoundTrip {
		return fits && roundTrip < maxShift
	}
	if fits {
		drift := (n.ran() - c.renewedAt) / driftDivisor
		offset = min(max(offset, c.offset-drift), c.offset+drift)
	} else if !n.hasJustRestarted(p, m.Header) {
		c.since = n.Now
	}
	*c = contact{m.Incarnation, c.since, offset, n.ran(), pauses}
	return true
}

// hasJustRestarted says that a new process has a disk which the process of the contact wrote a
// moment ago. It has forgotten only what the rules for restarts allow for, so the contact goes on.
func (n *Node) hasJustRestarted(p *peer, h Header) bool {
	c := &p.contact
	age := n.ran() + c.offset - h.Inherits.Ran
	return n.isInContact(p) && h.Inherits.Incarnation == c.incarnation && age.Abs() < maxGap
}
