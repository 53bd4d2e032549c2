package fastlane

// A TLS connection costs a frontend 1.6 ms and 50 KiB, and a fleet has one to each member. A ticket
// stands for a check of the gateway's certificate that has been made once, so that a session can
// open with one datagram each way (opening.go). The frontend stores no ticket: what it must
// remember is in the ticket's blob, which only it can open. See journal/tickets.md.
//
// Both sides know a ticket's secret, so whoever steals it can pose as either. A gateway that saves
// a ticket on disk therefore binds it (Ticket.Bind) to an X25519 key that it never saves. Its
// sessions' keys then also depend on a Diffie-Hellman exchange with the issuer's own X25519 key,
// and the saved secret no longer suffices to answer it. See journal/bound-tickets.md.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// FeatureTickets says that the frontend issues tickets, and opens sessions for them.
	FeatureTickets Features = 1 << 19
	// FeatureCheckInErrands says that it takes a CheckIn as a datagram, and answers with a
	// RosterPage. Only a session that a ticket has opened gets it.
	FeatureCheckInErrands Features = 1 << 20
	// FeatureBound is only in an Open, and says that the gateway's X25519 key follows the blob.
	FeatureBound Features = 1 << 21
)

const (
	// MaxTicketLife bounds how long a stolen ticket is of use, if nobody notices the theft.
	MaxTicketLife = 6 * time.Hour
	// MaxBlob bounds a ticket's blob, in bytes.
	MaxBlob = 512

	secretSize = 32
	publicSize = 32
	// A blob is a nonce, the sealed content and a tag. The content is the secret, the end (8), and
	// the three strings of a Holder, each after its length.
	blobNonceSize = 12
	tagSize       = 16
	minBlob       = blobNonceSize + secretSize + 8 + 3 + tagSize

	issuerLabel  = "meridian ticket issuer 1"
	bindingLabel = "meridian ticket binding 1"
)

// Ticket opens any number of sessions with the frontend that has issued it. It is as secret as the
// gateway's private key.
type Ticket struct {
	Secret [secretSize]byte
	Blob   []byte
	// Ends is by the frontend's wall clock, in whole seconds. Sessions end with their ticket.
	Ends time.Time
	// IssuerKey is the issuer's public X25519 key. Only Issue sets it, and it is not encoded.
	IssuerKey []byte

	// boundTo is the gateway's public key, and agreed the outcome of the exchange. Both are nil
	// unless the ticket is bound.
	boundTo, agreed []byte
}

// Bind returns a ticket that opens sessions only with the holder of the issuer's key.
func (t Ticket) Bind(own *ecdh.PrivateKey, issuerKey []byte) (_ Ticket, err error) {
	t.boundTo = own.PublicKey().Bytes()
	t.agreed, err = exchange(own, issuerKey)
	return t, err
}

func exchange(own *ecdh.PrivateKey, other []byte) ([]byte, error) {
	public, err := ecdh.X25519().NewPublicKey(other)
	if err != nil {
		return nil, err
	}
	return own.ECDH(public)
}

// Append encodes the ticket as its secret, its end in Unix seconds (8), and its blob.
func (t Ticket) Append(b []byte) []byte {
	b = le.AppendUint64(append(b, t.Secret[:]...), uint64(t.Ends.Unix()))
	return append(b, t.Blob...)
}

// ParseTicket decodes all of b, and keeps none of it.
func ParseTicket(b []byte) (_ Ticket, ok bool) {
	const blobAt = secretSize + 8
	if len(b) < blobAt+minBlob || len(b) > blobAt+MaxBlob {
		return Ticket{}, false
	}
	ends := time.Unix(int64(le.Uint64(b[secretSize:])), 0)
	return Ticket{Secret: [secretSize]byte(b), Blob: slices.Clone(b[blobAt:]), Ends: ends}, true
}

// Holder is what a frontend has seen of a gateway's certificate. It is zero without TLS.
type Holder struct {
	Role, Name string
	// Serial is the entry of a list of revocations that names just this certificate, as
	// revoked.EntriesOf gives it first.
	Serial string
}

// Issuer makes one frontend's tickets, and opens them. It is safe for concurrent use.
type Issuer struct {
	aead cipher.AEAD
	// binding is the key for bound tickets.
	binding *ecdh.PrivateKey
	// isPlain says that everyone knows the key.
	isPlain bool
}

// NewIssuer takes a secret that is derived from the frontend's private key. Its tickets then
// outlast a restart, and are of no use under another certificate or in another cluster.
func NewIssuer(secret [32]byte, cluster uint64) *Issuer {
	salt := le.AppendUint64(nil, cluster)
	key := derive(secret[:], salt, issuerLabel, 32)
	return &Issuer{
		aead:    surely(cipher.NewGCM(surely(aes.NewCipher(key)))),
		binding: surely(ecdh.X25519().NewPrivateKey(derive(secret[:], salt, bindingLabel, 32))),
	}
}

// PlainIssuer is that of every frontend without TLS, where anyone may have a session.
var PlainIssuer = sync.OnceValue(func() *Issuer {
	issuer := NewIssuer([32]byte{}, 0)
	issuer.isPlain = true
	return issuer
})

// PlainTicket opens a session with any frontend that has no TLS, so such a gateway needs no first
// contact. It never ends, and its Ends is zero. Its secret is public, so a gateway that has
// certificates must never use it.
func PlainTicket() Ticket {
	var secret [secretSize]byte
	return surely(PlainIssuer().issue(secret, [blobNonceSize]byte{}, Holder{}, time.Time{}))
}

// Issue makes a ticket for a certificate that the caller has checked. It ends after MaxTicketLife,
// or at notAfter, which is the earlier end of the gateway's and the frontend's certificates.
func (i *Issuer) Issue(holder Holder, now, notAfter time.Time) (Ticket, error) {
	var secret [secretSize]byte
	var nonce [blobNonceSize]byte
	rand.Read(secret[:])
	rand.Read(nonce[:])
	ends := min(now.Add(MaxTicketLife).Unix(), notAfter.Unix())
	ticket, err := i.issue(secret, nonce, holder, time.Unix(ends, 0))
	ticket.IssuerKey = i.binding.PublicKey().Bytes()
	return ticket, err
}

func (i *Issuer) issue(
	secret [secretSize]byte, nonce [blobNonceSize]byte, holder Holder, ends time.Time,
) (Ticket, error) {
	content := Ticket{Secret: secret, Ends: ends}.Append(nil)
	for _, field := range []string{holder.Role, holder.Name, holder.Serial} {
		content = AppendKey(content, []byte(field))
	}
	blob := i.aead.Seal(nonce[:], nonce[:], content, nil)
	if len(blob) > MaxBlob {
		return Ticket{}, fmt.Errorf("the name %.80q is too long for a ticket: "+
			"issue a certificate whose name has at most 256 bytes", holder.Name)
	}
	return Ticket{Secret: secret, Blob: blob, Ends: ends}, nil
}

// unseal returns false unless this issuer has made the blob.
func (i *Issuer) unseal(blob []byte) (_ Ticket, _ Holder, ok bool) {
	if len(blob) < minBlob || len(blob) > MaxBlob {
		return Ticket{}, Holder{}, false
	}
	content, err := i.aead.Open(nil, blob[:blobNonceSize], blob[blobNonceSize:], nil)
	if err != nil {
		return Ticket{}, Holder{}, false
	}
	ticket := Ticket{
		Secret: [secretSize]byte(content),
		Ends:   time.Unix(int64(le.Uint64(content[secretSize:])), 0),
	}
	if i.isPlain {
		return ticket, Holder{}, true // Anyone can make such a blob, so its names mean nothing.
	}
	in := RouteReader{Rest: content[secretSize+8:]}
	holder := Holder{Role: string(in.Bytes()), Name: string(in.Bytes()), Serial: string(in.Bytes())}
	return ticket, holder, !in.HasFailed && holder.Role != ""
}

// derive is HKDF-SHA256.
func derive(secret, salt []byte, info string, size int) []byte {
	return surely(hkdf.Key(sha256.New, secret, salt, info, size))
}

// surely is for the calls that fail only if a size is wrong, where all sizes are constants.
func surely[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
