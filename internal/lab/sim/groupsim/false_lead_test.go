package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// In these scenes something passes for a lead, or hides the time, and must not be believed.

// The floor for IDs is applied at once, and the time that it stands for is waited out.
func TestAWaitForTheKeepersLeavesIDsNoLead(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		const fastBy = 55 * time.Second
		s.skewKeepers(3, fastBy)
		s.powerCut(s.Members...)
		s.Run(5 * time.Second)
		s.Leader().Do(func(n *leadership.Node, now leadership.Time) { // As placement does.
			floors := leadership.Floors{FromMillis: now.WallMillis + fastBy.Milliseconds()}
			if err := n.Propose(now, n.Status().Term, 0, floors.ID(), nil); err != nil {
				t.Fatal(err)
			}
		})
		s.mustServe(90 * time.Second)
		s.Run(6 * time.Second)
		if state := s.Leader().node.State(); state.IDLead() != 0 {
			t.Fatalf("IDs have a lead of %d, which earlier backups lack", state.IDLead())
		}
	})
}

// Release 0.3.0 adds that record to the wall clocks, without a limit or the keepers' word.
func TestTheFoundingsRecordOnlyFalls(t *testing.T) {
	playAhead(t, func(s scene) {
		logged := func() string {
			return string(s.Leader().node.State().Records["founding/lead-ms"])
		}
		founded := logged()
		s.checker.margin = 2 * wrongDate
		s.skewMembers(3, -wrongDate)
		s.Run(2 * time.Second)
		if founded == "" || logged() != founded {
			t.Fatalf("0.3.0 would read a lead of %q, after one of %q", logged(), founded)
		}
		s.skewMembers(3, testLead)
		s.Run(2 * time.Second)
		if logged() != "" {
			t.Fatalf("0.3.0 would read a lead of %q, which is gone", logged())
		}
	})
}

func TestAFoundingsLeadThatIsGoneOverrulesNoKeepers(t *testing.T) {
	moveIn := func(s scene) {
		s.Origin = leadership.Origin{Timestamp: timestamp.At(beginMillis)}
		s.checker.margin = 2 * testLead
		s.skewMembers(2, -testLead)
	}
	playPrepared(t, moveIn, func(s scene) {
		s.keepRoll(3)
		s.skewMembers(0, 0)
		s.Run(12 * time.Second)
		s.skewMembers(2, -testLead)
		s.Run(8 * time.Second)
		s.skewMembers(0, 0)
		s.resumeAfterPowerCut()
		s.mustBeAheadBy(0)
	})
}

// The leader may hear only its own clock and the wrong one.
func TestOneWrongClockBesideACutDoesNotSetTheTime(t *testing.T) {
	for wrong := range 3 {
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			play(t, 3, func(s scene) {
				s.serveAndPutAllBack(20 * time.Second)
				s.Members[wrong].WallOffset = offset
				a := s.Members[(wrong+1)%3]
				b := s.Members[(wrong+2)%3]
				s.Cut(a, b)
				s.Cut(b, a)
				s.resumeAfterPowerCut()
				s.mustBeAheadBy(0)
			})
		}
	}
}
