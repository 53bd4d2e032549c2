package groupsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// In these scenes the group's clock is ahead of the true time, or of most wall clocks.

const testLead = 10 * time.Minute

// playAhead begins with a group that has moved in ahead, and whose wall clocks are right.
func playAhead(t *testing.T, scenario func(s scene)) {
	playPrepared(t, func(s scene) { s.moveInAhead(testLead) }, scenario)
}

func playPrepared(t *testing.T, prepare, scenario func(s scene)) {
	s := scene{New(1, 3), t}
	prepare(s)
	s.mustServe(5 * time.Second)
	s.Run(6 * time.Second)
	scenario(s)
	s.mustKeepPromises()
}

func (s scene) mustBeAheadBy(lead time.Duration) {
	s.t.Helper()
	s.mustKeepPromises()
	if (s.Drift() - lead).Abs() > maxDrift {
		s.t.Fatalf("timestamps are %v ahead, and not %v", s.Drift(), lead)
	}
}

func (s scene) resumeAfterPowerCut() {
	s.t.Helper()
	s.powerCut(s.Members...)
	s.mustServe(90 * time.Second)
	s.Run(time.Second)
}

func TestALeadHidesNoMemberThatIsPutBack(t *testing.T) {
	for cause, prepare := range map[string]func(scene){
		"origin": func(s scene) { s.moveInAhead(testLead) },
		"fast clocks": func(s scene) {
			s.checker.margin = 2 * testLead
			s.Members[0].WallOffset = testLead
			s.Members[1].WallOffset = testLead
		},
	} {
		for _, r := range []rollback{{}, {led: true}, {lagged: true}, {setsBoth: true}} {
			r.age = 8 * time.Second
			t.Run(fmt.Sprintf("%s %+v", cause, r), func(t *testing.T) {
				playPrepared(t, prepare, func(s scene) {
					s.putBackWithMemory(r)
					s.mustServe(2 * time.Second)
					s.Run(time.Second)
					s.mustBeAheadBy(testLead)
				})
			})
		}
	}
}

func TestOneWrongClockDoesNotChangeTheLoggedLead(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		playAhead(t, func(s scene) {
			a, _, c := s.three()
			c.Kill()
			a.WallOffset = offset
			s.Run(2 * time.Second)
			s.serveAndPutAllBack(10 * time.Second)
			a.WallOffset = 0
			s.resumeAfterPowerCut()
			s.mustBeAheadBy(testLead)
		})
	}
}

func TestClocksThatWereOnceFastLeaveALoggedLead(t *testing.T) {
	for _, fastBy := range []time.Duration{time.Hour, wrongDate} {
		play(t, 3, func(s scene) {
			s.checker.margin = fastBy + time.Minute
			s.skewMembers(2, fastBy)
			s.resumeAfterPowerCut()
			s.skewMembers(0, 0)
			s.Run(2 * time.Second)
			s.serveAndPutAllBack(10 * time.Second)
			s.resumeAfterPowerCut()
			s.mustBeAheadBy(fastBy)
		})
	}
}

func TestSlowClocksThrowTimeAheadOnlyIfNoLeaderSeesThemSetRight(t *testing.T) {
	for seenFor, lead := range map[time.Duration]time.Duration{
		0: leadership.MaxLead, 2 * time.Second: 0,
	} {
		play(t, 3, func(s scene) {
			s.checker.margin = 2 * wrongDate
			s.skewMembers(3, -wrongDate)
			s.Run(2 * time.Second)
			s.skewMembers(0, 0)
			s.Run(seenFor)
			s.resumeAfterPowerCut()
			s.mustBeAheadBy(lead)
		})
	}
}

func TestAGroupWithALeadMakesUpForAPause(t *testing.T) {
	playAhead(t, func(s scene) {
		for _, m := range s.Members {
			m.Freeze(time.Minute, false)
		}
		s.Run(time.Minute + 3*time.Second)
		s.mustBeAheadBy(testLead)
	})
}

// Every disk is put back by 2 minutes, which is well past the horizon of the keepers' old roll.
func TestRightKeepersMakeUpForSlowMembers(t *testing.T) {
	for name, slow := range map[string]struct {
		members int
		by      time.Duration
	}{
		"one is right":   {2, 100 * time.Second},
		"behind the log": {3, time.Hour},
		"a little":       {3, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playAhead(t, func(s scene) {
				s.keepRoll(3)
				s.serveAndPutAllBack(2 * time.Minute)
				s.skewMembers(slow.members, -slow.by)
				s.resumeAfterPowerCut()
			})
		})
	}
}

func TestFastKeepersNeitherMoveTimeNorStopIt(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		s.skewKeepers(3, time.Hour)
		s.powerCut(s.Members...)
		s.mustServe(40 * time.Second)
		s.mustBeAheadBy(0)
	})
}

func TestAnOnlyVoterKeepsItsLeadThroughAnOutage(t *testing.T) {
	playAhead(t, func(s scene) {
		s.keepRoll(3)
		a, _ := s.leaveOnlyVoter()
		lead := s.Drift()
		a.Kill()
		s.Run(15 * time.Second)
		a.Start()
		s.mustServe(2 * time.Second)
		s.mustBeAheadBy(lead)
	})
}

// restoreWithoutRoll loses every disk. The operator states the time that the wall clocks show.
func (s scene) restoreWithoutRoll(backup leadership.State) {
	s.t.Helper()
	for _, m := range s.Members {
		m.PutBackDisk(leadership.Log{})
	}
	s.allowLostEntries()
	s.Run(time.Second)
	s.watchLag = 0
	s.watchLag = time.Duration(s.watchMillis()-s.Members[0].time().WallMillis) * time.Millisecond
	s.restore(s.Members[0], backup)
	s.mustKeepPromises()
	s.outwait()
	s.resumeAfterPowerCut()
	s.mustLead(recoveryTime)
}

func TestARestoreLongAfterMovingInBringsNoLeadBack(t *testing.T) {
	const later = 100 * 24 * time.Hour
	playAhead(t, func(s scene) {
		backup := s.Leader().node.State()
		s.checker.margin = later + time.Hour
		s.setEveryWallClockBack(-later) // The true time skips ahead.
		s.nodesWallOffset = later
		s.restoreWithoutRoll(backup)
		s.mustBeAheadBy(later)
	})
}

func TestARestoreAllowsForALeadFromFastClocks(t *testing.T) {
	const lead = 30 * time.Second
	play(t, 3, func(s scene) {
		s.checker.margin = testLead
		s.skewMembers(2, lead)
		s.resumeAfterPowerCut()
		s.skewMembers(0, 0)
		s.Run(2 * time.Second)
		backup := s.Leader().node.State()
		s.Run(20 * time.Second)
		s.restoreWithoutRoll(backup)
	})
}

// The IDs are ahead of their floor since the founding, or since they have leapt past a node's.
func TestRestoresOfAnyBackupsInAnyOrderRaiseHighIDs(t *testing.T) {
	const high = 1 << 50
	for name, origin := range map[string]leadership.Origin{
		"origin": {Timestamp: 7, ID: high}, "leap": {},
	} {
		t.Run(name, func(t *testing.T) {
			playPrepared(t, func(s scene) { s.Origin = origin }, func(s scene) {
				s.Leader().Do(func(n *leadership.Node, now leadership.Time) {
					_ = n.Propose(now, n.Status().Term, 0, high, nil)
				})
				s.Run(time.Second)
				early := s.Leader().node.State()
				s.Run(time.Minute)
				late := s.Leader().node.State()
				given := uint64(high)
				for _, backup := range []leadership.State{early, late} {
					s.restoreWithoutRoll(backup)
					last := s.Leader().lastID()
					if last <= given {
						t.Fatalf("IDs go back from %d to %d", given, last)
					}
					given = last
				}
			})
		})
	}
}

func TestARestoreByTheRollAddsNoAgeToHighIDs(t *testing.T) {
	moveIn := func(s scene) { s.Origin = leadership.Origin{Timestamp: 7, ID: 1 << 50} }
	playPrepared(t, moveIn, func(s scene) {
		s.keepRoll(3)
		backup := s.Leader().node.State()
		for range 3 {
			for _, m := range s.Members {
				m.PutBackDisk(leadership.Log{})
			}
			if err := s.restoreByRoll(s.Members[0], backup); err != nil {
				t.Fatal(err)
			}
			s.resumeAfterPowerCut()
			s.Run(6 * time.Second)
		}
		given := s.Leader().lastID()
		setDown(true, s.keepers...)
		for _, m := range s.Members {
			m.PutBackDisk(leadership.Log{})
		}
		if err := s.restoreGivingUp(s.Members[0], backup, s.keepers, s.keepers); err != nil {
			t.Fatal(err)
		}
		if last := s.Members[0].disk.Last().LastID(); last <= given {
			t.Fatalf("IDs go back from %d to %d", given, last)
		}
	})
}

// A backup from before the roll is restored while the keepers are off. So that generation has the
// first lead and no horizon, and the next restore finds a roll that seems to bound everything.
// It vouches only for a backup that has a roll.
func TestARestoreByAnAbandonedRollAllowsForTheFirstLead(t *testing.T) {
	for _, hasRoll := range []bool{false, true} {
		playAhead(t, func(s scene) {
			early := s.Leader().node.State()
			s.keepRoll(3)
			backup := early
			if hasRoll {
				backup = s.Leader().node.State()
			}
			setDown(true, s.keepers...)
			s.restoreWithoutRoll(early)
			s.Run(time.Minute)
			s.loseMembers()
			setDown(false, s.keepers...)
			s.restartKeepers()
			if err := s.restoreByRoll(s.Members[0], backup); err != nil {
				t.Fatal(err)
			}
			s.resumeAfterPowerCut()
		})
	}
}

// The keepers' clocks are read only when the roll is renewed, so their logged lead is still false.
func TestClocksThatWereJustSetRightDoNotProlongAPause(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		_, b, c := s.three()
		s.setEveryWallClockBack(time.Hour)
		s.Run(6 * time.Second)
		c.Kill()
		s.Run(time.Second)
		b.Freeze(3*time.Second, false)
		s.setEveryWallClockBack(0)
		s.Run(3 * time.Second)
		s.mustServe(2 * time.Second)
	})
}
