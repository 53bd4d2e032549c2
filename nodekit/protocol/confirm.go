package protocol

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// After a change of leader, a node does not report all its ranges again. It sends one digest on its
// report stream, with a checksum for each bucket of ranges. The leader answers with the buckets
// that differ from its own range map, and the node reports only those. See rangemap/confirm.go.
const (
	confirmingField protowire.Number = 7401 + iota
	sumsField
	downSecondsField
	learnersField
	differingField
	uncheckedField
	demandsChecksField
)

// maxDigestPairs bounds the down times and the learners of one digest.
const maxDigestPairs = 1 << 15

// PackDigest puts a node's digest in a pack that has no reports.
func PackDigest(
	h *pdpb.RequestHeader, node model.NodeID, d *model.Digest,
) *pdpb.RegionHeartbeatRequest {
	var sums []byte
	for _, sum := range d.Sums {
		sums = binary.LittleEndian.AppendUint64(sums, sum)
	}
	var learners []uint64
	for _, learner := range d.Learners {
		learners = append(learners, uint64(learner.Range), uint64(learner.Node))
	}
	message := Pack(h, nil)
	message.XXX_unrecognized = slices.Concat(
		message.XXX_unrecognized,
		tuple.Field(confirmingField, uint64(node)),
		protowire.AppendBytes(protowire.AppendTag(nil, sumsField, protowire.BytesType), sums),
		encodeDownSeconds(d.DownSeconds),
		tuple.Field(learnersField, learners...),
	)
	return message
}

// DigestOf returns the digest in a message from a node, or nil if it is not from PackDigest.
func DigestOf(message *pdpb.RegionHeartbeatRequest) (model.NodeID, *model.Digest, error) {
	var node uint64
	if !tuple.Read(message.XXX_unrecognized, confirmingField, &node) {
		return 0, nil, nil
	}
	sums, _ := tuple.Find(message.XXX_unrecognized, sumsField)
	down, downOK := decodeDownSeconds(message.XXX_unrecognized)
	learners, learnersOK := pairs(message.XXX_unrecognized, learnersField)
	if len(sums) != 8*model.Buckets || !downOK || !learnersOK {
		return 0, nil, fmt.Errorf("%w: a digest is cut short, or too long", model.ErrMalformed)
	}
	d := &model.Digest{DownSeconds: down}
	for i := range d.Sums {
		d.Sums[i] = binary.LittleEndian.Uint64(sums[8*i:])
	}
	for pair := range slices.Chunk(learners, 2) {
		learner := model.Learner{
			Range: model.RangeID(pair[0]),
			Node:  model.NodeID(pair[1]),
		}
		d.Learners = append(d.Learners, learner)
	}
	return model.NodeID(node), d, nil
}

func encodeDownSeconds(seconds map[model.NodeID]uint32) []byte {
	var down []uint64
	for _, id := range slices.Sorted(maps.Keys(seconds)) {
		down = append(down, uint64(id), uint64(seconds[id]))
	}
	return tuple.Field(downSecondsField, down...)
}

func decodeDownSeconds(unknown []byte) (_ map[model.NodeID]uint32, ok bool) {
	down, ok := pairs(unknown, downSecondsField)
	if !ok {
		return nil, false
	}
	seconds := map[model.NodeID]uint32{}
	for pair := range slices.Chunk(down, 2) {
		seconds[model.NodeID(pair[0])] = uint32(min(pair[1], math.MaxUint32))
	}
	return seconds, true
}

// pairs reads a field that holds pairs of uvarints. ok is false if it is malformed or too long.
func pairs(unknown []byte, number protowire.Number) (numbers []uint64, ok bool) {
	body, _ := tuple.Find(unknown, number)
	if len(body) > 2*maxDigestPairs*binary.MaxVarintLen64 {
		return nil, false
	}
	numbers = tuple.Uvarints(body)
	return numbers, len(numbers)%2 == 0 && len(numbers) <= 2*maxDigestPairs
}

// SetDiffering turns a message to a node into the answer to its digest.
func SetDiffering(message *pdpb.RegionHeartbeatResponse, buckets model.BucketSet) {
	message.XXX_unrecognized = tuple.Field(differingField, buckets[:]...)
}

// DifferingOf returns the buckets that a node must report, or false if the message is no answer to
// a digest.
func DifferingOf(message *pdpb.RegionHeartbeatResponse) (b model.BucketSet, ok bool) {
	ok = tuple.Read(message.XXX_unrecognized, differingField, &b[0], &b[1], &b[2], &b[3])
	return b, ok
}

// MarkUnchecked must follow SetKnownFence. It says that the ranges in a message have not checked
// with a quorum of their replicas since the node stored that fence, so their leaders may have been
// deposed. It also says that the node can make those checks if the coordinator demands them.
func MarkUnchecked(h *pdpb.RequestHeader) {
	h.XXX_unrecognized = append(h.XXX_unrecognized, tuple.Field(uncheckedField)...)
}

// IsUnchecked says whether a header was marked by MarkUnchecked.
func IsUnchecked(h *pdpb.RequestHeader) bool {
	return h != nil && tuple.Read(h.XXX_unrecognized, uncheckedField)
}

// DemandChecks tells a node to confirm or report every range again, each after a quorum check.
func DemandChecks(message *pdpb.RegionHeartbeatResponse) {
	message.XXX_unrecognized = tuple.Field(demandsChecksField)
}

// DemandsChecks says whether a message was marked by DemandChecks.
func DemandsChecks(message *pdpb.RegionHeartbeatResponse) bool {
	return tuple.Read(message.XXX_unrecognized, demandsChecksField)
}
