package frontend

import (
	"context"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// ConfirmLeader answers "who leads now?". It returns the fence of a leader that a majority of the
// members still followed after the call began. A leader that gets its own fence back therefore
// knows that it had not been replaced by then. This is Raft's ReadIndex.
//
// It is the quorum check of a request for timestamps, for a count of zero, so it shares its poll
// with whatever requests are waiting.
func (fe *Frontend) ConfirmLeader(ctx context.Context) (leadership.Fence, error) {
	_, fence, err := fe.Take(ctx, 0)
	return fence, err
}

// probeLeader is ConfirmLeader without waiting for the answer. A follower with no gateways of its
// own sends no polls, and so would be slow to notice a dead leader. It therefore probes while it
// answers the polls of other frontends, which gives its failure detector the same evidence.
func (fe *Frontend) probeLeader() { fe.Ask(0, ignoredAnswer{}) }

// ignoredAnswer is a Waiter that wants no answer.
type ignoredAnswer struct{}

func (ignoredAnswer) Answer(timestamp.Timestamp, leadership.Fence, error) {}
