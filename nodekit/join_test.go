package nodekit

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
)

func TestANewNodeJoinsOnlyAClusterThatHasMostOfItsAddresses(t *testing.T) {
	for listed, want := range map[string]uint64{"http://b:1": 7, "http://elsewhere:1": 0} {
		answer := &pdpb.GetMembersResponse{
			Header:  &pdpb.ResponseHeader{ClusterId: 7},
			Members: []*pdpb.Member{{ClientUrls: []string{listed}}},
		}
		answers := []*pdpb.GetMembersResponse{answer, nil, nil}
		got, err := chooseCluster([]string{"a:1", "b:1", "c:1"}, answers)
		if got != want || err != nil {
			t.Errorf("if the only answer lists %s, the node joins cluster %d: %v", listed, got, err)
		}
	}
}
