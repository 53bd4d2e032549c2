package trust

import (
	"crypto/x509"
	"encoding/asn1"
	"time"

	"github.com/ledgerline/meridian/client/statement"
)

// Sign wraps a statement so that Verify can tell who made it. It reads no file.
func (id *Identity) Sign(said []byte) (signed []byte, err error) {
	if id == nil {
		return asn1.Marshal(statement.Signed{Statement: said})
	}
	return statement.Sign(&id.current.Load().cert, said)
}

// Verify unwraps what Sign has made. It accepts the certificates that a handshake would accept now.
// Without TLS it checks nothing, and the signer is the zero Caller.
func (id *Identity) Verify(signed []byte) (said []byte, signer Caller, err error) {
	return id.verify(signed, false)
}

// VerifyEvenIfExpired is like Verify, but also accepts a certificate that was good until it
// expired. Nobody guards or revokes such a key, so the caller needs other evidence too.
func (id *Identity) VerifyEvenIfExpired(signed []byte) (said []byte, signer Caller, err error) {
	return id.verify(signed, true)
}

func (id *Identity) verify(signed []byte, mayHaveExpired bool) ([]byte, Caller, error) {
	in, err := statement.Parse(signed)
	if err != nil {
		return nil, Caller{}, err
	}
	if id == nil {
		return in.Statement, Caller{}, nil
	}
	leaf, err := in.Signer(func(chain []*x509.Certificate) error {
		at := time.Now()
		for _, cert := range chain {
			if mayHaveExpired && cert.NotAfter.Before(at) {
				at = cert.NotAfter
			}
		}
		if _, err := chainsOf(chain, id.current.Load().authorities, at); err != nil {
			return err
		}
		return id.revoked.check(chain[0])
	})
	if err != nil {
		return nil, Caller{}, err
	}
	return in.Statement, holderOf(leaf), nil
}
