package registry

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Node 1 has banned node 2, which was heard first and so is not shut out.
func TestAWitnessIsAccountedForOnlyOnceItsBansHaveTakenEffect(t *testing.T) {
	l := accusing(new(revoker), 1)
	expect := func(when string, want uint64) {
		t.Helper()
		for _, decide := range []func() ([]Record, error){
			func() ([]Record, error) { return l.BannedRecords(nil) },
			func() ([]Record, error) { return l.SettledRecords(nil) },
		} {
			changed, _ := decide()
			for _, record := range changed {
				l.Nodes[record.ID].Record = record
			}
		}
		if got := l.Nodes[1].Record.AccountedIn(2); got != want {
			t.Errorf("%s, the witness is accounted for in generation %d", when, got)
		}
	}
	l.Nodes[2].Record.HeardIn = 2
	expect("before it is heard", 0)
	l.Nodes[1].AcceptedAt = 1
	expect("while the node that it banned is let in", 0)
	l.Nodes[1].Lists = nil
	expect("under a leader that has not heard it", 0)
	l.Nodes[1].Lists = &protocol.Serving{Banned: []uint64{2}}
	l.Nodes[2].Record = l.Nodes[2].Record.givenUp()
	expect("once that node is given up", 2)
}

// Node 1 is a keeper, and so bans nobody. Node 2 was heard first.
func TestAKeeperIsAccountedForOnlyByWhatItTells(t *testing.T) {
	without2 := &protocol.Serving{Muster: protocol.Muster{1, 9}}
	for _, c := range []struct {
		says, logged string
		lists        *protocol.Serving
		isSettled    bool
	}{
		{"knows of no rebuild", "0", &protocol.Serving{}, true},
		{"knows of the logged one", "9", without2, true},
		{"knows of one that kept node 2", "8", &protocol.Serving{Muster: []uint64{2, 9}}, true},
		{"knows of one that gave node 2 up", "8", without2, false},
		{"tells nothing", "8", nil, false},
	} {
		l := accusing(rebuiltLog{ballot: c.logged}, 1)
		keeper := l.Nodes[1]
		keeper.Record.Keeper = true
		keeper.Record.Declared = declare(protocol.KeepsRoll | protocol.HoldsNoData)
		keeper.Record.BansPending = true
		keeper.Lists = c.lists
		keeper.KeepsNoLists = c.lists == nil
		if changed, _ := l.SettledRecords(nil); (len(changed) == 1) != c.isSettled {
			t.Errorf("of a keeper that %s, the settled records are %v", c.says, changed)
		}
	}
}

// settle logs what SettledRecords decides, until that is nothing.
func settle(l *Table) {
	for changed, _ := l.SettledRecords(nil); len(changed) > 0; changed, _ = l.SettledRecords(nil) {
		for _, record := range changed {
			l.Nodes[record.ID].Record = record
		}
	}
}

// Nodes 1 and 2 took part in a rebuild that the log lacks. Node 7 did not, and has no record.
func TestASettledMusterOutlastsTheLeaderThatHeardIt(t *testing.T) {
	l := accusing(rebuiltLog{ballot: "0"}, 1)
	l.Nodes[1].Record.BansPending = true
	l.Nodes[1].Lists = &protocol.Serving{Muster: protocol.Muster{1, 2, 9}}
	settle(l)
	l.Nodes[1].Lists = nil
	if got := l.findAccusers(nil, 7); l.Nodes[1].Record.BansPending || got[7] != 1 || got[2] != 0 {
		t.Errorf("under the next leader, the accusers are %v", got)
	}
}

// Node 1 is a keeper that learned of the rebuild under release 0.3.0. Node 2 survived that rebuild.
func TestAKeeperThatKnowsOnlyABallotWaitsForAnotherWitness(t *testing.T) {
	l := accusing(rebuiltLog{ballot: "0"}, 1)
	keeper := l.Nodes[1]
	survivor := l.Nodes[2]
	keeper.Record.Keeper = true
	keeper.Record.BansPending = true
	keeper.Lists = &protocol.Serving{Muster: protocol.Muster{9}}
	if got := l.findAccusers(nil, 7); len(got) != 0 {
		t.Errorf("it accuses %v", got)
	}
	settle(l)
	if !keeper.Record.BansPending {
		t.Error("it is accounted for before any node has said who took part")
	}
	survivor.Record.BansPending = true
	survivor.Lists = &protocol.Serving{Muster: protocol.Muster{2, 9}}
	settle(l)
	if keeper.Record.BansPending {
		t.Error("it is not accounted for by the survivor's muster")
	}
}

func TestANodeThatMayReturnIsAccountedForOnlyInTheGenerationThatGaveItUp(t *testing.T) {
	record := Record{DisplacedIn: 2}
	record.Lost = true
	record.Displaced = true
	if record.AccountedIn(2) != 2 || record.AccountedIn(3) != 0 {
		t.Errorf("it counts in generations %d and %d", record.AccountedIn(2), record.AccountedIn(3))
	}
}

// Nodes 1 and 7 took part in a rebuild with the ballot 9. Node 2 has a record, and the rest do not.
func TestAMusterAccusesExactlyTheOlderNodesThatItLeavesOut(t *testing.T) {
	l := accusing(new(revoker), 1)
	l.Nodes[1].Lists = &protocol.Serving{Muster: protocol.Muster{1, 7, 9}}
	accusers := l.findAccusers(nil, 7, 8, 9, 10)
	if len(accusers) != 2 || accusers[2] != 1 || accusers[8] != 1 {
		t.Errorf("the accusers are %v", accusers)
	}
}

// rebuiltLog is a member whose log has a rebuild with this ballot.
type rebuiltLog struct {
	Log
	ballot string
}

func (r rebuiltLog) Record(string) []byte { return []byte(r.ballot) }

// Node 2 has registered, although it is not on the muster of the rebuild with the ballot 9.
func TestAMusterThatTheLogKnowsAccusesNoNodeThatTheLogHasLetIn(t *testing.T) {
	for logged, accuser := range map[string]rangemap.NodeID{"8": 1, "9": 0} {
		l := accusing(rebuiltLog{ballot: logged}, 1)
		l.Nodes[1].Lists = &protocol.Serving{Muster: protocol.Muster{1, 9}}
		l.Nodes[2].Record.Addr = "a:1"
		l.Nodes[3] = new(Node) // It was removed while it had no record.
		if got := l.findAccusers(nil); got[2] != accuser || got[3] != 1 {
			t.Errorf("if the log has the ballot %s, the accusers are %v", logged, got)
		}
	}
}

// Node 2 was heard first, and waits for node 3. Node 1 has banned node 2, and stands in for node 3.
func TestAWitnessIsNotGivenUpWhileAnAccusedNodeWaitsForIt(t *testing.T) {
	member := new(revoker)
	l := accusing(member, 1)
	l.Nodes[1].Record.Addr = "a:1"
	l.Nodes[1].AcceptedAt = 1
	l.Nodes[2].Record.HeardIn = 2
	l.Nodes[2].Lists = &protocol.Serving{Witnesses: []uint64{3, 4}}
	l.Nodes[3] = new(Node)
	l.Nodes[3].Record.NodeRecord = rangemap.NodeRecord{ID: 3, Addr: "a:1", Lost: true}
	l.Nodes[3].Record.Displaced = true
	expect := func(when string, holds bool) {
		t.Helper()
		_, _ = l.BannedRecords(nil)
		for _, witness := range []rangemap.NodeID{3, 4} {
			err := l.CheckAccusedWaiters([]rangemap.NodeID{witness})
			if errors.Is(err, planner.ErrRefused) != holds {
				t.Errorf("%s, the removal of node %d gets %v", when, witness, err)
			}
		}
	}
	expect("while the waiter is accused", true)
	if err := l.CheckAccusedWaiters([]rangemap.NodeID{2, 3, 4}); err != nil {
		t.Errorf("the waiter cannot be removed with them: %v", err)
	}
	member.name = "n1"
	expect("once the accuser is revoked", false)
}

// Node 1 answers a restore with a muster that leaves out node 2, which the backup knows.
func TestARestoreShutsOutTheRecordedNodesThatAMusterExcludes(t *testing.T) {
	for logged, accuser := range map[string]rangemap.NodeID{"8": 1, "9": 0} {
		records := map[string][]byte{UnknownBelowKey: []byte(logged)}
		for _, id := range []rangemap.NodeID{1, 2, 10} {
			record := Record{NodeRecord: rangemap.NodeRecord{ID: id}}
			records[Key(id)], _ = json.Marshal(record)
		}
		records, _ = WithMuster(records, 1, "", protocol.Muster{1, 9})
		for id, want := range map[rangemap.NodeID]rangemap.NodeID{1: 0, 2: accuser, 10: 0} {
			var record Record
			if DecodeRecord(records, Key(id), &record) != nil || record.BannedBy != want {
				t.Errorf("if the log has the ballot %s, node %d is %+v", logged, id, record)
			}
		}
	}
}
