package member

// A member tags its replies to relays under a secret of its own (package proof), which changes with
// its certificate. Gateways drop an answer whose key they lack. So after a renewal the member gives
// out both keys for a while, and only then makes its tags under the new one.

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// newSecretNotice is ample for the gateways of a small fleet to get their new keys.
	newSecretNotice  = 5 * time.Second
	checkSecretEvery = 100 * time.Millisecond
)

// Secrets returns the secret under which the member makes its tags, and then any that it is about
// to use. It is empty without TLS.
func (m *Member) Secrets() []*trust.Secret {
	if secrets := m.secrets.Load(); secrets != nil {
		return *secrets
	}
	return nil
}

func (m *Member) issuer() proof.Issuer {
	secrets := m.Secrets()
	if len(secrets) == 0 {
		return proof.Issuer{}
	}
	state := &m.published.Load().state
	return proof.NewIssuer(secrets[0].Bytes, state.Cluster, state.Generation)
}

// followCertificate changes the secret after each renewal, until ctx ends. It gives no notice if
// the former certificate is revoked, since gateways then refuse its tags.
func (m *Member) followCertificate(ctx context.Context) {
	id := m.config.Identity
	var noticeEnd time.Duration
	for machine.Sleep(ctx, checkSecretEvery) {
		secrets := m.Secrets()
		latest := id.Secret()
		now := m.config.Machine.Now()
		switch {
		case latest != secrets[len(secrets)-1]:
			m.secrets.Store(&[]*trust.Secret{secrets[0], latest})
			noticeEnd = now + newSecretNotice + m.frontend.RenewalTime()
		case len(secrets) > 1 && (now >= noticeEnd || id.Refuses(secrets[0].Certificate)):
			m.secrets.Store(&[]*trust.Secret{latest})
		}
	}
}
