// Package statement is the format of signed statements.
//
// A connection proves who is speaking only to its other end. A statement that a third party passes
// on is therefore signed, with the key of the speaker's certificate. Anyone can repeat a signed
// statement, so it must say all that it depends on.
package statement

import (
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"slices"
)

const (
	// prefix keeps a statement's signature from passing for one in a TLS handshake.
	prefix = "Meridian signed statement\x00"
	// MaxChain is the most certificates that a speaker may show.
	MaxChain = 5
)

// Signed is sent in DER. Without TLS it has no chain and no signature.
type Signed struct {
	Statement []byte
	Chain     [][]byte
	Signature []byte
}

// algorithms has the one that each kind of key signs with.
var algorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA:   x509.ECDSAWithSHA256,
	x509.RSA:     x509.SHA256WithRSA,
	x509.Ed25519: x509.PureEd25519,
}

// Parse checks nothing but the encoding.
func Parse(encoded []byte) (s Signed, err error) {
	_, err = asn1.Unmarshal(encoded, &s)
	return s, err
}

// Text is what the signature covers.
func (s Signed) Text() []byte { return slices.Concat([]byte(prefix), s.Statement) }

// Signer returns the speaker's certificate, if accept takes its chain and the signature is right.
func (s Signed) Signer(accept func(chain []*x509.Certificate) error) (*x509.Certificate, error) {
	if len(s.Chain) == 0 || len(s.Chain) > MaxChain {
		return nil, errors.New("a statement has no certificate, or too many")
	}
	var chain []*x509.Certificate
	for _, der := range s.Chain {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		chain = append(chain, cert)
	}
	if err := accept(chain); err != nil {
		return nil, err
	}
	leaf := chain[0]
	return leaf, leaf.CheckSignature(algorithms[leaf.PublicKeyAlgorithm], s.Text(), s.Signature)
}
