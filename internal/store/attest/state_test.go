package attest

import (
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

func TestWhoMustAttest(t *testing.T) {
	// Replicas below 100 are older than the unverified start. A replica's node is its ID modulo
	// 100, this node is 1, and only nodes 2 and 3 have attested.
	d := State{IDFloor: 100, AttestedBy: map[uint64]bool{2: true, 3: true}}
	for _, c := range []struct {
		name             string
		voters, learners []uint64
		want             []uint64
	}{
		{"all have attested", []uint64{1, 2, 3}, nil, nil},
		{"an old voter may remember", []uint64{1, 2, 4}, nil, []uint64{4}},
		{"an old learner may have led since", []uint64{1, 2, 3}, []uint64{4}, []uint64{4}},
		{"a young learner remembers nothing", []uint64{1, 2, 3}, []uint64{104}, nil},
		{"a young voter makes a majority with an earlier process",
			[]uint64{1, 2, 104}, nil, []uint64{4}},
		{"among five, any voter could lead one", []uint64{1, 2, 3, 104, 105}, nil, []uint64{4, 5}},
		{"a young learner does not wait for the dead voter", []uint64{2, 3, 4}, []uint64{101}, nil},
		{"nor once it has been promoted beside it", []uint64{101, 2, 3, 4}, nil, nil},
		{"but it must not leave a majority unfenced", []uint64{101, 2, 4}, nil, []uint64{4}},
	} {
		s := rangedesc.Descriptor{Region: new(metapb.Region)}
		for _, id := range slices.Concat(c.voters, c.learners) {
			peer := &metapb.Peer{Id: id, StoreId: id % 100}
			if slices.Contains(c.learners, id) {
				peer.Role = metapb.PeerRole_Learner
			}
			s.Region.Peers = append(s.Region.Peers, peer)
		}
		if got := d.Awaited(s, 1); !slices.Equal(got, c.want) {
			t.Errorf("%s: it waits for nodes %v, want %v", c.name, got, c.want)
		}
	}
}

func TestWhoMustAttestBeforeAReplicaTakesPart(t *testing.T) {
	t.Parallel()
	// This is node 1, whose unverified start came at ID 100. Nodes 2, 3 and 5 have attested.
	d := State{IDFloor: 100, AttestedBy: map[uint64]bool{2: true, 3: true, 5: true}}
	peer := func(node, id uint64, role metapb.PeerRole) *metapb.Peer {
		return &metapb.Peer{Id: id, StoreId: node, Role: role}
	}
	voter := func(node, id uint64) *metapb.Peer { return peer(node, id, metapb.PeerRole_Voter) }
	for name, c := range map[string]struct {
		peers []*metapb.Peer
		want  []uint64
	}{
		"a young voter of three": {
			[]*metapb.Peer{voter(1, 101), voter(2, 12), voter(4, 14)}, []uint64{4},
		},
		"a young voter of five, which an earlier process may have from a split": {
			[]*metapb.Peer{
				voter(1, 101), voter(2, 102), voter(3, 103), voter(4, 104), voter(5, 105),
			},
			[]uint64{4},
		},
		"a young voter added beside a dead one": {
			[]*metapb.Peer{voter(1, 101), voter(2, 12), voter(3, 13), voter(4, 14)}, nil,
		},
		"a young voter that replaces a dead one": {
			[]*metapb.Peer{
				peer(1, 101, metapb.PeerRole_IncomingVoter), voter(2, 12), voter(3, 13),
				peer(4, 14, metapb.PeerRole_DemotingVoter),
			}, nil,
		},
		"an old voter, and an old learner that may since have led": {
			[]*metapb.Peer{
				voter(1, 11), voter(2, 12), voter(3, 13), peer(4, 14, metapb.PeerRole_Learner),
			},
			[]uint64{4},
		},
	} {
		got := d.Awaited(rangedesc.Descriptor{Region: &metapb.Region{Peers: c.peers}}, 1)
		if !slices.Equal(got, c.want) {
			t.Errorf("%s waits for nodes %v, want %v", name, got, c.want)
		}
	}
}

func TestACopyMakesNoVoterUntilEveryNodeIsAccountedFor(t *testing.T) {
	s := rangedesc.Descriptor{Region: new(metapb.Region)}
	for node := uint64(1); node <= 4; node++ {
		s.Region.Peers = append(s.Region.Peers, &metapb.Peer{Id: 100 + node, StoreId: node})
	}
	d := State{AttestedBy: map[uint64]bool{2: true, 3: true}, Gone: map[uint64]bool{}}
	expect := func(when string, want ...uint64) {
		if got := d.AwaitedForVoter(s, 1); !slices.Equal(got, want) {
			t.Errorf("%s, it waits for nodes %v, want %v", when, got, want)
		}
	}
	expect("without an unverified start")
	d.IDFloor = 100
	expect("after one", 4)
	d.Gone[4] = true
	expect("once the silent node is given up")
	d.Gone[4] = false
	expect("once that is taken back", 4)
}
