package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// A node joins in three steps, and writes the result of each to its disk before it takes the next,
// so that a crash at any point is mended by starting again. It takes an ID (NewID). If the cluster
// has no node yet, it offers the first range (OfferFirstRange). Then it registers with PutStore.

// protocolVersion is the TiKV release that a node claims to be. It is the last one without joint
// consensus, so PD sends only commands that the node knows.
const protocolVersion = "4.0.0"

// Describe begins the description with which a node registers.
func Describe(id uint64, addr string, labels map[string]string, started time.Time) *metapb.Store {
	node := &metapb.Store{
		Id:             id,
		Address:        addr,
		Version:        protocolVersion,
		StartTimestamp: started.Unix(),
	}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		node.Labels = append(node.Labels, &metapb.StoreLabel{Key: name, Value: labels[name]})
	}
	return node
}

// NoteFenced says that the node's disk has a fence, and with it this founding, which is 0 if it has
// stored none. It must be called before the node next registers.
func (c *Client) NoteFenced(stored protocol.Founding) {
	c.fencedBy.Store(uint64(max(stored, protocol.UnnamedFounding)))
}

// withFencedIn keeps members that have lost their disks from founding this node's cluster again.
func (c *Client) withFencedIn(ctx context.Context) context.Context {
	if protocol.Founding(c.fencedBy.Load()) == protocol.NoFounding {
		return ctx
	}
	return protocol.WithFencedIn(ctx, cmp.Or(c.Joined.Load(), c.OnDisk.Load()))
}

// IsOfAnotherFounding says that the node has its fence from another founding than this leader's.
func (c *Leader) IsOfAnotherFounding() bool { return c.isFencedByOtherThan(c.Founding) }

func (c *Client) isFencedByOtherThan(f protocol.Founding) bool {
	own := protocol.Founding(c.fencedBy.Load())
	return own != protocol.NoFounding && own != f
}

// WithFounding ends the description with which a node registers.
func (c *Client) WithFounding(node *metapb.Store) *metapb.Store {
	protocol.AddFencedBy(node, protocol.Founding(c.fencedBy.Load()))
	return node
}

// NodeAt returns the node that a list has at an address, or 0. After a restore the list may have an
// earlier one there too.
func NodeAt(nodes []*metapb.Store, addr string) (latest uint64) {
	for _, node := range nodes {
		if node.Address == addr && !protocol.IsGone(node) {
			latest = max(latest, node.Id)
		}
	}
	return latest
}

// NewID gives an empty disk the ID of its node. If the cluster's list of nodes is empty, it also
// returns the range that the node must offer as the first.
func (c *Leader) NewID(
	ctx context.Context, nodes []*metapb.Store,
) (id uint64, first *metapb.Region, err error) {
	ids, err := c.AllocIDs(ctx, 3)
	if err != nil {
		return 0, nil, fmt.Errorf("this node has no ID yet, and may get none while over half "+
			"of the roll's keepers are away (see `meridian status`): %w", err)
	}
	if len(nodes) == 0 {
		first = &metapb.Region{
			Id: ids[1], RegionEpoch: &metapb.RegionEpoch{Version: 1, ConfVer: 1},
			Peers: []*metapb.Peer{{Id: ids[2], StoreId: ids[0]}},
		}
	}
	return ids[0], first, nil
}

// OfferFirstRange says whether the node must create the range that it has offered. Several nodes
// may try at once, and the coordinator takes one. The offer may be repeated.
func (c *Leader) OfferFirstRange(
	ctx context.Context, node *metapb.Store, first *metapb.Region,
) (isTaken bool, err error) {
	if err := c.Bootstrap(ctx, node, first); err != nil {
		return false, err
	}
	if c.Fence.Generation > 1 {
		// The coordinator may have forgotten the nodes that hold the data. A new range would then
		// serve all their keys as empty.
		slog.Warn("a recovered or restored cluster takes no first range, so this node is empty: "+
			protocol.FirstRangeRemedy, "node", node.Id)
		return false, nil
	}
	taken, err := Call(ctx, c.PD.GetRegionByID, &pdpb.GetRegionByIDRequest{
		Header:   c.LookupHeader(),
		RegionId: first.Id,
	})
	return err == nil && taken.Region.GetId() == first.Id, err
}

// Bootstrap succeeds whether this node or another was first.
func (c *Leader) Bootstrap(
	ctx context.Context, node *metapb.Store, first *metapb.Region,
) error {
	_, err := Call(ctx, c.PD.Bootstrap, &pdpb.BootstrapRequest{
		Header: c.Header(),
		Store:  c.WithFounding(node),
		Region: first,
	})
	if errors.Is(err, errBootstrapped) {
		return nil
	}
	return err
}
