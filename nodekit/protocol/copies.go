package protocol

import (
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const (
	inheritedCopiesField protowire.Number = 7008
	advancingCopiesField protowire.Number = 7009
)

// maxCopyBytes caps a listed size or rate, so that no sum of them overflows. It is no error to
// exceed it, because a recipient repeats what its sender said, and must not be refused for a lie.
const maxCopyBytes = 1 << 44

func addInheritedCopies(stats *pdpb.StoreStats, copies []model.Copy) {
	var values []uint64
	for _, c := range copies {
		values = append(values,
			uint64(c.Range), uint64(c.From), uint64(c.To), uint64(c.Bytes), uint64(c.BytesPerS))
	}
	list := tuple.Field(inheritedCopiesField, values...)
	stats.XXX_unrecognized = append(stats.XXX_unrecognized, list...)
}

// inheritedCopiesOf returns the first model.MaxInherited copies that a heartbeat lists, or nil
// if it has no list.
func inheritedCopiesOf(stats *pdpb.StoreStats) (copies []model.Copy) {
	if stats == nil {
		return nil
	}
	body, found := tuple.Find(stats.XXX_unrecognized, inheritedCopiesField)
	if found {
		copies = []model.Copy{}
	}
	for len(copies) < model.MaxInherited {
		var values [5]uint64
		body, found = cutValues(body, values[:])
		if !found {
			break
		}
		copies = append(copies, model.Copy{
			Range:     model.RangeID(values[0]),
			From:      model.NodeID(values[1]),
			To:        model.NodeID(values[2]),
			Bytes:     int64(min(values[3], maxCopyBytes)),
			BytesPerS: int64(min(values[4], maxCopyBytes)),
		})
	}
	return copies
}

func addAdvancingCopies(stats *pdpb.StoreStats, copies []model.CopyProgress) {
	var values []uint64
	for _, c := range copies {
		values = append(values, uint64(c.Range), uint64(c.SentBytes), uint64(c.Bytes))
	}
	list := tuple.Field(advancingCopiesField, values...)
	stats.XXX_unrecognized = append(stats.XXX_unrecognized, list...)
}

// advancingCopiesOf returns the first model.MaxAdvancing of those, or nil if there is no list.
func advancingCopiesOf(stats *pdpb.StoreStats) []model.CopyProgress {
	if stats == nil {
		return nil
	}
	body, found := tuple.Find(stats.XXX_unrecognized, advancingCopiesField)
	if !found {
		return nil
	}
	copies := []model.CopyProgress{}
	for len(copies) < model.MaxAdvancing {
		var values [3]uint64
		body, found = cutValues(body, values[:])
		if !found {
			break
		}
		copies = append(copies, model.CopyProgress{
			Range:     model.RangeID(values[0]),
			SentBytes: int64(min(values[1], maxCopyBytes)),
			Bytes:     int64(min(values[2], maxCopyBytes)),
		})
	}
	return copies
}

// cutValues fills values from the start of a list. It returns false if the list is too short.
func cutValues(list []byte, values []uint64) (rest []byte, ok bool) {
	for i := range values {
		value, size := binary.Uvarint(list)
		if size <= 0 {
			return nil, false
		}
		values[i] = value
		list = list[size:]
	}
	return list, true
}
