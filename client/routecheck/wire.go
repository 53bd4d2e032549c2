package routecheck

import (
	"encoding/binary"
	"fmt"
)

// These name a storage node's gRPC method. Both its messages are a kvrpcpb.KvPair, of which only
// the value is used, so that no code need be generated. The request holds a Question. The reply has
// one byte for each claim, which may have the bits Agreed and Pinned.
const (
	Service    = "meridian.Node"
	MethodName = "CheckRoutes"
	Method     = "/" + Service + "/" + MethodName
)

const (
	// Agreed says that a claim is true of a voter, and Pinned that the coordinator has pinned it.
	Agreed = 1
	Pinned = 2
	// MaxClaims bounds a question, which a node answers in one piece of its loop's time.
	MaxClaims = 512

	headerBytes = 4 * 8
	claimBytes  = 4 * 8
)

// Claim is what a route says of its range.
type Claim struct {
	Range, Version, ConfVer uint64
	// Replicas is their number, from which the gateway works out how many must agree.
	Replicas uint64
}

// Question asks one node about several routes.
type Question struct {
	Cluster, Node uint64
	// Timestamp is at least that of every request for which the question is asked.
	Timestamp uint64
	// WantsPins says that the timestamp was asked for after each of those requests began.
	WantsPins bool
	Claims    []Claim
}

// Encode writes each field in order, as 8 bytes with the most significant first.
func (q Question) Encode() []byte {
	data := make([]byte, 0, headerBytes+len(q.Claims)*claimBytes)
	put := func(numbers ...uint64) {
		for _, number := range numbers {
			data = binary.BigEndian.AppendUint64(data, number)
		}
	}
	var wantsPins uint64
	if q.WantsPins {
		wantsPins = 1
	}
	put(q.Cluster, q.Node, q.Timestamp, wantsPins)
	for _, c := range q.Claims {
		put(c.Range, c.Version, c.ConfVer, c.Replicas)
	}
	return data
}

// DecodeQuestion is the inverse of Encode.
func DecodeQuestion(data []byte) (Question, error) {
	count := (len(data) - headerBytes) / claimBytes
	if count < 1 || count > MaxClaims || len(data) != headerBytes+count*claimBytes {
		return Question{}, fmt.Errorf("a route check needs 1 to %d whole claims", MaxClaims)
	}
	next := func() uint64 {
		number := binary.BigEndian.Uint64(data)
		data = data[8:]
		return number
	}
	q := Question{Cluster: next(), Node: next(), Timestamp: next(), Claims: make([]Claim, count)}
	q.WantsPins = next() == 1
	for i := range q.Claims {
		q.Claims[i] = Claim{Range: next(), Version: next(), ConfVer: next(), Replicas: next()}
	}
	return q, nil
}
