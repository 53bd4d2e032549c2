package member

import (
	"context"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

func TestASuccessorsGrantConfirmsNothingEvenAsTheContextEnds(t *testing.T) {
	own := leadership.Fence{Generation: 1, Term: 2}
	successor := leadership.Fence{Generation: 1, Term: 3}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, ctx := range []context.Context{t.Context(), ended} {
		if confirmation(ctx, own, successor, nil) == nil {
			t.Errorf("a deposed leader is confirmed, with the context's error %v", ctx.Err())
		}
		err := confirmation(ctx, own, own, nil)
		if err != nil {
			t.Errorf("the leader is not confirmed: %v", err)
		}
	}
}

// A caller that gives up leaves its proposal in the loop's queue, so the proposal must share no
// variable with it. It takes the race detector to see that.
func TestAReservationOfIDsMayOutliveItsCaller(t *testing.T) {
	m := &Member{
		config:          Config{Machine: machine.Real()},
		events:          make(chan func(leadership.Time)),
		pendingCommands: map[uint64]chan<- error{},
	}
	m.node = onlyVoter(t, m.time())
	term := newTerm(m, leadership.Fence{Generation: 1, Term: 2}, 0)
	m.published.Store(&published{term: term})

	ctx, giveUp := context.WithCancel(t.Context())
	failed := make(chan error, 1)
	go func() {
		_, err := term.AllocIDs(ctx, 1)
		failed <- err
	}()
	proposal := <-m.events
	giveUp()
	proposal(m.time())
	if <-failed == nil {
		t.Error("an ID was given out, although none was reserved")
	}
}
