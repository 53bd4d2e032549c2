package trust

import (
	"crypto/tls"
	"crypto/x509"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/statement"
)

// goodChains remembers the chains that one set of authorities has accepted. A fleet often shares a
// few certificates.
type goodChains struct {
	statement.Memo[statement.Digest, goodChain]
}

type goodChain struct {
	leaf      *x509.Certificate
	expiresAt time.Time
}

// verify returns the first certificate of a client's chain, which is in DER.
func (g *goodChains) verify(encoded [][]byte, authorities *x509.CertPool) (goodChain, error) {
	digest := statement.DigestOf(encoded...)
	if known, _ := g.Get(digest); time.Now().Before(known.expiresAt) {
		return known, nil
	}
	chain, err := statement.ParseChain(encoded)
	if err != nil {
		return goodChain{}, err
	}
	verified, err := chainsOf(chain, authorities, time.Time{})
	if err != nil {
		return goodChain{}, err
	}
	good := goodChain{leaf: chain[0], expiresAt: ExpiryOf(verified).At}
	g.Put(digest, good)
	return good, nil
}

// Verifier accepts the clients' chains that a handshake would accept now, and notes in expiresAt
// when the last of them expires. It reads no file.
func (id *Identity) Verifier(expiresAt *time.Time) admission.Verifier {
	return func(encoded [][]byte) (*x509.Certificate, error) {
		now := id.current.Load()
		good, err := now.goodChains.verify(encoded, now.authorities)
		if err != nil {
			return nil, err
		}
		*expiresAt = good.expiresAt
		return good.leaf, id.revoked.check(good.leaf)
	}
}

// KeyPair is the certificate in use, with its key. It is the same pointer until the files change.
func (id *Identity) KeyPair() *tls.Certificate { return &id.current.Load().cert }
