package groupsim

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func (s scene) saveDisks() map[*Member]leadership.Log {
	disks := map[*Member]leadership.Log{}
	for _, m := range s.Members {
		disks[m] = m.SaveDisk()
	}
	return disks
}

func (s scene) powerCutOnto(disks map[*Member]leadership.Log) {
	for _, m := range s.Members {
		m.PutBackDisk(disks[m])
	}
	s.allowLostEntries()
	s.powerCut(s.Members...)
}

// putAllBack runs the group on disks from before a decision, and returns the newest disks.
func (s scene) putAllBack(areKeepersDown bool) map[*Member]leadership.Log {
	old := s.saveDisks()
	if !s.decide("kept") {
		s.t.Fatal("no roll covers the decision")
	}
	s.Run(100 * time.Millisecond)
	newest := s.saveDisks()
	setDown(areKeepersDown, s.keepers...)
	s.powerCutOnto(old)
	s.Run(3 * time.Second)
	return newest
}

func (s scene) mustServeWithDecision() {
	s.t.Helper()
	if !s.Serves(longestRecovery) || s.decision() != "kept" {
		s.t.Fatal("the sound log is lost")
	}
}

func TestOneSoundDiskMendsAGroupThatWasPutBack(t *testing.T) {
	for _, how := range []string{"rebooted", "restarted", "power cut", "no keepers", "large"} {
		t.Run(how, func(t *testing.T) {
			playWithRoll(t, 3, 3, func(s scene) {
				if how == "large" {
					s.commitRecord("large", bytes.Repeat([]byte("x"), 300<<10))
				}
				newest := s.putAllBack(how == "no keepers")
				m := pick(s.World, s.Members...)
				m.PutBackDisk(newest[m])
				switch how {
				case "restarted":
					m.Start()
				case "power cut":
					s.powerCut(s.Members...)
				default:
					s.powerCut(m)
				}
				s.Run(5 * time.Second)
				setDown(false, s.keepers...)
				s.mustServeWithDecision()
			})
		})
	}
}

func (w *World) commitRecord(key string, value []byte) {
	w.Leader().Do(func(n *leadership.Node, now leadership.Time) {
		_ = n.Propose(now, n.Status().Term, 0, 0, map[string][]byte{key: value})
	})
	isApplied := func() bool { return bytes.Equal(w.Leader().node.State().Records[key], value) }
	if !w.RunUntil(time.Second, isApplied) {
		w.violatef("%s was not committed", key)
	}
	w.Run(time.Second)
}

func TestARecoveryPrefersASoundLogToAnOutdatedOne(t *testing.T) {
	playWithRoll(t, 5, 3, func(s scene) {
		newest := s.putAllBack(false)
		sound := s.Members[0]
		s.Members[1].Kill()
		sound.PutBackDisk(newest[sound])
		s.powerCut(sound)
		s.Run(5 * time.Second)
		if err := s.outcomeOf(recoveryRun{asked: pick(s.World, sound, s.Members[2])}); err != nil {
			t.Fatal(err)
		}
		s.mustServeWithDecision()
	})
}

// Two members are put back with their markers, so the third still has its voter ID when it returns.
// After the longer absence, their leader has only a snapshot for it.
func TestAVerifiedMemberKeepsItsSoundLog(t *testing.T) {
	for _, entries := range []int{0, 1100} {
		playWithRoll(t, 3, 3, func(s scene) {
			a, b, c := s.three()
			old := s.saveDisks()
			s.decide("kept")
			s.Run(3 * time.Second)
			c.Kill()
			s.putBackWithMarker(b, old[b], a)
			s.putBackWithMarker(c, old[c], a)
			if !s.RunUntil(10*time.Second, s.isOutdated) {
				t.Fatal("the loss goes unnoticed")
			}
			for range entries {
				s.Leader().Do(func(n *leadership.Node, now leadership.Time) {
					_ = n.Propose(now, n.Status().Term, 0, 0, map[string][]byte{"filler": {1}})
				})
				s.Run(10 * time.Millisecond)
			}
			a.Start()
			s.mustServeWithDecision()
		})
	}
}
