package contact

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/client/statement"
)

// Contents is what an admission holds, as JSON.
type Contents struct {
	// Answer is what a member would answer to a poll for revocations, without the Version. A
	// relay's has only the Cluster.
	revoked.Answer
	// Revocations is the version that the frontend's datagrams name while that answer holds.
	Revocations uint64 `json:"revocations,string"`
	// Ticket is an encoded fastlane.Ticket.
	Ticket []byte `json:"ticket"`
	// IssuerKey is the signed key to which the ticket can be bound. Release 0.3.0 sends none.
	IssuerKey []byte `json:"issuer_key,omitempty"`
	// Life is how long the ticket lasts, so that the two wall clocks need not agree.
	Life time.Duration `json:"life_ns"`
}

func (c Contents) isBindable() bool { return len(c.IssuerKey) > 0 }

// refusal turns the body of a Finished into an error, or into nil if it is empty.
func refusal(why []byte) error {
	if len(why) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %.500q", fastlane.ErrRefused, why)
}

// verifierFor judges a frontend's chain as a handshake with that address would under config.
func verifierFor(config *tls.Config, addr string) admission.Verifier {
	return func(encoded [][]byte) (*x509.Certificate, error) {
		host := config.ServerName
		if host == "" {
			host, _, _ = net.SplitHostPort(addr)
		}
		if host == "" {
			return nil, errors.New("the address has no host") // Any name would pass.
		}
		state, err := verifyChain(config, host, encoded)
		if err == nil && config.VerifyPeerCertificate != nil {
			err = config.VerifyPeerCertificate(encoded, state.VerifiedChains)
		}
		if err == nil && config.VerifyConnection != nil {
			err = config.VerifyConnection(state)
		}
		if err != nil {
			return nil, err
		}
		return state.PeerCertificates[0], nil
	}
}

type checkedChain struct {
	roots *x509.CertPool
	host  string
	chain statement.Digest
}

// goodChains serves all clients of a process, as the cache of names does.
var goodChains statement.Memo[checkedChain, tls.ConnectionState]

func verifyChain(config *tls.Config, host string, encoded [][]byte) (tls.ConnectionState, error) {
	now := time.Now()
	if config.Time != nil {
		now = config.Time()
	}
	key := checkedChain{config.RootCAs, host, statement.DigestOf(encoded...)}
	hasExpired := func(cert *x509.Certificate) bool { return now.After(cert.NotAfter) }
	state, isKnown := goodChains.Get(key)
	if isKnown && !slices.ContainsFunc(state.VerifiedChains[0], hasExpired) {
		return state, nil
	}
	chain, err := statement.ParseChain(encoded)
	state = tls.ConnectionState{ServerName: host, PeerCertificates: chain}
	if err != nil || config.InsecureSkipVerify { // The configuration's own functions then judge it.
		return state, err
	}
	options := x509.VerifyOptions{
		Roots: config.RootCAs, DNSName: host, CurrentTime: now, Intermediates: x509.NewCertPool(),
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	state.VerifiedChains, err = chain[0].Verify(options)
	if err == nil {
		goodChains.Put(key, state)
	}
	return state, err
}

// ownCertificate chooses among a configuration's certificates as a handshake does.
func ownCertificate(
	config *tls.Config, asked *tls.CertificateRequestInfo,
) (*tls.Certificate, error) {
	if config.GetClientCertificate != nil {
		return config.GetClientCertificate(asked)
	}
	for i := range config.Certificates {
		if asked.SupportsCertificate(&config.Certificates[i]) == nil {
			return &config.Certificates[i], nil
		}
	}
	return new(tls.Certificate), nil
}
