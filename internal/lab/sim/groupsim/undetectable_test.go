package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// Each of these faults looks like a harmless event to every process that can be reached, so no fix
// is known to be possible. The tests show the harm, and each journal entry has the argument.

// Member c has no contact with the others, which serve on, and the operator reaches only c. To both
// this is the loss of a and b.
func TestRecoverBesideAMajorityThatNobodyReachesKeepsTheOrder(t *testing.T) {
	knownbug.Expect(t, "recover-unreached-majority", " answered from term ")
	play(t, 3, func(s scene) {
		_, _, c := s.three()
		s.Isolate(c)
		s.Run(5 * time.Second)
		s.runRecover(c)
		s.Run(time.Second)
	})
}

// The group serves for a minute after its backup, and nothing stores those timestamps. Every disk
// is then lost, and the machines come back with wall clocks that are a minute behind. To them the
// group was lost just after the backup.
func TestARestoreUnderSlowClocksEverywhereKeepsTheOrder(t *testing.T) {
	knownbug.Expect(t, "restore-slow-clocks", "P1: frontend")
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		backup := a.node.State()
		s.Run(time.Minute)
		for _, m := range s.Members {
			m.PutBackDisk(leadership.Log{})
			m.WallOffset = -time.Minute
		}
		s.Run(2 * time.Second)
		survey := s.newSurvey()
		for _, node := range survey.Nodes {
			node.WallMillis = a.time().WallMillis
		}
		plan, err := survey.Restoration(backup, a.peers, a.time().WallMillis)
		if err == nil {
			err = survey.CheckClocks(plan)
		}
		if err != nil {
			t.Fatal(err)
		}
		a.PutBackDisk(leadership.Founding(plan.State))
		s.powerCut(a, b, c)
		s.mustServe(10 * time.Second)
	})
}
