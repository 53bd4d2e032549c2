package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/dchest/siphash"
)

// These are sizes in bytes. A wrong tag ends the session, so a forger gets few guesses, and 64 bits
// are enough. A relay could fetch answers in advance for billions of guessed nonces, so those have
// 96 bits.
const (
	SecretSize = 32
	PassSize   = 3*8 + keySize
	ClaimSize  = idSize + NonceSize + 4
	NonceSize  = 12
	TagSize    = 8

	idSize  = 8
	keySize = 16
)

// MaxClaims is the most claims in one poll, which is as many as fit into a datagram.
const MaxClaims = 49

// A statement is the body of a PollReply frame: a member's ID, its cluster, generation and term,
// and from a leader also the grant's last timestamp and each voter's ID. Each field has 8 bytes.
// These are their offsets.
const (
	generationAt = 16
	termAt       = 24
	lastAt       = 32
	votersAt     = 40

	maxStatementSize = votersAt + 16*8
)

// Basis says on what authority a member makes a statement.
type Basis byte

const (
	// Polled is a member's reply to a poll. It counts as one vote in a quorum check.
	Polled Basis = iota + 1
	// Confirmed is a grant for which the member has made the whole quorum check.
	Confirmed
)

var le = binary.LittleEndian

// Claim is what a gateway asks for in one batch: the ID of its pass, a nonce and a count.
type Claim [ClaimSize]byte

// Count returns the number of timestamps that are claimed.
func (c *Claim) Count() uint32 { return le.Uint32(c[idSize+NonceSize:]) }

// AddsUp says whether claims is a list of claims that share out exactly count timestamps. A
// member must check this, because claims for more than it grants would reach into the timestamps of
// another poll.
func AddsUp(claims []byte, count uint32) bool {
	if len(claims)%ClaimSize != 0 || len(claims) > MaxClaims*ClaimSize {
		return false
	}
	var sum uint64
	for at := 0; at < len(claims); at += ClaimSize {
		sum += uint64((*Claim)(claims[at:]).Count())
	}
	return count > 0 && sum == uint64(count)
}

// key is for SipHash-2-4, a MAC for short messages that needs no key schedule.
type key struct{ low, high uint64 }

func keyFrom(b []byte) key { return key{le.Uint64(b), le.Uint64(b[8:])} }

// tagged is what a tag covers: a claim, its offset, and then a basis and a statement. The last two
// are the same for all the claims of a poll.
type tagged struct {
	bytes [ClaimSize + 8 + 1 + maxStatementSize]byte
	size  int
}

func (t *tagged) setStatement(basis Basis, statement []byte) {
	t.bytes[ClaimSize+8] = byte(basis)
	t.size = ClaimSize + 8 + 1 + copy(t.bytes[ClaimSize+8+1:], statement)
}

func (t *tagged) tag(k key, claim *Claim, offset uint64) uint64 {
	copy(t.bytes[:], claim[:])
	le.PutUint64(t.bytes[ClaimSize:], offset)
	return siphash.Hash(k.low, k.high, t.bytes[:t.size])
}

// Issuer is a member's side of the protocol: it makes passes and tags. The zero value has no
// secret.
type Issuer struct {
	Cluster, Generation uint64
	// master is derived from the secret, the cluster and the generation. Each pass's key is derived
	// from it.
	master key
	// Renewals has the secrets that were drawn after the first.
	Renewals Renewals
}

// NewIssuer returns the zero Issuer unless secret has SecretSize bytes.
func NewIssuer(secret []byte, cluster, generation uint64) Issuer {
	if len(secret) != SecretSize {
		return Issuer{}
	}
	var room [SecretSize + 16]byte
	b := append(room[:0], secret...)
	b = le.AppendUint64(b, cluster)
	b = le.AppendUint64(b, generation)
	sum := sha256.Sum256(b)
	return Issuer{Cluster: cluster, Generation: generation, master: keyFrom(sum[:])}
}

func (i *Issuer) keyOf(id []byte) key {
	low, high := siphash.Hash128(i.master.low, i.master.high, id)
	return key{low, high}
}

// Issue encodes a Pass. The member must draw the ID at random: a caller that could choose it would
// get another gateway's key.
func (i *Issuer) Issue(id [idSize]byte) []byte {
	k := i.keyOf(id[:])
	b := le.AppendUint64(nil, i.Cluster)
	b = le.AppendUint64(b, i.Generation)
	b = append(b, id[:]...)
	b = le.AppendUint64(b, k.low)
	return le.AppendUint64(b, k.high)
}

// AppendTags turns a statement into the reply to a poll with these claims, which must add up to the
// count that was granted. It adds a tag for each claim, and then their number in one byte.
func (i *Issuer) AppendTags(statement []byte, basis Basis, claims []byte) []byte {
	var message tagged
	message.setStatement(basis, statement)
	reply := statement
	var offset uint64
	for at := 0; at < len(claims); at += ClaimSize {
		claim := (*Claim)(claims[at:])
		reply = le.AppendUint64(reply, message.tag(i.keyFor(claim), claim, offset))
		offset += uint64(claim.Count())
	}
	return append(reply, byte(len(claims)/ClaimSize))
}

// SplitTags is the inverse of AppendTags. It also takes a statement without tags, which it tells
// apart by its even length: the byte that counts the tags makes any other reply's length odd.
func SplitTags(reply []byte) (statement, tags []byte) {
	if len(reply)%2 == 0 {
		return reply, nil
	}
	end := len(reply) - 1
	start := max(end-TagSize*int(reply[end]), 0)
	return reply[:start], reply[start:end]
}

// AppendStatement adds a member's statement to a proof, with its tag for one claim. The grant comes
// first.
func AppendStatement(proof []byte, basis Basis, statement, tag []byte) []byte {
	proof = append(proof, byte(basis), byte(len(statement)))
	proof = append(proof, statement...)
	return append(proof, tag...)
}

// Pass is a gateway's side of the protocol: it makes claims, and verifies proofs. It is a secret.
type Pass struct {
	Cluster, Generation uint64
	// Renewal is the number of the pass's secret, which is zero for the first.
	Renewal uint64

	id  [idSize]byte
	key key
	// Only a renewed pass has these. firstKey is what a member uses that lacks the pass's secret.
	restOfID []byte
	firstKey key
}

// ParsePass returns nil for anything but a result of Issue.
func ParsePass(b []byte) *Pass {
	if len(b) != PassSize {
		return nil
	}
	return &Pass{
		Cluster:    le.Uint64(b),
		Generation: le.Uint64(b[8:]),
		id:         [idSize]byte(b[16:]),
		key:        keyFrom(b[16+idSize:]),
	}
}

// Claim makes the claim for a batch. Nobody else may have been able to predict the nonce before the
// batch's requests arrived.
func (p *Pass) Claim(nonce [NonceSize]byte, count uint32) (c Claim) {
	copy(c[:], p.id[:])
	copy(c[idSize:], nonce[:])
	copy(c[idSize:], p.restOfID)
	le.PutUint32(c[idSize+NonceSize:], count)
	return c
}

// These are the reasons for which Verify refuses an answer.
var (
	ErrNoProof  = errors.New("it has no proof that a leader granted it")
	ErrForged   = errors.New("the members did not give these timestamps to this batch")
	ErrNoQuorum = errors.New("no majority of the members has confirmed its leader")
	// ErrOldPass is what an honest relay causes after a recovery. The gateway cannot check the tags
	// of a later generation, so a dishonest relay can cause it too.
	ErrOldPass = errors.New("it is from a later generation of the cluster than the gateway's pass")
)

// statement is a parsed part of a proof.
type statement struct {
	basis     Basis
	body, tag []byte
}

func (s statement) number(at int) uint64 { return le.Uint64(s.body[at:]) }

// cutStatement splits the first statement off a proof.
func cutStatement(proof []byte) (s statement, rest []byte, ok bool) {
	if len(proof) < 2 {
		return s, nil, false
	}
	size := int(proof[1])
	end := 2 + size + TagSize
	if size < lastAt || size > maxStatementSize || size%8 != 0 || len(proof) < end {
		return s, nil, false
	}
	return statement{Basis(proof[0]), proof[2 : 2+size], proof[2+size : end]}, proof[end:], true
}

// Verify returns nil if the proof shows that the timestamps which end at last were granted for this
// claim, by a leader that a majority still followed.
func (p *Pass) Verify(claim *Claim, last uint64, proof []byte) error {
	grant, _, ok := cutStatement(proof)
	if !ok || len(grant.body) <= votersAt {
		return ErrNoProof
	}
	if grant.number(generationAt) > p.Generation {
		return ErrOldPass
	}
	offset := grant.number(lastAt) - last
	// Bit n says that voter n has reported no later term. Generations need no comparison, because a
	// statement from another generation than the pass's has a tag under another key.
	var supporters uint32
	var message tagged
	for len(proof) > 0 {
		var s statement
		s, proof, ok = cutStatement(proof)
		if !ok {
			return ErrNoProof
		}
		message.setStatement(s.basis, s.body)
		if message.tag(p.key, claim, offset) != le.Uint64(s.tag) {
			if p.Renewal > 0 && message.tag(p.firstKey, claim, offset) == le.Uint64(s.tag) {
				return ErrOldSecret
			}
			return ErrForged
		}
		if s.number(termAt) <= grant.number(termAt) {
			supporters |= grant.bitOfVoter(s.number(0))
		}
	}
	voters := (len(grant.body) - votersAt) / 8
	if grant.basis != Confirmed && bits.OnesCount32(supporters) <= voters/2 {
		return ErrNoQuorum
	}
	return nil
}

// bitOfVoter returns a bit for the member's place among the grant's voters, or zero if it has none.
func (s statement) bitOfVoter(member uint64) uint32 {
	for at := votersAt; at < len(s.body); at += 8 {
		if s.number(at) == member {
			return 1 << ((at - votersAt) / 8)
		}
	}
	return 0
}
