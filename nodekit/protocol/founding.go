package protocol

import (
	"context"
	"strconv"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const (
	foundingField protowire.Number = 7015
	fencedInKey                    = "meridian-fenced-in"
)

// Founding tells apart the groups that `meridian init --cluster-id` can found under one cluster ID.
// Their fences all begin anew, and none has another's rules, holds or revocations. So a node stores
// the founding with its first fence, and no other founding takes it. A recovery or a restore keeps
// the founding.
type Founding uint64

const (
	// NoFounding is that of a node which has stored no fence.
	NoFounding Founding = iota
	// UnnamedFounding is that of a cluster which drew its own ID. Nobody need store it.
	UnnamedFounding
)

// AddFounding names the founding in an answer to GetMembers. It must follow SetFence.
func AddFounding(h *pdpb.ResponseHeader, f Founding) {
	h.XXX_unrecognized = append(h.XXX_unrecognized, tuple.Field(foundingField, uint64(f))...)
}

// FoundingOf reads the header of an answer to GetMembers.
func FoundingOf(h *pdpb.ResponseHeader) Founding { return max(ToldFounding(h), UnnamedFounding) }

// ToldFounding is NoFounding if the header does not say. PD never does, and release 0.3.0 only with
// a leader's fence, and if the founding is named.
func ToldFounding(h *pdpb.ResponseHeader) Founding {
	var f uint64
	if h != nil {
		tuple.Read(h.XXX_unrecognized, foundingField, &f)
	}
	return Founding(f)
}

// Contradicts says that both are known, and differ.
func (f Founding) Contradicts(other Founding) bool {
	return f != NoFounding && other != NoFounding && f != other
}

// AddFencedBy says, in a node's description, which founding has given it its first fence. It must
// follow SetJoin.
func AddFencedBy(store *metapb.Store, f Founding) {
	store.XXX_unrecognized = append(store.XXX_unrecognized,
		tuple.Field(foundingField, uint64(f))...)
}

// WithFencedIn has a call of GetMembers name the cluster from which the node has a fence. That is
// metadata, since members tell stock clients by their requests' lack of a header.
func WithFencedIn(ctx context.Context, cluster uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, fencedInKey, strconv.FormatUint(cluster, 10))
}

// FencedIn returns 0 if a call does not say.
func FencedIn(ctx context.Context) (cluster uint64) {
	if said := metadata.ValueFromIncomingContext(ctx, fencedInKey); len(said) > 0 {
		cluster, _ = strconv.ParseUint(said[0], 10, 64) // A garbled one says nothing.
	}
	return cluster
}

// FencedBy returns nil if the description does not say.
func FencedBy(store *metapb.Store) *Founding {
	var f uint64
	if store == nil || !tuple.Read(store.XXX_unrecognized, foundingField, &f) {
		return nil
	}
	return (*Founding)(&f)
}
