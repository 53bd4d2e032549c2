package placement

import (
	"testing"

	"github.com/ledgerline/meridian/internal/api/pdext"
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

// Node 1 stands in for node 2, which an earlier generation displaced.
func TestAStandInThatIsHeardAccountsForItsPredecessor(t *testing.T) {
	l := accusing(new(revoker), 1)
	l.nodes[1].record.Addr = "a:1"
	l.nodes[2].record.Addr = "a:1"
	l.nodes[2].record.Lost = true
	l.nodes[2].record.Displaced = true
	if changed, _ := l.replacedRecords(nil); len(changed) != 0 {
		t.Errorf("before the stand-in is heard, the changes are %+v", changed)
	}
	l.nodes[1].acceptedAt = 1
	if changed, _ := l.replacedRecords(nil); len(changed) != 1 || changed[0].accountedIn(2) != 2 {
		t.Errorf("once the stand-in is heard, the changes are %+v", changed)
	}
}

// Nodes 1 and 7 took part in a rebuild with the ballot 9. Node 2 has a record, and the rest do not.
func TestARollAccusesExactlyTheOlderNodesThatItLeavesOut(t *testing.T) {
	l := accusing(new(revoker), 1)
	l.nodes[1].serving.Serving = &pdext.Serving{Roll: pdext.Roll{1, 7, 9}}
	accusers := l.findAccusers(nil, 7, 8, 9, 10)
	if len(accusers) != 2 || accusers[2] != 1 || accusers[8] != 1 {
		t.Errorf("the accusers are %v", accusers)
	}
}
