package pdext

import (
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// The coordinator tells each node who its notaries are. Package seats has the rules.
const (
	seatsField protowire.Number = 7951 + iota
	notaryAddrsField
	consentField
	unreachableField
	lettersField
	commonWitnessesField
)

// Seating is what the answer to a registration or a heartbeat says of the node's notaries. It is
// zero at format level 1, and from PD.
type Seating struct {
	seats.Assignment
	// Addrs has the address of each of Assignment.Nodes, so that no node need list all the others.
	Addrs map[uint64]string
	// Gone are those of them that are lost or removed, and so count as lost disks. Addrs and Gone
	// may change while the version does not.
	Gone []uint64
}

// appendSeating adds a Seating to the unknown fields of an answer to PutStore or StoreHeartbeat.
func appendSeating(unknown []byte, s Seating) []byte {
	if s.IsZero() {
		return unknown
	}
	numbers := []uint64{s.Version, 0}
	if s.Seated {
		numbers[1] = 1
	}
	for _, list := range [][]uint64{s.Seats, s.Next, s.Gone} {
		numbers = append(append(numbers, uint64(len(list))), list...)
	}
	var addrs []byte
	for _, node := range s.Nodes() {
		addrs = protowire.AppendString(addrs, s.Addrs[node])
	}
	unknown = append(unknown, tuple.Field(seatsField, numbers...)...)
	unknown = protowire.AppendTag(unknown, notaryAddrsField, protowire.BytesType)
	return protowire.AppendBytes(unknown, addrs)
}

// seatingIn reads the unknown fields of an answer to PutStore or StoreHeartbeat. A malformed
// Seating reads as zero.
func seatingIn(unknown []byte) (s Seating) {
	body, _ := tuple.Find(unknown, seatsField)
	isWhole := true
	next := func() uint64 {
		value, size := binary.Uvarint(body)
		isWhole = isWhole && size > 0
		body = body[max(size, 0):]
		return value
	}
	nextList := func() (list []uint64) {
		count := next()
		isWhole = isWhole && count <= 2*seats.Max
		for isWhole && uint64(len(list)) < count {
			list = append(list, next())
		}
		return list
	}
	s.Version = next()
	s.Seated = next() != 0
	s.Seats = nextList()
	s.Next = nextList()
	s.Gone = nextList()
	if !isWhole || s.IsZero() || !s.Seats.IsValid() || !s.Next.IsValid() {
		return Seating{}
	}
	addrs, _ := tuple.Find(unknown, notaryAddrsField)
	s.Addrs = map[uint64]string{}
	for _, node := range s.Nodes() {
		addr, size := protowire.ConsumeString(addrs)
		if size < 0 {
			return Seating{}
		}
		s.Addrs[node] = addr
		addrs = addrs[size:]
	}
	return s
}

// addConsent adds a node's consent to a change of its seats to its heartbeat.
func addConsent(r *pdpb.StoreHeartbeatRequest, c seats.Consent) {
	if c.Version == 0 {
		return
	}
	var byBoth uint64
	if c.ByBoth {
		byBoth = 1
	}
	r.XXX_unrecognized = append(r.XXX_unrecognized, tuple.Field(consentField, c.Version, byBoth)...)
}

// consentOf returns a heartbeat's consent, which is zero if it has none.
func consentOf(r *pdpb.StoreHeartbeatRequest) (c seats.Consent) {
	var byBoth uint64
	tuple.Read(r.XXX_unrecognized, consentField, &c.Version, &byBoth)
	c.ByBoth = byBoth != 0
	return c
}

// addUnreachable adds to a heartbeat the notaries and nominees that do not answer its sender.
func addUnreachable(r *pdpb.StoreHeartbeatRequest, nodes []uint64) {
	if len(nodes) > 0 {
		r.XXX_unrecognized = append(r.XXX_unrecognized, tuple.Field(unreachableField, nodes...)...)
	}
}

// unreachableOf returns what addUnreachable added, up to seats.MaxUnreachable nodes.
func unreachableOf(r *pdpb.StoreHeartbeatRequest) (nodes []uint64) {
	body, _ := tuple.Find(r.XXX_unrecognized, unreachableField)
	for len(nodes) < seats.MaxUnreachable {
		node, size := binary.Uvarint(body)
		if size <= 0 {
			break
		}
		nodes = append(nodes, node)
		body = body[size:]
	}
	return nodes
}

// appendLetters adds letters to the unknown fields of a heartbeat, or of its answer.
func appendLetters(unknown []byte, letters []seats.Letter) []byte {
	if len(letters) == 0 {
		return unknown
	}
	var body []byte
	for _, letter := range letters {
		body = protowire.AppendVarint(body, letter.Peer)
		body = protowire.AppendVarint(body, protowire.EncodeBool(letter.IsAnswer))
		body = protowire.AppendBytes(body, letter.Body)
	}
	unknown = protowire.AppendTag(unknown, lettersField, protowire.BytesType)
	return protowire.AppendBytes(unknown, body)
}

// lettersIn returns what appendLetters added, as far as that is well formed, and up to
// seats.MaxLetters.
func lettersIn(unknown []byte) (letters []seats.Letter) {
	body, _ := tuple.Find(unknown, lettersField)
	for len(letters) < seats.MaxLetters {
		peer, size := protowire.ConsumeVarint(body)
		if size < 0 || size == len(body) {
			break
		}
		text, textSize := protowire.ConsumeBytes(body[size+1:])
		if textSize < 0 {
			break
		}
		letters = append(letters, seats.Letter{Peer: peer, IsAnswer: body[size] != 0, Body: text})
		body = body[size+1+textSize:]
	}
	return letters
}
