package trust

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
)

// A connection proves who is speaking only to its other end. A statement that a third party passes
// on is therefore signed, with the key of the speaker's certificate.

// statementPrefix keeps a statement's signature from passing for one in a TLS handshake.
const statementPrefix = "Meridian signed statement\x00"

// signedStatement is sent in DER. Without TLS it has no chain and no signature.
type signedStatement struct {
	Statement []byte
	Chain     [][]byte
	Signature []byte
}

// signatureAlgorithms are those that Sign uses, for each kind of key.
var signatureAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA:   x509.ECDSAWithSHA256,
	x509.RSA:     x509.SHA256WithRSA,
	x509.Ed25519: x509.PureEd25519,
}

// Sign wraps a statement so that Verify can tell who made it. It reads no file.
func (id *Identity) Sign(statement []byte) (signed []byte, err error) {
	out := signedStatement{Statement: statement}
	if id == nil {
		return asn1.Marshal(out)
	}
	cert := id.current.Load().cert
	out.Chain = cert.Certificate
	text := slices.Concat([]byte(statementPrefix), statement)
	switch key := cert.PrivateKey.(type) {
	case ed25519.PrivateKey:
		out.Signature = ed25519.Sign(key, text)
	case crypto.Signer:
		digest := sha256.Sum256(text)
		out.Signature, err = key.Sign(rand.Reader, digest[:], crypto.SHA256)
	default:
		err = fmt.Errorf("a key of type %T cannot sign", key)
	}
	if err != nil {
		return nil, err
	}
	return asn1.Marshal(out)
}

// Verify unwraps what Sign has made. It accepts the certificates that a handshake would accept now.
// Without TLS it checks nothing, and the signer is the zero Caller. Anyone can repeat a signed
// statement, so it must say all that it depends on.
func (id *Identity) Verify(signed []byte) (statement []byte, signer Caller, err error) {
	var in signedStatement
	if _, err := asn1.Unmarshal(signed, &in); err != nil {
		return nil, Caller{}, err
	}
	if id == nil {
		return in.Statement, Caller{}, nil
	}
	if len(in.Chain) == 0 || len(in.Chain) > maxChain {
		return nil, Caller{}, errors.New("a statement has no certificate, or too many")
	}
	chain := make([]*x509.Certificate, len(in.Chain))
	for i, der := range in.Chain {
		chain[i], err = x509.ParseCertificate(der)
		if err != nil {
			return nil, Caller{}, err
		}
	}
	leaf := chain[0]
	err = verifyClient(chain, id.current.Load().authorities)
	if err == nil {
		err = id.revoked.check(leaf)
	}
	if err == nil {
		text := slices.Concat([]byte(statementPrefix), in.Statement)
		err = leaf.CheckSignature(signatureAlgorithms[leaf.PublicKeyAlgorithm], text, in.Signature)
	}
	if err != nil {
		return nil, Caller{}, err
	}
	return in.Statement, holderOf(leaf), nil
}
