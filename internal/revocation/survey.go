package revocation

// An operator's command calls whichever member answers first, and the thief of a revoked member's
// certificate could be that one. It could then call the cluster healthy, confirm a revocation that
// it drops, or hand out a false backup. So a command follows the members' lists as a gateway does,
// and has its admin client wait for a second word (package adminclient).

import (
	"context"
	"crypto/x509"
	"net"
	"sync"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// Survey is what a command has heard about revocations from the members at its addresses.
type Survey struct {
	*revoked.Watcher
	tally *revoked.Tally
	// changed has an element if the tally has changed since it was last looked at.
	changed chan struct{}
	// met has the *x509.Certificate that each address has last shown.
	met sync.Map
}

// StartSurvey follows the members until ctx ends. It returns once the lists rest on more than a
// thief's word, or after a moment if too few members answer.
func StartSurvey(
	ctx context.Context, m *machine.Machine, id *trust.Identity, seeds revoked.Seeds,
) *Survey {
	s := &Survey{changed: make(chan struct{}, 1)}
	s.tally = revoked.NewTally(seeds, func(_, _ []string) {
		select {
		case s.changed <- struct{}{}:
		default: // The last change has yet to be looked at.
		}
	})
	home := revoked.Home{
		Cluster: func() uint64 { return 0 }, // The admin client chooses it later.
		Roots:   func() *x509.CertPool { return id.ClientTLS().RootCAs },
	}
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialAnyHolder(ctx, m, id, addr)
		if err == nil {
			s.met.Store(addr, trust.CertificateOf(conn))
		}
		return conn, err
	}
	s.Watcher = revoked.Watch(ctx, s.tally, home, dial, true)

	ctx, cancel := context.WithTimeout(ctx, revoked.SilentWait)
	defer cancel()
	_ = s.AwaitSurvey(ctx) // The command goes on with what it has heard.
	// A thief and an honest member accuse each other, and only a third can clear the honest one.
	for s.areAllAccused() && ctx.Err() == nil {
		select {
		case <-s.changed:
		case <-ctx.Done():
		}
	}
	return s
}

// IsRevoked checks a server's certificate.
func (s *Survey) IsRevoked(cert *x509.Certificate) bool { return s.tally.Refuses(cert) }

// areAllAccused is false if no server has answered.
func (s *Survey) areAllAccused() (areAll bool) {
	for _, cert := range s.met.Range {
		areAll = s.IsRevoked(cert.(*x509.Certificate))
		if !areAll {
			break
		}
	}
	return areAll
}
