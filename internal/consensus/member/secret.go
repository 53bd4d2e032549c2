package member

import (
	"context"
	"crypto/rand"
	"maps"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// secretKey is the record from which the members derive gateways' keys (package proof). It never
// changes within a generation.
const secretKey = "proof/secret"

// WithoutSecret is the part of a state that may leave the members. A group that is restored from it
// draws a new secret.
func WithoutSecret(state leadership.State) leadership.State {
	state.Records = maps.Clone(state.Records)
	delete(state.Records, secretKey)
	return state
}

func (m *Member) issuer() proof.Issuer {
	state := &m.published.Load().state
	return proof.NewIssuer(state.Records[secretKey], state.Cluster, state.Generation)
}

// keepSecret draws the secret whenever this member comes to lead a group that has none. It proposes
// at most one in each term, and a Term begins only once all earlier entries have been applied, so
// no secret is ever replaced.
func (m *Member) keepSecret(ctx context.Context) {
	for {
		term, err := m.AwaitTerm(ctx)
		if err != nil {
			return
		}
		if m.State().Records[secretKey] == nil {
			secret := make([]byte, proof.SecretSize)
			rand.Read(secret)
			// This fails only if the term ends, and the next leader then looks again.
			_ = term.Commit(ctx, map[string][]byte{secretKey: secret})
		}
		select {
		case <-term.Done():
		case <-ctx.Done():
			return
		}
	}
}
