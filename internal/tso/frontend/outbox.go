package frontend

// Sending an answer takes three times as long as reading a request. If a loop sent all the answers
// of a grant at once, one late quorum check would start a convoy: its large batch keeps the loop
// from its sockets for milliseconds, so others' polls wait, and their batches grow in turn. That
// queue is in no socket, so the pacer does not see it either.
//
// So a pass sends one burst of answers, and reads no requests while more than that are waiting. An
// answer that waits here is as safe as one that is slow in the network.

import (
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// outbox holds the answers that have yet to leave as datagrams. It grows only by what a loop's
// queue has held.
type outbox struct {
	answers []dueAnswer
	sent    int
}

type dueAnswer struct {
	to   requester
	last timestamp.Timestamp
}

func (o *outbox) waiting() int { return len(o.answers) - o.sent }

// isBehind says that the next burst will not empty the outbox.
func (o *outbox) isBehind() bool { return o.waiting() > udp.Burst }

func (o *outbox) add(to *requester, last timestamp.Timestamp) {
	if o.sent > 0 && o.sent >= o.waiting() {
		o.answers = o.answers[:copy(o.answers, o.answers[o.sent:])]
		o.sent = 0
	}
	o.answers = append(o.answers, dueAnswer{*to, last})
}

// takeBurst returns the oldest answers, which are valid until the next add.
func (o *outbox) takeBurst() []dueAnswer {
	burst := o.answers[o.sent:][:min(o.waiting(), udp.Burst)]
	o.sent += len(burst)
	return burst
}

// sendAnswers queues a burst at the socket.
func (l *loop) sendAnswers() {
	burst := l.outbox.takeBurst()
	for i := range burst {
		l.answerGateway(&burst[i].to, burst[i].last, nil)
	}
}
