package admission

import (
	"bytes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/statement"
)

const (
	// The labels keep one kind of signed statement from passing for another.
	applicationLabel = "application\x00"
	cardLabel        = "admission key\x00"
	keyInfo          = "Meridian admission"

	// These are sizes in bytes.
	publicSize = 32
	nonceSize  = 16
)

var (
	// applicantRoles are those that may ask for timestamps.
	applicantRoles = []string{"gateway", "admin", "store", "relay", "member"}
	frontendRoles  = []string{"member", "relay"}
)

var le = binary.LittleEndian

// goodCards have had their signatures checked, by any client of this process. A frontend sends the
// same card with each admission.
var goodCards statement.Memo[statement.Digest, struct{}]

// Verifier takes a chain in DER. It returns the first certificate, if a TLS handshake would accept
// that chain now.
type Verifier func(chain [][]byte) (*x509.Certificate, error)

// unwrap checks a signed statement, and returns its signer and what follows its label.
func unwrap(
	encoded []byte, label string, size int, roles []string, verify Verifier,
) (*x509.Certificate, []byte, error) {
	signed, err := statement.Parse(encoded)
	said, hasLabel := bytes.CutPrefix(signed.Statement, []byte(label))
	if err != nil || !hasLabel || len(said) != size {
		return nil, nil, errors.New("a signed statement is malformed, or is of another kind")
	}
	signer, err := verify(signed.Chain)
	if err != nil {
		return nil, nil, err
	}
	if of := holder.Of(signer); !slices.Contains(roles, of.Role) {
		return nil, nil, fmt.Errorf("%q has the role %v, and not one of %v",
			of.Name, []string{of.Role}, roles)
	}
	digest := statement.DigestOf(encoded)
	if _, isKnown := goodCards.Get(digest); isKnown {
		return signer, said, nil
	}
	if err := signed.Check(signer); err != nil {
		return nil, nil, err
	}
	if label == cardLabel {
		goodCards.Put(digest, struct{}{})
	}
	return signer, said, nil
}

// agree returns the cipher for one frontend's answers to one application. Its nonces are random,
// since an application may be repeated, and would then get other contents under the same key.
func agree(own *ecdh.PrivateKey, other, application, card []byte) (cipher.AEAD, error) {
	applied := sha256.Sum256(application)
	shown := sha256.Sum256(card)
	block, err := proof.AgreeOnAES(own, other, slices.Concat(applied[:], shown[:]), keyInfo, 32)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Application is the gateway's side. Each is for one attempt, since its answers count as fresh.
type Application struct {
	// Signed is what the gateway sends.
	Signed []byte
	key    *ecdh.PrivateKey
}

// Apply makes an application whose admissions only the holder of an X25519 key can open.
func Apply(own *tls.Certificate, key *ecdh.PrivateKey) (Application, error) {
	var nonce [nonceSize]byte
	rand.Read(nonce[:])
	said := slices.Concat([]byte(applicationLabel), key.PublicKey().Bytes(), nonce[:])
	signed, err := statement.Sign(own, said)
	return Application{Signed: signed, key: key}, err
}

// Open returns the certificate of the frontend that has made an admission, and its contents.
func (a Application) Open(
	admission []byte, verify Verifier,
) (frontend *x509.Certificate, contents []byte, _ error) {
	if len(admission) < 2 || len(admission)-2 < int(le.Uint16(admission)) {
		return nil, nil, errors.New("an admission is cut short")
	}
	card := admission[2:][:le.Uint16(admission)]
	frontend, public, err := unwrap(card, cardLabel, publicSize, frontendRoles, verify)
	if err != nil {
		return nil, nil, err
	}
	aead, err := agree(a.key, public, a.Signed, card)
	if err != nil {
		return nil, nil, err
	}
	contents, err = aead.Open(nil, nil, admission[2+len(card):], nil)
	if err != nil {
		return nil, nil, errors.New("an admission was changed, or is for another application")
	}
	return frontend, contents, nil
}

// Applicant is what a frontend has learned from a good application.
type Applicant struct {
	Certificate *x509.Certificate
	// Public is the gateway's X25519 key.
	Public []byte
	signed []byte
}

// Check refuses an application unless its certificate's holder has made it, and may ask for
// timestamps.
func Check(signed []byte, verify Verifier) (Applicant, error) {
	cert, said, err := unwrap(
		signed, applicationLabel, publicSize+nonceSize, applicantRoles, verify)
	if err != nil {
		return Applicant{}, err
	}
	return Applicant{Certificate: cert, Public: said[:publicSize], signed: signed}, nil
}

// Sealer makes the admissions of one frontend under one certificate. It is safe for concurrent use.
type Sealer struct {
	key  *ecdh.PrivateKey
	card []byte
}

// NewSealer draws a key, and signs its card.
func NewSealer(own *tls.Certificate) (*Sealer, error) {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	card, err := statement.Sign(own, slices.Concat([]byte(cardLabel), key.PublicKey().Bytes()))
	if err != nil {
		return nil, err
	}
	if len(card) > math.MaxUint16 {
		return nil, errors.New("the certificate's chain is over 64 KiB: issue a shorter one")
	}
	return &Sealer{key: key, card: card}, nil
}

// Admit returns an admission.
func (s *Sealer) Admit(to Applicant, contents []byte) ([]byte, error) {
	aead, err := agree(s.key, to.Public, to.signed, s.card)
	if err != nil {
		return nil, err
	}
	admission := make([]byte, 0, 2+len(s.card)+len(contents)+aead.Overhead())
	admission = append(le.AppendUint16(admission, uint16(len(s.card))), s.card...)
	return aead.Seal(admission, nil, contents, nil), nil
}
