package placement

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Node 1 has banned node 2, which was heard first and so is not shut out.
func TestAWitnessIsAccountedForOnlyOnceItsBansHaveTakenEffect(t *testing.T) {
	l := accusing(new(revoker), 1)
	expect := func(when string, want uint64) {
		t.Helper()
		for _, decide := range []func() ([]nodeRecord, error){
			func() ([]nodeRecord, error) { return l.bannedRecords(nil) },
			func() ([]nodeRecord, error) { return l.settledRecords(nil) },
		} {
			changed, _ := decide()
			for _, record := range changed {
				l.nodes[record.ID].record = record
			}
		}
		if got := l.nodes[1].record.accountedIn(2); got != want {
			t.Errorf("%s, the witness is accounted for in generation %d", when, got)
		}
	}
	l.nodes[2].record.HeardIn = 2
	expect("before it is heard", 0)
	l.nodes[1].acceptedAt = 1
	expect("while the node that it banned is let in", 0)
	l.nodes[1].serving = heardServing{}
	expect("under a leader that has not heard it", 0)
	l.nodes[1].serving.Serving = &pdext.Serving{Banned: []uint64{2}}
	l.nodes[2].record = l.nodes[2].record.givenUp()
	expect("once that node is given up", 2)
}

func TestANodeThatMayReturnIsAccountedForOnlyInTheGenerationThatGaveItUp(t *testing.T) {
	record := nodeRecord{DisplacedIn: 2}
	record.Lost = true
	record.Displaced = true
	if record.accountedIn(2) != 2 || record.accountedIn(3) != 0 {
		t.Errorf("it counts in generations %d and %d", record.accountedIn(2), record.accountedIn(3))
	}
}

// Nodes 1 and 7 took part in a rebuild with the ballot 9. Node 2 has a record, and the rest do not.
func TestAMusterAccusesExactlyTheOlderNodesThatItLeavesOut(t *testing.T) {
	l := accusing(new(revoker), 1)
	l.nodes[1].serving.Serving = &pdext.Serving{Muster: pdext.Muster{1, 7, 9}}
	accusers := l.findAccusers(nil, 7, 8, 9, 10)
	if len(accusers) != 2 || accusers[2] != 1 || accusers[8] != 1 {
		t.Errorf("the accusers are %v", accusers)
	}
}

// rebuiltLog is a member whose log has a rebuild with this ballot.
type rebuiltLog struct {
	Member
	ballot string
}

func (r rebuiltLog) Record(string) []byte { return []byte(r.ballot) }

// Node 2 has registered, although it is not on the muster of the rebuild with the ballot 9.
func TestAMusterThatTheLogKnowsAccusesNoNodeThatTheLogHasLetIn(t *testing.T) {
	for logged, accuser := range map[string]rangemap.NodeID{"8": 1, "9": 0} {
		l := accusing(rebuiltLog{ballot: logged}, 1)
		l.nodes[1].serving.Serving = &pdext.Serving{Muster: pdext.Muster{1, 9}}
		l.nodes[2].record.Addr = "a:1"
		l.nodes[3] = new(nodeState) // It was removed while it had no record.
		if got := l.findAccusers(nil); got[2] != accuser || got[3] != 1 {
			t.Errorf("if the log has the ballot %s, the accusers are %v", logged, got)
		}
	}
}

// Node 2 was heard first, and waits for node 3. Node 1 has banned node 2, and stands in for node 3.
func TestAWitnessIsNotGivenUpWhileAnAccusedNodeWaitsForIt(t *testing.T) {
	member := new(revoker)
	l := accusing(member, 1)
	l.nodes[1].record.Addr = "a:1"
	l.nodes[1].acceptedAt = 1
	l.nodes[2].record.HeardIn = 2
	l.nodes[2].serving.Serving = &pdext.Serving{Witnesses: []uint64{3, 4}}
	l.nodes[3] = new(nodeState)
	l.nodes[3].record.NodeRecord = rangemap.NodeRecord{ID: 3, Addr: "a:1", Lost: true}
	l.nodes[3].record.Displaced = true
	expect := func(when string, holds bool) {
		t.Helper()
		_, _ = l.bannedRecords(nil)
		for _, witness := range []rangemap.NodeID{3, 4} {
			err := l.checkAccusedWaiters([]rangemap.NodeID{witness})
			if errors.Is(err, ErrRefused) != holds {
				t.Errorf("%s, the removal of node %d gets %v", when, witness, err)
			}
		}
	}
	expect("while the waiter is accused", true)
	if err := l.checkAccusedWaiters([]rangemap.NodeID{2, 3, 4}); err != nil {
		t.Errorf("the waiter cannot be removed with them: %v", err)
	}
	member.name = "n1"
	expect("once the accuser is revoked", false)
}

// Node 1 answers a restore with a muster that leaves out node 2, which the backup knows.
func TestARestoreShutsOutTheRecordedNodesThatAMusterExcludes(t *testing.T) {
	for logged, accuser := range map[string]rangemap.NodeID{"8": 1, "9": 0} {
		records := map[string][]byte{unknownBelowKey: []byte(logged)}
		for _, id := range []rangemap.NodeID{1, 2, 10} {
			record := nodeRecord{NodeRecord: rangemap.NodeRecord{ID: id}}
			records[nodeKey(id)], _ = json.Marshal(record)
		}
		records, _ = WithMuster(records, 1, "", pdext.Muster{1, 9})
		for id, want := range map[rangemap.NodeID]rangemap.NodeID{1: 0, 2: accuser, 10: 0} {
			var record nodeRecord
			if decodeRecord(records, nodeKey(id), &record) != nil || record.BannedBy != want {
				t.Errorf("if the log has the ballot %s, node %d is %+v", logged, id, record)
			}
		}
	}
}
