package store

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A stolen store certificate can give any node a replica of a range that it makes up, and then lead
// that range. These tests count what such a leader can make a follower do.

// Entries can be made to cost milliseconds each, so a node that has used its slice defers them. Two
// changes of membership after them, which need not even be valid, must not make it apply them all
// in one iteration, while its other ranges wait. The control has the same entries without the
// changes.
func TestOneStoreCertificateCannotStallARangeThatItHasNoReplicaOf(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, changes := range map[string]int{"control": 0, "two changes": 2} {
		t.Run(name, func(t *testing.T) {
			asBusyFollower(t, func(_ *node, r *replica, commit func(*raftpb.Entry)) {
				before := r.Applied
				for range 1000 {
					commit(new(raftpb.Entry))
				}
				stale := wire.Proposal{Change: &rangedesc.Change{Kind: rangedesc.AddLearner}}
				data, _ := proto.Marshal(&raftpb.ConfChangeV2{Context: stale.Encode()})
				for range changes {
					commit(&raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data})
				}
				if applied := r.Applied - before; applied > 10 {
					t.Errorf("one iteration applied %d entries after its slice was spent", applied)
				}
			})
		})
	}
}

// A replica that woke with two changes in its log would apply all entries up to the first. So the
// second must stay out of the log, also if a false leader has not committed the first.
func TestSecondChangeOfMembersWaitsUntilTheFirstIsApplied(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		for range 100 {
			commit(new(raftpb.Entry))
		}
		first := r.Last + 1
		offerChanges := func(committed uint64) {
			inner := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Index: new(first - 1), LogTerm: new(r.Term),
				Commit: &committed, Entries: []*raftpb.Entry{staleChange(), staleChange()},
			}
			for i, entry := range inner.Entries {
				entry.Index = new(first + uint64(i))
				entry.Term = new(r.Term)
			}
			leader := n.id%3 + 1
			n.deliver(r.PeerOn(leader), raftMessage(r, leader, r.Term, inner), inner)
			n.advance(r)
		}
		for _, committed := range []uint64{first - 1, first} {
			offerChanges(committed)
			if r.Last != first {
				t.Errorf("with %d applied and a change at %d, the log ends at %d",
					r.Applied, first, r.Last)
			}
		}
		n.applyNow(r, first)
		offerChanges(first)
		if r.Last != first+1 {
			t.Error("the second change is still refused after the first has been applied")
		}
	})
}

// A notice of removal can have a replica apply its log up to a split, which a false leader can put
// behind any number of costly entries.
func TestApplyingItsOwnLogTakesAReplicaOneSliceAtATime(t *testing.T) {
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		commit(new(raftpb.Entry))
		n.dropGroup(r)
		// Each takes milliseconds to decode, and then has no effect.
		costly := wire.Proposal{Change: &rangedesc.Change{Pieces: make([]rangedesc.Piece, 20_000)}}
		data := costly.Encode()
		for range 60 {
			r.Last++
			n.disk.SaveEntry(r.id(), &raftpb.Entry{Index: new(r.Last), Term: &r.Term, Data: data})
		}
		calls := 0
		for ; r.Applied < r.Last && calls < 100; calls++ {
			n.applyOwnLog(r, r.Last)
		}
		if calls == 1 || r.Applied != r.Last {
			t.Errorf("in %d calls it has applied %d of %d entries", calls, r.Applied, r.Last)
		}
	})
}

// Release 0.1.0 could leave two changes of membership in a log. Such a replica needs several tries
// to wake if its entries are costly, and meanwhile a copy must not take what it has acknowledged.
func TestACopyDoesNotReplaceALongerLogThatIsStillWaking(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		commit(new(raftpb.Entry))
		n.dropGroup(r)
		costly := wire.Proposal{Change: &rangedesc.Change{Pieces: make([]rangedesc.Piece, 20_000)}}
		data := costly.Encode()
		var entries []*raftpb.Entry
		for range 60 {
			entries = append(entries, &raftpb.Entry{Data: data})
		}
		for _, entry := range append(entries, staleChange(), staleChange()) {
			r.Last++
			entry.Index = new(r.Last)
			entry.Term = new(r.Term)
			n.disk.SaveEntry(r.id(), entry)
		}
		if !n.hasEntry(r, r.Last-1, r.Term) {
			t.Error("a copy would replace a log that goes beyond it")
		}
		if n.hasEntry(r, r.Last, r.Term+1) {
			t.Error("an entry of another term is taken for the copy's")
		}
	})
}

// A range's leader can have its followers make replicas, by splits with IDs of its own choosing.
// They are stored, so they outlast the thief's revocation and a restart.
func TestOneStoreCertificateCannotFillAnotherNodeWithSplits(t *testing.T) {
	const (
		splits = 15
		pieces = 2000
		// allowed is four times what a node has at the design size.
		allowed = 24_000
	)
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		n.peersMayLie = true
		for left := uint64(splits); left > 0; left-- {
			change := rangedesc.Change{Kind: rangedesc.Split, Epoch: r.Region.RegionEpoch}
			for i := range uint64(pieces) {
				number := left*pieces + i
				change.Pieces = append(change.Pieces, rangedesc.Piece{
					Start:   binary.BigEndian.AppendUint64(testKey(0), number),
					ID:      1<<42 + number,
					PeerIDs: []uint64{1<<43 + number, 1<<44 + number, 1<<45 + number},
				})
			}
			n.deferrals.spent = 0
			entry := wire.Proposal{Change: &change}
			commit(&raftpb.Entry{Data: entry.Encode()})
		}
		if len(n.replicas) > allowed {
			t.Errorf("%d splits that the coordinator never ordered have given a node %d replicas",
				splits, len(n.replicas))
		}
	})
}

// Raft replaces all entries from the first that conflicts. So a split is new if an entry before it
// is, even though the log has something else with its index and term.
func TestASplitIsChargedThoughItReplacesAnEntryOfItsOwnTerm(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		n.peersMayLie = true
		commit(new(raftpb.Entry))
		base := r.entryAt(r.Last, n.disk)
		leader := n.id%3 + 1
		term := base.term + 2
		offer := func(firstTerm uint64, data []byte) {
			inner := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Index: &base.index, LogTerm: &base.term,
				Entries: []*raftpb.Entry{
					{Index: new(base.index + 1), Term: &firstTerm},
					{Index: new(base.index + 2), Term: &term, Data: data},
				},
			}
			n.deliver(r.PeerOn(leader), raftMessage(r, leader, term, inner), inner)
			n.advance(r)
		}
		offer(term-1, nil)
		if r.Last != base.index+2 || !n.allowReplicas(leader, maxAllowance) {
			t.Error("the scene is not set")
		}
		split := wire.Proposal{Change: &rangedesc.Change{
			Kind: rangedesc.Split, Pieces: make([]rangedesc.Piece, 2000),
		}}
		offer(term, split.Encode())
		if r.Last != base.index+1 {
			t.Error("a split beyond the allowance has entered the log")
		}
	})
}

// Followers would keep such a split out of their logs for minutes, and every write behind it.
func TestALeaderRefusesASplitThatItsFollowersCannotAfford(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "a")
	for _, h := range c.hosts {
		h.inspect(func(n *node) {
			n.peersMayLie = true
			n.allowReplicas(n.id, maxAllowance)
		})
	}
	request := new(kvrpcpb.SplitRegionRequest)
	for i := range uint64(2000) {
		request.SplitKeys = append(request.SplitKeys, binary.BigEndian.AppendUint64(testKey(0), i))
	}
	c.await("the split is refused", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		r := c.routeTo(key)
		request.Context = r.via(r.leader)
		answer, _ := c.hostOf(r.leader).kv.SplitRegion(ctx, request)
		return answer.GetRegionError().GetRaftEntryTooLarge() != nil
	})
	c.write(key, "a", "b")
}

func TestAnAllowanceOfReplicasIsEarnedAgainUnlessTheNodeIsCrowded(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newCluster(t, 1, 0).asLeader(func(n *node, r *replica) {
		const (
			thief   = 101
			sibling = 102
			honest  = 103
		)
		n.peersMayLie = true
		n.coordinator.Holders.Store(uint64(thief), "thief")
		n.coordinator.Holders.Store(uint64(sibling), "thief")
		n.coordinator.Holders.Store(uint64(honest), "honest")
		if !n.allowReplicas(thief, maxAllowance) || n.allowReplicas(sibling, maxAllowance/2) {
			t.Error("the nodes of one certificate do not have one allowance")
		}
		if !n.allowReplicas(honest, maxAllowance) {
			t.Error("one certificate has used up the allowance of another")
		}
		anHourAgo := allowance{used: maxAllowance, at: n.runningTime() - time.Hour}
		n.allowances["thief"] = anHourAgo
		if !n.allowReplicas(thief, maxAllowance) {
			t.Error("an allowance is never earned again")
		}
		genuine := n.replicas
		defer func() { n.replicas = genuine }()
		n.replicas = map[uint64]*replica{}
		for id := range uint64(crowdedReplicas) {
			n.replicas[id] = r
		}
		n.allowances["thief"] = anHourAgo
		if n.allowReplicas(thief, 1) {
			t.Error("a thief that waits can fill a node without end")
		}
	})
}
