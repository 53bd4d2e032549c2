package placement

import (
	"context"
	"errors"
	"testing"
)

// slowTerm takes proposals, and commits none of them in time.
type slowTerm struct {
	Term
	propose func()
}

func (s slowTerm) Commit(ctx context.Context, _ map[string][]byte) error {
	s.propose()
	<-ctx.Done()
	return ctx.Err()
}

// The member is told to stop while a change is in the log, and another waits its turn.
func TestALeaderThatHasGivenUpOnOneChangeProposesNoOther(t *testing.T) {
	l := new(Leader)
	l.ctx, l.end = context.WithCancelCause(t.Context())
	proposals := 0
	l.term = slowTerm{propose: func() {
		proposals++
		l.end(ErrNotLeader)
	}}
	for _, safePoint := range []uint64{100, 50} {
		err := l.commit(map[string]any{safePointsKey: safePoints{Collected: safePoint}})
		if !errors.Is(err, ErrNotLeader) {
			t.Errorf("the change to %d ended in %v", safePoint, err)
		}
	}
	if proposals != 1 {
		t.Errorf("%d changes were proposed, so the safe point can go back", proposals)
	}
}
