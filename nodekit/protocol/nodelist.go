package protocol

import (
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const (
	listVersionField protowire.Number = 7960
	onlyChangesField protowire.Number = 7961
)

// ListVersion is a hash of the list of storage nodes, without their times of last heartbeat. The
// zero value stands for none. See package nodelist.
type ListVersion [16]byte

// AppendListVersion adds to GetAllStores the version that the caller has, or that it gets.
func AppendListVersion(unknown []byte, v ListVersion) []byte {
	unknown = protowire.AppendTag(unknown, listVersionField, protowire.BytesType)
	return protowire.AppendBytes(unknown, v[:])
}

// ListVersionIn returns what AppendListVersion added.
func ListVersionIn(unknown []byte) (v ListVersion) {
	body, _ := tuple.Find(unknown, listVersionField)
	copy(v[:], body)
	return v
}

// MarkOnlyChanges says that an answer leaves out the nodes that the caller has already.
func MarkOnlyChanges(r *pdpb.GetAllStoresResponse) {
	r.XXX_unrecognized = append(r.XXX_unrecognized, tuple.Field(onlyChangesField)...)
}

// HasOnlyChanges says whether MarkOnlyChanges was applied.
func HasOnlyChanges(r *pdpb.GetAllStoresResponse) bool {
	return tuple.Read(r.XXX_unrecognized, onlyChangesField)
}
