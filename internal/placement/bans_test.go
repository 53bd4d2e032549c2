package placement

import (
	"testing"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// revoker is a member whose log has either no record, or every revocation.
type revoker struct {
	Member
	revokesAll bool
}

func (r *revoker) Records(key string) map[string][]byte {
	if r.revokesAll {
		return map[string][]byte{key: {1}}
	}
	return nil
}

// Node 1 has banned nodes 2 and 3, and only node 3 has been heard in this generation.
func TestABanShutsOutOnlyUnheardNodesAndEndsWithItsCertificate(t *testing.T) {
	member := new(revoker)
	l := &Leader{member: member, nodes: nodeTable{}}
	for id := range rangemap.NodeID(3) {
		l.nodes[id+1] = new(nodeState)
		l.nodes[id+1].record.ID = id + 1
	}
	l.nodes[1].record.Holder = "n1"
	l.nodes[1].serving.Serving = &pdext.Serving{Banned: []uint64{2, 3}}
	l.nodes[3].acceptedAt = 1
	expect := func(when string, wantShutOut rangemap.NodeID) {
		t.Helper()
		for range 2 {
			changed, _ := l.bannedRecords(nil)
			for _, record := range changed {
				l.nodes[record.ID].record = record
			}
		}
		for id, node := range l.nodes {
			if err := node.record.checkNotBanned(); (err != nil) != (id == wantShutOut) {
				t.Errorf("%s, node %d gets %v", when, id, err)
			}
		}
	}
	l.fence = leadership.Fence{Generation: 1}
	expect("with no recovery", 0)
	l.fence = leadership.Fence{Generation: 2}
	expect("after a recovery", 2)
	l.nodes[3].acceptedAt = 0
	expect("under a new leader", 2)
	member.revokesAll = true
	expect("after the revocation", 0)
}
