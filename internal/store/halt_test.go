package store

import (
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// commitAsLeader is a message that appends proposals to r's log in a new term, and commits them.
func commitAsLeader(n *node, r *replica, proposals ...wire.Proposal) *raftpb.Message {
	m := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Index: new(r.Last),
		LogTerm: new(r.entryAt(r.Last, n.disk).term),
		Commit:  new(r.Last + uint64(len(proposals))),
	}
	for i, p := range proposals {
		entry := &raftpb.Entry{Term: new(r.Term + 9), Index: new(r.Last + 1 + uint64(i))}
		entry.Data = p.Encode()
		m.Entries = append(m.Entries, entry)
	}
	return m
}

// Node 1 lies about the first range to both other nodes. The second range must not suffer.
func TestLyingReplicaHarmsOnlyItsOwnRange(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, lie := range map[string]func(n *node, own, other *replica) *raftpb.Message{
		"a commit beyond the log": func(_ *node, own, _ *replica) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Commit: new(own.Last + 99)}
		},
		"entries with a gap": func(n *node, own, _ *replica) *raftpb.Message {
			m := commitAsLeader(n, own, wire.Proposal{}, wire.Proposal{})
			*m.Entries[0].Index += 5
			return m
		},
		"an unknown command": func(n *node, own, _ *replica) *raftpb.Message {
			unknown := wire.Proposal{Version: versionOf(own.Region), Write: []byte{99}}
			return commitAsLeader(n, own, unknown)
		},
		"a merge with no freeze": func(n *node, own, other *replica) *raftpb.Message {
			epoch := own.Region.RegionEpoch
			merge := &rangedesc.Merge{Source: other.Region, Target: own.id(), Attempt: own.Last + 1}
			return commitAsLeader(n, own,
				wire.Proposal{
					Change: &rangedesc.Change{Kind: rangedesc.Expect, Epoch: epoch, Merge: merge},
				},
				wire.Proposal{
					Change: &rangedesc.Change{Kind: rangedesc.Absorb, Epoch: epoch, Merge: merge},
				})
		},
		"a split that reuses an ID": func(n *node, own, other *replica) *raftpb.Message {
			piece := rangedesc.Piece{
				Start:   keycodec.Encode([]byte("a")),
				ID:      other.id(),
				PeerIDs: []uint64{901, 902, 903},
			}
			return commitAsLeader(n, own, wire.Proposal{Change: &rangedesc.Change{
				Kind: rangedesc.Split, Epoch: own.Region.RegionEpoch, Peer: own.PeerOn(1),
				Pieces: []rangedesc.Piece{piece},
			}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 2)
			c.write(testKey(1), "", "a")
			c.awaitQuiescence()
			for _, victim := range c.hosts[1:] {
				victim.inspect(func(n *node) {
					n.peersMayLie = true
					own := n.replicaAt(testKey(0))
					other := n.replicaAt(testKey(1))
					inner := lie(n, own, other)
					inner.From = new(own.PeerOn(1).Id)
					inner.To = new(own.self.Id)
					inner.Term = new(own.Term + 9)
					m := wire.Message{
						Kind: wire.KindRaft, Range: own.id(), From: *inner.From, To: *inner.To,
					}
					m.ConfVer = own.Region.RegionEpoch.ConfVer
					m.Body, _ = proto.Marshal(inner)
					if decoded, err := decodeRaft(m); err == nil {
						n.deliver(own.PeerOn(1), m, decoded)
						n.advance(own)
					}
					if n.disk.Err != nil || !n.hasReplica(other) {
						t.Errorf("the node has failed (%v), or lost the other range", n.disk.Err)
					}
				})
			}
			if !t.Failed() {
				c.hosts[0].stop()
				c.write(testKey(1), "a", "b")
			}
		})
	}
}

// Node 1 leads the first range, and describes the second as if it had a part in that too.
func TestRangeIsNotFrozenForAMergeThatDescribesItFalsely(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 2)
	key := testKey(1)
	c.lead(key, 2)
	c.grow(key, c.hosts[3].id())
	c.shrink(key, 1)
	c.write(key, "", "a")
	c.lead(testKey(0), 1)
	forged := *c.routeTo(key).Region
	forged.Peers = c.routeTo(testKey(0)).Region.Peers
	// The range expects the merge only for a moment, so the test waits for the entry instead.
	var lieIndex atomic.Uint64
	c.hosts[0].inspect(func(n *node) {
		own := n.replicaAt(testKey(0))
		expect := offer{Source: &forged, TargetEpoch: own.Region.RegionEpoch}.change()
		n.propose(own, wire.Proposal{Change: &expect}, func(outcome) {
			if own.Expecting() {
				lieIndex.Store(own.Applied)
			}
		})
	})
	c.await("the lie is applied", func() (applied bool) {
		c.hosts[1].inspect(func(n *node) {
			applied = lieIndex.Load() != 0 && n.replicaAt(testKey(0)).Applied >= lieIndex.Load()
		})
		return applied
	})
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
		c.hosts[1].inspect(func(n *node) {
			if r := n.replicaAt(key); r.Frozen() || !r.IsAt(forged.RegionEpoch) {
				t.Error("the second range took part in the merge")
				end = time.Now()
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
}

// A node that had stored this fence would never obey or report to a coordinator again.
func TestPeerCannotRaiseANodesFence(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.hosts[1].inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		before := n.fence
		m := wire.Message{Kind: wire.KindOffer, Range: r.id(), From: r.PeerOn(1).Id, To: r.self.Id}
		m.Body = wire.EncodeJSON(offer{Fence: leadership.Fence{Generation: 1 << 63}})
		n.deliver(r.PeerOn(1), m, nil)
		if n.fence.Generation > max(before.Generation, 1) {
			t.Errorf("its fence is now %v", n.fence)
		}
	})
}

// Release 0.1.0 stored each of these at a peer's word, and then panicked at every start.
func TestNodeStartsAndHaltsAReplicaThatALieWasStoredIn(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	withPeers := func(change func(self, other *metapb.Peer)) func(*replica) {
		return func(r *replica) {
			self := *r.self
			other := *r.PeerOn(1)
			change(&self, &other)
			region := *r.Region
			region.Peers = []*metapb.Peer{&self, &other}
			r.Region = &region
		}
	}
	for name, lie := range map[string]func(*replica){
		"the highest term": func(r *replica) { r.Term = math.MaxUint64 },
		"a reserved ID":    withPeers(func(self, _ *metapb.Peer) { self.Id = math.MaxUint64 }),
		"no voter that stays": withPeers(func(self, other *metapb.Peer) {
			self.Role = metapb.PeerRole_Learner
			other.Role = metapb.PeerRole_DemotingVoter
		}),
		"a merge with a stranger": func(r *replica) {
			r.Merge = &rangedesc.Merge{Source: r.Region, Target: r.id()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 2)
			c.write(testKey(1), "", "a")
			c.awaitQuiescence()
			victim := c.hosts[1]
			victim.inspect(func(n *node) {
				r := n.replicaAt(testKey(0))
				n.halt(r, errors.New("the test is about to change its records"))
				stored := &replica{Descriptor: r.Descriptor, progress: r.progress, self: r.self}
				lie(stored)
				stored.saveDescriptor(n.disk)
				stored.saveProgress(n.disk)
				n.disk.MustSync = true
			})
			victim.stop()
			victim.start()
			victim.inspect(func(n *node) {
				if !n.replicaAt(testKey(0)).halted || n.replicaAt(testKey(1)).halted {
					t.Error("the node did not halt that replica, and no other")
				}
			})
			c.write(testKey(1), "a", "b")
		})
	}
}

// No check on messages is taken to be complete. So here the lie is put straight into the replica.
func TestPanicOfRaftOutsideAStepHaltsOnlyTheReplica(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 2)
	c.write(testKey(1), "", "a")
	c.awaitQuiescence()
	victim := c.hosts[1]
	victim.inspect(func(n *node) {
		n.peersMayLie = true
		r := n.replicaAt(testKey(0))
		n.dropGroup(r)
		n.depose(r)
		r.Term = math.MaxUint64 // It overflows at the next campaign.
		n.wake(r)
	})
	c.await("the replica is halted", func() (halted bool) {
		victim.inspect(func(n *node) {
			r := n.replicaAt(testKey(0))
			halted = r.halted
		})
		return halted
	})
	c.write(testKey(1), "a", "b")
}
