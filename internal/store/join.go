package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// maxDiskFormat is the newest format of a directory that this release reads. See format.go.
	maxDiskFormat = firstDiskFormat + version.MaxFormatLevel - 1
	// layoutBatchBytes keeps a layout with much filler from having to fit in memory.
	layoutBatchBytes = 4 << 20
)

// identity says which node a data directory belongs to. An empty directory never takes over an
// earlier node's ID, because that node has voted, and the new one cannot know how.
type identity struct {
	Format        int
	Cluster, Node uint64
	Secret        incarnation.Secret
	// Replaces is the node that had this address before, or 0.
	Replaces uint64 `json:",omitempty"`
	// TakenIn is as in protocol.AddTakenIn.
	TakenIn uint64 `json:",omitempty"`
	// LaidOut names the layout that it began with, and HighestLaidOut is the highest ID in that.
	LaidOut        string `json:",omitempty"`
	HighestLaidOut uint64 `json:",omitempty"`
	// JoinedLayout says that it began empty, in a cluster whose first node was laid out.
	JoinedLayout bool `json:",omitempty"`
	// Proposed is the first range that it offers a new cluster, until it knows whether the offer
	// was taken.
	Proposed *metapb.Region `json:",omitempty"`
	// Retired says that it was told of its removal when it held nothing. See retire.
	Retired bool `json:",omitempty"`
}

// join makes the coordinator and the disk agree on who this node is, and obtains an incarnation.
// The disk is written first at every step, so a crash at any point is mended by starting again.
func (s *server) join(ctx context.Context, d *engine.Disk) (*start, error) {
	st := new(start)
	who := &st.who
	st.isNew = !d.Get(engine.Key(engine.KeyIdentity), func(value []byte) error {
		return json.Unmarshal(value, who)
	})
	if founding := foundingOn(d); founding != protocol.NoFounding {
		s.coordinator.NoteFenced(founding)
	}
	if d.Err != nil {
		return nil, d.Err
	}
	s.coordinator.OnDisk.Store(who.Cluster)
	s.noteCluster(who.Cluster)
	err := s.coordinator.Retry(ctx, who.Cluster, func(c *coord.Leader) error {
		return s.tryToJoin(ctx, c, d, st)
	})
	return st, err
}

// foundingOn returns the founding that has given the disk its first fence.
func foundingOn(d *engine.Disk) protocol.Founding {
	var generation, founding uint64
	if !d.GetNumbers(engine.Key(engine.KeyFence), &generation) {
		return protocol.NoFounding
	}
	d.GetNumbers(engine.Key(engine.KeyFounding), &founding)
	return max(protocol.Founding(founding), protocol.UnnamedFounding)
}

// saveFounding must be in the same write as the disk's first fence.
func saveFounding(d *engine.Disk, c *coord.Leader) {
	if c.Founding != protocol.UnnamedFounding {
		d.SetNumbers(engine.Key(engine.KeyFounding), new(uint64(c.Founding)))
	}
	c.NoteFenced(c.Founding)
}

func (s *server) noteCluster(cluster uint64) {
	if s.BelongsTo != nil && cluster != 0 {
		s.BelongsTo(cluster)
	}
}

func (s *server) tryToJoin(ctx context.Context, c *coord.Leader, d *engine.Disk, st *start) error {
	who := &st.who
	nodes, err := c.ListNodesSince(ctx, protocol.NodeList{})
	if err != nil {
		return err
	}
	if who.Node == 0 {
		*who, err = s.initDisk(ctx, c, d, nodes)
		if err != nil {
			return err
		}
		s.noteCluster(who.Cluster)
	}
	if err := s.bootstrap(ctx, c, d, who, len(nodes) > 0); err != nil {
		return err
	}
	if err := s.readHistory(d, st); err != nil {
		return err
	}
	if slices.ContainsFunc(nodes, func(node *metapb.Store) bool { return node.Id == who.Node }) {
		if err := s.checkWithCoordinator(ctx, c, st); err != nil {
			return err
		}
		if err := s.checkNotRunning(ctx, nodes, who.Cluster, who.Node); err != nil {
			return err
		}
	} else if st.last.Run == 0 {
		// It may have changed while this node was kept waiting.
		who.Replaces = coord.NodeAt(nodes, s.Addr)
	}
	err = s.claim(ctx, c, d, st)
	if errors.Is(err, coord.ErrNotBootstrapped) {
		// The coordinator was restored from a backup older than any range. Any range will do for
		// its first, since all will report.
		if first := anyRegionOn(d); first != nil {
			return errors.Join(err, c.Bootstrap(ctx, s.describe(*who), first))
		}
	}
	isOutdated := errors.Is(err, coord.ErrRefused) &&
		strings.Contains(err.Error(), protocol.OutdatedID)
	if isOutdated && who.TakenIn != 0 && st.last.Run == 0 {
		*st = start{isNew: true} // It has never run, so the next try loses nothing but the ID.
		return err
	}
	successor := coord.NodeAt(nodes, s.Addr)
	if errors.Is(err, coord.ErrRemoved) && successor != 0 && successor != who.Node {
		return coord.Fatal(fmt.Errorf("%w: node %d has since taken its place", errOldDisk,
			successor))
	}
	return err
}

func anyRegionOn(d *engine.Disk) (found *metapb.Region) {
	d.Each(engine.KeyDescriptor, func(_ uint64, value []byte) error {
		if found != nil {
			return nil
		}
		s, err := decodeDescriptor(value)
		found = s.Region
		return err
	})
	return found
}

func newSecret() incarnation.Secret { return incarnation.Secret(rand.Text()) }

// initDisk gives an empty disk its identity. If the node that the layout names has never existed,
// the disk also gets that node's share of the layout.
func (s *server) initDisk(
	ctx context.Context, c *coord.Leader, d *engine.Disk, nodes []*metapb.Store,
) (identity, error) {
	who := identity{Format: firstDiskFormat, Cluster: c.Cluster}
	who.Replaces = coord.NodeAt(nodes, s.Addr)
	who.Secret = newSecret()
	d.Clear() // A layout may have been cut short.
	l := s.Layout
	if l != nil &&
		!slices.ContainsFunc(nodes, func(node *metapb.Store) bool { return node.Id == l.Node() }) {
		if len(nodes) > 0 &&
			!slices.ContainsFunc(nodes, func(node *metapb.Store) bool {
				return labelOf(node, pdext.LayoutLabel) == l.Name()
			}) {
			return identity{}, coord.Fatal(
				errors.New("the cluster was not founded with this layout: " +
					"give every node the same one, or leave --layout out"))
		}
		who.Node = l.Node()
		who.LaidOut = l.Name()
		who.HighestLaidOut = l.HighestID()
		s.layOut(d)
		return who, saveIdentity(d, who)
	}
	id, first, err := c.NewID(ctx, nodes)
	if err != nil {
		return identity{}, err
	}
	who.Node = id
	who.Proposed = first
	who.TakenIn = c.Fence.Generation
	who.JoinedLayout = wasLaidOut(nodes)
	return who, saveIdentity(d, who)
}

// wasLaidOut goes by the node with the lowest ID, since a thief can register later ones with any
// labels.
func wasLaidOut(nodes []*metapb.Store) bool {
	byID := func(a, b *metapb.Store) int { return cmp.Compare(a.Id, b.Id) }
	return len(nodes) > 0 && labelOf(slices.MinFunc(nodes, byID), pdext.LayoutLabel) != ""
}

func labelOf(node *metapb.Store, name string) string {
	for _, label := range node.Labels {
		if label.Key == name {
			return label.Value
		}
	}
	return ""
}

func saveIdentity(d *engine.Disk, who identity) error {
	d.Set(engine.Key(engine.KeyIdentity), wire.EncodeJSON(who))
	d.MustSync = true
	if err := d.Commit(); err != nil {
		return coord.Fatal(err)
	}
	return nil
}

func (s *server) layOut(d *engine.Disk) {
	for laid := range s.Layout.Share() {
		saveNewRange(d, rangedesc.Descriptor{Region: laid.Region, Declared: laid.Bytes})
		for key, value := range s.Layout.Filler(laid) {
			d.Fail(mvcc.Seed(d.Batch, key, value))
		}
		if d.Batch.Len() > layoutBatchBytes && d.Commit() != nil {
			return
		}
	}
}

func saveNewRange(d *engine.Disk, s rangedesc.Descriptor) {
	r := &replica{Descriptor: s, progress: initialProgress(s.Region.Peers[0].Id, mvcc.Watermarks{})}
	r.saveDescriptor(d)
	r.saveProgress(d)
}

// bootstrap gives a new cluster its first range.
func (s *server) bootstrap(
	ctx context.Context, c *coord.Leader, d *engine.Disk, who *identity, done bool,
) error {
	if who.LaidOut != "" && s.Layout != nil && !done {
		if err := c.Bootstrap(ctx, s.describe(*who), s.Layout.Placeholder()); err != nil {
			return err
		}
	}
	if who.Proposed == nil {
		return nil
	}
	isTaken, err := c.OfferFirstRange(ctx, s.describe(*who), who.Proposed)
	if err != nil {
		return err
	}
	if isTaken {
		saveNewRange(d, rangedesc.Descriptor{Region: who.Proposed})
		who.TakenIn = 0
	}
	who.Proposed = nil
	return saveIdentity(d, *who)
}

func (c Config) describe(who identity) *metapb.Store {
	node := coord.Describe(who.Node, c.Addr, c.Labels, c.Machine.Wall())
	if who.LaidOut != "" {
		node.Labels = append(node.Labels, &metapb.StoreLabel{
			Key:   pdext.LayoutLabel,
			Value: who.LaidOut,
		})
	}
	protocol.SetJoin(node, protocol.Join{Replaces: who.Replaces, IDFloor: who.HighestLaidOut})
	protocol.AddAbilities(node, protocol.AllAbilities)
	protocol.AddTakenIn(node, who.TakenIn)
	if who.Retired {
		protocol.AddRetired(node)
	}
	return node
}
