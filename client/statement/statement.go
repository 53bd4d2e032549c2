// Package statement is the format of signed statements.
//
// A connection proves who is speaking only to its other end. A statement that a third party passes
// on is therefore signed, with the key of the speaker's certificate. Anyone can repeat a signed
// statement, so it must say all that it depends on.
package statement

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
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

// Sign returns an encoded Signed.
func Sign(speaker *tls.Certificate, said []byte) (encoded []byte, err error) {
	s := Signed{Statement: said, Chain: speaker.Certificate}
	key, ok := speaker.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("a key of type %T cannot sign", speaker.PrivateKey)
	}
	hash := crypto.SHA256
	if _, signsWhole := key.Public().(ed25519.PublicKey); signsWhole {
		hash = 0
	}
	s.Signature, err = crypto.SignMessage(key, rand.Reader, s.Text(), hash)
	if err != nil {
		return nil, err
	}
	return asn1.Marshal(s)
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
	chain, err := ParseChain(s.Chain)
	if err == nil {
		err = accept(chain)
	}
	if err != nil {
		return nil, err
	}
	return chain[0], s.Check(chain[0])
}

// Check returns nil if the signature was made with a certificate's key.
func (s Signed) Check(leaf *x509.Certificate) error {
	return leaf.CheckSignature(algorithms[leaf.PublicKeyAlgorithm], s.Text(), s.Signature)
}

// ParseChain checks nothing but the encoding and the length.
func ParseChain(encoded [][]byte) (chain []*x509.Certificate, _ error) {
	if len(encoded) == 0 || len(encoded) > MaxChain {
		return nil, fmt.Errorf("a chain may have %d certificates, and this has %d",
			MaxChain, len(encoded))
	}
	for _, der := range encoded {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		chain = append(chain, cert)
	}
	return chain, nil
}
