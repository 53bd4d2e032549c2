package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Release 0.1.0 could split a range at any key that fitted in a request. These two keys of 300 KiB
// differ only in their last byte. Node 3 is down while the upgrade is finalized.
func TestRangesWithHugeBoundsGetRoutesAndCanBeRepaired(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 4, 1)
	keys := [][]byte{testKey(0), keycodec.Encode([]byte("q"))}
	c.lead(keys[0], 1)
	for _, key := range keys {
		c.write(key, "", "old")
	}
	var pieces []rangedesc.Piece
	for _, last := range []byte("12") {
		pieces = append(pieces, rangedesc.Piece{
			Start: keycodec.Encode(append(bytes.Repeat([]byte("p"), 300<<10), last)),
			ID:    c.newID(), PeerIDs: []uint64{c.newID(), c.newID(), c.newID()},
		})
	}
	c.hosts[0].inspect(func(n *node) {
		r := n.replicaAt(keys[0])
		n.propose(r, wire.Proposal{Change: &rangedesc.Change{
			Kind: rangedesc.Split, Epoch: r.Region.RegionEpoch, Peer: r.self, Pieces: pieces,
		}}, nil)
	})
	isHuge := func(r *replica) bool { return r.HasHugeBound() }
	c.await("node 3 has split", func() bool { return c.hosts[2].count(isHuge) == 3 })
	c.hosts[2].stop()

	c.setFormatLevel(2)
	c.within("two short routes cover all keys", func() bool {
		routes := slices.DeleteFunc(c.routes(), func(r route) bool {
			return max(len(r.Region.StartKey), len(r.Region.EndKey)) > rangemap.MaxBoundBytes
		})
		return len(routes) == 2 &&
			bytes.Equal(c.routeTo(keys[0]).Region.EndKey, c.routeTo(keys[1]).Region.StartKey)
	})
	c.hosts[2].start()
	c.await("node 3 has caught up", func() bool { return c.hosts[2].count(isHuge) == 0 })
	for _, key := range keys {
		c.grow(key, c.hosts[3].id())
		c.lead(key, c.hosts[3].id())
		c.write(key, "old", "new")
	}
}

// A follower may shorten a range, and merge it, before it has dropped the sliver beside it. If it
// then took that range's keys for vacant, it would install a copy over their data.
func TestASliverHidesNoNeighbourThatHasGrownOverIt(t *testing.T) {
	bound := func(last byte) []byte {
		return keycodec.Encode(append(bytes.Repeat([]byte("p"), 300<<10), last))
	}
	spanning := func(id uint64, start, end []byte) *replica {
		r := startingAt(start)
		r.Region.Id = id
		r.Region.EndKey = end
		return r
	}
	set := newReplicaSet()
	set.add(spanning(1, bound('1'), bound('2')))
	set.add(spanning(2, nil, nil))
	if set.vacant(spanning(3, keycodec.Encode([]byte("q")), nil).Descriptor) {
		t.Error("the keys of a replica are taken for vacant")
	}
}

func TestLeavingOutSliversIsMissedWhenRemoved(t *testing.T) {
	mutant.Mutant{
		File: "internal/store/replicaset.go", Says: "taken for vacant",
		Old: "!r.IsSliver() {\n\t\tset.byStart.Set", New: "true {\n\t\tset.byStart.Set",
	}.CaughtBy(t, "./internal/store", "^TestASliverHides")
}

func TestShorteningBoundsIsMissedWhenRemoved(t *testing.T) {
	mutant.Mutant{
		File: "internal/store/node.go", Old: "n.shortenBounds()", New: "",
		Says: "two short routes",
	}.CaughtBy(t, "./internal/store", "^TestRangesWithHugeBounds")
}
