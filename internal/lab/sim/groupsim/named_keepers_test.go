package groupsim

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// loseMembers empties every member's disk, and leaves them all stopped.
func (s scene) loseMembers() {
	for _, m := range s.Members {
		m.PutBackDisk(leadership.Log{})
	}
	s.Run(2 * time.Second)
}

// restoreBesideOffKeepers names the keepers that are down, and returns once the group serves.
func (s scene) restoreBesideOffKeepers(backup leadership.State) {
	s.t.Helper()
	var named []*keeper
	for _, k := range s.keepers {
		if k.isDown {
			named = append(named, k)
		}
	}
	if err := s.restoreByRoll(s.Members[0], backup, named...); err != nil {
		s.t.Fatal(err)
	}
	s.powerCut(s.Members...)
	s.mustServe(10 * time.Second)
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

func TestBesideNamedKeepersThoseThatRanOnHaveKeptTheTime(t *testing.T) {
	playWithRoll(t, 3, 5, func(s scene) {
		backup := s.hideRolls()
		s.setEveryWallClockBack(time.Minute)
		s.restoreBesideOffKeepers(backup)
	})
}

func TestBesideNamedKeepersThoseWithAnOlderRollHaveKeptTheTimeToo(t *testing.T) {
	playWithRoll(t, 3, 5, func(s scene) {
		s.part(nil, s.keepers[:1])
		s.Run(8 * time.Second)
		backup := s.hideRolls()
		s.setEveryWallClockBack(time.Minute)
		s.restoreBesideOffKeepers(backup)
	})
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
	playWithRoll(t, 3, 5, func(s scene) { s.restoreAfterRestartsUnderSlowClocks(9 * time.Second) })
}

func TestBesideNamedKeepersSlowClocksKeepTheOrderAfterRestarts(t *testing.T) {
	knownbug.Expect(t, "named-keeper-beside-slow-clocks", "P1: frontend")
	playWithRoll(t, 3, 5, func(s scene) { s.restoreAfterRestartsUnderSlowClocks(time.Minute) })
}

const (
	safePointsKey = "placement/safe-points"
	oneHold       = `{"holds":{"audit":{"service":"audit","timestamp":5}}}`
)

// holdAfterRestore restores the group while only so many keepers run. The operator then agrees to
// deletions, and sets a hold. It returns the backup.
func (s scene) holdAfterRestore(running int) leadership.State {
	backup := s.Leader().node.State()
	s.loseMembers()
	setDown(true, s.keepers[running:]...)
	s.restoreBesideOffKeepers(backup)
	s.commitRecord("placement/deletions-held", nil)
	s.commitRecord(safePointsKey, []byte(oneHold))
	s.Run(10 * time.Second)
	return backup
}

// mustProtectHold loses the members and the keepers that ran, and restores beside the others.
func (s scene) mustProtectHold(backup leadership.State, running int) {
	s.t.Helper()
	s.loseMembers()
	setDown(true, s.keepers[:running]...)
	setDown(false, s.keepers[running:]...)
	s.restoreBesideOffKeepers(backup)
	records := s.Leader().node.State().Records
	if string(records[safePointsKey]) != oneHold && !placement.HoldsDeletions(records) {
		s.t.Fatal("the hold is lost, and deletions go on")
	}
}

// In each of these, a recovery can do without the keepers that run during the first restore.
var fewRunning = []struct{ keepers, running int }{{3, 0}, {7, 1}, {15, 5}}

func playWithFewRunning(t *testing.T, scenario func(s scene, running int)) {
	for _, c := range fewRunning {
		t.Run(fmt.Sprint(c.running, " of ", c.keepers), func(t *testing.T) {
			playWithRoll(t, 3, c.keepers, func(s scene) { scenario(s, c.running) })
		})
	}
}

func TestARestoreBesideOnlyTheKeepersThatAnotherNamedProtectsAHold(t *testing.T) {
	knownbug.Expect(t, "named-keepers-mislead-next-recovery", "the hold is lost")
	playWithFewRunning(t, func(s scene, running int) {
		s.mustProtectHold(s.holdAfterRestore(running), running)
	})
}

// startAndHear records what placement would, at these nodes' first heartbeats in a generation.
func (s scene) startAndHear(keepers []*keeper) {
	setDown(false, keepers...)
	for _, k := range keepers {
		state := s.Leader().node.State()
		key := registry.Key(rangemap.NodeID(k.id))
		var record registry.Record
		if err := registry.DecodeRecord(state.Records, key, &record); err != nil {
			s.t.Fatal(err)
		}
		record.HeardIn = state.Generation
		encoded, _ := json.Marshal(record) // A record always encodes.
		s.commitRecord(key, encoded)
	}
}

func TestNamedKeepersThatHaveRunSinceMisleadNoRestore(t *testing.T) {
	playWithFewRunning(t, func(s scene, running int) {
		backup := s.holdAfterRestore(running)
		s.startAndHear(s.keepers)
		s.Run(10 * time.Second)
		s.mustProtectHold(backup, running)
	})
}

func TestNamedKeepersMisleadNoRestoreOfALaterBackup(t *testing.T) {
	playWithFewRunning(t, func(s scene, running int) {
		s.holdAfterRestore(running)
		s.mustProtectHold(s.Leader().node.State(), running)
	})
}
