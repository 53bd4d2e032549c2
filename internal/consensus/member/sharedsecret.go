package member

// While the format level is 1, members make their tags under a secret that they share, as release
// 0.1.1 does. At level 2 the leader deletes it from the log. The next release can delete this file.

import (
	"context"
	"crypto/rand"
	"maps"
	"time"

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

// ownSecretsLevel is the format level from which each member uses its own secret.
const ownSecretsLevel = 2

// retireSecretEvery is how soon a leader deletes the shared secret after the level has risen.
const retireSecretEvery = time.Second

// UsesSharedSecret says whether the member's tags are still under the shared secret.
func (m *Member) UsesSharedSecret() bool { return m.State().ActiveFormatLevel() < ownSecretsLevel }

func (m *Member) sharedIssuer() (issuer proof.SharedIssuer, isInUse bool) {
	state := &m.published.Load().state
	if state.ActiveFormatLevel() >= ownSecretsLevel {
		return issuer, false
	}
	issuer = proof.NewSharedIssuer(state.Records[secretKey], state.Cluster, state.Generation)
	issuer.Renewals = state.Records[renewalsKey]
	return issuer, true
}

// Renewals returns the number of the secret under which RenewedPass makes passes.
func (m *Member) Renewals() uint64 { return proof.Renewals(m.State().Records[issuingKey]).Count() }

// RenewedPass returns nil until the secret has been renewed.
func (m *Member) RenewedPass(holder [proof.HolderSize]byte) []byte {
	issuing := m.State().Records[issuingKey]
	issuer, _ := m.sharedIssuer()
	return issuer.IssueRenewed(issuing, holder)
}

// RenewSecret draws a secret for later passes. It takes two commits, so that the followers can make
// its tags before any gateway asks for them. Calls must not overlap.
func (t *Term) RenewSecret(ctx context.Context) error {
	if !t.member.UsesSharedSecret() {
		return nil
	}
	next := proof.Renewals(t.member.State().Records[renewalsKey]).Next()
	if err := t.Commit(ctx, map[string][]byte{renewalsKey: next}); err != nil {
		return err
	}
	return t.Commit(ctx, map[string][]byte{issuingKey: next})
}

// keepSharedSecret draws the secret whenever this member comes to lead a group that needs one and
// has none. It proposes at most one in each term, and a Term begins only once all earlier entries
// have been applied, so no secret is ever replaced.
func (m *Member) keepSharedSecret(ctx context.Context) {
	for {
		term, err := m.AwaitTerm(ctx)
		if err != nil {
			return
		}
		if m.UsesSharedSecret() && m.State().Records[secretKey] == nil {
			secret := make([]byte, proof.SecretSize)
			rand.Read(secret)
			// This fails only if the term ends, and the next leader then looks again.
			_ = term.Commit(ctx, map[string][]byte{secretKey: secret})
		}
		term.retireSharedSecret(ctx)
		if ctx.Err() != nil {
			return
		}
	}
}

// retireSharedSecret deletes the secret once it is out of use. It returns when the term ends.
func (t *Term) retireSharedSecret(ctx context.Context) {
	for {
		records := t.member.State().Records
		isKept := records[secretKey] != nil || records[renewalsKey] != nil ||
			records[issuingKey] != nil
		if isKept && !t.member.UsesSharedSecret() {
			// After a failure it is tried again, by this leader or the next.
			_ = t.Commit(ctx, map[string][]byte{secretKey: nil, renewalsKey: nil, issuingKey: nil})
		}
		select {
		case <-time.After(retireSecretEvery):
		case <-t.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}
