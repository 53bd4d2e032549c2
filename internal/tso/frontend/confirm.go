package frontend

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// ConfirmTerm answers "who leads Raft now?". It returns the fence of a leader that a majority of
// the members still followed after the call began. A leader that gets its own fence back therefore
// knows that it had not been replaced by then. This is Raft's ReadIndex.
//
// A leader of release 0.1.1 is never confirmed by it.
func (fe *Frontend) ConfirmTerm(ctx context.Context) (quorum.Fence, error) {
	answer := make(awaited, 1)
	if !fe.loops[0].inbox.post(event{requester: requester{waiter: answer}, isTermCheck: true}) {
		return quorum.Fence{}, ErrNoLeader
	}
	select {
	case a := <-answer:
		return a.fence, a.err
	case <-ctx.Done():
		return quorum.Fence{}, ctx.Err()
	}
}

// termQueue holds the calls of ConfirmTerm. They cannot share a poll with requests for timestamps,
// since another member may grant those, or none.
type termQueue struct{ *batch.Queue[requester] }

func (l *loop) addTermCheck(who requester) {
	_, added := l.terms.Add(l.now, 0, who)
	if !added {
		l.refuse(&who)
	}
}

// pollForTerms starts the checks of Raft's term that are due. They take no detours: a leader that
// does not reach a majority itself is about to be replaced.
func (l *loop) pollForTerms() {
	l.terms.Expire(l.now-l.frontend.config.Hold, l.refuse)
	for due, ok := l.terms.Next(l.now); ok; due, ok = l.terms.Next(l.now) {
		l.check(quorum.Check[origin]{
			Origin: origin{serial: due.Serial, isTermCheck: true},
			Count:  quorum.TermCheck,
			Late:   due.Retries > 0,
		})
	}
}

// dueAt takes the time at which the loop must wake, and makes it earlier if pollForTerms has work
// before then.
func (q termQueue) dueAt(at time.Duration, limited bool) (time.Duration, bool) {
	if dueAt, due := q.WakeAt(); due && (!limited || dueAt < at) {
		return dueAt, true
	}
	return at, limited
}

func (q termQueue) settle(now time.Duration, serial uint64, fence quorum.Fence) {
	q.Answer(now, serial, 0, func(who *requester, _ timestamp.Timestamp) {
		who.waiter.Answer(0, fence, nil)
	})
}

// ConfirmLeader answers "who grants timestamps now?". It is the quorum check of a request for
// timestamps, for a count of zero, so it shares its poll with whatever requests are waiting.
func (fe *Frontend) ConfirmLeader(ctx context.Context) (quorum.Fence, error) {
	_, fence, err := fe.Take(ctx, 0)
	return fence, err
}

// probeLeader is ConfirmLeader without waiting for the answer. A follower with no gateways of its
// own sends no polls, and so would be slow to notice a dead leader. It therefore probes while it
// answers the polls of other frontends, which gives its failure detector the same evidence.
func (fe *Frontend) probeLeader() { fe.Ask(0, ignoredAnswer{}) }

// ignoredAnswer is a Waiter that wants no answer.
type ignoredAnswer struct{}

func (ignoredAnswer) Answer(timestamp.Timestamp, quorum.Fence, error) {}
