package registry

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// revoker is a member whose log has only the revocation of one name, or nothing.
type revoker struct {
	Log
	name  string
	reads int
}

func (*revoker) Record(string) []byte { return nil }

func (r *revoker) Records(string) map[string][]byte {
	r.reads++
	return map[string][]byte{"revoked/store/" + r.name: {1}}
}

// Node 1 has banned nodes 2 and 3, and only node 3 has been heard in this generation.
func TestABanShutsOutOnlyUnheardNodesAndEndsWithItsCertificate(t *testing.T) {
	member := new(revoker)
	l := New(Config{Log: member})
	for id := range rangemap.NodeID(3) {
		l.Nodes[id+1] = new(Node)
		l.Nodes[id+1].Record.ID = id + 1
	}
	l.Nodes[1].Record.Holder = "n1"
	l.Nodes[1].Lists = &protocol.Serving{Banned: []uint64{2, 3}}
	l.Nodes[3].AcceptedAt = 1
	expect := func(when string, wantShutOut rangemap.NodeID) {
		t.Helper()
		for range 2 {
			changed, _ := l.BannedRecords(nil)
			for _, record := range changed {
				l.Nodes[record.ID].Record = record
			}
		}
		for id, node := range l.Nodes {
			if err := node.Record.CheckNotBanned(); (err != nil) != (id == wantShutOut) {
				t.Errorf("%s, node %d gets %v", when, id, err)
			}
		}
	}
	l.Generation = 1
	expect("with no recovery", 0)
	l.Generation = 2
	expect("after a recovery", 2)
	l.Nodes[3].AcceptedAt = 0
	expect("under a new leader", 2)
	member.name = "n1"
	expect("after the revocation", 0)
}

// accusing is a table after a recovery. Nodes 1 to count have the names n1 and so on, and have all
// banned the node after them.
func accusing(member Log, count rangemap.NodeID) *Table {
	l := New(Config{Log: member, Generation: 2})
	for id := rangemap.NodeID(1); id <= count+1; id++ {
		node := new(Node)
		node.Record.ID = id
		if id <= count {
			node.Record.Holder = fmt.Sprint("n", id)
			node.Lists = &protocol.Serving{Banned: []uint64{uint64(count + 1)}}
		}
		l.Nodes[id] = node
	}
	return l
}

// Nodes keep their bans for ever, and each read goes through every node's record.
func TestBansCostOneReadOfTheLog(t *testing.T) {
	member := new(revoker)
	_, _ = accusing(member, 100).BannedRecords(nil)
	if member.reads != 1 {
		t.Errorf("the log's records were read %d times", member.reads)
	}
}

// One heartbeat would be enough for the node to count as heard, and never be shut out again.
func TestABanOutlastsTheRevocationOfOneOfItsAccusers(t *testing.T) {
	l := accusing(&revoker{name: "n1"}, 2)
	l.Nodes[3].Record.BannedBy = 1
	changed, _ := l.BannedRecords(nil)
	if len(changed) != 1 || changed[0].BannedBy != 2 {
		t.Errorf("a node that node 2 has banned too is let in: %+v", changed)
	}
}

func TestABanMeetsAForgottenNodeWhenItRegisters(t *testing.T) {
	l := accusing(new(revoker), 1)
	delete(l.Nodes, 2)
	j := Joiner{ID: 2, Addr: "2:1", Claim: pdext.Claim{Above: 1}}
	changed, err := l.Admit(nil, j, Probes{})
	if err != nil || changed[0].BannedBy != 1 {
		t.Errorf("a node that node 1 has banned is let in: %+v, %v", changed, err)
	}
}
