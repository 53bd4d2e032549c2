package member

import (
	"context"
	"sync/atomic"
)

// emptyCommits lets all who wait in confirmByCommit share the next entry.
type emptyCommits struct {
	// begun counts the entries that have been proposed.
	begun atomic.Uint64
	// lock guards committed, the number of the last that was committed. It is a channel so that a
	// context can end the wait for it.
	lock      chan struct{}
	committed uint64
}

// confirmByCommit is Confirm for a leader that grants no timestamps. A quorum check would share its
// poll with the requests for them, and be refused with those. An operator could then not even give
// up the lost nodes that keep the roll from being renewed. An entry that is proposed after the call
// began, and is committed in this term, shows as much as that check.
func (t *Term) confirmByCommit(ctx context.Context) error {
	c := &t.emptyCommits
	begunBefore := c.begun.Load()
	select {
	case c.lock <- struct{}{}:
		defer func() { <-c.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.committed > begunBefore {
		return nil
	}
	number := c.begun.Add(1)
	if err := t.Commit(ctx, nil); err != nil {
		return err
	}
	c.committed = number
	return nil
}
