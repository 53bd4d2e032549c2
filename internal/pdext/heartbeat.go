package pdext

import (
	"math"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/placement/guidance"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// Heartbeat is all that a storage node says in StoreHeartbeat. TiKV gives only Stats.
type Heartbeat struct {
	protocol.Figures
	// Stamp is the node's latest.
	Stamp incarnation.Stamp
	// MaxFormatLevel is the newest level that the node reads.
	MaxFormatLevel int
	// DiskFormatLevel is the one that its disk has reached, or 0 if it does not say.
	DiskFormatLevel uint64
	// Consent is to a change of its notaries. Unreachable are the notaries and nominees that do not
	// answer it, and Letters are what the coordinator is to pass on to them.
	Consent     seats.Consent
	Unreachable []uint64
	Letters     []seats.Letter
	Leftovers   Leftovers
	// LeadersDigest is that of the last HeartbeatReply.Leaders that the node got, or 0.
	LeadersDigest uint64
}

// Encode makes the request, and leaves h.Stats as it is.
func (h Heartbeat) Encode(header *pdpb.RequestHeader) *pdpb.StoreHeartbeatRequest {
	r := &pdpb.StoreHeartbeatRequest{Header: header, Stats: h.EncodeStats()}
	r.XXX_unrecognized = protocol.AppendFormatLevel(appendStamp(nil, h.Stamp), h.MaxFormatLevel)
	r.XXX_unrecognized = append(r.XXX_unrecognized,
		tuple.Field(diskLevelField, h.DiskFormatLevel)...)
	addConsent(r, h.Consent)
	addUnreachable(r, h.Unreachable)
	r.XXX_unrecognized = appendLetters(r.XXX_unrecognized, h.Letters)
	r.XXX_unrecognized = appendLeftovers(r.XXX_unrecognized, h.Leftovers)
	r.XXX_unrecognized = append(r.XXX_unrecognized,
		tuple.Field(leadersDigestField, h.LeadersDigest)...)
	return r
}

// DecodeHeartbeat bounds every list. A part that is missing or malformed reads as zero.
func DecodeHeartbeat(r *pdpb.StoreHeartbeatRequest) Heartbeat {
	h := Heartbeat{
		Figures:        protocol.FiguresOf(r.Stats),
		Stamp:          findStamp(r.XXX_unrecognized),
		MaxFormatLevel: protocol.FormatLevelIn(r.XXX_unrecognized),
		Consent:        consentOf(r),
		Unreachable:    unreachableOf(r),
		Letters:        lettersIn(r.XXX_unrecognized),
		Leftovers:      leftoversIn(r.XXX_unrecognized),
	}
	tuple.Read(r.XXX_unrecognized, diskLevelField, &h.DiskFormatLevel)
	tuple.Read(r.XXX_unrecognized, leadersDigestField, &h.LeadersDigest)
	return h
}

// From is the node that the heartbeat claims to be from.
func (h Heartbeat) From() rangemap.NodeID { return rangemap.NodeID(h.Stats.GetStoreId()) }

// slowScore is where, on TiKV's scale of 1 to 100, a store counts as slow.
const slowScore = 80

// NodeStats is the figures that the planner goes by.
func (h Heartbeat) NodeStats() rangemap.NodeStats {
	s := h.Stats
	signed := func(n uint64) int64 { return int64(min(n, math.MaxInt64)) }
	used := s.GetUsedSize()
	if free := s.GetAvailable(); free <= s.GetCapacity() {
		// Other files on the disk take space too, so go by what is free.
		used = max(used, s.GetCapacity()-free)
	}
	return rangemap.NodeStats{
		CapacityBytes:       signed(s.GetCapacity()),
		UsedBytes:           signed(used),
		Replicas:            int(s.GetRegionCount()),
		Latency:             h.Latency,
		Slow:                s.GetSlowScore() >= slowScore,
		CopyBytesPerS:       signed(h.CopyBytesPerS),
		CopiesIn:            int(s.GetReceivingSnapCount()),
		CopiesOut:           int(s.GetSendingSnapCount()),
		MaxCopies:           int(h.MaxCopies),
		Inherited:           h.Inherited,
		Advancing:           h.Advancing,
		DetectsDownReplicas: h.DetectsDownReplicas,
		LogFailing:          h.Ailments&protocol.LogFailing != 0,
		CertificateRefused:  h.Ailments&protocol.CertificateRefused != 0,
		Throttled:           h.Ailments&protocol.Throttled != 0,
	}
}

// HeartbeatReply is what the coordinator adds to its answer. A refusal has the first two fields.
type HeartbeatReply struct {
	// Holding is what it remembered of the node before this heartbeat.
	Holding Holding
	// FormatLevel is the active one.
	FormatLevel int
	// CommonWitnesses are as in AppendCommonWitnesses.
	CommonWitnesses []uint64
	// RefusesClientGo tells the node not to serve client-go.
	RefusesClientGo bool
	// Letters are from other nodes.
	Letters []seats.Letter
	Seating Seating
	// Leaders is nil if the node has it already.
	Leaders guidance.Encoded
	// CatchUpBytesPerS limits all the node's copies to lagging voters together, unless it is 0.
	CatchUpBytesPerS uint64
	// CatchUpBytesOut and CatchUpBytesIn limit the size of those that it sends and receives at a
	// time, unless they are 0.
	CatchUpBytesOut, CatchUpBytesIn uint64
	// VotersBehind counts the ranges whose voter on the node is missing, or has yet to catch up.
	VotersBehind uint64
}

// Encode returns the answer's unknown fields.
func (r HeartbeatReply) Encode() []byte {
	unknown := protocol.AppendFormatLevel(AppendHolding(nil, r.Holding), r.FormatLevel)
	unknown = AppendCommonWitnesses(unknown, r.CommonWitnesses)
	if r.RefusesClientGo {
		unknown = append(unknown, tuple.Field(refusesClientGoField, 1)...)
	}
	if r.Leaders != nil {
		unknown = protowire.AppendTag(unknown, leadersField, protowire.BytesType)
		unknown = protowire.AppendBytes(unknown, r.Leaders)
	}
	if r.CatchUpBytesPerS != 0 {
		unknown = append(unknown, tuple.Field(catchUpRateField, r.CatchUpBytesPerS)...)
	}
	if r.CatchUpBytesOut != 0 || r.CatchUpBytesIn != 0 {
		unknown = append(unknown,
			tuple.Field(catchUpBytesField, r.CatchUpBytesOut, r.CatchUpBytesIn)...)
	}
	if r.VotersBehind != 0 {
		unknown = append(unknown, tuple.Field(votersBehindField, r.VotersBehind)...)
	}
	return appendSeating(appendLetters(unknown, r.Letters), r.Seating)
}

const (
	refusesClientGoField protowire.Number = 7601
	leadersDigestField   protowire.Number = 7980
	leadersField         protowire.Number = 7981
	catchUpRateField     protowire.Number = 7982
	diskLevelField       protowire.Number = 7983
	catchUpBytesField    protowire.Number = 7984
	votersBehindField    protowire.Number = 7989
)

// DecodeHeartbeatReply reads an answer, which may be nil. PD's has nothing but format level 1.
func DecodeHeartbeatReply(answer *pdpb.StoreHeartbeatResponse) HeartbeatReply {
	var unknown []byte
	if answer != nil {
		unknown = answer.XXX_unrecognized
	}
	leaders, _ := tuple.Find(unknown, leadersField)
	var refusesClientGo, catchUpBytesPerS, votersBehind, bytesOut, bytesIn uint64
	tuple.Read(unknown, catchUpBytesField, &bytesOut, &bytesIn)
	tuple.Read(unknown, votersBehindField, &votersBehind)
	tuple.Read(unknown, catchUpRateField, &catchUpBytesPerS)
	tuple.Read(unknown, refusesClientGoField, &refusesClientGo)
	return HeartbeatReply{
		Holding:          HoldingIn(unknown),
		FormatLevel:      protocol.FormatLevelIn(unknown),
		CommonWitnesses:  CommonWitnessesIn(unknown),
		RefusesClientGo:  refusesClientGo != 0,
		Letters:          lettersIn(unknown),
		Seating:          seatingIn(unknown),
		Leaders:          leaders,
		CatchUpBytesPerS: catchUpBytesPerS,
		CatchUpBytesOut:  bytesOut,
		CatchUpBytesIn:   bytesIn,
		VotersBehind:     votersBehind,
	}
}
