package store

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// mustApply has the only range's leader carry out a write.
func (c *cluster) mustApply(write mvcc.Write) {
	command, err := mvcc.Command(write)
	c.must(err)
	c.await("a write is applied", func() bool {
		r := c.routeTo(testKey(0))
		ranges := c.hostOf(r.leader).running.Load().ranges
		_, err := ranges.Propose(c.t.Context(), r.via(r.leader), command)
		return err == nil
	})
}

// The values are large, so their tombstones are too few to start a compaction, and nothing else is
// written afterwards.
func TestEveryKindOfDeletionGivesTheSpaceBack(t *testing.T) {
	const (
		values     = 24
		valueBytes = 1 << 20
	)
	var keys, positions [][]byte
	for i := range values {
		keys = append(keys, fmt.Appendf(layout.Key(0), "/large/%02d", i))
		positions = append(positions, keycodec.Encode(keys[i]))
	}
	putRaw := func(c *cluster, i int, value []byte) {
		c.mustApply(&kvrpcpb.RawPutRequest{Key: positions[i], Value: value})
	}
	commit := func(c *cluster, ts uint64, m *kvrpcpb.Mutation) {
		c.mustApply(&kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{m}, PrimaryLock: m.Key, StartVersion: ts,
		})
		c.mustApply(&kvrpcpb.CommitRequest{
			Keys: [][]byte{m.Key}, StartVersion: ts, CommitVersion: ts + 1,
		})
	}
	putVersion := func(c *cluster, i int, value []byte) {
		commit(c, 10, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Put, Key: keys[i], Value: value})
	}
	for name, kind := range map[string]struct {
		put   func(c *cluster, i int, value []byte)
		erase func(c *cluster)
	}{
		"Delete": {putRaw, func(c *cluster) {
			for _, position := range positions {
				c.mustApply(&kvrpcpb.RawDeleteRequest{Key: position})
			}
		}},
		"BatchDelete": {putRaw, func(c *cluster) {
			c.mustApply(&kvrpcpb.RawBatchDeleteRequest{Keys: positions})
		}},
		"DeleteRange": {putVersion, func(c *cluster) {
			end := append(slices.Clone(keys[values-1]), 0)
			c.mustApply(&kvrpcpb.DeleteRangeRequest{StartKey: keys[0], EndKey: end})
		}},
		"garbage collection": {putVersion, func(c *cluster) {
			for _, key := range keys {
				commit(c, 20, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Del, Key: key})
			}
			c.mustApply(&mvcc.Garbage{SafePoint: 30, Keys: keys})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			for i := range values {
				value := make([]byte, valueBytes)
				rand.Read(value)
				kind.put(c, i, value)
			}
			c.awaitQuiescence()
			var disks []*engine.Disk
			for _, h := range c.hosts {
				h.inspect(func(n *node) { disks = append(disks, n.disk) })
			}
			for _, d := range disks {
				c.must(d.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			}
			kind.erase(c)
			for _, d := range disks {
				c.await("the space is free", func() bool {
					return engine.StoredBytes(d.DB, nil, nil) < minErasedBytes+valueBytes
				})
			}
		})
	}
}

// Every value was once in an entry of the log. Here those entries reach the lowest level before
// they are dropped, as some do whenever a range is written quickly.
func TestTheLogsSpaceComesBackWithTheDatas(t *testing.T) {
	const (
		values     = 12
		valueBytes = 1 << 20
	)
	for name, erase := range map[string]func(c *cluster, positions [][]byte){
		"the keys are deleted": func(c *cluster, positions [][]byte) {
			c.mustApply(&kvrpcpb.RawBatchDeleteRequest{Keys: positions})
		},
		"the replica is removed": func(c *cluster, _ [][]byte) {
			id := c.routeTo(testKey(0)).Region.Id
			for _, h := range c.hosts {
				h.inspect(func(n *node) { n.dropReplica(n.replicas[id]) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			var d *engine.Disk
			c.hostOf(c.routeTo(testKey(0)).leader).inspect(func(n *node) { d = n.disk })
			var positions [][]byte
			for i := range values {
				positions = append(positions, boundAfter(0, byte(i)))
				value := make([]byte, valueBytes)
				rand.Read(value)
				c.mustApply(&kvrpcpb.RawPutRequest{Key: positions[i], Value: value})
				c.must(d.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			}
			c.awaitQuiescence()
			erase(c, positions)
			c.await("the log's space is free", func() bool {
				stored, err := d.DB.EstimateDiskUsage(engine.Key(engine.KeyLog),
					engine.Key(engine.KeyLog+1))
				return err == nil && stored < minErasedBytes
			})
		})
	}
}

// The first compaction frees nothing, so the rest of the deletions are under half of what is stored
// at that moment. No deletion follows the end of the snapshot.
func TestWhatIsDeletedAfterAFruitlessCompactionComesBackToo(t *testing.T) {
	const (
		values      = 30
		firstValues = 20
		valueBytes  = 1 << 20
	)
	c := newCluster(t, 3, 1)
	var positions [][]byte
	for i := range values {
		positions = append(positions, boundAfter(0, byte(i)))
		value := make([]byte, valueBytes)
		rand.Read(value)
		c.mustApply(&kvrpcpb.RawPutRequest{Key: positions[i], Value: value})
	}
	c.awaitQuiescence()
	h := c.hostOf(c.routeTo(testKey(0)).leader)
	var d *engine.Disk
	h.inspect(func(n *node) { d = n.disk })
	c.must(d.DB.Compact(t.Context(), []byte{0}, []byte{0xff}, false))

	snapshot := d.DB.NewSnapshot()
	c.mustApply(&kvrpcpb.RawBatchDeleteRequest{Keys: positions[:firstValues]})
	c.await("the first compaction ends", func() bool {
		return h.count(func(r *replica) bool { return r.erased == erasure{} }) == 1
	})
	c.mustApply(&kvrpcpb.RawBatchDeleteRequest{Keys: positions[firstValues:]})
	c.must(snapshot.Close())
	c.await("the space is free", func() bool {
		return engine.StoredBytes(d.DB, nil, nil) < minErasedBytes
	})
}
