package proof

// All members must derive a gateway's keys from one ID, so the gateway has to name that ID. But a
// caller that could name any ID would get another gateway's keys. So the ID is a hash of an X25519
// public key, and the keys are encrypted to that (ECIES, with HKDF-SHA256 and AES-GCM). Anyone may
// ask for them, and only the holder of the private key can read them.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
)

const (
	// idRounds slows a search for a key pair that has another gateway's ID. The ID has 80 bits, so
	// among 10,000 gateways that takes 2^67 tries, and with these rounds 2^76 hashes.
	idRounds = 256
	idSalt   = "Meridian gateway ID"
	sealInfo = "Meridian proof key"

	publicSize = 32
	// An encoded key is its cluster, its generation and its mark, and then the MAC key.
	encodedKeySize = 3*8 + keySize
)

// Key is what one member has given one gateway, to check that member's tags. It is a secret.
type Key struct {
	Cluster, Generation uint64
	mac                 macKey
}

// Recipient is a gateway's side of the protocol: it opens keys, and makes claims.
type Recipient struct {
	private *ecdh.PrivateKey
	id      [idSize]byte
}

// NewRecipient draws a key pair.
func NewRecipient() (*Recipient, error) {
	private, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return recipientOf(private)
}

// ParseRecipient takes a private key of 32 bytes.
func ParseRecipient(private []byte) (*Recipient, error) {
	parsed, err := ecdh.X25519().NewPrivateKey(private)
	if err != nil {
		return nil, err
	}
	return recipientOf(parsed)
}

func recipientOf(private *ecdh.PrivateKey) (*Recipient, error) {
	id, err := idOf(private.PublicKey().Bytes())
	if err != nil {
		return nil, err
	}
	return &Recipient{private, [idSize]byte(id)}, nil
}

func idOf(public []byte) ([]byte, error) {
	sum, err := pbkdf2.Key(sha256.New, string(public), []byte(idSalt), idRounds, sha256.Size)
	if err != nil {
		return nil, err
	}
	return sum[:idSize], nil
}

// Public is what the gateway sends when it asks a member for a key.
func (r *Recipient) Public() []byte { return r.private.PublicKey().Bytes() }

// Private is the key with which the gateway also opens its admissions (package admission).
func (r *Recipient) Private() *ecdh.PrivateKey { return r.private }

// Claim makes the claim for a batch. Nobody else may have been able to predict the nonce before the
// batch's requests arrived.
func (r *Recipient) Claim(nonce [NonceSize]byte, count uint32) (c Claim) {
	copy(c[:], r.id[:])
	copy(c[idSize:], nonce[:])
	le.PutUint32(c[idSize+NonceSize:], count)
	return c
}

// KeyFor returns the member's encoded Key for the Recipient with this public key. It may be sent
// only in a way that takes the private key to read.
func (i *Issuer) KeyFor(public []byte) (encoded []byte, _ error) {
	id, err := idOf(public)
	if err != nil {
		return nil, err
	}
	mac := i.master.derive(id)
	for _, number := range []uint64{i.Cluster, i.Generation, mac.mark, mac.low, mac.high} {
		encoded = le.AppendUint64(encoded, number)
	}
	return encoded, nil
}

// ParseKey is the inverse of KeyFor.
func ParseKey(encoded []byte) (Key, error) {
	if len(encoded) != encodedKeySize {
		return Key{}, errors.New("a key for proofs has the wrong length")
	}
	mac := macKeyFrom(encoded[3*8:])
	mac.mark = le.Uint64(encoded[2*8:]) & markBits
	return Key{Cluster: le.Uint64(encoded), Generation: le.Uint64(encoded[8:]), mac: mac}, nil
}

// Seal returns the result of KeyFor, encrypted to that public key.
func (i *Issuer) Seal(public []byte) ([]byte, error) {
	encoded, err := i.KeyFor(public)
	if err != nil {
		return nil, err
	}
	once, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	sender := once.PublicKey().Bytes()
	aead, err := agree(once, public, slices.Concat(sender, public))
	if err != nil {
		return nil, err
	}
	return aead.Seal(sender, make([]byte, aead.NonceSize()), encoded, nil), nil
}

// Open is the inverse of Seal. Anyone can seal a key, so it must have come from a member.
func (r *Recipient) Open(sealed []byte) (Key, error) {
	if len(sealed) < publicSize {
		return Key{}, errors.New("a sealed key is cut short")
	}
	sender := sealed[:publicSize]
	aead, err := agree(r.private, sender, slices.Concat(sender, r.Public()))
	if err != nil {
		return Key{}, err
	}
	encoded, err := aead.Open(nil, make([]byte, aead.NonceSize()), sealed[publicSize:], nil)
	if err != nil {
		return Key{}, errors.New("a sealed key is damaged, or is for another gateway")
	}
	return ParseKey(encoded)
}

// agree returns a cipher that seals one message only, so its nonce can be zero.
func agree(own *ecdh.PrivateKey, other, salt []byte) (cipher.AEAD, error) {
	block, err := AgreeOnAES(own, other, salt, sealInfo, keySize)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// AgreeOnAES returns AES under a key that only the holders of two X25519 keys can derive, with
// HKDF-SHA256. Each use of it must have its own info.
func AgreeOnAES(
	own *ecdh.PrivateKey, other, salt []byte, info string, keyBytes int,
) (cipher.Block, error) {
	public, err := ecdh.X25519().NewPublicKey(other)
	if err != nil {
		return nil, err
	}
	shared, err := own.ECDH(public)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, shared, salt, info, keyBytes)
	if err != nil {
		return nil, err
	}
	return aes.NewCipher(key)
}
