package trust

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/statement"
)

// maxGoodChains take about 4 MiB. A fleet with more certificates than that only loses the saving.
const maxGoodChains = 1024

// goodChains remembers the chains that one set of authorities has accepted. A fleet often shares a
// few certificates, and each check takes about 0.1 ms. It is safe for concurrent use.
type goodChains struct {
	mu       sync.Mutex
	byDigest map[[sha256.Size]byte]goodChain
}

type goodChain struct {
	leaf      *x509.Certificate
	expiresAt time.Time
}

// verify returns the first certificate of a client's chain, which is in DER.
func (g *goodChains) verify(encoded [][]byte, authorities *x509.CertPool) (goodChain, error) {
	digest := sha256.Sum256(slices.Concat(encoded...))
	g.mu.Lock()
	known := g.byDigest[digest]
	g.mu.Unlock()
	if time.Now().Before(known.expiresAt) {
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
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byDigest == nil || len(g.byDigest) == maxGoodChains {
		g.byDigest = map[[sha256.Size]byte]goodChain{}
	}
	g.byDigest[digest] = good
	return good, nil
}

// VerifyChain accepts the clients' chains that a handshake would accept now, and returns the first
// certificate, and when the chain expires. It reads no file.
func (id *Identity) VerifyChain(encoded [][]byte) (*x509.Certificate, time.Time, error) {
	now := id.current.Load()
	good, err := now.goodChains.verify(encoded, now.authorities)
	if err == nil {
		err = id.revoked.check(good.leaf)
	}
	return good.leaf, good.expiresAt, err
}

// KeyPair is the certificate in use, with its key. It is the same pointer until the files change.
func (id *Identity) KeyPair() *tls.Certificate { return &id.current.Load().cert }
