package store

import (
	"encoding/binary"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// A stolen store certificate can give any node a replica of a range that it makes up, and then lead
// that range. These tests count what such a leader can make a follower do.

// Entries can be made to cost milliseconds each, so a node that has used its slice defers them. Two
// changes of membership after them, which need not even be valid, make it apply them all in one
// turn, while its other ranges wait. The control has the same entries without the two changes.
func TestOneStoreCertificateCannotStallARangeThatItHasNoReplicaOf(t *testing.T) {
	knownbug.Expect(t, "false-leader-stall", "after its slice was spent")
	for name, changes := range map[string]int{"control": 0, "two changes": 2} {
		t.Run(name, func(t *testing.T) {
			asBusyFollower(t, func(_ *node, r *replica, commit func(*raftpb.Entry)) {
				before := r.Applied
				for range 1000 {
					commit(new(raftpb.Entry))
				}
				stale := proposal{Change: &rangedesc.Change{Kind: rangedesc.AddLearner}}
				data, _ := proto.Marshal(&raftpb.ConfChangeV2{Context: stale.encode()})
				for range changes {
					commit(&raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data})
				}
				if applied := r.Applied - before; applied > 10 {
					t.Errorf("one turn applied %d entries after its slice was spent", applied)
				}
			})
		})
	}
}

// Nothing bounds the replicas that a range's leader can have its followers make, by splits with IDs
// of its own choosing. They are stored, so they outlast the thief's revocation and a restart.
func TestOneStoreCertificateCannotFillAnotherNodeWithSplits(t *testing.T) {
	knownbug.Expect(t, "split-flood", "that the coordinator never ordered")
	const (
		splits = 15
		pieces = 2000
		// allowed is four times what a node has at the design size.
		allowed = 24_000
	)
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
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
			entry := proposal{Change: &change}
			commit(&raftpb.Entry{Data: entry.encode()})
		}
		if len(n.replicas) > allowed {
			t.Errorf("%d splits that the coordinator never ordered have given a node %d replicas",
				splits, len(n.replicas))
		}
	})
}
