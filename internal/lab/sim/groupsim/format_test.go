package groupsim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// install restarts a member with a release that reads formats up to a level.
func (s scene) install(m *Member, level int) {
	m.Crash()
	m.MaxFormatLevel = level
	m.Start()
}

func (s scene) upgrade(members ...*Member) {
	for _, m := range members {
		s.install(m, 2)
		s.Run(time.Second)
	}
}

func (s scene) finalize() (err error) {
	s.Leader().Do(func(n *leadership.Node, t leadership.Time) {
		err = n.RaiseFormatLevel(t, 0, leadership.NoLevelLimit)
	})
	return err
}

func (s scene) mustRefuseToFinalize(why string) {
	s.t.Helper()
	if err := s.finalize(); err == nil || !strings.Contains(err.Error(), why) {
		s.t.Fatalf("finalizing should be refused with %q, but gives %v", why, err)
	}
}

func TestFinalizingWaitsForEveryMemberEvenALearner(t *testing.T) {
	playAtLevel(t, 3, 1, func(s scene) {
		s.upgrade(s.Members[:2]...)
		s.mustRefuseToFinalize("c cannot read format level 2")
		s.upgrade(s.Members[2])

		// With its disk hanging the new member is heard, but never catches up, so it has no vote.
		learner := s.AddMember(s.Leader())
		learner.HangDisk(true)
		s.Run(time.Second)
		s.mustRefuseToFinalize("d cannot read format level 2")
		s.upgrade(learner)
		learner.Kill() // It could be rolled back while it is down.
		s.Run(time.Second)
		s.mustRefuseToFinalize("does not hear d")
		s.upgrade(learner)
		if s.voters() != 3 || s.Leader().Status().FormatLevel != 1 {
			t.Fatalf("d should be a learner, and the level unchanged: %+v", s.Leader().Status())
		}

		if err := s.finalize(); err != nil {
			t.Fatal(err)
		}
		learner.HangDisk(false)
		s.Run(time.Second)
		for _, m := range s.Members {
			m.Reboot()
			m.Start()
		}
		s.mustServe(2 * time.Second)
		if level := s.Leader().Status().FormatLevel; level != 2 {
			t.Fatalf("after a power cut the level is %d", level)
		}
	})
}

func TestFinalizingStopsAtItsLimit(t *testing.T) {
	playAtLevel(t, 3, 1, func(s scene) {
		s.upgrade(s.Members...)
		s.install(s.Members[0], 3)
		s.mustServe(2 * time.Second)
		s.Run(time.Second)
		s.mustRefuseToFinalize("cannot read format level 3")
		var err error
		s.Leader().Do(func(n *leadership.Node, t leadership.Time) {
			err = n.RaiseFormatLevel(t, 0, 2)
		})
		s.Run(time.Second)
		if level := s.Leader().Status().FormatLevel; err != nil || level != 2 {
			t.Fatalf("the level is %d, and the error %v", level, err)
		}
	})
}

func TestANewClusterUsesTheNewestLevelThatAllMembersRead(t *testing.T) {
	for lowest := 1; lowest <= 2; lowest++ {
		s := scene{NewAtLevel(0, 3, 1), t}
		s.install(s.Members[0], 2)
		s.install(s.Members[1], 2)
		s.install(s.Members[2], lowest)
		s.mustServe(2 * time.Second)
		if level := s.Leader().Status().FormatLevel; level != lowest {
			t.Errorf("with a member that reads up to level %d, the level is %d", lowest, level)
		}
	}
}

// Members are rolled back within milliseconds of the operator's finalizing, some of them to an
// empty or rebooted machine. Whether the level rises or not, the old release must never hold a log
// that has the new level, and installing the new release again must bring the group back.
func TestARollbackThatRacesWithFinalizingIsRefusedOrWins(t *testing.T) {
	outcomes := map[int]int{}
	for seed := range uint64(200) {
		s := scene{NewAtLevel(seed, 3, 1), t}
		s.mustServe(time.Second)
		s.upgrade(s.Members...)
		s.watch = func(m *Member, ready leadership.Ready) {
			log := m.node.RecoveryInfo(m.time()).Log
			if log.Last().ActiveFormatLevel() > m.MaxFormatLevel {
				t.Fatalf("seed %d: the old release on %s has taken in the new level", seed, m.name)
			}
		}
		for i, m := range s.Members {
			if s.random.IntN(3) == 0 {
				continue
			}
			wiped := i == 0 && s.random.IntN(3) == 0
			s.after(s.upTo(3*time.Millisecond), func() {
				if wiped {
					m.PutBackDisk(leadership.Log{})
				}
				pick(s.World, m.Crash, m.Kill, m.Reboot)()
				s.install(m, 1)
			})
		}
		if err := s.finalize(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		s.Run(2 * time.Second)
		s.upgrade(s.Members...)
		s.mustServe(2 * time.Second)
		if v := s.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, strings.Join(v, "\n"))
		}
		outcomes[s.Leader().Status().FormatLevel]++
	}
	t.Logf("seeds by the level that they ended at: %v", outcomes)
	if outcomes[1] == 0 || outcomes[2] == 0 {
		t.Error("the race always ends in the same way")
	}
}
