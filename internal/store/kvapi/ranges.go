// Package kvapi is a storage node's face to clients: the part of TiKV's protocol that stock
// client-go needs for optimistic transactions. It checks and routes requests. Their meaning is
// package mvcc's, and replication is behind Ranges.
package kvapi

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Route is a client's belief about a range: RegionId, RegionEpoch and Peer. Any part may be nil or
// stale.
type Route = *kvrpcpb.Context

// Ranges is the node's replicas. Each call returns a *Refusal unless the route names this node, a
// range that it leads, and that range's current epoch version.
type Ranges interface {
	// Read calls read once, on a snapshot that holds every write acknowledged before the call
	// began, with the range as it was in that snapshot.
	Read(
		ctx context.Context, route Route, read func(pebble.Reader, mvcc.Range) (mvcc.Load, error),
	) error
	// Propose commits a command, has every replica check the epoch again and call mvcc.Apply, and
	// returns this one's result. A *Refusal means that it never will be applied; after any other
	// error it still may be. The result's LedSince is filled in.
	Propose(ctx context.Context, route Route, command []byte) (mvcc.Result, error)
	// Split cuts the range at these ascending positions, and returns the pieces in order.
	Split(ctx context.Context, route Route, bounds [][]byte) ([]*metapb.Region, error)
	// Leading is the route to this node's replica that holds position, or nil if there is none. It
	// also says whether the node believes that it leads that range.
	Leading(position []byte) (Route, bool)
	// SafePoint is the highest GC safe point of which the node has heard.
	SafePoint() uint64
	// IsForgotten has the leader of the primary key's range call IsForgottenHere, on whichever node
	// that is. It is false if no answer comes before ctx ends.
	IsForgotten(ctx context.Context, txn Txn) bool
	// PeersMayLie says that another node's certificate may have been stolen, as it may under TLS.
	PeersMayLie() bool
	// Outcome has the leader of the primary key's range call OutcomeHere, on whichever node that
	// is.
	Outcome(ctx context.Context, txn Txn) (mvcc.Outcome, error)
	// Raise has the leader of the primary key's range call its RaiseHere, on whichever node that
	// is.
	Raise(ctx context.Context, txn Txn, readTS uint64) error
	// Expire has the leader of the primary key's range call ExpireHere, on whichever node that is.
	Expire(ctx context.Context, txn Txn) error
}

// Refusal says that a request had no effect, and where or when to try again.
type Refusal struct{ Reason *errorpb.Error }

func (r *Refusal) Error() string { return r.Reason.String() }
