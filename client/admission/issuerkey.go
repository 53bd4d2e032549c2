package admission

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"

	"github.com/ledgerline/meridian/client/statement"
)

const issuerKeyLabel = "ticket key\x00"

// goodIssuerKeys have had their signatures checked, by any client of this process.
var goodIssuerKeys statement.Memo[statement.Digest, struct{}]

// SignIssuerKey returns a frontend's statement of the X25519 key to which its tickets can be bound.
// That has no chain, since the admission has one.
func SignIssuerKey(own *tls.Certificate, public []byte) ([]byte, error) {
	said := slices.Concat([]byte(issuerKeyLabel), public)
	return statement.Sign(&tls.Certificate{PrivateKey: own.PrivateKey}, said)
}

// CheckIssuerKey returns the key in such a statement, if that frontend has signed it.
func CheckIssuerKey(encoded []byte, frontend *x509.Certificate) (public []byte, _ error) {
	signed, err := statement.Parse(encoded)
	public, isLabelled := bytes.CutPrefix(signed.Statement, []byte(issuerKeyLabel))
	if err != nil || !isLabelled {
		return nil, errors.New("the key of a ticket's issuer is malformed")
	}
	digest := statement.DigestOf(frontend.Raw, encoded)
	if _, isKnown := goodIssuerKeys.Get(digest); !isKnown {
		if err := signed.Check(frontend); err != nil {
			return nil, err
		}
		goodIssuerKeys.Put(digest, struct{}{})
	}
	return public, nil
}
