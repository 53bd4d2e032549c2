package pdext

import (
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	inheritedCopiesField protowire.Number = 7008
	advancingCopiesField protowire.Number = 7009
)

// maxCopyBytes caps a listed size or rate, so that no sum of them overflows. It is no error to
// exceed it, because a recipient repeats what its sender said, and must not be refused for a lie.
const maxCopyBytes = 1 << 44

func addInheritedCopies(stats *pdpb.StoreStats, copies []rangemap.Copy) {
	var values []uint64
	for _, c := range copies {
		values = append(values,
			uint64(c.Range), uint64(c.From), uint64(c.To), uint64(c.Bytes), uint64(c.BytesPerS))
	}
	list := field(inheritedCopiesField, values...)
	stats.XXX_unrecognized = append(stats.XXX_unrecognized, list...)
}

// inheritedCopiesOf returns the first rangemap.MaxInherited copies that a heartbeat lists, or nil
// if it has no list.
func inheritedCopiesOf(stats *pdpb.StoreStats) (copies []rangemap.Copy) {
	if stats == nil {
		return nil
	}
	body, found := find(stats.XXX_unrecognized, inheritedCopiesField)
	if found {
		copies = []rangemap.Copy{}
	}
	for len(copies) < rangemap.MaxInherited {
		var values [5]uint64
		body, found = cutValues(body, values[:])
		if !found {
			break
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

func addAdvancingCopies(stats *pdpb.StoreStats, copies []rangemap.CopyProgress) {
	var values []uint64
	for _, c := range copies {
		values = append(values, uint64(c.Range), uint64(c.SentBytes), uint64(c.Bytes))
	}
	list := field(advancingCopiesField, values...)
	stats.XXX_unrecognized = append(stats.XXX_unrecognized, list...)
}

// advancingCopiesOf returns the first rangemap.MaxAdvancing of those, or nil if there is no list.
func advancingCopiesOf(stats *pdpb.StoreStats) []rangemap.CopyProgress {
	if stats == nil {
		return nil
	}
	body, found := find(stats.XXX_unrecognized, advancingCopiesField)
	if !found {
		return nil
	}
	copies := []rangemap.CopyProgress{}
	for len(copies) < rangemap.MaxAdvancing {
		var values [3]uint64
		body, found = cutValues(body, values[:])
		if !found {
			break
		}
		copies = append(copies, rangemap.CopyProgress{
			Range:     rangemap.RangeID(values[0]),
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
