package groupsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const wrongDate = 300 * 24 * time.Hour

// A keeper that has restarted cannot tell how old its roll is, so the plan waits for all of it.
func TestARecoveredClockCountsThePlansWait(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("paused for ", pause), func(t *testing.T) {
			playWithRoll(t, 3, 3, func(s scene) {
				a, b, c := s.three()
				b.Reboot()
				c.Reboot()
				s.Run(45 * time.Second)
				s.keepers[0].storedAt = s.now
				freeze := func(time.Duration) { a.Freeze(pause, false) }
				recoveryRun{asked: a, onWait: freeze}.begin()
				s.mustServe(longestRecovery + pause)
				s.onTime()
			})
		})
	}
}

func TestOneWrongDateOfTwoDoesNotMoveANewGeneration(t *testing.T) {
	for name, begin := range map[string]func(scene, *Member) error{
		"recover": func(s scene, m *Member) error {
			s.powerCut(m)
			s.Run(time.Second)
			return s.outcomeOf(recoveryRun{asked: m, unattended: true})
		},
		"restore": func(s scene, m *Member) error {
			backup := m.node.State()
			m.PutBackDisk(leadership.Log{})
			defer s.powerCut(m)
			return s.restoreByRoll(m, backup)
		},
	} {
		for _, wrong := range []struct{ member, keeper time.Duration }{
			{member: wrongDate}, {keeper: wrongDate}, {member: -wrongDate}, {keeper: -wrongDate},
		} {
			t.Run(fmt.Sprint(name, " ", wrong.member, " ", wrong.keeper), func(t *testing.T) {
				playWithRoll(t, 1, 1, func(s scene) {
					s.Members[0].WallOffset = wrong.member
					s.keepers[0].wallOffset = wrong.keeper
					if err := begin(s, s.Members[0]); err != nil {
						t.Fatal(err)
					}
					s.mustServe(2 * time.Second)
					s.onTime()
				})
			})
		}
	}
}

// IDs are an hour ahead of their floor, as after a leap past another generation's. The group takes
// as many as it may, and all its disks are then put back.
func TestIDsThatAreAheadOfTheTimeDoNotRepeat(t *testing.T) {
	for _, restores := range []bool{false, true} {
		play(t, 3, func(s scene) {
			a, _, _ := s.three()
			leapt := leadership.IDFloorAt(beginMillis + time.Hour.Milliseconds())
			a.Do(func(n *leadership.Node, now leadership.Time) {
				if err := n.Propose(now, n.Status().Term, 0, leapt, nil); err != nil {
					t.Fatal(err)
				}
			})
			s.Run(time.Second)
			backup := a.node.State()
			var disks []leadership.Log
			for _, m := range s.Members {
				disks = append(disks, m.SaveDisk())
			}
			const count = 10_000_000
			s.Run(backup.WaitForIDs(leapt+count, count))
			if restores {
				clear(disks)
			}
			for i, m := range s.Members {
				m.PutBackDisk(disks[i])
			}
			clear(s.checker.log)
			s.Run(time.Second)
			if restores {
				s.restore(a, backup)
				s.outwait()
			}
			s.powerCut(s.Members...)
			s.mustLead(recoveryTime)
			if last := s.Leader().lastID(); last < leapt+count {
				t.Fatalf("%d IDs are given again (restore: %v)", leapt+count-last, restores)
			}
		})
	}
}
