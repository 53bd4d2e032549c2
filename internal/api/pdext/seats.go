package pdext

import (
	"encoding/binary"
	"slices"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/seats"
)

// The coordinator tells each node who its notaries are. Package seats has the rules.
const (
	seatsField protowire.Number = 7951 + iota
	seatsFloorField
	notaryAddrsField
	consentField
	consentStampField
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

// AppendSeating adds a Seating to the unknown fields of an answer to PutStore or StoreHeartbeat.
func AppendSeating(unknown []byte, s Seating) []byte {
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
	return slices.Concat(unknown, field(seatsField, numbers...),
		encodeBytes(seatsFloorField, s.Floor.Append(nil)), encodeBytes(notaryAddrsField, addrs))
}

// SeatingIn reads the unknown fields of an answer to PutStore or StoreHeartbeat. A malformed
// Seating reads as zero.
func SeatingIn(unknown []byte) (s Seating) {
	body, _ := find(unknown, seatsField)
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
	floor, _ := find(unknown, seatsFloorField)
	var err error
	s.Floor, _, err = incarnation.ReadStamp(floor)
	if err != nil || !isWhole || s.IsZero() || !s.Seats.IsValid() || !s.Next.IsValid() {
		return Seating{}
	}
	addrs, _ := find(unknown, notaryAddrsField)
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

// AddConsent adds a node's consent to a change of its seats to its heartbeat.
func AddConsent(r *pdpb.StoreHeartbeatRequest, c seats.Consent) {
	if c.Version == 0 {
		return
	}
	var byBoth uint64
	if c.ByBoth {
		byBoth = 1
	}
	r.XXX_unrecognized = slices.Concat(r.XXX_unrecognized, field(consentField, c.Version, byBoth),
		encodeBytes(consentStampField, c.Stamp.Append(nil)))
}

// ConsentOf returns a heartbeat's consent, which is zero if it has none.
func ConsentOf(r *pdpb.StoreHeartbeatRequest) (c seats.Consent) {
	var byBoth uint64
	read(r.XXX_unrecognized, consentField, &c.Version, &byBoth)
	c.ByBoth = byBoth != 0
	stamp, _ := find(r.XXX_unrecognized, consentStampField)
	var err error
	c.Stamp, _, err = incarnation.ReadStamp(stamp)
	if err != nil {
		return seats.Consent{}
	}
	return c
}

// encodeBytes encodes a length-delimited protobuf field.
func encodeBytes(number protowire.Number, body []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
}
