package groupsim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/recovery"
)

// successor is the state of a next generation, with the floors that the shipped plan takes from
// this member's disk alone. Generations are numbered simply, so that a scenario can name them.
func (s scene) successor(of *Member) leadership.State {
	s.t.Helper()
	survey := s.newSurvey()
	survey.Members[of.listed().Addr] = &leadership.RecoveryInfo{
		Log:        of.SaveDisk(),
		WallMillis: of.time().WallMillis,
	}
	plan, err := s.planNaming(&survey, recovery.Survey.Recovery)
	if err != nil {
		s.t.Fatal(err)
	}
	const recoveryMargin = 10 * time.Second
	// These scenes begin the generation at once, so its margin lies ahead of its clock.
	plan.State.ClockMillis -= plan.Wait.Milliseconds()
	plan.State.Ceiling = timestamp.At(plan.State.ClockMillis + recoveryMargin.Milliseconds())
	s.checker.margin = recoveryMargin
	s.checker.marginAt = s.now
	plan.State.Generation = s.checker.newest.Generation + 1
	return plan.State
}

func (s scene) recoverAt(m *Member) {
	s.t.Helper()
	state := s.successor(m)
	m.Do(func(n *leadership.Node, now leadership.Time) {
		term := m.Status().Term
		err := n.Promise(now, state.Cluster, m.Status().Generation, state.Generation, nil)
		if err == nil {
			err = n.Recover(now, state, term)
		}
		if err != nil {
			s.t.Fatal(err)
		}
	})
}

func (s scene) mustAllVoteIn(generation uint64) {
	s.t.Helper()
	lags := func(m *Member) bool {
		status := m.Status()
		return status.Generation != generation || status.DiskState != leadership.Verified ||
			len(m.node.State().Members.Voters()) != len(s.Members)
	}
	if !s.RunUntil(10*time.Second, func() bool { return !slices.ContainsFunc(s.Members, lags) }) {
		s.t.Fatalf("at %v, not all vote in generation %d: %+v",
			s.Now(), generation, s.Members[slices.IndexFunc(s.Members, lags)].Status())
	}
	s.mustServe(2 * time.Second)
}

func TestARecoveredGroupTakesItsLostMembersBackOnAnyDisk(t *testing.T) {
	for _, size := range []int{3, 5} {
		play(t, size, func(s scene) {
			for generation := uint64(2); generation < 8; generation++ {
				survivor := pick(s.World, s.Members...)
				for _, m := range s.Members {
					if m != survivor {
						pick(s.World, m.Crash, m.Reboot, func() {
							m.PutBackDisk(leadership.Log{})
						})()
					}
				}
				s.Run(time.Second)
				s.recoverAt(survivor)
				s.mustServe(time.Second)
				for _, m := range s.Members {
					m.Start()
				}
				s.mustAllVoteIn(generation)
			}
		})
	}
}

func TestAnOldMajorityEndsWhenAnyOfItHearsOfTheNewGeneration(t *testing.T) {
	play(t, 5, func(s scene) {
		survivor := s.followers()[0]
		bridge := s.followers()[1]
		for _, m := range s.Members {
			m.DiskTime = s.upTo(100 * time.Millisecond) // So that writes are in flight.
		}
		s.Isolate(survivor)
		s.Run(time.Second)
		s.recoverAt(survivor)
		s.Run(time.Second)
		delete(s.cuts, [2]*host{&survivor.host, &bridge.host})
		s.Run(time.Second)
		// Until now there were two groups, which is what the operator is warned of.
		s.checker.violations = nil

		// The fence must also outlast a restart out of reach of the new generation.
		s.Isolate(survivor)
		for _, m := range s.Members {
			if m != survivor {
				m.Kill()
				m.Start()
			}
		}
		s.Run(5 * time.Second)
		s.Heal()
		s.mustAllVoteIn(2)
	})
}

func TestOneBackupRestoredOnSeveralMembersFormsOneGroup(t *testing.T) {
	play(t, 3, func(s scene) {
		state := s.successor(s.Leader())
		for i, m := range s.Members {
			state.Generation = 2 + uint64(i%2)
			state.IDs = state.IDs + uint64(i)
			m.PutBackDisk(leadership.Founding(state))
		}
		s.Members[0].Start()
		s.Members[2].Start()
		s.mustNotServe()
		s.Members[1].Start()
		s.mustAllVoteIn(3)
	})
}

func TestARestoredDiskIsNoEvidenceForAStaleSurvivor(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		stale := s.followers()[0]
		wiped := s.followers()[1]
		stale.Kill()
		s.Run(10 * time.Second)
		leader.PutBackDisk(leadership.Founding(s.successor(leader)))
		leader.Reboot()
		wiped.PutBackDisk(leadership.Log{})
		for _, m := range s.Members {
			m.Start()
		}
		s.mustNotServe()
	})
}

// A removed member that never heard of it would count, in its namesake's place, in a deposed
// leader's quorum check.
func TestARemovedMemberCannotAnswerPollsForItsNamesake(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		ghost := s.followers()[0]
		s.Isolate(ghost)
		leader.Do(func(n *leadership.Node, now leadership.Time) {
			_ = n.RemoveMember(now, 0, ghost.name)
		})
		s.Run(time.Second)

		namesake := s.addMember()
		namesake.alias = ghost.name
		s.Isolate(ghost)
		var refused error
		leader.Do(func(n *leadership.Node, now leadership.Time) {
			refused = n.AddMember(now, 0, namesake.alias, namesake.listed().Addr)
		})
		s.Run(time.Second)
		if refused == nil {
			namesake.peers = leader.node.State().Members
			namesake.Start()
			s.Run(time.Second)
		}

		leader.Freeze(5*time.Second, true)
		s.Heal()
		s.Isolate(leader, ghost)
		s.Run(6 * time.Second)
	})
}
