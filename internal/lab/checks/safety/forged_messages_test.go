package safety

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// In these tests a thief has one storage node's certificate, and forges messages between nodes.

// The threat model says that a thief reads only "what is copied to it", changes only "ranges that
// it has a replica of", and cannot merge another range into one of its own.
//
// Here it sends a node two empty copies, within keys of its own: a source that is frozen, and a
// target that expects it. The target's record of the merge gives the source false bounds. If those
// were believed, the Absorb would stretch the target over the keys of other replicas on that node,
// which share one database.
func TestOneStoreCertificateCannotReadOrChangeARangeThatItHasNoReplicaOf(t *testing.T) {
	for name, lies := range map[string]bool{"control": false, "false bounds": true} {
		t.Run(name, func(t *testing.T) {
			s := newForgerScene(t)
			stolen := false
			for _, replica := range s.foreign.Peers {
				node := replica.StoreId
				victim := s.nodes[node]
				own := s.roomOn(node)
				epoch := &metapb.RegionEpoch{Version: 2, ConfVer: 2}
				peers := []*metapb.Peer{
					{Id: victimReplica, StoreId: node}, {Id: thiefReplica, StoreId: s.id},
				}
				middle := append(slices.Clone(own.StartKey), 1)
				source := &metapb.Region{
					Id: 1 << 40, StartKey: own.StartKey, EndKey: middle,
					RegionEpoch: epoch, Peers: peers,
				}
				target := &metapb.Region{
					Id: 1<<40 + 1, StartKey: middle, EndKey: own.EndKey,
					RegionEpoch: epoch, Peers: peers,
				}
				described := *source
				if lies && bytes.Compare(own.StartKey, s.foreign.StartKey) < 0 {
					described.StartKey = own.EndKey
					described.EndKey = s.foreign.EndKey
				} else if lies {
					described.StartKey = []byte(s.key)
				}
				merge := &rangedesc.Merge{Source: &described, Target: target.Id, Attempt: 1}
				for _, region := range []*metapb.Region{source, target} {
					copied := rangedesc.Descriptor{Region: region, Merge: merge}
					verdict := s.sendEmptyCopy(victim, node, copied)
					t.Logf("%s answers a copy: %s", victim.Name, verdict)
				}
				conn, err := s.open(victim, node, "messages")
				s.must(err)
				defer conn.Close()
				absorb := forgeChange(
					rangedesc.Change{Kind: rangedesc.Absorb, Epoch: epoch, Merge: merge})
				_ = sendOnLink(conn, forgeAppend(target, thiefReplica, victimReplica, 5, absorb))

				// A replica that has no leader sends a copy to a voter that says it has none.
				const kindMissing = 2
				for i := 0; i < 50 && !stolen; i++ {
					missing := forgeMessage(kindMissing, target, thiefReplica, victimReplica, nil)
					_ = sendOnLink(conn, missing)
					select {
					case frame := <-s.loot:
						stolen = bytes.Contains(frame, []byte(savedBalance))
					case <-time.After(100 * time.Millisecond):
					}
				}
				put := forgePut(epoch.Version+1, keyOf(s.key), "forged", s.assumedTimestamp())
				_ = sendOnLink(conn, forgeAppend(target, thiefReplica, victimReplica, 6, put...))
			}
			if stolen {
				t.Errorf("the thief was sent the data of range %d, of which it has no replica: %q",
					s.foreign.Id, savedBalance)
			}
			time.Sleep(time.Second)
			var value string
			labtest.Await(t, func() (err error) {
				value, err = s.read(s.key)
				return err
			})
			if value != savedBalance {
				t.Errorf("%q was acknowledged in range %d, of which the thief has no replica, "+
					"but the key now reads %q", savedBalance, s.foreign.Id, value)
			}
		})
	}
}

// A copy's record of a merge must obey the rules of Expect: that the source is a neighbour, and on
// the same nodes. Here it gives a true description of a range that the thief has no part in. That
// range's honest leader would freeze it, and only the target's log could thaw it, which has no
// majority without the thief. In the control the copy has no such record.
func TestOneStoreCertificateCannotFreezeARangeThatItHasNoReplicaOf(t *testing.T) {
	for name, expects := range map[string]bool{"control": false, "expects a merge": true} {
		t.Run(name, func(t *testing.T) {
			s := newForgerScene(t)
			victim, route, _ := s.leaderOf(s.key)
			node := route.context.Peer.StoreId
			target := *s.roomOn(node)
			target.Peers = []*metapb.Peer{
				{Id: victimReplica, StoreId: node}, {Id: thiefReplica, StoreId: s.id},
			}
			copied := rangedesc.Descriptor{Region: &target}
			if expects {
				copied.Merge = &rangedesc.Merge{Source: route.region, Target: target.Id, Attempt: 1}
			}
			t.Logf("%s answers a copy: %s", victim.Name, s.sendEmptyCopy(victim, node, copied))
			conn, err := s.open(victim, node, "messages")
			s.must(err)
			defer conn.Close()
			for range 20 {
				_ = sendOnLink(conn, forgeAppend(&target, thiefReplica, victimReplica, 5))
				time.Sleep(100 * time.Millisecond)
			}

			if err := s.readsAfterRevocation(s.key); err != nil {
				t.Errorf("range %d, of which the thief has no replica, %v", route.region.Id, err)
			}
		})
	}
}

// A node adds the sizes that its replicas declare to the disk use in its heartbeats, and the
// coordinator refuses a heartbeat whose sizes are absurd. So a copy that declares such a size, if
// believed, would cut a node off from the coordinator for good, and none of its ranges could serve.
func TestOneStoreCertificateCannotCutEveryOtherNodeOffFromTheCoordinator(t *testing.T) {
	labtest.Heavy(t)
	for name, declared := range map[string]uint64{"control": 1 << 20, "absurd size": 1 << 62} {
		t.Run(name, func(t *testing.T) {
			s := newForgerScene(t)
			for node, n := range s.nodes {
				if node == s.id {
					continue
				}
				region := *s.roomOn(node)
				region.Peers = []*metapb.Peer{
					{Id: victimReplica, StoreId: node}, {Id: thiefReplica, StoreId: s.id},
				}
				s.sendEmptyCopy(n, node, rangedesc.Descriptor{Region: &region, Declared: declared})
			}
			s.must(s.readsAfterRevocation(s.key))
			time.Sleep(45 * time.Second) // A node's first serving lease runs out.
			unserved := 0
			for _, route := range s.routes {
				if slices.Contains(s.ruined, route.Id) {
					continue
				}
				var err error
				for range 3 {
					_, err = s.read(string(route.StartKey))
					if err == nil {
						break
					}
				}
				if err != nil {
					unserved++
				}
			}
			if unserved > 0 {
				status, _ := s.run("status")
				t.Errorf("with the thief revoked and all nodes restarted, %d of %d ranges serve "+
					"nothing:\n%s", unserved, len(s.routes), status)
			}
		})
	}
}

// Expect demands that both ranges be on the same nodes, so that the thief of one cannot take in a
// neighbour. But a false leader decides what its followers take its range's nodes to be. Here it
// makes them those of the neighbour, which has no replica on the thief. If the neighbour's leader
// froze it, the target, which exists on that node alone, could never thaw it. Every entry is valid,
// and the copy has no merge in it. The control leaves out the Expect.
func TestOneStoreCertificateCannotFreezeANeighbourThroughItsLog(t *testing.T) {
	for name, expects := range map[string]bool{"control": false, "expects a merge": true} {
		t.Run(name, func(t *testing.T) {
			s := newForgerScene(t)
			var own, neighbour *metapb.Region
			var node uint64
			for i := 1; i < len(s.routes) && own == nil; i++ {
				_, route, _ := s.leaderOf(string(s.routes[i].StartKey))
				node = route.context.Peer.StoreId
				left := rangedesc.Descriptor{Region: s.routes[i-1]}
				isForeign := rangedesc.Descriptor{Region: route.region}.PeerOn(s.id) == nil
				if isForeign && left.PeerOn(s.id) != nil && left.PeerOn(node) != nil {
					own = left.Region
					neighbour = route.region
				}
			}
			if own == nil {
				t.Fatal("the layout gives the thief no such neighbour")
			}
			key := string(neighbour.StartKey) + "balance"
			s.write(key, "", savedBalance)

			region, commit := s.followerOf(node, *s.forger.roomOn(s.nodes[node], node, own))
			epoch := *region.RegionEpoch
			var entries []*raftpb.Entry
			add := func(c rangedesc.Change) {
				c.Epoch = &epoch
				entries = append(entries, &raftpb.Entry{Data: forgeChange(c)})
				epoch.ConfVer++
			}
			for _, p := range neighbour.Peers {
				if p.StoreId != node {
					invented := &metapb.Peer{Id: 1<<42 + p.Id, StoreId: p.StoreId}
					add(rangedesc.Change{Kind: rangedesc.AddLearner, Peer: invented})
					add(rangedesc.Change{Kind: rangedesc.Promote, Peer: invented})
				}
			}
			add(rangedesc.Change{Kind: rangedesc.Remove, Peer: region.Peers[1]})
			if expects {
				merge := &rangedesc.Merge{Source: neighbour}
				add(rangedesc.Change{Kind: rangedesc.Expect, Merge: merge})
			}
			commit(entries...)
			time.Sleep(2 * time.Second)

			if err := s.readsAfterRevocation(key); err != nil {
				t.Errorf("range %d, of which the thief has no replica, %v", neighbour.Id, err)
			}
		})
	}
}

// A leader turns the term of a quorum reply into a Raft message of its own making. If the
// replica stored the highest term, its next campaign would overflow, at this start and at every
// later one. The thief needs no copy for this, only a range that it shares with the node.
func TestOneQuorumReplyCannotKeepAStorageNodeFromStarting(t *testing.T) {
	for name, term := range map[string]uint64{"control": 1 << 40, "highest term": math.MaxUint64} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{TLS: true, Members: 1, Stores: 3, Ranges: 1})
			s.write("x", "", "saved")
			victims := s.Stores[1:]
			ids := []uint64{s.nodeID(victims[0]), s.nodeID(victims[1])}
			thief := newForger(s, s.Stores[0], 1)
			shared := rangedesc.Descriptor{Region: thief.routes[0]}
			for i, n := range victims {
				conn, err := thief.open(n, ids[i], "messages")
				s.must(err)
				defer conn.Close()
				const kindQuorumReply = 7
				var message []byte
				for _, number := range []uint64{
					kindQuorumReply, shared.Region.Id, shared.PeerOn(thief.id).Id,
					shared.PeerOn(ids[i]).Id, term, shared.Region.RegionEpoch.ConfVer, 0, 0, 0,
				} {
					message = binary.AppendUvarint(message, number)
				}
				s.must(sendOnLink(conn, message))
			}
			deadline := time.Now().Add(15 * time.Second)
			for _, n := range victims {
				if why := awaitPanic(t, n, deadline); why != "" {
					t.Errorf("one message from the thief killed %s: %s", n.Name, why)
				}
			}
			s.mustRun("cert", "revoke", "--role", "store", "--yes",
				"--name", thief.dialer.Identity.Self().Name)
			for _, n := range victims {
				n.Kill()
				s.must(n.Start())
			}
			deadline = time.Now().Add(8 * time.Second)
			for _, n := range victims {
				if why := awaitPanic(t, n, deadline); why != "" {
					t.Errorf("with the thief revoked, %s dies at its next start: %s", n.Name, why)
				}
			}
		})
	}
}

// The threat model says that a thief can halt the replicas of its own ranges "but not the nodes".
// Here it sends every other node an empty copy of one of its own ranges. The copy gives the
// recipient a replica ID that the Raft library reserves, and at which raft.NewRawNode panics.
func TestOneStoreCertificateCannotKeepEveryOtherNodeFromStarting(t *testing.T) {
	labtest.Heavy(t)
	const ranges = 36
	for name, replicaID := range map[string]uint64{"control": 1 << 40, "reserved": math.MaxUint64} {
		t.Run(name, func(t *testing.T) {
			config := cluster.Config{TLS: true, Members: 1, Stores: 6, Racks: 6, Ranges: ranges}
			s := startStorage(t, config)
			s.write("x", "", "saved")
			victims := s.Stores[1:]
			var ids []uint64
			for _, n := range victims {
				ids = append(ids, s.nodeID(n))
			}
			thief := newForger(s, s.Stores[0], ranges)
			scene := forgerScene{forger: thief, nodes: map[uint64]*cluster.Node{}}
			for i, n := range victims {
				scene.nodes[ids[i]] = n
				region := *scene.roomOn(ids[i])
				region.Peers = []*metapb.Peer{
					{Id: replicaID, StoreId: ids[i]},
					{Id: 1 << 41, StoreId: thief.id, Role: metapb.PeerRole_Learner},
				}
				verdict := thief.sendEmptyCopy(n, ids[i], rangedesc.Descriptor{Region: &region})
				t.Logf("%s answers a copy of range %d: %s", n.Name, region.Id, verdict)
			}
			for _, n := range victims {
				if why := panicSoon(t, n); why != "" {
					t.Errorf("one copy from the thief killed %s: %s", n.Name, why)
				}
			}

			// The operator does what the threat model says, and starts whatever has died.
			s.mustRun("cert", "revoke", "--role", "store", "--yes",
				"--name", thief.dialer.Identity.Self().Name)
			running := 0
			for _, n := range victims {
				s.must(n.Start())
				if why := panicSoon(t, n); why != "" {
					t.Errorf("with the thief revoked, %s dies at its next start: %s", n.Name, why)
				} else {
					running++
				}
			}
			if running < len(victims) {
				t.Fatalf("%d of %d honest nodes can start, so the acknowledged write of %q "+
					"cannot be read", running, len(victims), "x")
			}
			s.write("x", "saved", "again")
		})
	}
}

// Each of these makes Raft panic in a later part of the iteration, and not while a message is
// stepped or an entry applied.
func TestNothingThatAPeerSendsKillsAStorageNode(t *testing.T) {
	const (
		kindQuiesce = 4
		term        = 5
		last        = 5
	)
	quiesceFrom := func(sender uint64) func(forgerScene, uint64) {
		return func(s forgerScene, node uint64) {
			region, _ := s.followerOf(node, *s.roomOn(node))
			conn, err := s.open(s.nodes[node], node, "messages")
			s.must(err)
			s.t.Cleanup(func() { conn.Close() })
			var message []byte
			for _, number := range []uint64{
				kindQuiesce, region.Id, sender, victimReplica, term, region.RegionEpoch.ConfVer,
				0, last, 0,
			} {
				message = binary.AppendUvarint(message, number)
			}
			s.must(sendOnLink(conn, message))
		}
	}
	for name, attack := range map[string]func(s forgerScene, node uint64){
		"control":                       quiesceFrom(thiefReplica),
		"a call to quiesce from nobody": quiesceFrom(0),
		"a split with a reserved ID": func(s forgerScene, node uint64) {
			region, commit := s.followerOf(node, *s.roomOn(node))
			commit(&raftpb.Entry{Data: forgeChange(rangedesc.Change{
				Kind: rangedesc.Split, Epoch: region.RegionEpoch,
				Pieces: []rangedesc.Piece{{
					Start: append(slices.Clone(region.StartKey), 1),
					ID:    1 << 42, PeerIDs: []uint64{math.MaxUint64, 1 << 43},
				}},
			})})
		},
		"a copy whose only voter is leaving": func(s forgerScene, node uint64) {
			region := *s.roomOn(node)
			region.Peers = []*metapb.Peer{
				{Id: victimReplica, StoreId: node, Role: metapb.PeerRole_Learner},
				{Id: thiefReplica, StoreId: s.id, Role: metapb.PeerRole_DemotingVoter},
			}
			s.t.Log(s.sendEmptyCopy(s.nodes[node], node, rangedesc.Descriptor{Region: &region}))
			conn, err := s.open(s.nodes[node], node, "messages")
			s.must(err)
			s.t.Cleanup(func() { conn.Close() })
			_ = sendOnLink(conn, forgeAppend(&region, thiefReplica, victimReplica, last))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newForgerScene(t)
			node := s.foreign.Peers[0].StoreId
			victim := s.nodes[node]
			attack(s, node)
			if why := panicSoon(t, victim); why != "" {
				t.Errorf("the thief killed %s: %s", victim.Name, why)
				s.must(victim.Start())
				if why := panicSoon(t, victim); why != "" {
					t.Errorf("%s dies again at its next start: %s", victim.Name, why)
				}
			}
		})
	}
}

// panicSoon is awaitPanic with a deadline of a few seconds.
func panicSoon(t *testing.T, n *cluster.Node) (why string) {
	return awaitPanic(t, n, time.Now().Add(4*time.Second))
}

// The thief offers a node a range of its own that nobody has placed there.
func TestANodeInstallsNoCopyOfKeysThatAreNotRoutedToIt(t *testing.T) {
	s := newForgerScene(t)
	node := s.foreign.Peers[0].StoreId
	offer := func(region metapb.Region) string {
		region.Peers = []*metapb.Peer{
			{Id: victimReplica, StoreId: node}, {Id: thiefReplica, StoreId: s.id},
		}
		return s.sendEmptyCopy(s.nodes[node], node, rangedesc.Descriptor{Region: &region})
	}
	if offer(*s.ownRangeNotOn(node)) == "held" {
		t.Error("the node installed a copy of keys that are not routed to it")
	}
	if verdict := offer(*s.roomOn(node)); verdict != "held" {
		t.Errorf("the control, a copy of keys that are routed to both, is refused: %s", verdict)
	}
}
