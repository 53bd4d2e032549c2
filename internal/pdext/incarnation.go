package pdext

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// Each start of a storage node's process is an incarnation, which the coordinator grants through
// its log. That exposes a disk that was cloned or rolled back. Package incarnation has the rules.
const (
	claimField protowire.Number = 7301 + iota
	grantField
	holdingField
	stampField
)

// Claim is what a process says about itself in PutStore. It is zero from a node that does not
// implement incarnations, such as TiKV.
type Claim struct {
	// Incarnation is the one that the process holds. If only its Run is set, the process is asking
	// for a new incarnation, whose number must be higher than Above.
	Incarnation incarnation.Incarnation
	Above       uint64
	// End is set only when the process shuts down cleanly, and numbers its last write. Stamp is the
	// last stamp that it made.
	End   uint64
	Stamp incarnation.Stamp
}

// AsksForGrant says whether the claim comes from a process that is starting.
func (c Claim) AsksForGrant() bool { return c.Incarnation.Run != 0 && c.Incarnation.Number == 0 }

// setClaim adds a claim to a registration.
func setClaim(r *pdpb.PutStoreRequest, c Claim) {
	i := c.Incarnation
	numbers := tuple.Field(claimField, i.Generation, i.Number, i.Run, c.Above, c.End)
	r.XXX_unrecognized = appendStamp(numbers, c.Stamp)
}

// claimOf returns a registration's claim.
func claimOf(r *pdpb.PutStoreRequest) (c Claim) {
	i := &c.Incarnation
	tuple.Read(r.XXX_unrecognized, claimField, &i.Generation, &i.Number, &i.Run, &c.Above, &c.End)
	c.Stamp = findStamp(r.XXX_unrecognized)
	return c
}

// Holding is what the coordinator remembers about a node's latest process. It is zero from PD.
type Holding struct {
	// Incarnation is the latest that was granted, and Stamp is the latest that was received.
	Incarnation incarnation.Incarnation
	Stamp       incarnation.Stamp
	// ShutOut means that the node may have been given up, and must not serve.
	ShutOut bool
}

// AppendHolding adds a Holding to the unknown fields of an answer to GetStore or StoreHeartbeat.
func AppendHolding(unknown []byte, h Holding) []byte {
	i := h.Incarnation
	var shutOut uint64
	if h.ShutOut {
		shutOut = 1
	}
	unknown = append(unknown, tuple.Field(holdingField, i.Generation, i.Number, i.Run, shutOut)...)
	return appendStamp(unknown, h.Stamp)
}

// HoldingIn reads the unknown fields of an answer to GetStore or StoreHeartbeat.
func HoldingIn(unknown []byte) (h Holding) {
	i := &h.Incarnation
	var shutOut uint64
	tuple.Read(unknown, holdingField, &i.Generation, &i.Number, &i.Run, &shutOut)
	h.ShutOut = shutOut != 0
	h.Stamp = findStamp(unknown)
	return h
}

func appendStamp(unknown []byte, s incarnation.Stamp) []byte {
	unknown = protowire.AppendTag(unknown, stampField, protowire.BytesType)
	return protowire.AppendBytes(unknown, s.Append(nil))
}

func findStamp(unknown []byte) incarnation.Stamp {
	body, _ := tuple.Find(unknown, stampField)
	stamp, _, _ := incarnation.ReadStamp(body) // One that is missing or cut short reads as zero.
	return stamp
}

// ProbeMagic begins a connection on which a storage process sends its ProbeReply, and then hangs
// up. The coordinator probes an address to learn whether an earlier incarnation still runs there.
const ProbeMagic = "MRID"

// probeTimeout bounds how long a hung process can delay the one that starts in its place.
const probeTimeout = time.Second

// ProbeReply identifies the process that answers at an address. It is zero if none does.
type ProbeReply struct {
	Run uint64
	// Node is zero while the process holds no incarnation.
	Node uint64
	// Cluster is that node's. Earlier releases end their reply before it.
	Cluster uint64
}

// MayBe says whether the process may be a node of a cluster. Every cluster numbers its nodes from
// 1, but one that is not named could be any.
func (r ProbeReply) MayBe(cluster, node uint64) bool {
	isForeign := r.Cluster != 0 && cluster != 0 && r.Cluster != cluster
	return r.Node == node && !isForeign
}

// AnswerProbe serves a connection that began with ProbeMagic.
func AnswerProbe(conn net.Conn, self ProbeReply) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(probeTimeout))
	_ = binary.Write(conn, binary.BigEndian, self)
}

// Probe finds out which process answers at an address, if any.
func Probe(ctx context.Context, dialer port.Dialer, addr string) ProbeReply {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := dialer.Dial(ctx, addr)
	if err != nil {
		return ProbeReply{}
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_, err = io.WriteString(conn, ProbeMagic)
	var process struct{ Run, Node uint64 }
	if err == nil {
		err = binary.Read(conn, binary.BigEndian, &process)
	}
	if err != nil {
		return ProbeReply{}
	}
	found := ProbeReply{Run: process.Run, Node: process.Node}
	_ = binary.Read(conn, binary.BigEndian, &found.Cluster) // If this fails, it stays unknown.
	return found
}
