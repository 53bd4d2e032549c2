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

// deleteOldSecret looks for the secret whenever this member comes to lead.
func (m *Member) deleteOldSecret(ctx context.Context) {
	for {
		term, err := m.AwaitTerm(ctx)
		if err != nil {
			return
		}
		if state := m.State(); len(WithoutSecret(state).Records) < len(state.Records) {
			// This fails only if the term ends, and the next leader then looks again.
			_ = term.Commit(ctx, maps.Clone(oldSecret))
		}
		select {
		case <-term.Done():
		case <-ctx.Done():
			return
		}
	}
}
