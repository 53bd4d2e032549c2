package groupsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/recovery"
)

// In these scenes the operator says nothing that is false, and no disk is put back.

// loseSite stops two members and some keepers, and recovers at the third member. While that is
// refused, the operator moves the keepers over one by one. The rest of the site then starts again,
// before its link is back.
func (s scene) loseSite(stop func(*Member), off []*keeper) {
	a, b, c := s.three()
	stop(a)
	stop(b)
	setDown(true, off...)
	s.Run(5 * time.Second)
	for asksForDisks(s.outcomeOf(recoveryRun{asked: c})) {
		setDown(false, off[0])
		off[0].cutFrom[c] = false
		off = off[1:]
	}
	s.mustServe(5 * time.Second)
	s.part([]*Member{a, b}, off)
	setDown(false, off...)
	a.Start()
	b.Start()
}

func TestASiteThatWasTrulyStoppedDoesNotServeBesideTheNewGroup(t *testing.T) {
	playEachSplit(t, func(s scene, off []*keeper) {
		s.loseSite((*Member).Kill, off)
		s.Run(time.Minute)
	})
}

// The link fails first. So the third member loses its vote, and the other site's keepers their
// seats, and the site can regroup alone.
func TestASiteThatWasTrulyOffDoesNotServeBesideTheNewGroup(t *testing.T) {
	playEachSplit(t, func(s scene, off []*keeper) {
		a, b, _ := s.three()
		s.part([]*Member{a, b}, off)
		s.Run(25 * time.Second)
		s.loseSite((*Member).Reboot, off)
		s.recoverUnattended()
		s.Run(time.Minute)
	})
}

// Two members' VMs are suspended with their clocks, and every keeper answers.
func TestASuspendedMajorityMustBeNamed(t *testing.T) {
	playWithRoll(t, 3, 5, func(s scene) {
		const suspension = 2 * time.Minute
		a, b, c := s.three()
		s.Isolate(c)
		s.Run(time.Second)
		for _, m := range []*Member{a, b} {
			m.Freeze(suspension, true)
			m.WallOffset = -suspension
		}
		s.Run(5 * time.Second)
		err := s.outcomeOf(recoveryRun{asked: c, namesNobody: true})
		s.Run(suspension + 30*time.Second)
		if s.Violations() == nil {
			s.mustBeAskedFor("a,b", err)
		}
	})
}

// After a recovery one member has every vote. The others return while it is suspended.
func TestASuspendedOnlyVoterMustBeNamed(t *testing.T) {
	for _, logs := range []string{"from before the recovery", "that show one voter"} {
		t.Run(logs, func(t *testing.T) {
			playWithRoll(t, 3, 5, func(s scene) {
				const suspension = 2 * time.Minute
				a, b, c := s.three()
				a.Reboot()
				b.Reboot()
				s.Run(5 * time.Second)
				if err := s.outcomeOf(recoveryRun{asked: c}); err != nil {
					t.Fatal(err)
				}
				s.mustServe(5 * time.Second)
				s.Run(6 * time.Second)
				a.Start()
				b.Start()
				if logs == "that show one voter" {
					generation := c.node.State().Generation
					s.RunUntil(10*time.Second, func() bool {
						return a.SaveDisk().Last().Generation == generation
					})
				}
				s.Isolate(c)
				c.Freeze(suspension, true)
				c.WallOffset = -suspension
				s.Run(5 * time.Second)
				err := s.outcomeOf(recoveryRun{asked: a, namesNobody: true})
				s.Run(suspension + 30*time.Second)
				if s.Violations() == nil {
					s.mustBeAskedFor(c.name, err)
				}
			})
		})
	}
}

// After a recovery the members get their votes one by one. Those that have most of them are
// suspended, and the others have complete logs, and hear every keeper.
func TestLearnersDoNotRecoverByThemselvesBesideSuspendedVoters(t *testing.T) {
	for _, c := range []struct{ voters, members int }{{1, 3}, {2, 5}} {
		t.Run(fmt.Sprint(c.voters, " of ", c.members), func(t *testing.T) {
			playWithRoll(t, c.members, 5, func(s scene) {
				const suspension = 2 * time.Minute
				voters := s.Members[:c.voters]
				learners := s.Members[c.voters:]
				s.growTo(voters, learners)
				s.part(voters, nil)
				for _, m := range voters {
					m.Freeze(suspension, true)
					m.WallOffset = -suspension
				}
				s.recoverUnattended()
				s.Run(suspension + 30*time.Second)
				if s.Violations() == nil {
					s.part(nil, nil)
					s.mustServe(longestRecovery)
				}
			})
		})
	}
}

// growTo leaves a new generation with these voters. It returns as soon as a learner has their log.
func (s scene) growTo(voters, learners []*Member) {
	for _, m := range s.Members[1:] {
		m.Reboot()
	}
	s.Run(5 * time.Second)
	if err := s.outcomeOf(recoveryRun{asked: voters[0]}); err != nil {
		s.t.Fatal(err)
	}
	s.powerCut(voters[1:]...)
	s.Run(7 * time.Second)
	s.mustServe(5 * time.Second)
	generation := voters[0].node.State().Generation
	s.powerCut(learners...)
	s.RunUntil(10*time.Second, func() bool {
		return learners[0].SaveDisk().Last().Generation == generation
	})
	if listed := learners[0].SaveDisk().Last().Members; len(listed.Voters()) != len(voters) {
		s.t.Fatalf("the voters are %s, so this shows nothing", listed.Voters())
	}
}

// Without a roll nothing binds the old members. The operator empties those that they have given up.
func TestMembersThatWereTrulyOffDoNotServeAgainWithoutARoll(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		a.Kill()
		b.Kill()
		s.Run(5 * time.Second)
		run := recoveryRun{asked: c}
		run.onPromise = func(survey recovery.Survey, _ recovery.Plan) {
			for _, m := range []*Member{a, b} {
				if slices.Contains(survey.MembersLost, m.name) {
					m.PutBackDisk(leadership.Log{})
				}
			}
		}
		if err := s.outcomeOf(run); err != nil {
			t.Fatal(err)
		}
		s.mustServe(5 * time.Second)
		s.Isolate(a, b)
		a.Start()
		b.Start()
		s.Run(time.Minute)
	})
}
