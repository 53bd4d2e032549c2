// Package pdext is what storage nodes and the coordinator say to each other beyond PD's protocol. It rides
// in protobuf fields with numbers that PD does not know and so ignores: the same nodes run under PD.
//
// A node sends a heartbeat twice a second, and every answer and command names the coordinator's fence. On
// meeting a higher fence the node stores it, sends a heartbeat at once, and reports every range that it
// leads, stamped with that fence; it does the same whenever its report stream is new. Otherwise a range
// reports when it changes, and rarely if it does not.
package pdext

import (
	"encoding/binary"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/leadership"
)

// A field's layout may grow at its end. Any other change takes a new number.
const (
	fenceField protowire.Number = 7001 + iota
	nodeField
	copyRateField
	packField
	joinField
	holderField
	copyBytesField
)

// SetFence names the coordinator that sends an answer or a command.
func SetFence(h *pdpb.ResponseHeader, f leadership.Fence) {
	h.XXX_unrecognized = field(fenceField, f.Generation, f.Term)
}

// FenceOf returns the fence of an answer or a command, or false if it came from PD.
func FenceOf(h *pdpb.ResponseHeader) (f leadership.Fence, ok bool) {
	ok = h != nil && read(h.XXX_unrecognized, fenceField, &f.Generation, &f.Term)
	return f, ok
}

// SetKnownFence names the highest fence that the node had stored before it looked at what it now reports.
// A node that knows none yet sets the zero Fence.
func SetKnownFence(h *pdpb.RequestHeader, f leadership.Fence) {
	h.XXX_unrecognized = field(fenceField, f.Generation, f.Term)
}

// KnownFence returns the fence of a report or a heartbeat, or false if its node knows nothing of fences.
func KnownFence(h *pdpb.RequestHeader) (f leadership.Fence, ok bool) {
	ok = h != nil && read(h.XXX_unrecognized, fenceField, &f.Generation, &f.Term)
	return f, ok
}

// Join is what a storage node adds to its description in PutStore and Bootstrap.
type Join struct {
	// Replaces is the node that had this address until its disk was lost, or 0. That node counts as lost, unless it returns.
	Replaces uint64
	// IDFloor is the highest ID that the node has made up by itself. The coordinator allocates above it.
	IDFloor uint64
}

// SetJoin adds a node's extras to its description.
func SetJoin(store *metapb.Store, j Join) {
	store.XXX_unrecognized = field(joinField, j.Replaces, j.IDFloor)
}

// JoinOf returns a description's extras, which are zero if it has none.
func JoinOf(store *metapb.Store) (j Join) {
	if store != nil {
		read(store.XXX_unrecognized, joinField, &j.Replaces, &j.IDFloor)
	}
	return j
}

// SetHolder adds, to the coordinator's description of a node, the name of the certificate that may speak for it.
func SetHolder(store *metapb.Store, name string) {
	if name != "" {
		store.XXX_unrecognized = protowire.AppendString(protowire.AppendTag(nil, holderField, protowire.BytesType), name)
	}
}

// HolderOf returns "" without TLS, and under PD.
func HolderOf(store *metapb.Store) string {
	if store == nil {
		return ""
	}
	name, _ := find(store.XXX_unrecognized, holderField)
	return string(name)
}

// Node is what a storage node adds to its heartbeat. Copies in flight and slowness go in PD's own fields.
type Node struct {
	// Latency is the recent p99 of foreground requests, or 0 if there were none.
	Latency time.Duration
	// CopyBytesPerS is how fast the node can copy, each way, in declared bytes.
	CopyBytesPerS uint64
	// HighestTimestamp and HighestID are the highest that the node has seen. The coordinator should be above both.
	HighestTimestamp, HighestID uint64
	// Watches says that its reports name a replica as down within seconds, also those of idle ranges.
	Watches bool
}

// SetNode adds a node's extras to its heartbeat.
func SetNode(stats *pdpb.StoreStats, n Node) {
	var watches uint64
	if n.Watches {
		watches = 1
	}
	stats.XXX_unrecognized = field(nodeField, uint64(n.Latency), n.CopyBytesPerS, n.HighestTimestamp, n.HighestID, watches)
}

// NodeOf returns a heartbeat's extras, which are zero if it has none.
func NodeOf(stats *pdpb.StoreStats) (n Node) {
	var latency, watches uint64
	if stats != nil {
		read(stats.XXX_unrecognized, nodeField, &latency, &n.CopyBytesPerS, &n.HighestTimestamp, &n.HighestID, &watches)
	}
	n.Latency, n.Watches = time.Duration(latency), watches != 0
	return n
}

// SetCopyRate limits the copy that an add-learner command begins, in declared bytes a second. The command
// may come again for a learner that already exists, to change the rate of its copy.
func SetCopyRate(command *pdpb.RegionHeartbeatResponse, bytesPerS uint64) {
	command.XXX_unrecognized = field(copyRateField, bytesPerS)
}

// LimitCopyBytes follows SetCopyRate. A range that has grown beyond what the coordinator has reserved for its
// copy refuses the command, and reports.
func LimitCopyBytes(command *pdpb.RegionHeartbeatResponse, bytes uint64) {
	command.XXX_unrecognized = append(command.XXX_unrecognized, field(copyBytesField, bytes)...)
}

// Outgrown says whether a range of this size is too large for a command.
func Outgrown(command *pdpb.RegionHeartbeatResponse, bytes uint64) bool {
	var limit uint64
	return read(command.XXX_unrecognized, copyBytesField, &limit) && bytes > limit
}

// CopyRateOf returns a command's copy rate, or 0 if only the node's own limit applies.
func CopyRateOf(command *pdpb.RegionHeartbeatResponse) (bytesPerS uint64) {
	read(command.XXX_unrecognized, copyRateField, &bytesPerS)
	return bytesPerS
}

func field(number protowire.Number, values ...uint64) []byte {
	var body []byte
	for _, value := range values {
		body = binary.AppendUvarint(body, value)
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
}

// read fills values from a field, as far as it goes, and says whether the field is there.
func read(unknown []byte, number protowire.Number, values ...*uint64) bool {
	body, ok := find(unknown, number)
	for _, value := range values {
		n, size := binary.Uvarint(body)
		if size <= 0 {
			break
		}
		*value, body = n, body[size:]
	}
	return ok
}

func find(unknown []byte, want protowire.Number) ([]byte, bool) {
	for len(unknown) > 0 {
		number, kind, size := protowire.ConsumeField(unknown)
		if size < 0 {
			break
		}
		if number == want && kind == protowire.BytesType {
			body, _ := protowire.ConsumeBytes(unknown[protowire.SizeTag(number):])
			return body, true
		}
		unknown = unknown[size:]
	}
	return nil, false
}
