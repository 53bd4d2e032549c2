package pdext

import (
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const inheritedCopiesField protowire.Number = 7008

// maxCopyBytes caps a listed size or rate, so that no sum of them overflows. It is no error to
// exceed it, because a recipient repeats what its sender said, and must not be refused for a lie.
const maxCopyBytes = 1 << 44

// AddInheritedCopies adds to a heartbeat the copies that the node sends or receives on the orders
// of an earlier coordinator than the one whose fence it knows. It must follow SetNode.
func AddInheritedCopies(stats *pdpb.StoreStats, copies []rangemap.Copy) {
	var values []uint64
	for _, c := range copies {
		values = append(values,
			uint64(c.Range), uint64(c.From), uint64(c.To), uint64(c.Bytes), uint64(c.BytesPerS))
	}
	if len(values) > 0 {
		list := field(inheritedCopiesField, values...)
		stats.XXX_unrecognized = append(stats.XXX_unrecognized, list...)
	}
}

// InheritedCopiesOf returns the first rangemap.MaxInherited copies that a heartbeat lists.
func InheritedCopiesOf(stats *pdpb.StoreStats) (copies []rangemap.Copy) {
	if stats == nil {
		return nil
	}
	body, _ := find(stats.XXX_unrecognized, inheritedCopiesField)
	for len(copies) < rangemap.MaxInherited {
		var values [5]uint64
		for i := range values {
			value, size := binary.Uvarint(body)
			if size <= 0 {
				return copies
			}
			values[i] = value
			body = body[size:]
		}
		copies = append(copies, rangemap.Copy{
			Range:     rangemap.RangeID(values[0]),
			From:      rangemap.NodeID(values[1]),
			To:        rangemap.NodeID(values[2]),
			Bytes:     int64(min(values[3], maxCopyBytes)),
			BytesPerS: int64(min(values[4], maxCopyBytes)),
		})
	}
	return copies
}
