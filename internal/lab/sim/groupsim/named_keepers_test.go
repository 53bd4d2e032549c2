package groupsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/recovery"
)

// loseMembers empties every member's disk, and leaves them all stopped.
func (s scene) loseMembers() {
	for _, m := range s.Members {
		m.PutBackDisk(leadership.Log{})
	}
	s.Run(2 * time.Second)
}

// restoreBesideOffKeepers names the keepers that are down, and gives their disks up if it must. It
// returns once the group serves.
func (s scene) restoreBesideOffKeepers(backup leadership.State) {
	s.t.Helper()
	isUp := func(k *keeper) bool { return !k.isDown }
	named := slices.DeleteFunc(slices.Clone(s.keepers), isUp)
	err := s.restoreByRoll(s.Members[0], backup, named...)
	if asksForDisks(err) {
		err = s.restoreGivingUp(s.Members[0], backup, nil, named)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	s.powerCut(s.Members...)
	s.mustServe(10 * time.Second)
}

func asksForDisks(err error) bool {
	missing, isAsked := errors.AsType[*recovery.MissingFactsError](err)
	return isAsked && len(missing.DiskLost) > 0
}

// hideRolls cuts two keepers of five off, while the group serves on for two minutes. It then loses
// the members, switches the other keepers off, and returns a backup from before the cut.
func (s scene) hideRolls() leadership.State {
	backup := s.Leader().node.State()
	s.part(nil, s.keepers[:2])
	s.Run(2 * time.Minute)
	s.mustServe(0)
	s.loseMembers()
	setDown(true, s.keepers[2:]...)
	s.part(nil, nil)
	return backup
}

func (s scene) setEveryWallClockBack(by time.Duration) {
	for _, m := range s.Members {
		m.WallOffset = -by
	}
	for _, k := range s.keepers {
		k.wallOffset = -by
	}
}

// restartKeepers makes them forget how long they have had their rolls.
func (s scene) restartKeepers() {
	for _, k := range s.keepers {
		k.storedAt = s.now
	}
}

func TestBesideNamedKeepersThatRanOnSlowClocksKeepTheOrder(t *testing.T) {
	for _, firstCutBy := range []time.Duration{0, 8 * time.Second} {
		playWithRoll(t, 3, 5, func(s scene) {
			s.part(nil, s.keepers[:1])
			s.Run(firstCutBy)
			backup := s.hideRolls()
			s.setEveryWallClockBack(time.Minute)
			s.restoreBesideOffKeepers(backup)
		})
	}
}

func TestBesideNamedKeepersOneLeapingClockMovesNoTime(t *testing.T) {
	for _, answering := range []int{1, 2} {
		playWithRoll(t, 3, 5, func(s scene) {
			backup := s.hideRolls()
			setDown(true, s.keepers[answering:]...)
			s.keepers[0].storedAt -= time.Hour
			s.restoreBesideOffKeepers(backup)
			if s.Drift() > 5*time.Second {
				t.Fatalf("timestamps are %v ahead", s.Drift())
			}
		})
	}
}

func (s scene) restoreAfterRestartsUnderSlowClocks(slowBy time.Duration) {
	backup := s.hideRolls()
	s.setEveryWallClockBack(slowBy)
	s.restartKeepers()
	s.restoreBesideOffKeepers(backup)
}

func TestBesideNamedKeepersTheClocksHaveAMargin(t *testing.T) {
	playWithRoll(t, 3, 5, func(s scene) {
		s.watchLag = 9 * time.Second
		s.restoreAfterRestartsUnderSlowClocks(s.watchLag)
	})
}

func TestBesideNamedKeepersSlowClocksKeepTheOrderAfterRestarts(t *testing.T) {
	playWithRoll(t, 3, 5, func(s scene) { s.restoreAfterRestartsUnderSlowClocks(time.Minute) })
}

// The operator's clock is a minute fast, or they have rounded the time up.
func TestATimeThatHasYetToComeLeavesTimestampsNoLead(t *testing.T) {
	playWithRoll(t, 3, 5, func(s scene) {
		s.watchLag = -time.Minute
		s.restoreBesideOffKeepers(s.hideRolls())
		if s.Drift() > maxDrift {
			t.Fatalf("timestamps are %v ahead", s.Drift())
		}
	})
}

// playEachSplit plays a scenario with some numbers of keepers, of which the first few run.
func playEachSplit(t *testing.T, scenario func(s scene, off []*keeper)) {
	for _, c := range []struct{ running, keepers int }{
		{0, 1}, {1, 2}, {0, 3}, {1, 3}, {2, 3}, {2, 5}, {3, 6},
		{1, 7}, {3, 7}, {4, 7}, {5, 15}, {7, 15}, {8, 15},
	} {
		t.Run(fmt.Sprint(c.running, " of ", c.keepers), func(t *testing.T) {
			playWithRoll(t, 3, c.keepers, func(s scene) {
				scenario(s, s.keepers[c.running:])
			})
		})
	}
}

// The first restore is refused until most keepers run, and the operator starts them one by one.
// The second hears only those that the first has not.
func TestARestoreBesideOnlyTheKeepersThatAnotherNamedProtectsAHold(t *testing.T) {
	const key = "placement/safe-points"
	const oneHold = `{"holds":{"audit":{"service":"audit","timestamp":5}}}`
	playEachSplit(t, func(s scene, off []*keeper) {
		backup := s.Leader().node.State()
		s.loseMembers()
		setDown(true, off...)
		for asksForDisks(s.restoreByRoll(s.Members[0], backup, off...)) {
			setDown(false, off[0])
			off = off[1:]
		}
		s.powerCut(s.Members...)
		s.mustServe(10 * time.Second)
		s.commitRecord("placement/deletions-held", nil)
		s.commitRecord(key, []byte(oneHold))
		s.Run(10 * time.Second)

		s.loseMembers()
		setDown(true, s.keepers...)
		setDown(false, off...)
		s.restoreBesideOffKeepers(backup)
		records := s.Leader().node.State().Records
		if string(records[key]) != oneHold && !placement.HoldsDeletions(records) {
			s.t.Fatal("the hold is lost, and deletions go on")
		}
	})
}
