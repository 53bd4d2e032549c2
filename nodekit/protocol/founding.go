package protocol

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const foundingField protowire.Number = 7015

// Founding tells apart the groups that `meridian init --cluster-id` can found under one cluster ID.
// Their fences all begin anew, and none has another's rules, holds or revocations. So a node stores
// the founding with its first fence, and no other founding takes it. A recovery or a restore keeps
// the founding.
type Founding uint64

const (
	// NoFounding is that of a node which has stored no fence.
	NoFounding Founding = iota
	// UnnamedFounding is that of a cluster which drew its own ID. Nobody need store or send it.
	UnnamedFounding
)

// AddFounding names the founding in an answer to GetMembers. It must follow SetFence.
func AddFounding(h *pdpb.ResponseHeader, f Founding) {
	h.XXX_unrecognized = append(h.XXX_unrecognized, tuple.Field(foundingField, uint64(f))...)
}

// FoundingOf reads the header of an answer to GetMembers.
func FoundingOf(h *pdpb.ResponseHeader) Founding {
	f := uint64(UnnamedFounding)
	tuple.Read(h.XXX_unrecognized, foundingField, &f)
	return Founding(f)
}

// AddFencedBy says, in a node's description, which founding has given it its first fence. It must
// follow SetJoin.
func AddFencedBy(store *metapb.Store, f Founding) {
	store.XXX_unrecognized = append(store.XXX_unrecognized,
		tuple.Field(foundingField, uint64(f))...)
}

// FencedBy returns nil if the description does not say.
func FencedBy(store *metapb.Store) *Founding {
	var f uint64
	if store == nil || !tuple.Read(store.XXX_unrecognized, foundingField, &f) {
		return nil
	}
	return (*Founding)(&f)
}
