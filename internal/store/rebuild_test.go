package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// survivor is node 1, after nodes 2 and 3 have been lost.
type survivor struct {
	*host
	ballot pdext.Ballot
}

func newSurvivor(t *testing.T, ranges int) *survivor {
	c := newCluster(t, 3, ranges)
	c.awaitQuiescence()
	for _, node := range []uint64{2, 3} {
		c.hostOf(node).stop()
		c.giveUp(node)
	}
	s := &survivor{host: c.hostOf(1), ballot: pdext.Ballot{Cluster: testCluster, Node: 1}}
	s.ballot.Number = c.newID()
	return s
}

func (p *fakeCoordinator) giveUp(node uint64) {
	defer p.locked()()
	lost := *p.nodes[node]
	lost.PhysicallyDestroyed = true
	p.nodes[node] = &lost
}

func (h *host) survey(survey pdext.Survey) (found *pdext.Findings) {
	h.must(h.running.Load().ranges.with(func(n *process) (err error) {
		found, err = n.survey(h.t.Context(), survey)
		return err
	}))
	return found
}

func (s *survivor) sealAll() *pdext.Findings {
	lost := []rangemap.NodeID{2, 3}
	return s.survey(pdext.Survey{Ballot: s.ballot, Lost: lost, Seal: []pdext.Span{{}}})
}

// plantLocks stores a lock on each key, whose commit at the start timestamp 1 gives it the value v.
func (s *survivor) plantLocks(keys ...[]byte) {
	s.inspect(func(n *node) {
		for _, key := range keys {
			_, err := mvcc.Apply(n.disk.Batch, new(mvcc.Range), lockCommand(key, []byte("v"), 1))
			n.disk.Fail(err)
		}
	})
}

func (s *survivor) startOracle() {
	s.hasSlowOracle.Store(true)
	s.await("the oracle has answered", func() (has bool) {
		s.inspect(func(n *node) { has = n.coordinator.Issued.Reached(0) != 0 })
		return has
	})
}

// rebuildEach makes one new range of each replica.
func (s *survivor) rebuildEach(ballot pdext.Ballot, replicas []pdext.Survivor) error {
	orders := pdext.Orders{Ballot: ballot}
	for _, r := range replicas {
		made := pdext.NewRange{Span: r.Span, ID: s.newID(), ReplicaID: s.newID(), Version: 1000}
		order := pdext.Order{Source: r.Range, Ranges: []pdext.NewRange{made}}
		orders.Orders = append(orders.Orders, order)
	}
	return s.running.Load().ranges.with(func(n *process) error {
		_, err := n.rebuild(s.t.Context(), orders)
		return err
	})
}

// appendUnapplied adds entries to a replica's log, as a leader does just before it is lost.
func appendUnapplied(n *node, r *replica, proposals ...wire.Proposal) {
	n.dropGroup(r)
	n.depose(r)
	for _, p := range proposals {
		r.Last++
		entry := &raftpb.Entry{Index: new(r.Last), Term: new(r.Term), Data: p.Encode()}
		n.disk.SaveEntry(r.id(), entry)
	}
	r.saveProgress(n.disk)
}

func withOwnRole(r *replica, own, next metapb.PeerRole) rangedesc.Descriptor {
	region := *r.Region
	region.Peers = nil
	for _, p := range r.Region.Peers {
		role := map[uint64]metapb.PeerRole{1: own, 2: next}[p.StoreId]
		region.Peers = append(region.Peers, &metapb.Peer{Id: p.Id, StoreId: p.StoreId, Role: role})
	}
	return rangedesc.Descriptor{Region: &region}
}

func TestARebuiltRangeHasTheWritesThatItsSurvivorHadNotApplied(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	left := testKey(0)
	right := testKey(1)
	put := func(r *replica, key []byte, versionsLater uint64) wire.Proposal {
		return wire.Proposal{
			Version: versionOf(r.Region) + versionsLater, Write: commitCommand(key, 1),
		}
	}
	cases := map[string]struct {
		ranges  int
		prepare func(n *node, r *replica)
		written []byte
	}{
		"a learner": {1, func(n *node, r *replica) {
			appendUnapplied(n, r, put(r, left, 0))
			n.setDescriptor(r, withOwnRole(r, metapb.PeerRole_Learner, metapb.PeerRole_Voter))
		}, left},
		"in joint consensus": {1, func(n *node, r *replica) {
			appendUnapplied(n, r, put(r, left, 0))
			joint := withOwnRole(r, metapb.PeerRole_DemotingVoter, metapb.PeerRole_IncomingVoter)
			n.setDescriptor(r, joint)
		}, left},
		"behind its own removal": {1, func(n *node, r *replica) {
			removal := &rangedesc.Change{
				Kind:  rangedesc.Remove,
				Epoch: r.Region.RegionEpoch,
				Peer:  r.self,
			}
			appendUnapplied(n, r, wire.Proposal{Change: removal}, put(r, left, 0))
		}, left},
		"behind a split that refused a write": {1, func(n *node, r *replica) {
			cut := rangedesc.Piece{Start: right, ID: 900, PeerIDs: []uint64{901, 902, 903}}
			split := &rangedesc.Change{Kind: rangedesc.Split, Epoch: r.Region.RegionEpoch}
			split.Pieces = []rangedesc.Piece{cut}
			appendUnapplied(n, r, wire.Proposal{Change: split}, put(r, right, 0), put(r, left, 1))
		}, left},
		"behind a merge": {2, func(n *node, target *replica) {
			source := n.replicaAt(right)
			merge := &rangedesc.Merge{Source: source.Region, Target: target.id(), Attempt: 1}
			absorb := &rangedesc.Change{Kind: rangedesc.Absorb, Epoch: target.Region.RegionEpoch}
			absorb.Merge = merge
			appendUnapplied(n, source)
			appendUnapplied(n, target, wire.Proposal{Change: absorb}, put(target, right, 1))
			n.setDescriptor(source, rangedesc.Descriptor{Region: source.Region, Merge: merge})
			n.setDescriptor(target, rangedesc.Descriptor{Region: target.Region, Merge: merge})
		}, right},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			s := newSurvivor(t, c.ranges)
			s.plantLocks(left, right)
			s.inspect(func(n *node) { c.prepare(n, n.replicaAt(left)) })
			s.must(s.rebuildEach(s.ballot, s.sealAll().Replicas))
			for _, key := range [][]byte{left, right} {
				want := ""
				if slices.Equal(key, c.written) {
					want = "v"
				}
				s.expect(key, want)
				s.write(key, want, "new")
			}
		})
	}
}

// The writes that follow a merge are in its target's log. The survey must show them with the
// source, whose keys must get them even if the target's own keys are taken from another node.
func TestTheSourceOfAMergeIsRebuiltWithTheWritesInItsTargetsLog(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newSurvivor(t, 2)
	key := testKey(1)
	s.plantLocks(key)
	s.inspect(func(n *node) {
		target := n.replicaAt(testKey(0))
		source := n.replicaAt(key)
		merge := &rangedesc.Merge{Source: source.Region, Target: target.id(), Attempt: 1}
		absorb := &rangedesc.Change{Kind: rangedesc.Absorb, Epoch: target.Region.RegionEpoch}
		absorb.Merge = merge
		write := wire.Proposal{Version: versionOf(target.Region) + 1, Write: commitCommand(key, 1)}
		appendUnapplied(n, source)
		appendUnapplied(n, target, wire.Proposal{Change: absorb}, write)
		n.setDescriptor(source, rangedesc.Descriptor{Region: source.Region, Merge: merge})
		n.setDescriptor(target, rangedesc.Descriptor{Region: target.Region, Merge: merge})
	})
	replicas := s.sealAll().Replicas
	byStart := func(a, b pdext.Survivor) int { return bytes.Compare(a.Start, b.Start) }
	slices.SortFunc(replicas, byStart)
	target := replicas[0]
	want := pdext.Progress{
		Range: target.Range, Version: target.Version + 1,
		LastTerm: target.LastTerm, LastIndex: target.LastIndex,
	}
	if got := replicas[1].Absorbed; got == nil || *got != want {
		t.Errorf("the source is said to be absorbed by %+v, and not by %+v", got, want)
	}
	s.must(s.rebuildEach(s.ballot, replicas[1:]))
	s.expect(key, "v")
}

// The survivor has a transaction's primary lock, and may lack its outcome.
func TestNoTransactionGoesOnAcrossARebuild(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newSurvivor(t, 1)
	s.startOracle()
	key := testKey(0)
	prewrite := func(start uint64) mvcc.Write {
		return &kvrpcpb.PrewriteRequest{
			StartVersion: start, PrimaryLock: key, LockTtl: 3000,
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("v")}},
		}
	}
	commit := func(start uint64) mvcc.Write {
		return &kvrpcpb.CommitRequest{
			StartVersion: start, CommitVersion: start + 1, Keys: [][]byte{key},
		}
	}
	const early = 1
	locking, err := mvcc.Command(prewrite(early))
	s.must(err)
	s.inspect(func(n *node) {
		r := n.replicaAt(key)
		appendUnapplied(n, r, wire.Proposal{Version: versionOf(r.Region), Write: locking})
	})
	s.must(s.rebuildEach(s.ballot, s.sealAll().Replicas))
	s.write(key, "", "synced")
	s.stop()
	s.start()
	s.expect(key, "synced")

	// isRefused repeats a write until it is either carried out, or refused for the rebuild.
	isRefused := func(request mvcc.Write) (refused bool) {
		command, err := mvcc.Command(request)
		s.must(err)
		s.await("the write is answered", func() bool {
			here := s.running.Load().ranges
			route, leads := here.Leading(key)
			if !leads {
				return false
			}
			_, err := here.Propose(t.Context(), route, command)
			refused = strings.Contains(fmt.Sprint(err), "the transaction began before")
			return refused || err == nil
		})
		return refused
	}
	if !isRefused(prewrite(early)) || !isRefused(commit(early)) {
		t.Error("a transaction from before the rebuild goes on")
	}
	late := uint64(timestamp.At(time.Now().UnixMilli())) // The oracle goes by this clock too.
	if isRefused(prewrite(late)) || isRefused(commit(late)) {
		t.Error("a transaction from after the rebuild is refused")
	}
}

// A restored coordinator that started below the time of a rebuild would have all its transactions
// refused there.
func TestARestoreIsToldTheTimeOfARebuild(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newSurvivor(t, 1)
	began := uint64(timestamp.At(time.Now().UnixMilli()))
	s.startOracle()
	s.must(s.rebuildEach(s.ballot, s.sealAll().Replicas))
	s.write(testKey(0), "", "synced")
	found, err := s.running.Load().recovery.read()
	s.must(err)
	if found.Timestamp < began {
		t.Errorf("the disk tells of the timestamp %d, and was rebuilt after %d",
			found.Timestamp, began)
	}
}

func TestASurveyNamesTheFollowersThatALeaderCountsOn(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.await("the leader names both of its followers", func() bool {
		for node := range uint64(3) {
			survey := pdext.Survey{Spans: []pdext.Span{{}}}
			survey.Ballot = pdext.Ballot{Cluster: testCluster, Node: node + 1}
			for _, r := range c.hostOf(node + 1).survey(survey).Replicas {
				if r.Serving && len(r.Followers) == 2 && !slices.Contains(r.Followers, r.Node) {
					return true
				}
			}
		}
		return false
	})
}

func TestOrdersThatALaterSurveyHasOvertakenAreRefused(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newSurvivor(t, 1)
	earlier := s.ballot
	replicas := s.sealAll().Replicas
	s.ballot.Number++
	s.sealAll()
	s.cutPower()
	s.start()
	err := s.rebuildEach(earlier, replicas)
	if err == nil || !strings.Contains(err.Error(), "overtaken") {
		t.Fatalf("the earlier orders got %v", err)
	}
	if found := s.sealAll(); found.NewlySealed != 0 {
		t.Fatal("the seal did not outlast a power cut")
	}
	s.must(s.rebuildEach(s.ballot, replicas))
	if s.rebuildEach(s.ballot, replicas) == nil {
		t.Fatal("one replica was rebuilt twice")
	}
}

// Node 2 runs on, and shares a range with node 1 that has no need of a rebuild. Were they to hear
// each other again, node 2 would pass its ban check for the ranges that were rebuilt.
func TestABannedNodeIsNotHeardAgainAfterARestart(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.giveUp(2)
	survey := pdext.Survey{Lost: []rangemap.NodeID{2}}
	survey.Ballot = pdext.Ballot{Cluster: testCluster, Node: 1, Number: c.newID()}
	c.hostOf(1).survey(survey)
	c.hostOf(1).stop()
	c.hostOf(1).start()
	c.await("node 1 has long been back, and neither it nor node 2 hears the other", func() bool {
		var apart, apartToo bool
		c.hostOf(1).inspect(func(n *node) {
			_, heard := n.peers.heardAt[2]
			apart = n.now > 5*ticksPerSecond && !heard && !n.peers.silent[3]
		})
		c.hostOf(2).inspect(func(n *node) { apartToo = n.peers.silent[1] })
		return apart && apartToo
	})
}
