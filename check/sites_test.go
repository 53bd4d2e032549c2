package main

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

func TestBothHalvesOfAJointConfigurationMustMeetTheRule(t *testing.T) {
	zoneOf := zoneMap{1: "east", 2: "west", 3: "far", 4: "far", 5: "east"}
	const (
		voter    = metapb.PeerRole_Voter
		incoming = metapb.PeerRole_IncomingVoter
		outgoing = metapb.PeerRole_DemotingVoter
	)
	type roles map[uint64]metapb.PeerRole
	for name, c := range map[string]struct {
		others roles
		want   string
	}{
		"a move within a zone": {roles{3: outgoing, 4: incoming}, "1+1+1"},
		"a voter too many":     {roles{3: voter, 4: voter}, "1+1+2"},
		"a move into the zone": {roles{5: outgoing, 4: incoming}, "1+1+1 2+1+0"},
		"a move out of it":     {roles{3: outgoing, 5: incoming}, "1+1+1 2+1+0"},
		"only a learner":       {roles{3: metapb.PeerRole_Learner}, "1+1+0"},
	} {
		peers := []*metapb.Peer{{StoreId: 1}, {StoreId: 2}}
		for node, role := range c.others {
			peers = append(peers, &metapb.Peer{StoreId: node, Role: role})
		}
		got := zoneOf.quorumSpreads([]*pdpb.Region{{Region: &metapb.Region{Peers: peers}}})
		if got != c.want {
			t.Errorf("%s: the voters are %s, not %s", name, got, c.want)
		}
	}
}
