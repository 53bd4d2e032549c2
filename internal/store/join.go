package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/shape"
)

const (
	diskFormat = 1
	// protocolVersion is the TiKV release whose commands a node knows. It is the last without joint consensus.
	protocolVersion = "4.0.0"
	// LayoutLabel names the layout that a node began with.
	LayoutLabel = "layout"
	// layoutBatchBytes keeps a layout with much filler from having to fit in memory.
	layoutBatchBytes = 4 << 20
)

// identity is who a data directory belongs to. An empty one never takes over an earlier node's ID, because
// that node has voted, and this one cannot know how.
type identity struct {
	Format        int
	Cluster, Node uint64
	// Replaces is the node that had this address before, or 0.
	Replaces uint64 `json:",omitempty"`
	// LaidOut names the layout that it began with, and HighestLaidOut is the highest ID in that.
	LaidOut        string `json:",omitempty"`
	HighestLaidOut uint64 `json:",omitempty"`
	// Proposed is the first range that it offers a new cluster, until it knows whether the offer was taken.
	Proposed *metapb.Region `json:",omitempty"`
}

// join makes the coordinator and the disk agree on who this node is. The disk is written first at every step,
// so a crash at any point is mended by starting again. isNew says that the disk was empty.
func (s *server) join(ctx context.Context, d *disk) (who identity, isNew bool, err error) {
	isNew = !d.get(key(keyIdentity), func(value []byte) error { return json.Unmarshal(value, &who) })
	if d.err != nil {
		return who, false, d.err
	}
	if who.Format > diskFormat {
		return who, false, fmt.Errorf("%s was written in format %d, and this version reads %d: upgrade meridian", s.Dir, who.Format, diskFormat)
	}
	err = s.coordinator.persist(ctx, who.Cluster, func(c *contact) error {
		nodes, err := c.listNodes(ctx)
		if err != nil {
			return err
		}
		if who.Node == 0 {
			if who, err = s.found(ctx, c, d, nodes); err != nil {
				return err
			}
		}
		if err := s.bootstrap(ctx, c, d, &who, len(nodes) > 0); err != nil {
			return err
		}
		err = c.register(ctx, s.describe(who))
		if errors.Is(err, errNotBootstrapped) && !isNew {
			return nil // The coordinator was restored from a backup older than any range. The first heartbeat mends that.
		}
		if successor := s.holderOfAddr(nodes); errors.Is(err, errRemoved) && successor != 0 && successor != who.Node {
			return fatal{fmt.Errorf("%w: node %d has since taken its place", errOldDisk, successor)}
		}
		return err
	})
	return who, isNew, err
}

func (s *server) holderOfAddr(nodes []*metapb.Store) uint64 {
	for _, node := range nodes {
		if node.Address == s.Addr && node.State != metapb.StoreState_Tombstone && !node.PhysicallyDestroyed {
			return node.Id
		}
	}
	return 0
}

// found gives an empty disk its identity, and its share of a layout if that node has never existed.
func (s *server) found(ctx context.Context, c *contact, d *disk, nodes []*metapb.Store) (identity, error) {
	who := identity{Format: diskFormat, Cluster: c.cluster, Replaces: s.holderOfAddr(nodes)}
	d.fail(d.batch.DeleteRange([]byte{0}, []byte{0xff}, nil)) // A layout may have been cut short.
	l := s.Layout
	if l != nil && !slices.ContainsFunc(nodes, func(node *metapb.Store) bool { return node.Id == l.Node() }) {
		if len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node *metapb.Store) bool { return labelOf(node, LayoutLabel) == l.Name() }) {
			return identity{}, fatal{errors.New("the cluster was not founded with this layout: give every node the same one, or leave --layout out")}
		}
		who.Node, who.LaidOut, who.HighestLaidOut = l.Node(), l.Name(), l.HighestID()
		s.layOut(d)
		return who, saveIdentity(d, who)
	}
	ids, err := c.allocIDs(ctx, 3)
	if err != nil {
		return identity{}, err
	}
	if who.Node = ids[0]; len(nodes) == 0 {
		who.Proposed = &metapb.Region{
			Id: ids[1], RegionEpoch: &metapb.RegionEpoch{Version: 1, ConfVer: 1},
			Peers: []*metapb.Peer{{Id: ids[2], StoreId: who.Node}},
		}
	}
	return who, saveIdentity(d, who)
}

func labelOf(node *metapb.Store, name string) string {
	for _, label := range node.Labels {
		if label.Key == name {
			return label.Value
		}
	}
	return ""
}

func saveIdentity(d *disk, who identity) error {
	d.set(key(keyIdentity), encodeJSON(who))
	d.mustSync = true
	if err := d.commit(); err != nil {
		return fatal{err}
	}
	return nil
}

func (s *server) layOut(d *disk) {
	for laid := range s.Layout.Share() {
		saveNewborn(d, shape.Shape{Region: laid.Region, Declared: laid.Bytes})
		for key, value := range s.Layout.Filler(laid) {
			d.fail(mvcc.Seed(d.batch, key, value))
		}
		if d.batch.Len() > layoutBatchBytes && d.commit() != nil {
			return
		}
	}
}

func saveNewborn(d *disk, s shape.Shape) {
	r := &replica{Shape: s, progress: newborn(s.Region.Peers[0].Id, mvcc.Marks{})}
	d.saveShape(r)
	d.saveProgress(r)
}

// bootstrap gives a new cluster its first range. Several nodes may try at once, and the coordinator takes one.
func (s *server) bootstrap(ctx context.Context, c *contact, d *disk, who *identity, done bool) error {
	if who.LaidOut != "" && s.Layout != nil && !done {
		if err := c.bootstrap(ctx, s.describe(*who), s.Layout.Placeholder()); err != nil {
			return err
		}
	}
	if who.Proposed == nil {
		return nil
	}
	if err := c.bootstrap(ctx, s.describe(*who), who.Proposed); err != nil {
		return err
	}
	taken, err := ask(ctx, c.pd.GetRegionByID, &pdpb.GetRegionByIDRequest{Header: c.header(), RegionId: who.Proposed.Id})
	if err != nil {
		return err
	}
	if taken.Region.GetId() == who.Proposed.Id {
		saveNewborn(d, shape.Shape{Region: who.Proposed})
	}
	who.Proposed = nil
	return saveIdentity(d, *who)
}

func (c Config) describe(who identity) *metapb.Store {
	node := &metapb.Store{Id: who.Node, Address: c.Addr, Version: protocolVersion, StartTimestamp: c.Machine.Wall().Unix()}
	for _, name := range slices.Sorted(maps.Keys(c.Labels)) {
		node.Labels = append(node.Labels, &metapb.StoreLabel{Key: name, Value: c.Labels[name]})
	}
	if who.LaidOut != "" {
		node.Labels = append(node.Labels, &metapb.StoreLabel{Key: LayoutLabel, Value: who.LaidOut})
	}
	pdext.SetJoin(node, pdext.Join{Replaces: who.Replaces, IDFloor: who.HighestLaidOut})
	return node
}
