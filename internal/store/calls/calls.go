// Package calls has the calls to the coordinator that only the reference storage node makes.
// Package coord has those of every node, and finds the leader.
package calls

import (
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Client is a client for the coordinator that also keeps the oracle's time.
type Client struct {
	*coord.Client
	// Issued knows how far that time has come.
	Issued *kvapi.Issued
}

// NewClient returns a client that first asks the members at the seeds' addresses.
func NewClient(dialer port.Dialer, seeds []string) *Client {
	c := &Client{Client: coord.New(coord.Config{
		Seeds:        seeds,
		Dial:         func(addr string) (*grpc.ClientConn, error) { return dial(dialer, addr) },
		Now:          dialer.Machine.Now,
		Choice:       fastlane.NewClusterChoice(seeds),
		AskAddresses: fastlane.AskAddressesBy(dialer.Dial),
	})}
	c.Issued = kvapi.NewIssued(dialer.Machine.Now, func(ctx context.Context) (uint64, error) {
		return takeTimestamp(ctx, c.Leader())
	})
	return c
}

func dial(dialer port.Dialer, addr string) (*grpc.ClientConn, error) {
	return dialer.GRPC(addr, append(nonce.InCalls(), port.PromptRedial())...)
}

// Register returns the grant that the claim asks for, which is zero under PD.
func Register(
	ctx context.Context, c *coord.Leader, node *metapb.Store, claim pdext.Claim,
) (got pdext.RegistrationReply, err error) {
	r := pdext.Registration{
		Store: c.WithFounding(node), Claim: claim, MaxFormatLevel: version.MaxFormatLevel,
	}
	answer, err := coord.Call(ctx, c.PD.PutStore, r.Encode(c.Header()))
	if err != nil {
		return got, err
	}
	if _, fenced := protocol.FenceOf(answer.Header); fenced {
		return pdext.DecodeRegistrationReply(answer), nil
	}
	// PD knows no way to reserve a layout's IDs but to hand them all out.
	for floor := protocol.JoinOf(node).IDFloor; floor > 0; {
		if ids, err := c.AllocIDs(ctx, 1); err != nil || ids[0] > floor {
			return got, err
		}
	}
	return got, nil
}

// Holding returns what the coordinator remembers of a registered node's incarnations.
func Holding(ctx context.Context, c *coord.Leader, node uint64) (pdext.Holding, error) {
	answer, err := coord.Call(ctx, c.PD.GetStore, &pdpb.GetStoreRequest{
		Header:  c.Header(),
		StoreId: node,
	})
	if err != nil {
		return pdext.Holding{}, err
	}
	return pdext.HoldingIn(answer.XXX_unrecognized), nil
}

// PlanSplit gets the IDs for a split at these bounds. Every split comes this way, whoever chose
// them. Their length is not checked when the split is applied, because replicas of an earlier
// version would apply what this one refused.
func PlanSplit(
	ctx context.Context, c *coord.Leader, region *metapb.Region, node uint64, bounds [][]byte,
) (rangedesc.Change, error) {
	change := rangedesc.Change{
		Kind:  rangedesc.Split,
		Epoch: region.RegionEpoch,
		Peer:  rangedesc.Descriptor{Region: region}.PeerOn(node),
	}
	for _, bound := range bounds {
		if len(bound) > rangemap.MaxKeyBytes {
			return change, fmt.Errorf("a range's bound may have %d bytes, not %d: "+
				"give a shorter key", rangemap.MaxKeyBytes, len(bound))
		}
		if err := rangemap.CheckNewBound(bound); err != nil {
			return change, err
		}
	}
	pieces, err := c.SplitIDs(ctx, region, len(bounds))
	if err != nil {
		return change, err
	}
	for i, ids := range pieces {
		change.Pieces = append(change.Pieces, rangedesc.Piece{
			Start:   bounds[i],
			ID:      ids.NewRegionId,
			PeerIDs: ids.NewPeerIds,
		})
	}
	// No replica could apply a larger one, and nothing else bounds the keys of an operator's split.
	return change, wire.CheckChangeSize(wire.EncodeJSON(change))
}

// IDBound returns a number that is above every ID so far, and below the later ones.
func IDBound(ctx context.Context, c *coord.Leader) (uint64, error) {
	request := &pdpb.AllocIDRequest{Header: c.Header()}
	pdext.AskForBound(request.Header)
	answer, err := coord.Call(ctx, c.PD.AllocID, request)
	return answer.GetId(), err
}
