package registry

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The backup lists node 2 at the address at which node 9 has run since.
func TestAnAddressThatOnlyTheBackupGivesToAnotherNodeIsShared(t *testing.T) {
	for name, c := range map[string]struct {
		generation, heardIn, answers uint64
		isAdmitted                   bool
	}{
		"after a restore":              {2, 0, 7, true},
		"without a restore":            {1, 0, 7, false},
		"the occupant has been heard":  {2, 2, 7, false},
		"the claimant does not answer": {2, 0, 0, false},
	} {
		l := accusing(new(revoker), 1)
		l.Generation = c.generation
		l.Now = func() time.Duration { return time.Minute }
		l.Nodes[2].Record.Addr = "a:1"
		l.Nodes[2].Record.HeardIn = c.heardIn
		m := rangemap.New()
		m.PutNode(l.Nodes[2].Record.NodeRecord, 0)
		j := Joiner{ID: 9, Addr: "a:1"}
		j.Claim.Incarnation = incarnation.Incarnation{Number: 1, Run: 7}
		changed, err := l.Admit(m, j, Probes{AtClaimed: pdext.ProbeReply{Run: c.answers}})
		// The occupant must not count as lost, since it may be the witness of a rebuild.
		if (err == nil) != c.isAdmitted || len(changed) > 1 {
			t.Errorf("%s, the changes are %+v, and the error is %v", name, changed, err)
		}
	}
}

// A node corrects its record before its first heartbeat, so one that is heard is where it is
// listed.
func TestNoNodeTakesTheAddressOfOneThatIsHeard(t *testing.T) {
	for answers := range uint64(3) {
		l := accusing(new(revoker), 1)
		l.Now = func() time.Duration { return time.Minute }
		l.Nodes[1].Record.Addr = "former:1"
		l.Nodes[2].Record.Addr = "a:1"
		l.Nodes[2].Record.HeardIn = 2
		m := rangemap.New()
		m.PutNode(l.Nodes[1].Record.NodeRecord, 0)
		m.PutNode(l.Nodes[2].Record.NodeRecord, time.Minute)
		l.Nodes[2].grantedAt = time.Minute
		j := Joiner{ID: 1, Addr: "a:1"}
		j.Claim.Incarnation = incarnation.Incarnation{Generation: 1, Number: 1, Run: 7}
		changed, err := l.Admit(m, j, Probes{AtClaimed: pdext.ProbeReply{Run: 7, Node: answers}})
		if err == nil || len(changed) > 0 {
			t.Errorf("if node %d answers there, the changes are %+v, and the error is %v",
				answers, changed, err)
		}
	}
}

// Node 2 started on an empty disk at the address of node 1, which is newer than the backup.
func TestAForgottenNodeTakesItsAddressBackFromAnEmptyOne(t *testing.T) {
	for name, c := range map[string]struct {
		generation, heardIn, lastIncarnation, answers uint64
		isAdmitted                                    bool
	}{
		"after a restore":              {2, 2, 1, 7, true},
		"without a restore":            {1, 0, 1, 7, false},
		"the claimant has never run":   {2, 2, 0, 7, false},
		"the claimant does not answer": {2, 2, 1, 0, false},
	} {
		l := accusing(new(revoker), 1)
		l.Generation = c.generation
		l.Now = func() time.Duration { return time.Minute }
		delete(l.Nodes, 1)
		l.Nodes[2].Record.Addr = "a:1"
		l.Nodes[2].Record.HeardIn = c.heardIn
		m := rangemap.New()
		m.PutNode(l.Nodes[2].Record.NodeRecord, 0)
		j := Joiner{ID: 1, Addr: "a:1"}
		j.Claim.Incarnation.Run = 7
		j.Claim.Above = c.lastIncarnation
		changed, err := l.Admit(m, j, Probes{AtClaimed: pdext.ProbeReply{Run: c.answers}})
		if (err == nil) != c.isAdmitted || (err == nil && !isOnlyMoved(changed[0])) {
			t.Errorf("%s, the changes are %+v, and the error is %v", name, changed, err)
		}
	}
}

// The same, but the backup lists node 1 at the address that it had before it moved.
func TestANodeWhoseMoveWasForgottenTakesItsAddressBackFromAnEmptyOne(t *testing.T) {
	for _, heardIn := range []uint64{0, 2} {
		l := accusing(new(revoker), 1)
		l.Now = func() time.Duration { return time.Minute }
		l.Nodes[1].Record.Addr = "former:1"
		l.Nodes[1].Record.HeardIn = heardIn
		l.Nodes[2].Record.Addr = "a:1"
		l.Nodes[2].Record.HeardIn = 2
		m := rangemap.New()
		m.PutNode(l.Nodes[1].Record.NodeRecord, 0)
		m.PutNode(l.Nodes[2].Record.NodeRecord, 0)
		j := Joiner{ID: 1, Addr: "a:1"}
		j.Claim.Incarnation.Run = 7
		j.Claim.Above = 1
		changed, err := l.Admit(m, j, Probes{AtClaimed: pdext.ProbeReply{Run: 7}})
		if err != nil || !isOnlyMoved(changed[0]) {
			t.Errorf("heard in %d, the changes are %+v, and the error is %v", heardIn, changed, err)
		}
	}
}

func isOnlyMoved(r Record) bool { return r.AddrTaken && !r.Lost && !r.Displaced }

// Node 1 comes with its disk to the address of node 2, which is silent.
func TestOnlyAStandInAndItsOriginalDisplaceEachOther(t *testing.T) {
	for name, prepare := range map[string]func(j *Joiner, own, occupant *Record){
		"it has been there before": func(_ *Joiner, own, _ *Record) {
			own.PastAddrs = []string{"a:1"}
		},
		"it once stood in for node 2 elsewhere": func(j *Joiner, _, _ *Record) {
			j.Replaces = 2
		},
		"node 2 took the address from its stand-in": func(_ *Joiner, own, occupant *Record) {
			own.Addr = "a:1"
			own.Lost = true
			own.Displaced = true
			occupant.PastAddrs = []string{"b:1"}
		},
	} {
		l := accusing(new(revoker), 1)
		l.Now = func() time.Duration { return time.Minute }
		own := &l.Nodes[1].Record
		own.Addr = "former:1"
		own.HeardIn = 2
		occupant := &l.Nodes[2].Record
		occupant.Addr = "a:1"
		j := Joiner{ID: 1, Addr: "a:1"}
		j.Claim.Incarnation.Run = 7
		j.Claim.Above = 1
		prepare(&j, own, occupant)
		m := rangemap.New()
		m.PutNode(own.NodeRecord, 0)
		m.PutNode(occupant.NodeRecord, 0)
		changed, err := l.Admit(m, j, Probes{AtClaimed: pdext.ProbeReply{Run: 7}})
		if err != nil || !isOnlyMoved(changed[0]) {
			t.Errorf("if %s, the changes are %+v, and the error is %v", name, changed, err)
		}
	}
}

func TestEachLimitOnDisplacingIsMissedWhenRemoved(t *testing.T) {
	for name, m := range map[string]mutant.Mutant{
		"any occupant is a stand-in": {
			File: "internal/placement/registry/admit.go", Says: "from its stand-in",
			Old: "len(occupant.PastAddrs) == 0", New: "true",
		},
		"a stand-in displaces anywhere": {
			File: "internal/placement/registry/addresses.go", Says: "elsewhere",
			Old: "known.Record.Addr != j.Addr", New: "false",
		},
	} {
		t.Run(name, func(t *testing.T) {
			m.CaughtBy(t, "./internal/placement/registry", "^TestOnlyAStand")
		})
	}
}

// Node 1 has banned node 2, which is newer than the backup.
func TestABanOfANodeWithoutARecordIsSettledAndOutlastsItsWitness(t *testing.T) {
	l := accusing(new(revoker), 1)
	delete(l.Nodes, 2)
	l.Nodes[1].Record.HeardIn = 2
	l.Nodes[1].Record.BansPending = true
	changed, _ := l.SettledRecords(nil)
	if len(changed) != 1 || changed[0].AccountedIn(2) != 2 {
		t.Fatalf("the witness is not accounted for: %+v", changed)
	}
	l.Nodes[1] = &Node{Record: changed[0]} // It dies, and another member leads.
	j := Joiner{ID: 2, Addr: "2:1", Claim: pdext.Claim{Above: 1}}
	if changed, err := l.Admit(nil, j, Probes{}); err != nil || changed[0].BannedBy != 1 {
		t.Errorf("the banned node is let in: %+v, %v", changed, err)
	}
}

func TestAThiefsBansOfInventedNodesDoNotSwellItsRecord(t *testing.T) {
	l := accusing(new(revoker), 1)
	l.Nodes[1].Record.BansPending = true
	lists := new(protocol.Serving)
	for id := range uint64(maxForgottenBans + 1) {
		lists.Banned = append(lists.Banned, 100+id)
	}
	l.Nodes[1].Lists = lists
	if changed, _ := l.SettledRecords(nil); len(changed) != 0 {
		t.Errorf("the changes are %+v", changed)
	}
}

// A node with data brings the first range after the restore of an early backup.
func TestABootstrapDoesNotAccountForAWitness(t *testing.T) {
	l := accusing(new(revoker), 0)
	changed, err := l.Admit(nil, Joiner{ID: 9, Addr: "9:1"}, Probes{})
	if err != nil || changed[0].AccountedIn(2) != 0 {
		t.Errorf("before its bans are heard, the node is %+v, %v", changed, err)
	}
}
