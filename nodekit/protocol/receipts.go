package protocol

import (
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// A report that is on the stream can no longer be overtaken by a more urgent one. So a node keeps
// its backlog to itself: it numbers its packs, and sends the next once the leader has sent the
// receipt for the last. The leader can also name the ranges that it wants reported first.
const (
	serialField protowire.Number = 7410 + iota
	receiptField
	wantedField
)

// AskForReceipt gives a pack its serial number, which must be above those of earlier packs.
func AskForReceipt(pack *pdpb.RegionHeartbeatRequest, serial uint64) *pdpb.RegionHeartbeatRequest {
	pack.XXX_unrecognized = append(pack.XXX_unrecognized, tuple.Field(serialField, serial)...)
	return pack
}

// SerialOf returns 0 if the message asks for no receipt.
func SerialOf(message *pdpb.RegionHeartbeatRequest) (serial uint64) {
	tuple.Read(message.XXX_unrecognized, serialField, &serial)
	return serial
}

// SetReceipt tells a node that the leader has dealt with its packs up to a serial number.
func SetReceipt(message *pdpb.RegionHeartbeatResponse, serial uint64) {
	message.XXX_unrecognized = tuple.Field(receiptField, serial)
}

// ReceiptOf returns 0 if the message is no receipt.
func ReceiptOf(message *pdpb.RegionHeartbeatResponse) (serial uint64) {
	tuple.Read(message.XXX_unrecognized, receiptField, &serial)
	return serial
}

// SetWanted asks a node to report those of some ranges that it leads, before any others.
func SetWanted(message *pdpb.RegionHeartbeatResponse, ranges []uint64) {
	message.XXX_unrecognized = tuple.Field(wantedField, ranges...)
}

// WantedOf returns the ranges that SetWanted named.
func WantedOf(message *pdpb.RegionHeartbeatResponse) []uint64 {
	body, _ := tuple.Find(message.XXX_unrecognized, wantedField)
	return tuple.Uvarints(body)
}
