package frontend

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

const (
	// An identity dominates a loop once it has sent dominantLead more messages than all others
	// together. The lead is capped at maxLead, so that it is soon lost when the flood ends.
	dominantLead = 64
	maxLead      = 1024
	// maxDeferred has room for one message from every gateway of a fleet.
	maxDeferred = 1 << 14
	// trickle is how many deferred messages are served beside each full burst of new ones, so that
	// the dominant identity is not starved.
	trickle = 2
)

// message is an Ask, a Poll or a Detour that came as a datagram, and has passed its session's
// limits.
type message struct {
	requester
	kind  fastlane.Kind
	count uint32
	// claims lie in the socket's buffer, unless the message has been set aside.
	claims []byte
}

// ring is a bounded queue of messages, allocated at its first use. The oldest is at head.
type ring struct {
	messages      []message
	head, waiting int
}

// deferrals keeps one identity's flood of datagrams from delaying everyone else's.
//
// A socket's buffer is first come, first served. Reading a datagram costs much less than answering
// it, so a loop that has fallen behind sets the dominant identity's messages aside, reads on, and
// serves them when the socket is empty. A large honest fleet therefore loses no message, and only
// its queue has moved. The dominant identity is found by the Boyer-Moore majority vote, which needs
// no state that loops share.
type deferrals struct {
	dominant *tenant
	lead     int
	// otherAt is when a message last came from another identity.
	otherAt time.Duration

	ring
}

// mustDefer counts a message, and says whether it has to wait for those of other identities. behind
// says that the loop has a backlog. Once some messages are deferred, later ones queue behind them.
func (d *deferrals) mustDefer(now time.Duration, from *tenant, behind bool) bool {
	if d.lead == 0 {
		d.dominant = from
	}
	if from != d.dominant {
		d.lead--
		d.otherAt = now
		return false
	}
	d.lead = min(d.lead+1, maxLead)
	contested := d.otherAt != 0 && now-d.otherAt < presentFor
	return d.lead >= dominantLead && (d.waiting > 0 || (behind && contested))
}

// delayOf is how long an identity's messages have lately waited here. The pacer must see that like
// a queue in the socket, from which it has only moved.
func (d *deferrals) delayOf(now time.Duration, from *tenant) time.Duration {
	if d.waiting == 0 || from != d.dominant {
		return 0
	}
	return now - d.messages[d.head].arrivedAt
}

// push returns false if there is no room.
func (r *ring) push(m message) bool {
	if r.messages == nil {
		r.messages = make([]message, maxDeferred)
	}
	if r.waiting == maxDeferred {
		return false
	}
	m.claims = slices.Clone(m.claims)
	r.messages[(r.head+r.waiting)%maxDeferred] = m
	r.waiting++
	return true
}

func (r *ring) pop() message {
	m := r.messages[r.head]
	r.messages[r.head] = message{}
	r.head = (r.head + 1) % maxDeferred
	r.waiting--
	return m
}

// serveEarly serves a burst of the messages that came too early, once they have waited for an
// interval. A gateway that ignores pacing is thus paced all the same, and waits longer for it.
func (l *loop) serveEarly() {
	for range udp.Burst {
		if at, waiting := l.earlyDueAt(); !waiting || l.now < at {
			return
		}
		m := l.early.pop()
		l.serve(&m)
	}
}

func (l *loop) earlyDueAt() (at time.Duration, waiting bool) {
	if l.early.waiting == 0 {
		return 0, false
	}
	return l.early.messages[l.early.head].arrivedAt + l.frontend.pacer.current(), true
}

// serveDeferred serves a burst of deferred messages, or a trickle if new ones are still waiting.
func (l *loop) serveDeferred(read int) {
	room := udp.Burst
	if read >= udp.Burst {
		room = trickle
	}
	served := min(room, l.deferrals.waiting)
	l.now = l.frontend.config.Machine.Now()
	for range served {
		m := l.deferrals.pop()
		l.serve(&m)
	}
}
