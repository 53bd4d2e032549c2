package frontend

// A takeover of the timestamp lease takes one round trip. Frontends that only then polled again
// would add another. So they poll everyone as soon as their own member claims or promises, and a
// claimant that wins answers the polls of that time once more, now with grants.
//
// A second reply is as safe as a first that was slow: it is made after the poll arrived.

import (
	"slices"
	"sync"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// maxKeptPolls holds a round trip's polls from 100 loops. Those beyond it get no second reply.
const maxKeptPolls = 1024

// keptPolls are those that the member has answered while it expected the lease.
type keptPolls struct {
	mu    sync.Mutex
	polls []keptPoll
}

type keptPoll struct {
	session *session
	serial  uint64
	count   uint32
	claims  []byte
}

func (k *keptPolls) keep(p keptPoll) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.polls) < maxKeptPolls {
		p.claims = slices.Clone(p.claims)
		k.polls = append(k.polls, p)
	}
}

func (k *keptPolls) take() (polls []keptPoll) {
	k.mu.Lock()
	defer k.mu.Unlock()
	polls = k.polls
	k.polls = nil
	return polls
}

// LeaseMoved must be called whenever ServingState.LeaseMoves has changed. It does not block.
func (fe *Frontend) LeaseMoved() {
	for _, l := range fe.loops {
		l.inbox.post(event{onlyWakes: true})
	}
	select {
	case fe.leaseMoves <- struct{}{}:
	default: // It has been told already.
	}
	polls := fe.kept.take()
	if _, grants := fe.config.Member.ServingState().Grants(); grants && len(polls) > 0 {
		go fe.answerAgain(polls)
	}
}

// answerAgain uses the sessions' connections. A second datagram with the same kind and serial would
// be sealed under the same nonce.
func (fe *Frontend) answerAgain(polls []keptPoll) {
	var scratch [fastlane.MaxDatagram]byte
	for _, p := range polls {
		now := fe.config.Machine.Now()
		body := fe.answerPoll(p.session, now, p.serial, p.count, p.claims, scratch[:0])
		if body != nil {
			p.session.Send(fastlane.Frame{Kind: fastlane.PollReply, Serial: p.serial, Body: body})
		}
	}
}

// followLease makes the loop's open checks again at each step of a takeover in which its member has
// a part. If that member has won, the checks get its second reply first.
func (l *loop) followLease(state *quorum.ServingState) {
	if state.LeaseMoves == l.checker.leaseMoves {
		return
	}
	l.checker.leaseMoves = state.LeaseMoves
	l.checker.LeaseMoved(l.now, func(count uint32) quorum.PollReply {
		own := state.ReplyToPoll(l.now, count)
		own.Granted = own.Granted && l.frontend.isCurrentGeneration(&own)
		return own
	})
	l.restartChecks()
}
