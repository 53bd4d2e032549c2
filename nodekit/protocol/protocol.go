// Package protocol is what storage nodes and the coordinator say to each other beyond PD's own.
// It travels in protobuf fields whose numbers PD does not know and so ignores, which lets the same
// storage nodes run under PD. The generated types keep such fields in XXX_unrecognized.
//
// A fence is a leader's generation and term. A storage node sends a heartbeat twice a second, and
// every answer and command carries the coordinator's fence. When a node sees a higher fence, it
// stores that fence, sends a heartbeat at once, and confirms all the ranges that it leads with one
// digest, marked with that fence. If it has to open a second stream to the same leader, it reports
// every range in full. Otherwise a range reports when it changes, and only rarely if it does not.
//
// A message has a setter for each field, and one that appends says which other it must follow.
// An engine that uses package nodekit needs none of them.
//
// docs/extensions.proto describes every field, for those who write another storage node.
package protocol

import (
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// These are the numbers of the extra fields. Most hold a list of uvarints. Values may be added at
// the end of a list, since readers ignore the extra ones. Any other change needs a new number.
const (
	fenceField protowire.Number = 7001 + iota
	nodeField
	copyRateField
	packField
	joinField
	holderField
	copyBytesField
)

const (
	takenInField protowire.Number = 7010
	retiredField protowire.Number = 7011
)

// Unreported is part of the error with which a lookup fails after a recovery, if it meets a range
// whose route may be outdated.
const Unreported = "has not reported to this leader"

// SetFence adds the leader's fence to an answer or a command.
func SetFence(h *pdpb.ResponseHeader, f model.Fence) {
	h.XXX_unrecognized = tuple.Field(fenceField, f.Generation, f.Term)
}

// FenceOf returns the fence of an answer or a command, or false if it came from PD.
func FenceOf(h *pdpb.ResponseHeader) (f model.Fence, ok bool) {
	ok = h != nil && tuple.Read(h.XXX_unrecognized, fenceField, &f.Generation, &f.Term)
	return f, ok
}

// SetKnownFence adds the highest fence that the node had stored before it read the state that it
// now reports. A leader counts a report as fresh only if this is its own fence (promise P5). A node
// that knows no fence yet sets the zero Fence.
func SetKnownFence(h *pdpb.RequestHeader, f model.Fence) {
	h.XXX_unrecognized = tuple.Field(fenceField, f.Generation, f.Term)
}

// KnownFence returns the fence of a report or a heartbeat, or false if its node knows nothing of
// fences.
func KnownFence(h *pdpb.RequestHeader) (f model.Fence, ok bool) {
	ok = h != nil && tuple.Read(h.XXX_unrecognized, fenceField, &f.Generation, &f.Term)
	return f, ok
}

// Join is what a storage node adds to its description in PutStore and Bootstrap.
type Join struct {
	// Replaces is the node that had this address until its disk was lost, or 0. That node then
	// counts as lost, unless it returns.
	Replaces uint64
	// IDFloor is the highest ID that the node has chosen by itself. The coordinator allocates only
	// above it.
	IDFloor uint64
}

// FirstRangeRemedy tells an operator how a recovered or restored cluster gets its first range.
const FirstRangeRemedy = "start the storage nodes that have the data, with an --addr that names " +
	"these members; only if none has ever had any, " +
	"run `meridian range recover --accept-total-loss`"

// SetJoin adds a node's extras to its description.
func SetJoin(store *metapb.Store, j Join) {
	store.XXX_unrecognized = tuple.Field(joinField, j.Replaces, j.IDFloor)
}

// JoinOf returns a description's extras, which are zero if it has none.
func JoinOf(store *metapb.Store) (j Join) {
	if store != nil {
		tuple.Read(store.XXX_unrecognized, joinField, &j.Replaces, &j.IDFloor)
	}
	return j
}

// OutdatedID is in the refusal of a node that has yet to run, and whose ID is older than a rebuild
// may be. That rebuild's Muster would exclude it.
const OutdatedID = "must take a new ID"

// AddTakenIn says, in a node's description, which generation gave it its ID, and that it takes
// another if it is refused with OutdatedID. It must follow SetJoin.
func AddTakenIn(store *metapb.Store, generation uint64) {
	store.XXX_unrecognized = append(store.XXX_unrecognized,
		tuple.Field(takenInField, generation)...)
}

// TakenIn is 0 for a node that would keep its ID.
func TakenIn(store *metapb.Store) (generation uint64) {
	if store != nil {
		tuple.Read(store.XXX_unrecognized, takenInField, &generation)
	}
	return generation
}

// AddRetired says, in a node's description, that it has once been removed, and will never hold a
// replica again. It must follow SetJoin.
func AddRetired(store *metapb.Store) {
	store.XXX_unrecognized = append(store.XXX_unrecognized, tuple.Field(retiredField)...)
}

// IsRetired says whether AddRetired was applied.
func IsRetired(store *metapb.Store) bool {
	return store != nil && tuple.Read(store.XXX_unrecognized, retiredField)
}

// SetHolder adds, to the coordinator's description of a node, the name of the certificate that may
// speak for it.
func SetHolder(store *metapb.Store, name string) {
	if name != "" {
		store.XXX_unrecognized = protowire.AppendString(
			protowire.AppendTag(nil, holderField, protowire.BytesType), name)
	}
}

// HolderOf returns the name that SetHolder added. It is "" without TLS, and under PD.
func HolderOf(store *metapb.Store) string {
	if store == nil {
		return ""
	}
	name, _ := tuple.Find(store.XXX_unrecognized, holderField)
	return string(name)
}

// Node is what a storage node adds to its heartbeat. Copies in flight and slowness go in PD's own
// fields.
type Node struct {
	// Latency is the recent p99 of foreground requests, or 0 if there were none.
	Latency time.Duration
	// CopyBytesPerS is how fast the node can send copies, and also receive them. It counts the
	// sizes that ranges report, which in the lab may exceed the bytes really stored.
	CopyBytesPerS uint64
	// MaxCopies is how many copies it can send at once, each at its own rate, and also receive. A
	// node that gives 0 gets four.
	MaxCopies uint16
	// HighestTimestamp and HighestID are the highest that the node has seen. Everything that the
	// coordinator issues should be above them. A HighestTimestamp of 0 tells nothing, so a node
	// that knows that it has stored none gives NoTimestamp.
	HighestTimestamp, HighestID uint64
	// Collected is the highest safe point at which any of its replicas has removed old versions.
	Collected uint64
	// DetectsDownReplicas means that the node reports a dead replica within seconds, even in a
	// range that is idle.
	DetectsDownReplicas bool
	Ailments            Ailments
}

// Ailments is a set of faults that need an operator, although the process goes on serving.
type Ailments uint8

const (
	// LogFailing means that its log is full, or is not being read.
	LogFailing Ailments = 1 << iota
	// CertificateRefused means that it keeps its previous certificate, despite new files.
	CertificateRefused
	// Throttled means that a CPU quota has lately stopped it for parts of each second.
	Throttled
)

// NoTimestamp is below every timestamp that an oracle gives.
const NoTimestamp = 1

// setNode adds a node's extras to its heartbeat.
func setNode(stats *pdpb.StoreStats, n Node) {
	var detectsDown uint64
	if n.DetectsDownReplicas {
		detectsDown = 1
	}
	stats.XXX_unrecognized = tuple.Field(nodeField, uint64(n.Latency), n.CopyBytesPerS,
		n.HighestTimestamp, n.HighestID, detectsDown, n.Collected, uint64(n.Ailments),
		uint64(n.MaxCopies))
}

// nodeOf returns a heartbeat's extras, which are zero if it has none.
func nodeOf(stats *pdpb.StoreStats) (n Node) {
	var latency, detectsDown, ailments, maxCopies uint64
	if stats != nil {
		tuple.Read(stats.XXX_unrecognized, nodeField, &latency, &n.CopyBytesPerS,
			&n.HighestTimestamp, &n.HighestID, &detectsDown, &n.Collected, &ailments, &maxCopies)
	}
	n.Latency = time.Duration(latency)
	n.DetectsDownReplicas = detectsDown != 0
	n.Ailments = Ailments(ailments)
	n.MaxCopies = uint16(maxCopies)
	return n
}

// SetCopyRate limits the rate of the copy that an add-learner command begins. The command may be
// sent again for a learner that already exists, to change the rate of its copy.
func SetCopyRate(command *pdpb.RegionHeartbeatResponse, bytesPerS uint64) {
	command.XXX_unrecognized = tuple.Field(copyRateField, bytesPerS)
}

// LimitCopy must follow SetCopyRate. It gives the size that the coordinator has reserved for the
// copy, and the range's Raft term in which it did. A range that has grown beyond that size, or is
// in another term, refuses the command and reports.
func LimitCopy(command *pdpb.RegionHeartbeatResponse, bytes, term uint64) {
	limits := tuple.Field(copyBytesField, bytes, term)
	command.XXX_unrecognized = append(command.XXX_unrecognized, limits...)
}

// ExceedsCopyLimits says whether a range of this size and term must refuse a command, because of
// what LimitCopy has set.
func ExceedsCopyLimits(command *pdpb.RegionHeartbeatResponse, bytes, term uint64) bool {
	var maxBytes, onlyTerm uint64
	isLimited := tuple.Read(command.XXX_unrecognized, copyBytesField, &maxBytes, &onlyTerm)
	return isLimited && (bytes > maxBytes || (onlyTerm != 0 && term != onlyTerm))
}

// CopyRateOf returns a command's copy rate, or 0 if only the node's own limit applies.
func CopyRateOf(command *pdpb.RegionHeartbeatResponse) (bytesPerS uint64) {
	tuple.Read(command.XXX_unrecognized, copyRateField, &bytesPerS)
	return bytesPerS
}
