package protocol

import (
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// These fields carry the second level of a digest. See model/itemize.go.
const (
	itemizingField   protowire.Number = 7408
	itemsField       protowire.Number = 7409
	takesItemsField  protowire.Number = 7413
	unconfirmedField protowire.Number = 7414
)

// InviteItems must follow SetDiffering. Release 0.1.1 invites none, and so is sent none.
func InviteItems(message *pdpb.RegionHeartbeatResponse) {
	message.XXX_unrecognized = append(message.XXX_unrecognized, tuple.Field(takesItemsField)...)
}

// InvitesItems says whether a message was marked by InviteItems.
func InvitesItems(message *pdpb.RegionHeartbeatResponse) bool {
	return tuple.Read(message.XXX_unrecognized, takesItemsField)
}

// PackItems puts a node's items in a pack that has no reports.
func PackItems(
	h *pdpb.RequestHeader, node model.NodeID, z *model.Itemized,
) *pdpb.RegionHeartbeatRequest {
	items := make([]uint64, 0, 2*len(z.Items))
	for _, item := range z.Items {
		items = append(items, uint64(item.Range), item.Fingerprint)
	}
	message := Pack(h, nil)
	message.XXX_unrecognized = slices.Concat(
		message.XXX_unrecognized,
		tuple.Field(itemizingField, uint64(node)),
		tuple.Field(itemsField, items...),
		encodeDownSeconds(z.DownSeconds),
	)
	return message
}

// HasItems says whether a message is from PackItems, without decoding it.
func HasItems(message *pdpb.RegionHeartbeatRequest) bool {
	return tuple.Read(message.XXX_unrecognized, itemizingField)
}

// ItemsOf returns the items in a message from a node, or nil if it is not from PackItems.
func ItemsOf(message *pdpb.RegionHeartbeatRequest) (model.NodeID, *model.Itemized, error) {
	var node uint64
	if !tuple.Read(message.XXX_unrecognized, itemizingField, &node) {
		return 0, nil, nil
	}
	items, itemsOK := pairs(message.XXX_unrecognized, itemsField)
	down, downOK := decodeDownSeconds(message.XXX_unrecognized)
	if !itemsOK || !downOK || len(items) > 2*model.MaxItems {
		return 0, nil, fmt.Errorf("%w: a digest's items are cut short, or are over %d",
			model.ErrMalformed, model.MaxItems)
	}
	z := &model.Itemized{Items: make([]model.Item, len(items)/2), DownSeconds: down}
	for i := range z.Items {
		z.Items[i] = model.Item{Range: model.RangeID(items[2*i]), Fingerprint: items[2*i+1]}
	}
	return model.NodeID(node), z, nil
}

// SetUnconfirmed turns a message to a node into the answer to its items.
func SetUnconfirmed(message *pdpb.RegionHeartbeatResponse, ranges []model.RangeID) {
	ids := make([]uint64, len(ranges))
	for i, id := range ranges {
		ids[i] = uint64(id)
	}
	message.XXX_unrecognized = tuple.Field(unconfirmedField, ids...)
}

// UnconfirmedOf returns the ranges that a node must report, or false if the message is no answer to
// items.
func UnconfirmedOf(message *pdpb.RegionHeartbeatResponse) (ids []uint64, ok bool) {
	body, ok := tuple.Find(message.XXX_unrecognized, unconfirmedField)
	return tuple.Uvarints(body), ok
}
