package protocol

import (
	"fmt"
	"math"
	"slices"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// When a zone dies, every range has a replica down. A node may say so once for each peer, instead
// of once for each range. Its reports and digests then call a replica down only for a reason of
// that replica's own. The list travels on the report stream, so that it is there before any digest
// makes a range fresh.
const (
	unhearingField protowire.Number = 7415
	unheardField   protowire.Number = 7416

	// UnheardLevel is the format level from which every member understands the list.
	UnheardLevel = 3
)

// PackUnheard puts a node's whole list in a pack that has no reports.
func PackUnheard(
	h *pdpb.RequestHeader, node model.NodeID, list model.Unheard,
) *pdpb.RegionHeartbeatRequest {
	var numbers []uint64
	for _, silence := range list {
		numbers = append(numbers, uint64(silence.Peer), uint64(silence.Seconds))
	}
	message := Pack(h, nil)
	message.XXX_unrecognized = slices.Concat(
		message.XXX_unrecognized,
		tuple.Field(unhearingField, uint64(node)),
		tuple.Field(unheardField, numbers...),
	)
	return message
}

// UnheardOf returns the list in a message, and its sender. That is 0 if the message is not from
// PackUnheard.
func UnheardOf(message *pdpb.RegionHeartbeatRequest) (model.NodeID, model.Unheard, error) {
	var node uint64
	if !tuple.Read(message.XXX_unrecognized, unhearingField, &node) {
		return 0, nil, nil
	}
	numbers, ok := pairs(message.XXX_unrecognized, unheardField)
	if !ok || len(numbers) > 2*model.MaxUnheard {
		return 0, nil, fmt.Errorf("%w: a list of unheard peers is cut short, or has over %d",
			model.ErrMalformed, model.MaxUnheard)
	}
	list := make(model.Unheard, 0, len(numbers)/2)
	for pair := range slices.Chunk(numbers, 2) {
		peer := model.NodeID(pair[0])
		if len(list) > 0 && peer <= list[len(list)-1].Peer {
			return 0, nil, fmt.Errorf("%w: unheard peers must be listed in order of ID",
				model.ErrMalformed)
		}
		seconds := uint32(min(max(pair[1], 1), math.MaxUint32))
		list = append(list, model.Silence{Peer: peer, Seconds: seconds})
	}
	return model.NodeID(node), list, nil
}
