package member

import (
	"context"
	"sync/atomic"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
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

// IsOnEveryMember says whether every member has stored the log up to an index. It is false too if
// the term or the context has ended.
func (t *Term) IsOnEveryMember(ctx context.Context, index uint64) bool {
	return t.member.call(ctx, func(leadership.Time) error {
		if t.member.published.Load().term != t || !t.member.node.IsOnEveryMember(index) {
			return ErrNotLeader
		}
		return nil
	}) == nil
}
