package nodekit

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestANewNodeJoinsOnlyAClusterThatHasMostOfItsAddresses(t *testing.T) {
	targetsOf := func(addr string) []string { return []string{"ip-of-" + addr} }
	for listed, want := range map[string]uint64{
		"http://b:1": 7, "http://ip-of-b:1": 7, "http://elsewhere:1": 0,
	} {
		answer := &pdpb.GetMembersResponse{
			Header:  &pdpb.ResponseHeader{ClusterId: 7},
			Members: []*pdpb.Member{{ClientUrls: []string{listed}}},
		}
		answers := []*pdpb.GetMembersResponse{answer, nil, nil}
		got, err := chooseCluster([]string{"a:1", "b:1", "c:1"}, answers, targetsOf)
		if got != want || err != nil {
			t.Errorf("if the only answer lists %s, the node joins cluster %d: %v", listed, got, err)
		}
	}
}

func TestANewNodeJoinsNeitherOfTwoFoundings(t *testing.T) {
	for second, isRefused := range map[protocol.Founding]bool{0: false, 10: false, 20: true} {
		var answers []*pdpb.GetMembersResponse
		for _, founding := range []protocol.Founding{10, second} {
			header := &pdpb.ResponseHeader{ClusterId: 7}
			protocol.AddFounding(header, founding)
			answers = append(answers, &pdpb.GetMembersResponse{Header: header})
		}
		_, err := chooseCluster([]string{"a:1", "b:1"}, answers, nil)
		if (err != nil) != isRefused {
			t.Errorf("the verdict on foundings 10 and %d is %v", second, err)
		}
	}
}
