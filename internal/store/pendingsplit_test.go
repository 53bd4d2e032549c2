package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A write is acknowledged by nodes 1 and 2 while node 3 is down, and its range then splits. Node 2
// crashes after it has acknowledged the split, and before it has applied it. Later both come back,
// and are sent copies of the left part. The right part's copy may be minutes away. If node 2
// deleted all the keys that it had before the split, a single lost disk would lose the write.
func TestCopyOfALeftPartDoesNotDeleteTheLastSpareOfTheRightPart(t *testing.T) {
	for name, appliesSplit := range map[string]bool{
		"control: node 2 crashes after it has applied the split": true,
		"node 2 crashes before it has applied the split":         false,
	} {
		t.Run(name, func(t *testing.T) { skippedSplitScene(t, appliesSplit, false) })
	}
}

// This is the same, except that the left part has moved away from node 2 when that comes back.
func TestRemovalFromALeftPartDoesNotDeleteTheLastSpareOfTheRightPart(t *testing.T) {
	skippedSplitScene(t, false, true)
}

func skippedSplitScene(t *testing.T, appliesSplit, isRemoved bool) {
	const written = "acknowledged by nodes 1 and 2"
	nodes := 3
	if isRemoved {
		nodes = 4
	}
	c := newClusterForPartitions(t, nodes, 1)
	left := []byte("a")
	right := testKey(0)
	first := c.hostOf(1)
	second := c.hostOf(2)
	third := c.hostOf(3)
	put := func(key []byte, size int) { c.put(key, make([]byte, size), 5*time.Second) }
	// This is more than a log keeps for a dead node. It leaves the left part small.
	outgrowLog := func() {
		for range maxLogBytes>>20 + 4 {
			put(left, 1<<20)
		}
		put(left, 1)
		c.await("the left part quiesces", func() bool {
			isAwake := func(r *replica) bool { return r.Contains(left) && r.group != nil }
			return first.count(isAwake) == 0
		})
	}
	c.lead(left, 1)
	// At this rate, the left part is copied in a second and the right part in a minute.
	first.inspect(func(n *node) { n.CopyBytesPerS = catchUpShare * (512 << 10) })
	for i := range 32 {
		put(append(testKey(0), byte(i)), 1<<20)
	}
	c.awaitQuiescence()

	third.stop()
	c.write(right, "", written)
	outgrowLog()

	whole := c.routeTo(right)
	if !appliesSplit {
		// Its iterations run here until it has stored the split. It says so, and hears no more.
		second.inspect(func(n *node) {
			r := n.replicas[whole.Region.Id]
			holdsSplit := func() bool {
				for _, entry := range r.loadLog(n.disk) {
					if p, _ := proposalIn(entry); p.Change != nil {
						return true
					}
				}
				return false
			}
			c.send(c.stamp(whole, split(right)))
			for !holdsSplit() && n.endIteration() == nil {
				(<-n.events)(n)
				n.advance(r)
			}
			second.deafTo.Store(deafToAll)
		})
	}
	c.insist(left, func(route) command { return split(right) },
		func(r route) bool { return bytes.Equal(r.Region.EndKey, right) })
	hasLeftPart := func(h *host) func() bool {
		isLeftPart := func(r *replica) bool { return bytes.Equal(r.Region.EndKey, right) }
		return func() bool { return h.count(isLeftPart) == 1 }
	}
	if appliesSplit {
		c.await("node 2 applies the split", hasLeftPart(second))
	}
	second.cutPower()
	second.deafTo.Store(0)

	third.start()
	c.await("node 3 has the left part", hasLeftPart(third))
	if isRemoved {
		c.grow(left, c.hosts[3].id())
		c.shrink(left, 2)
		second.start()
		c.await("node 2 has given up the left part", func() bool {
			return second.count(func(r *replica) bool { return r.Contains(left) }) == 0
		})
	} else {
		outgrowLog()
		second.start()
		c.await("node 2 has the left part", hasLeftPart(second))
		// It has those bounds as soon as it has applied the split, which is before the copy.
		applied := uint64(0)
		first.inspect(func(n *node) { applied = n.replicaAt(left).Applied })
		c.await("node 2 has installed the copy", func() bool {
			return second.count(func(r *replica) bool {
				return r.Contains(left) && r.Applied >= applied
			}) == 1
		})
	}
	put(left, 2)

	first.stop() // Its disk is lost.
	var state string
	for _, h := range []*host{second, third} {
		h.inspect(func(n *node) {
			for _, r := range n.overlapping(nil, nil) {
				state += fmt.Sprintf("node %d has %s\n", n.id, describeShape(r.Descriptor))
			}
			if strings.Contains(dump(n.disk.DB, nil, nil), written) {
				state += "and it has the write\n"
			}
		})
	}
	if !strings.Contains(state, "it has the write") {
		t.Fatalf("one disk of three is lost, and an acknowledged write is on neither of the "+
			"others, nor is any other key of the right part:\n%s", state)
	}
}

// laggard is a replica on node 3 whose log ends in changes that it does not know to be committed.
// Its methods are for that node's loop.
type laggard struct {
	n *node
	r *replica
	// ahead is the range as it would be after those changes, and piece is what the last split would
	// cut off. history lists the splits.
	ahead, piece rangedesc.Descriptor
	history      rangedesc.History
}

const laggardValue = "in the piece"

var laggardKey = boundAfter(1, 'z')

// withLaggard runs in one iteration of node 3, while the two other nodes are stopped. Of the two
// ranges, the second holds laggardKey.
func withLaggard(t *testing.T, key []byte, act func(*laggard)) *cluster {
	c := newCluster(t, 3, 2)
	c.write(laggardKey, "", laggardValue)
	c.await("node 3 has the write", c.replicasMatchRoutes)
	c.awaitQuiescence()
	c.hostOf(1).stop()
	c.hostOf(2).stop()
	c.hostOf(3).inspect(func(n *node) {
		r := n.replicaAt(key)
		act(&laggard{n: n, r: r, ahead: r.Descriptor, history: r.KnownHistory()})
	})
	return c
}

func (l *laggard) store(change rangedesc.Change) {
	l.n.dropGroup(l.r)
	l.n.depose(l.r)
	change.Epoch = l.ahead.Region.RegionEpoch
	l.r.Last++
	l.n.disk.SaveEntry(l.r.id(), &raftpb.Entry{
		Index: new(l.r.Last), Term: new(l.r.Term), Data: wire.Proposal{Change: &change}.Encode(),
	})
	l.r.saveProgress(l.n.disk)
	after, err := l.ahead.After(change, l.r.Last)
	l.n.disk.Fail(err)
	if change.Kind == rangedesc.Split {
		l.piece = after[1]
		l.history = l.history.With(rangedesc.AppliedSplit{
			Version: versionOf(l.ahead.Region), Index: l.r.Last, Term: l.r.Term,
		})
	}
	l.ahead = after[0]
}

func (l *laggard) storeSplit() {
	l.store(rangedesc.Change{
		Kind: rangedesc.Split, Peer: l.r.PeerOn(1),
		Pieces: []rangedesc.Piece{{Start: laggardKey, ID: 900, PeerIDs: []uint64{901, 902, 903}}},
	})
}

// rival is the history of a range that made the same split in a later term.
func (l *laggard) rival() *rangedesc.History {
	split := l.history.Splits[0]
	split.Term++
	return &rangedesc.History{Since: split.Version, Splits: []rangedesc.AppliedSplit{split}}
}

// laggardEnds is the ways in which a replica's data comes to be deleted. A nil history stands for a
// sender of an older release.
var laggardEnds = map[string]func(*laggard, *rangedesc.History){
	"a copy": func(l *laggard, history *rangedesc.History) {
		m := manifest{
			Descriptor: l.ahead, Index: l.r.Last + 10, Term: l.r.Term + 1, SenderTerm: l.r.Term + 1,
			RecipientID: l.r.self.Id, sender: 1,
		}
		m.Descriptor.History = history
		l.n.install(m, l.n.disk.Stage(l.r.Descriptor, false))
	},
	"a removal": func(l *laggard, history *rangedesc.History) {
		m := wire.Message{Kind: wire.KindRemoved, Range: l.r.id(), To: l.r.self.Id}
		if history != nil {
			m.Body = wire.EncodeJSON(history)
		}
		l.n.deliver(l.r.PeerOn(1), m, nil)
		l.n.deliver(l.r.PeerOn(2), m, nil)
	},
}

// state says what has become of the replica, the piece and the piece's data.
func (l *laggard) state() string {
	l.n.disk.Fail(l.n.commit())
	return fmt.Sprintf("replica=%t piece=%t data=%t", l.n.hasReplica(l.r),
		l.n.replicas[l.piece.Region.Id] != nil,
		strings.Contains(dump(l.n.disk.DB, nil, nil), laggardValue))
}

const (
	laggardKept      = "replica=true piece=false data=true"
	laggardSplit     = "replica=false piece=true data=true"
	laggardDiscarded = "replica=false piece=false data=false"
)

func (l *laggard) expect(t *testing.T, want string) {
	t.Helper()
	if got := l.state(); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestPendingSplitIsSettledByTheHistory(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, end := range laggardEnds {
		t.Run(name+" after the split", func(t *testing.T) {
			withLaggard(t, laggardKey, func(l *laggard) {
				l.storeSplit()
				end(l, &l.history)
				l.expect(t, laggardSplit)
			})
		})
		t.Run(name+" after another leader's split", func(t *testing.T) {
			withLaggard(t, laggardKey, func(l *laggard) {
				l.storeSplit()
				end(l, l.rival())
				l.expect(t, laggardDiscarded)
			})
		})
		t.Run(name+" after a merge and a split of the source's keys", func(t *testing.T) {
			withLaggard(t, testKey(0), func(l *laggard) {
				source := l.n.replicaAt(laggardKey)
				l.store(offer{Source: source.Region}.change())
				frozen := source.Descriptor
				frozen.Merge = l.ahead.Merge
				l.n.setDescriptor(source, frozen)
				l.store(rangedesc.Change{Kind: rangedesc.Absorb, Merge: frozen.Merge})
				l.storeSplit()
				end(l, &l.history)
				l.expect(t, laggardSplit)
			})
		})
	}
}

func TestPendingSplitWithoutAHistoryIsSettledByTheRoutes(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	ends := maps.Clone(laggardEnds)
	ends["a sweep"] = func(l *laggard, _ *rangedesc.History) {
		l.r.missingOn = []uint64{1, 2}
		l.n.destroyIfMerged(l.r, nil)
	}
	for name, end := range ends {
		for pieceID, want := range map[uint64]string{900: laggardSplit, 910: laggardDiscarded} {
			t.Run(fmt.Sprintf("%s while range %d has the keys", name, pieceID), func(t *testing.T) {
				var l *laggard
				c := withLaggard(t, laggardKey, func(lagging *laggard) {
					l = lagging
					l.storeSplit()
					end(l, nil)
					l.expect(t, laggardKept)
				})
				routed := *l.piece.Region
				routed.Id = pieceID
				unlock := c.locked()
				delete(c.ranges, l.ahead.Region.Id)
				c.ranges[pieceID] = route{Descriptor: rangedesc.Descriptor{Region: &routed}}
				unlock()
				c.await("the replica goes", func() (isGone bool) {
					c.hostOf(3).inspect(func(n *node) {
						end(l, nil)
						isGone = !n.hasReplica(l.r)
						if isGone {
							l.expect(t, want)
						}
					})
					return isGone
				})
			})
		}
	}
}

// The source's merge was undone, it split, and its left part was merged after all.
func TestFrozenSourceWithAPendingSplitIsNotAbsorbedByACopy(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	withLaggard(t, laggardKey, func(l *laggard) {
		target := l.n.replicaAt(testKey(0))
		l.ahead.Merge = &rangedesc.Merge{Source: l.r.Region, Target: target.id(), Attempt: 5}
		l.n.setDescriptor(l.r, l.ahead)
		l.store(rangedesc.Change{Kind: rangedesc.Thaw, Merge: l.r.Merge})
		l.storeSplit()
		merged := *target.Region
		merged.EndKey = laggardKey
		merged.RegionEpoch = &metapb.RegionEpoch{Version: 100, ConfVer: 100}
		l.n.install(manifest{
			Descriptor: rangedesc.Descriptor{Region: &merged}, RecipientID: target.self.Id,
			Index: 100, Term: 100, SenderTerm: 100, sender: 1,
		}, l.n.disk.Stage(target.Descriptor, false))
		l.expect(t, laggardKept)
	})
}

// Its pieces would not be sealed, and could serve beside the ranges that a rebuild makes.
func TestSealedReplicaAppliesNoPendingSplit(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	withLaggard(t, laggardKey, func(l *laggard) {
		l.storeSplit()
		l.r.sealed = true
		remove := laggardEnds["a removal"]
		remove(l, &l.history)
		l.expect(t, laggardKept)
		repaired := *l.piece.Region
		repaired.Peers = slices.DeleteFunc(slices.Clone(repaired.Peers), func(p *metapb.Peer) bool {
			return p.StoreId == l.n.id
		})
		l.n.settleSplits(l.r, byRoutes([]*pdpb.Region{{Region: &repaired}}, l.n.id))
		remove(l, &l.history)
		l.expect(t, laggardDiscarded)
	})
}

func TestHistoryDoesNotDenyASplitThatItHasForgotten(t *testing.T) {
	var history rangedesc.History
	for version := range uint64(1000) {
		history = history.With(rangedesc.AppliedSplit{Version: version, Index: version, Term: 1})
	}
	var decoded rangedesc.History
	if err := wire.DecodePeerJSON(wire.EncodeJSON(history), &decoded); err != nil {
		t.Fatal(err)
	}
	for version := range uint64(1000) {
		region := &metapb.Region{RegionEpoch: &metapb.RegionEpoch{Version: version}}
		split := pendingSplit{entryID{version, 1}, rangedesc.Descriptor{Region: region}, nil}
		if byHistory(decoded)(split) == fateNeedless {
			t.Fatalf("the split at version %d is denied", version)
		}
	}
}
