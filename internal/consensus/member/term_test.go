package member

import (
	"context"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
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
