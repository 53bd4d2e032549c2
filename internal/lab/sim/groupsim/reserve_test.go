package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/roll"
)

// In these scenes at most one member is damaged, and the operator names nobody.

// recoverBeside runs a recovery on a second machine of a member, which alone reaches the keepers.
// The other members go on hearing the first.
func (s scene) recoverBeside(twin *Member, r recoveryRun) error {
	for _, m := range s.Members {
		s.Cut(twin, m)
		s.Cut(m, twin)
		for _, k := range s.keepers {
			k.cutFrom[m] = true
		}
	}
	twin.Start()
	s.Run(2 * time.Second)
	r.asked = twin
	r.namesNobody = true
	err := s.outcomeOf(r)
	s.Run(5 * time.Second)
	return err
}

// The members' site is cut off, and the operator starts a snapshot of c's disk elsewhere.
func TestACopyOfOneMemberDoesNotRecoverBesideTheReserve(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		_, _, c := s.three()
		err := s.recoverBeside(c.Clone(), recoveryRun{})
		if s.Violations() == nil {
			s.mustBeAskedFor("a,b", err)
			s.mustServe(0)
		}
	})
}

// The machine that c has left keeps its rollback marker, so its disk passes for verified.
func TestAMachineThatAMemberHasLeftDoesNotRecoverBesideTheReserve(t *testing.T) {
	for _, keepersSawTheMove := range []bool{true, false} {
		playWithRoll(t, 3, 3, func(s scene) {
			_, _, c := s.three()
			setDown(!keepersSawTheMove, s.keepers...)
			c.Move().Start()
			s.Run(3 * time.Second)
			setDown(false, s.keepers...)
			_ = s.recoverBeside(c, recoveryRun{}) // Either group may serve, but not both.
			s.mustServe(time.Second)
		})
	}
}

// c recovers with the keepers. To a and b it seems dead, so it is started beside them on an empty
// disk.
func TestASubstituteForTheMemberThatRecoveredDoesNotReopenTheReserve(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		s.part([]*Member{c}, s.keepers)
		s.Run(5 * time.Second)
		if err := s.outcomeOf(recoveryRun{asked: c, misnames: true}); err != nil {
			t.Fatal(err)
		}
		s.mustServe(time.Second)
		twin := c.Clone()
		twin.PutBackDisk(leadership.Log{})
		twin.TakeAddress()
		s.part([]*Member{a, b, twin}, nil)
		twin.Start()
		s.Run(5 * time.Second)
		s.mustServe(0)
	})
}

// The keepers last heard of a group of one, so a copy of its disk recovers with no operator.
func TestAGroupThatHasGrownFromOneUnseenHasNoReserve(t *testing.T) {
	playWithRoll(t, 1, 3, func(s scene) {
		twin := s.Members[0].Clone()
		setDown(true, s.keepers...)
		s.growFromOne()
		setDown(false, s.keepers...)
		if err := s.recoverBeside(twin, recoveryRun{unattended: true}); err != nil {
			t.Fatal(err)
		}
		if s.Leader() != twin {
			t.Fatal("the copy does not lead")
		}
	})
}

// Every range has a replica in each zone, and so keeps its majority.
func TestTimestampsOutlastTheLargestOfUnevenZones(t *testing.T) {
	for _, sizes := range [][]int{{3, 1, 1}, {20, 3, 3}, {10, 10}} {
		play(t, 3, func(s scene) {
			a, _, _ := s.three()
			s.AddKeepersIn(sizes...)
			s.Run(4 * time.Second)
			if _, found := roll.LedgerIn(a.node.State().Records); !found {
				t.Fatal("there is no roll")
			}
			setDown(true, s.keepers[:sizes[0]]...)
			a.Kill()
			s.Run(time.Minute)
			s.mustServe(0)
		})
	}
}

// A process that restarts keeps its voter ID, even if it has been demoted meanwhile.
func TestTheReserveGoesOnOnceAKilledLeaderIsBack(t *testing.T) {
	for _, away := range []time.Duration{time.Second, 15 * time.Second} {
		playWithRoll(t, 3, 3, func(s scene) {
			a, _, _ := s.three()
			setDown(true, s.keepers...)
			s.Run(45 * time.Second)
			a.Crash()
			s.Run(away)
			a.Start()
			s.mustServe(2 * time.Second) // The leader first gives the keepers a second.
			s.Run(time.Second)
			s.keepsServing(3*time.Second, func() {})
		})
	}
}

// The cluster's first roll reaches only one other member of five, and is never committed. The
// majority then reaches no storage node, so no horizon ever binds it.
func TestARollThatNoKeeperHasSeenStopsNoOldMajority(t *testing.T) {
	play(t, 5, func(s scene) {
		leader := s.Leader()
		survivor := s.followers()[0]
		hasRoll := func(m *Member) bool {
			_, found := roll.LedgerIn(m.node.RecoveryInfo(m.time()).Log.Last().Records)
			return found
		}
		s.loses = func(from, to *Member, _ leadership.Message) bool {
			return from == leader && to != survivor && hasRoll(leader)
		}
		s.AddKeepers(3)
		s.RunUntil(time.Second, func() bool { return hasRoll(survivor) })
		leader.Kill()
		s.loses = nil
		s.part([]*Member{survivor}, s.keepers)
		s.Run(5 * time.Second)
		if s.outcomeOf(recoveryRun{asked: survivor, misnames: true}) == nil {
			s.Run(5 * time.Second)
			t.Errorf("the survivor has recovered beside a majority: %v", s.Violations())
		}
	})
}

// The next leader's log is old, and a floor from the time would be beyond the horizon.
func TestTheReserveOutlastsSecondsWithoutALeader(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, _ := s.three()
		setDown(true, s.keepers...)
		s.Run(45 * time.Second)
		s.Isolate(a)
		s.Isolate(b)
		s.Run(5 * time.Second)
		term := s.checker.newest.Term
		s.Heal()
		s.mustServe(3 * time.Second)
		if s.checker.newest.Term == term {
			t.Fatal("there was no election, so this shows nothing")
		}
	})
}

// Members a and b renew the roll while c is cut off, and their timestamps get 3 s ahead. Then
// a dies, and b is put back with its marker to a time in the reserve.
func TestARollbackIntoTheReserveKeepsTheOrder(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		setDown(true, s.keepers...)
		s.Run(45 * time.Second)
		old := b.SaveDisk()
		s.Cut(b, c) // Otherwise c would make it rejoin.
		s.Run(time.Second)
		s.Isolate(c)
		setDown(false, s.keepers...)
		s.Run(8 * time.Second)
		s.runAhead()
		s.handOver(b)
		s.mustServe(time.Second)
		s.putBackWithMarker(b, old, a)
		s.mustServe(4 * time.Second)
	})
}

// Every member answers the second recovery. But a's answer comes from a copy of its disk, while a
// itself is cut off, and serves on as the only voter.
func TestARecoveryOutwaitsAnOnlyVoterWhoseCopyHasAnswered(t *testing.T) {
	recoverBesideAnOnlyVoter(t, 0)
	recoverBesideAnOnlyVoter(t, 9*time.Second) // By such clocks the horizon is reached sooner.
}

func recoverBesideAnOnlyVoter(t *testing.T, fastBy time.Duration) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b := s.leaveOnlyVoter()
		b.WallOffset = fastBy
		for _, k := range s.keepers {
			k.wallOffset = fastBy
		}
		twin := a.Clone()
		twin.Reboot()
		twin.TakeAddress()
		for _, m := range s.Members {
			s.Cut(a, m)
			s.Cut(m, a)
			m.Start()
		}
		for _, k := range s.keepers {
			k.cutFrom[a] = true
		}
		s.Run(2 * time.Second)
		if err := s.outcomeOf(recoveryRun{asked: b, namesNobody: true}); err != nil {
			t.Fatal(err)
		}
		s.checker.margin = fastBy // The new generation begins at the time of those clocks.
		s.checker.marginAt = s.now
		s.Run(5 * time.Second)
	})
}
