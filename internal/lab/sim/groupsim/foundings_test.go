package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// A rehearsal of the cutover had the same cluster ID, and has got to a later term. One member is
// started on its directory of that time.
func TestADiskOfAnotherFoundingTakesOverNoGroup(t *testing.T) {
	found := func(seed uint64) scene {
		s := scene{New(seed, 3), t}
		s.Origin = leadership.Origin{Timestamp: timestamp.At(beginMillis), Cluster: 42}
		s.mustServe(5 * time.Second)
		return s
	}
	rehearsal := found(1)
	rehearsal.powerCut(rehearsal.Members...)
	rehearsal.mustServe(recoveryTime)
	rehearsal.Run(5 * time.Second)

	s := found(2)
	s.Run(5 * time.Second)
	own := leadership.FoundingIn(s.Leader().node.State().Records)
	s.Members[2].Kill()
	s.Members[2].PutBackDisk(rehearsal.Members[2].SaveDisk())
	s.powerCut(s.Members...)
	s.Run(time.Minute)
	for _, m := range s.Members[:2] {
		if leadership.FoundingIn(m.SaveDisk().Base.Records) != own {
			t.Fatal("a member has taken the rehearsal's log")
		}
	}
	s.Members[2].Kill()
	s.Members[2].PutBackDisk(leadership.Log{})
	s.Members[2].Start()
	s.mustServe(recoveryTime)
}

func TestTheComparisonOfFoundingsIsMissedWhenTakenOut(t *testing.T) {
	t.Parallel()
	mutant.Caught(t, "./internal/lab/sim/groupsim", "TestADiskOfAnotherFounding",
		"has taken the rehearsal's log", mutant.Edit{
			File: "internal/consensus/leadership/peer.go",
			Old:  "bothInClusters && FoundingsDiffer(", New: "false && FoundingsDiffer(",
		})
}
