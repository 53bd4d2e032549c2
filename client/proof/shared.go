package proof

// This file is the scheme of release 0.1.1, which a group uses while its format level is 1. The
// next release can delete it. The members share one secret, in their log. Any of them gives a
// gateway a Pass: a random ID, and the key that all of them derive from it.
//
// The thief of a member's or an admin's certificate may have read the secret, so each revocation of
// one draws a renewed secret. The earlier ones stay in use for gateways that have not heard of it.
// That harms only those gateways, so a claim must say which secret its pass is from.
//
// A claim cannot grow, because older relays carry it. So the ID of a renewed pass begins with its
// secret's mark, and goes on into the first bytes of the nonce. That leaves 56 random bits for the
// ID, and 80 for the nonce.

import (
	"bytes"
	"crypto/rand"
	"errors"
	"math"
)

const (
	// PassSize and PassNonceSize are in bytes, as are the other sizes.
	PassSize      = 2*8 + passIDSize + keySize
	PassNonceSize = idSize + NonceSize - passIDSize

	passIDSize    = 8
	markSize      = 3
	longIDSize    = passIDSize + 2
	renewalSize   = markSize + keySize
	renewedAtSize = 8
	// maxRenewals is how many renewed secrets the members keep.
	maxRenewals = 16

	// HolderSize is the size of the random part of a renewed pass's ID.
	HolderSize = longIDSize - markSize
	// A renewed pass is an ordinary one, and then its number, the rest of its ID, and a key.
	renewedPassSize = PassSize + 8 + longIDSize - passIDSize + keySize
)

// ErrOldSecret is what an honest relay causes if a member that it polled lacks the renewed secret.
// A relay that has the first secret can cause it too.
var ErrOldSecret = errors.New("it is proved only with a secret that a revoked holder may know")

// ErrOldPass is what an honest relay causes after a recovery. The gateway cannot check the tags of
// a later generation, so a dishonest relay can cause it too.
var ErrOldPass = errors.New("it is from a later generation of the cluster than the gateway's pass")

// SharedIssuer makes passes and tags. The zero value has no secret.
type SharedIssuer struct {
	Cluster, Generation uint64
	master              macKey
	// Renewals has the secrets that were drawn after the first.
	Renewals Renewals
}

// NewSharedIssuer returns the zero SharedIssuer unless secret has SecretSize bytes.
func NewSharedIssuer(secret []byte, cluster, generation uint64) SharedIssuer {
	if len(secret) != SecretSize {
		return SharedIssuer{}
	}
	sum := masterOf(secret, cluster, generation)
	return SharedIssuer{Cluster: cluster, Generation: generation, master: macKeyFrom(sum[:])}
}

// Issue encodes a Pass. The member must draw the ID at random: a caller that could choose it would
// get another gateway's key.
func (i *SharedIssuer) Issue(id [passIDSize]byte) []byte {
	k := i.master.derive(id[:])
	b := le.AppendUint64(nil, i.Cluster)
	b = le.AppendUint64(b, i.Generation)
	b = append(b, id[:]...)
	b = le.AppendUint64(b, k.low)
	return le.AppendUint64(b, k.high)
}

// AppendTags is like that of an Issuer.
func (i *SharedIssuer) AppendTags(statement []byte, basis Basis, claims []byte) []byte {
	return appendTags(statement, basis, claims, i.keyFor)
}

// Pass makes a gateway's claims, and verifies proofs. It is a secret.
type Pass struct {
	Cluster, Generation uint64
	// Renewal is the number of the pass's secret, which is zero for the first.
	Renewal uint64

	id  [passIDSize]byte
	key macKey
	// Only a renewed pass has these. firstKey is what a member uses that lacks the pass's secret.
	restOfID []byte
	firstKey macKey
}

// ParsePass returns nil for anything but a result of Issue.
func ParsePass(b []byte) *Pass {
	if len(b) != PassSize {
		return nil
	}
	return &Pass{
		Cluster:    le.Uint64(b),
		Generation: le.Uint64(b[8:]),
		id:         [passIDSize]byte(b[16:]),
		key:        macKeyFrom(b[16+passIDSize:]),
	}
}

// Claim is like that of a Recipient.
func (p *Pass) Claim(nonce [PassNonceSize]byte, count uint32) (c Claim) {
	copy(c[:], p.id[:])
	copy(c[passIDSize:], nonce[:])
	copy(c[passIDSize:], p.restOfID)
	le.PutUint32(c[idSize+NonceSize:], count)
	return c
}

// Verify is the function of that name, for tags under the shared secret.
func (p *Pass) Verify(claim *Claim, last uint64, proof []byte) error {
	grant, _, ok := cutStatement(proof)
	if ok && len(grant.body) > votersAt && grant.number(generationAt) > p.Generation {
		return ErrOldPass
	}
	keys := []Key{{mac: p.key}, {mac: p.firstKey}}
	under := func(keys []Key) error { return verify(keys, claim, 0, last, proof, false) }
	err := under(keys[:1])
	if err == ErrForged && p.Renewal > 0 && under(keys) != ErrForged {
		return ErrOldSecret
	}
	return err
}

// HasMarkOf says whether a tag in a proof has the mark of one of the keys. Its author may then have
// stopped using the shared secret a moment before the gateway hears of that.
func HasMarkOf(keys []Key, proof []byte) bool {
	for s, rest, ok := cutStatement(proof); ok; s, rest, ok = cutStatement(rest) {
		if s.check(keys, new(Claim), 0) != ErrUnknownKey {
			return true
		}
	}
	return false
}

// UselessPass encodes a renewed pass that is later than any other of its generation, and whose key
// nobody has. It makes a gateway of release 0.1.1 let go of a secret that is no longer renewed.
func UselessPass(cluster, generation uint64) []byte {
	b := make([]byte, renewedPassSize)
	rand.Read(b)
	le.PutUint64(b, cluster)
	le.PutUint64(b[8:], generation)
	le.PutUint64(b[PassSize:], math.MaxUint64)
	return b
}

// Renewals is a record in the members' log: the number of renewals so far, and then the mark and
// the key of the latest ones, newest first. It is a secret.
type Renewals []byte

// Count returns how often the secret has been renewed.
func (r Renewals) Count() uint64 {
	if len(r) < renewedAtSize+renewalSize {
		return 0
	}
	return le.Uint64(r)
}

func (r Renewals) entries() []byte { return r[min(len(r), renewedAtSize):] }

// Next returns the record with one more secret. Its mark differs from those of the others.
func (r Renewals) Next() Renewals {
	entry := make([]byte, renewalSize)
	rand.Read(entry)
	if r.find(entry) != nil {
		return r.Next()
	}
	kept := r.entries()[:min(len(r.entries()), (maxRenewals-1)*renewalSize)]
	return append(append(le.AppendUint64(nil, r.Count()+1), entry...), kept...)
}

// find returns the key of the secret whose mark begins id, or nil.
func (r Renewals) find(id []byte) []byte {
	for rest := r.entries(); len(rest) >= renewalSize; rest = rest[renewalSize:] {
		if bytes.Equal(rest[:markSize], id[:markSize]) {
			return rest[markSize:renewalSize]
		}
	}
	return nil
}

// keyFor returns the key of the pass that made a claim. A renewed key rests on the first secret
// too, since a backup that release 0.1.0 takes leaves out only that one.
func (i *SharedIssuer) keyFor(claim *Claim) macKey {
	found := i.Renewals.find(claim[:])
	if found == nil {
		return i.master.derive(claim[:passIDSize])
	}
	k := macKeyFrom(found)
	k.low ^= i.master.low
	k.high ^= i.master.high
	return k.derive(claim[:longIDSize])
}

// IssueRenewed encodes a Pass under the newest secret of a record, which must be the issuer's or an
// earlier one. It returns nil if there is none. No caller may be able to choose the holder.
func (i *SharedIssuer) IssueRenewed(from Renewals, holder [HolderSize]byte) []byte {
	if i.Cluster == 0 || from.Count() == 0 || i.Renewals.find(from.entries()) == nil {
		return nil
	}
	var claim Claim
	copy(claim[:markSize], from.entries())
	copy(claim[markSize:], holder[:])
	k := i.keyFor(&claim)
	b := le.AppendUint64(i.Issue([passIDSize]byte(claim[:])), from.Count())
	b = append(b, claim[passIDSize:longIDSize]...)
	b = le.AppendUint64(b, k.low)
	return le.AppendUint64(b, k.high)
}

// ParseRenewedPass returns nil for anything but a result of IssueRenewed.
func ParseRenewedPass(b []byte) *Pass {
	if len(b) != renewedPassSize {
		return nil
	}
	p := ParsePass(b[:PassSize])
	p.Renewal = le.Uint64(b[PassSize:])
	p.restOfID = bytes.Clone(b[PassSize+8 : renewedPassSize-keySize])
	p.firstKey = p.key
	p.key = macKeyFrom(b[renewedPassSize-keySize:])
	return p
}

// IsAfter says whether a pass is of a later generation than another, or of a later secret in the
// same one.
func (p *Pass) IsAfter(other *Pass) bool {
	if p.Generation != other.Generation {
		return p.Generation > other.Generation
	}
	return p.Renewal > other.Renewal
}
