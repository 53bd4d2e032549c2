package protocol

import (
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const (
	listVersionField protowire.Number = 7960
	onlyChangesField protowire.Number = 7961
)

// ListVersion is a hash of the list of storage nodes, without their times of last heartbeat. The
// zero value stands for none.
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

// NodeList is a caller's copy of the list of nodes. The zero value has none yet.
type NodeList struct {
	// Stores is never modified. A time of last heartbeat is as of when that node was last sent.
	Stores  []*metapb.Store
	version ListVersion
}

// Request asks for what the copy lacks. PD and release 0.1.1 answer with the whole list.
func (c NodeList) Request(header *pdpb.RequestHeader) *pdpb.GetAllStoresRequest {
	known := AppendListVersion(nil, c.version)
	return &pdpb.GetAllStoresRequest{Header: header, XXX_unrecognized: known}
}

// With returns the list that the answer to this copy's Request describes.
func (c NodeList) With(answer *pdpb.GetAllStoresResponse) NodeList {
	next := NodeList{Stores: answer.Stores, version: ListVersionIn(answer.XXX_unrecognized)}
	if !HasOnlyChanges(answer) {
		return next
	}
	next.Stores = slices.Clone(c.Stores)
	for _, store := range answer.Stores {
		at, isListed := slices.BinarySearchFunc(next.Stores, store.Id,
			func(s *metapb.Store, id uint64) int { return cmp.Compare(s.Id, id) })
		if isListed {
			next.Stores[at] = store
		} else {
			next.Stores = slices.Insert(next.Stores, at, store)
		}
	}
	return next
}
