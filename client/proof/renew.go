package proof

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

	"github.com/dchest/siphash"
)

const (
	markSize      = 3
	longIDSize    = idSize + 2
	renewalSize   = markSize + keySize
	renewedAtSize = 8
	// maxRenewals is how many renewed secrets the members keep.
	maxRenewals = 16

	// HolderSize is the size of the random part of a renewed pass's ID.
	HolderSize = longIDSize - markSize
	// A renewed pass is an ordinary one, and then its number, the rest of its ID, and a key.
	renewedPassSize = PassSize + 8 + longIDSize - idSize + keySize
)

// ErrOldSecret is what an honest relay causes if a member that it polled lacks the renewed secret.
// A relay that has the first secret can cause it too.
var ErrOldSecret = errors.New("it is proved only with a secret that a revoked holder may know")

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
func (i *Issuer) keyFor(claim *Claim) key {
	found := i.Renewals.find(claim[:])
	if found == nil {
		return i.keyOf(claim[:idSize])
	}
	k := keyFrom(found)
	low, high := siphash.Hash128(k.low^i.master.low, k.high^i.master.high, claim[:longIDSize])
	return key{low, high}
}

// IssueRenewed encodes a Pass under the newest secret of a record, which must be the Issuer's or an
// earlier one. It returns nil if there is none. No caller may be able to choose the holder.
func (i *Issuer) IssueRenewed(from Renewals, holder [HolderSize]byte) []byte {
	if i.Cluster == 0 || from.Count() == 0 || i.Renewals.find(from.entries()) == nil {
		return nil
	}
	var claim Claim
	copy(claim[:markSize], from.entries())
	copy(claim[markSize:], holder[:])
	k := i.keyFor(&claim)
	b := le.AppendUint64(i.Issue([idSize]byte(claim[:])), from.Count())
	b = append(b, claim[idSize:longIDSize]...)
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
	p.key = keyFrom(b[renewedPassSize-keySize:])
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
