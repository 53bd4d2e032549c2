package store

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// These tests are about a node that returns after it has missed many writes. They count bytes, so
// the machine's speed does not matter.

// putMebibytes writes that many new rows of 1 MiB after a key. They compress to almost nothing.
func (c *cluster) putMebibytes(after []byte, count int) {
	value := make([]byte, 1<<20)
	for i := range count {
		c.put(fmt.Appendf(slices.Clone(after), "%04d", i), value, 20*time.Second)
	}
}

// missWrites has node 3 miss more of the only range's writes than the logs keep, and then starts it
// again. isCaughtUp says whether it has applied them all.
func (c *cluster) missWrites(mebibytes int) (away *host, isCaughtUp func() bool) {
	return c.missWritesThen(mebibytes, func(*host) {})
}

func (c *cluster) missWritesThen(
	mebibytes int, beforeStart func(away *host),
) (away *host, isCaughtUp func() bool) {
	key := testKey(0)
	c.lead(key, 1)
	away = c.hostOf(3)
	away.stop()
	c.putMebibytes(key, mebibytes)
	c.await("the logs are trimmed", func() bool {
		isLong := func(r *replica) bool { return r.group != nil && r.group.logBytes > maxLogBytes }
		return c.hostOf(1).count(isLong)+c.hostOf(2).count(isLong) == 0
	})
	var written uint64
	c.hostOf(c.routeTo(key).leader).inspect(func(n *node) { written = n.replicaAt(key).Applied })
	beforeStart(away)
	away.start()
	return away, func() bool {
		return away.count(func(r *replica) bool { return r.Applied >= written }) == 1
	}
}

// A range is split by its size on the disk, which is compressed. So a copy of a range far below
// split_bytes may be too large to wait in memory, and must still reach a voter that is behind.
func TestVoterCatchesUpWithARangeThatCompressesWell(t *testing.T) {
	labtest.Heavy(t)
	const mebibytes = 528
	c := newCluster(t, 3, 1)
	away, isCaughtUp := c.missWrites(mebibytes)
	counts := away.running.Load().Counts
	c.await("node 3 catches up", func() bool {
		if copied := counts.CopiedInBytes.Load() >> 20; copied > 3*mebibytes {
			t.Fatalf("a voter has been sent %d MiB for a range of %d MiB, and is still behind",
				copied, mebibytes)
		}
		return isCaughtUp()
	})
}

// Whatever goes through Pebble's write-ahead log was put in a batch by the node's loop, while all
// of the node's ranges waited. For a full range of small rows that takes seconds.
func TestCatchingUpWithAFullRangeDoesNotStopTheNode(t *testing.T) {
	const mebibytes = 48
	c := newCluster(t, 3, 1)
	away, isCaughtUp := c.missWrites(mebibytes)
	c.await("node 3 catches up", isCaughtUp)
	var batched uint64
	away.inspect(func(n *node) { batched = n.disk.DB.Metrics().WAL.BytesIn >> 20 })
	if batched > mebibytes/2 {
		t.Errorf("a copy of %d MiB put %d MiB through the node's loop", mebibytes, batched)
	}
}

// The other nodes keep in their logs what node 3 misses, and the ranges then quiesce. Its return
// wakes them all. A real node has thousands of ranges, so the test asks that a node load only a
// part of what was missed, until some of that has been taken.
func TestANodesReturnDoesNotFillTheOtherNodesMemory(t *testing.T) {
	const (
		ranges        = 24
		mebibytesEach = 12
	)
	c := newCluster(t, 3, ranges)
	for i := range ranges {
		c.lead(testKey(i), 1)
	}
	healthy := []*host{c.hostOf(1), c.hostOf(2)}
	c.hostOf(3).stop()
	for i := range ranges {
		c.putMebibytes(testKey(i), mebibytesEach)
	}
	c.await("the ranges quiesce", func() bool {
		isAwake := func(r *replica) bool { return r.group != nil }
		return healthy[0].count(isAwake)+healthy[1].count(isAwake) == 0
	})
	loaded := 0
	for _, h := range healthy {
		// This is what checkNodes and the next ticks do when a node is heard again. All of it is in
		// one iteration, as if that node were slow to take the entries.
		h.inspect(func(n *node) {
			delete(n.peers.silent, 3)
			for _, r := range n.replicas {
				n.waking.reviewQuiescence(r)
			}
			for range ranges {
				n.waking.wakeScheduled()
			}
			for r := range n.groups.awake {
				loaded += r.group.logBytes
			}
		})
	}
	if missed := ranges * mebibytesEach; loaded>>20 > missed/2 {
		t.Errorf("a node that had missed %d MiB returned, and the others loaded %d MiB of logs "+
			"into memory at once", missed, loaded>>20)
	}
}

// No range's log is long enough to be trimmed, and the ranges are in use, so none quiesces. A node
// that returns is in the same state while it catches up.
func TestAwakeRangesDoNotFillANodesMemoryTogether(t *testing.T) {
	const (
		ranges        = 8
		mebibytesEach = 12
	)
	c := newCluster(t, 3, ranges)
	for i := range ranges {
		c.lead(testKey(i), 1)
	}
	leader := c.hostOf(1)
	away := c.hostOf(3)
	away.stop()
	written := map[uint64]uint64{}
	for i := range ranges {
		c.putMebibytes(testKey(i), mebibytesEach)
		leader.inspect(func(n *node) {
			r := n.replicaAt(testKey(i))
			n.wake(r).busyUntil = math.MaxInt64
			written[r.id()] = r.Applied
		})
	}
	loadedBytes := 0
	leader.inspect(func(n *node) {
		n.tick()
		for r := range n.groups.awake {
			log := r.group.log
			entries, _ := log.MemoryStorage.Entries(log.lastKept()+1, r.Last+1, math.MaxUint64)
			loadedBytes += sizeOf(entries)
		}
	})
	if loadedBytes > 64<<20 {
		t.Errorf("the node holds %d MiB of logs in memory", loadedBytes>>20)
	}

	away.start()
	c.await("node 3 catches up", func() bool {
		return away.count(func(r *replica) bool { return r.Applied >= written[r.id()] }) == ranges
	})
	if copied := away.running.Load().Counts.CopiedInBytes.Load(); copied > 0 {
		t.Errorf("it was sent copies of %d bytes, and not the logs", copied)
	}
}
