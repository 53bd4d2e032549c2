package pdext

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// Registration is what a process says in PutStore.
type Registration struct {
	Store *metapb.Store
	Claim Claim
	// MaxFormatLevel is the newest level that it reads. A shutdown need not say.
	MaxFormatLevel int
}

// Encode makes the request.
func (r Registration) Encode(header *pdpb.RequestHeader) *pdpb.PutStoreRequest {
	request := &pdpb.PutStoreRequest{Header: header, Store: r.Store}
	setClaim(request, r.Claim)
	request.XXX_unrecognized = protocol.AppendFormatLevel(request.XXX_unrecognized,
		r.MaxFormatLevel)
	return request
}

// DecodeRegistration reads a request. TiKV's has a zero Claim.
func DecodeRegistration(r *pdpb.PutStoreRequest) Registration {
	return Registration{r.Store, claimOf(r), protocol.FormatLevelIn(r.XXX_unrecognized)}
}

// RegistrationReply answers a process that has asked for an incarnation.
type RegistrationReply struct {
	Grant incarnation.Grant
	// FormatLevel is the active one.
	FormatLevel int
	// RebuildTime is that of the last Survey, or a later one. It is 0 if there has been no rebuild.
	RebuildTime uint64
	Seating     Seating
}

const rebuildTimeField protowire.Number = 7013

// Encode returns the answer's unknown fields.
func (r RegistrationReply) Encode() []byte {
	g := r.Grant
	unknown := tuple.Field(grantField, g.Incarnation.Generation, g.Incarnation.Number,
		g.Incarnation.Run, g.PreviousRun, g.PreviousEnd, g.InheritedRun, g.InheritedEnd)
	unknown = protocol.AppendFormatLevel(unknown, r.FormatLevel)
	unknown = append(unknown, tuple.Field(rebuildTimeField, r.RebuildTime)...)
	return appendSeating(unknown, r.Seating)
}

// DecodeRegistrationReply reads an answer. PD's has a zero Grant.
func DecodeRegistrationReply(answer *pdpb.PutStoreResponse) (r RegistrationReply) {
	unknown := answer.XXX_unrecognized
	g := &r.Grant
	tuple.Read(unknown, grantField, &g.Incarnation.Generation, &g.Incarnation.Number,
		&g.Incarnation.Run, &g.PreviousRun, &g.PreviousEnd, &g.InheritedRun, &g.InheritedEnd)
	r.FormatLevel = protocol.FormatLevelIn(unknown)
	tuple.Read(unknown, rebuildTimeField, &r.RebuildTime)
	r.Seating = seatingIn(unknown)
	return r
}
