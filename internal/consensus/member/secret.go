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

// These records are proof.Renewals. Members make tags under the secrets in the first, and give
// passes under the newest in the second.
const (
	renewalsKey = "proof/renewals"
	issuingKey  = "proof/issuing"
)

// WithoutSecret is the part of a state that may leave the members. A group that is restored from it
// draws a new secret.
func WithoutSecret(state leadership.State) leadership.State {
	state.Records = maps.Clone(state.Records)
	delete(state.Records, secretKey)
	delete(state.Records, renewalsKey)
	delete(state.Records, issuingKey)
	return state
}

func (m *Member) issuer() proof.Issuer {
	state := &m.published.Load().state
	issuer := proof.NewIssuer(state.Records[secretKey], state.Cluster, state.Generation)
	issuer.Renewals = state.Records[renewalsKey]
	return issuer
}

// Renewals returns the number of the secret under which RenewedPass makes passes.
func (m *Member) Renewals() uint64 { return proof.Renewals(m.State().Records[issuingKey]).Count() }

// RenewedPass returns nil until the secret has been renewed.
func (m *Member) RenewedPass(holder [proof.HolderSize]byte) []byte {
	issuing := m.State().Records[issuingKey]
	issuer := m.issuer()
	return issuer.IssueRenewed(issuing, holder)
}

// RenewSecret draws a secret for later passes. It takes two commits, so that the followers can make
// its tags before any gateway asks for them. Calls must not overlap.
func (t *Term) RenewSecret(ctx context.Context) error {
	next := proof.Renewals(t.member.State().Records[renewalsKey]).Next()
	if err := t.Commit(ctx, map[string][]byte{renewalsKey: next}); err != nil {
		return err
	}
	return t.Commit(ctx, map[string][]byte{issuingKey: next})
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
