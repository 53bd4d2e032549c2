package member

// At format level 1, earlier releases kept one secret for proofs in the log, which all members
// shared. Nothing here uses it or renews it, so it is deleted. If the group is rolled back, that
// release then draws a new one, and does not return to one that a revoked holder may have read.

import (
	"context"
	"maps"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// oldSecret has the keys of those records. Its values are nil, so committing it deletes them.
var oldSecret = map[string][]byte{"proof/secret": nil, "proof/renewals": nil, "proof/issuing": nil}

// WithoutSecret is the part of a state that may leave the members.
func WithoutSecret(state leadership.State) leadership.State {
	state.Records = maps.Clone(state.Records)
	for key := range oldSecret {
		delete(state.Records, key)
	}
	return state
}

func (t *Term) deleteOldSecret(ctx context.Context) error {
	state := t.member.State()
	if len(WithoutSecret(state).Records) == len(state.Records) {
		return nil
	}
	return t.Commit(ctx, maps.Clone(oldSecret))
}

// watchForOldSecret looks for the secret whenever this member comes to lead.
func (m *Member) watchForOldSecret(ctx context.Context) {
	for {
		term, err := m.AwaitTerm(ctx)
		if err != nil {
			return
		}
		_ = term.deleteOldSecret(ctx) // If the term ends first, the next leader looks again.
		select {
		case <-term.Done():
		case <-ctx.Done():
			return
		}
	}
}
