package groupsim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// movesTimeLittle fails if timestamps get over 250 ms further ahead during a fault.
func (s scene) movesTimeLittle(fault func()) {
	s.t.Helper()
	s.mustServe(time.Second)
	before := s.Drift()
	fault()
	if s.RunUntil(2*time.Second, func() bool { return s.Drift() > before+250*time.Millisecond }) {
		s.t.Fatalf("time has jumped by %v", s.Drift()-before)
	}
	s.mustServe(10 * time.Millisecond)
}

func TestNoSingleFaultMovesTimeByMoreThanAQuarterSecond(t *testing.T) {
	for _, size := range []int{3, 5} {
		play(t, size, func(s scene) {
			s.movesTimeLittle(func() { s.Leader().Freeze(hiccup, false) })
			s.movesTimeLittle(func() { s.Leader().Freeze(time.Second, false) })
			s.movesTimeLittle(func() { s.handOver(s.followers()[0]) })
			old := s.Leader()
			s.movesTimeLittle(old.Crash)
			s.movesTimeLittle(old.Start)
			s.movesTimeLittle(old.Reboot)
			s.movesTimeLittle(old.Start)
		})
	}
}

// The restarted member commits the new era, and the only other bound is behind a slow disk.
func TestARestartBesideASlowDiskMovesTimeLittle(t *testing.T) {
	play(t, 3, func(s scene) {
		_, b, c := s.three()
		c.DiskTime = 15 * time.Millisecond
		b.Crash()
		s.movesTimeLittle(b.Start)
	})
}

func TestAHiccupMovesTheLeaseAndBackButNotTheLeader(t *testing.T) {
	for _, size := range []int{3, 5} {
		play(t, size, func(s scene) {
			leader := s.Leader()
			leader.Freeze(hiccup, false)
			s.keepsServing(hiccup, func() {})
			if s.Holder() == leader {
				t.Fatal("the lease has not moved")
			}
			s.keepsServing(2*time.Second, func() {})
			if s.Holder() != leader {
				t.Fatal("the lease has not come back")
			}
		})
	}
}

func TestATakeoverWaitsForNoDisk(t *testing.T) {
	play(t, 3, func(s scene) {
		for _, m := range s.Members {
			m.HangDisk(true)
		}
		old := s.Leader()
		old.Crash()
		if !s.RunUntil(2*time.Millisecond, func() bool { return s.Holder() != nil }) {
			t.Fatal("nobody holds the lease after a few round trips")
		}
		s.mustServe(10 * time.Millisecond)
	})
}

// Member c has promised the lease to b, and forgets that. The old holder then wakes.
func TestARestartedMemberDoesNotSupportTheHolderThatItHelpedToDepose(t *testing.T) {
	play(t, 3, func(s scene) {
		a, _, _ := s.three()
		s.Isolate(a)
		a.Freeze(time.Second, true)
		s.Run(900 * time.Millisecond)
		for _, m := range s.followers() {
			if m != a {
				s.Isolate(m)
				m.Kill()
				m.Start()
			}
		}
		s.Run(time.Second)
	})
}

func TestOnlyTheLeaderHoldsTheLeaseInTheReserve(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		setDown(true, s.keepers...)
		leader := s.Leader()
		s.RunUntil(5*time.Minute, func() bool {
			return s.Drift() < -5*time.Second && leader.Status().Horizon == leadership.InReserve
		})
		leader.Freeze(hiccup, false)
		if s.RunUntil(time.Second, func() bool { return s.Holder() != leader }) {
			t.Fatal("a follower holds the lease in the reserve")
		}
		s.mustServe(10 * time.Millisecond)
	})
}

// A follower that holds the lease may grant up to a ceiling that the leader has yet to apply.
func TestTheLeadersBoundOnTimestampsCoversTheCeilingsOfItsFollowers(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, _ := s.three()
		a.HangDisk(true)
		s.Run(300 * time.Millisecond)
		if _, bound := a.node.OracleTime(); bound < b.node.State().Ceiling.Millis() {
			t.Fatal("a follower may pass the leader's bound")
		}
	})
}

// The log is old enough to need a floor, but the clock has yet to reach its ceiling. The era with
// that floor takes long to store, and nobody may hold the old one meanwhile.
func TestAHolderThatWasPutBackIsNotSupportedWhileTheFloorIsStored(t *testing.T) {
	play(t, 3, func(s scene) {
		s.putBackWithMemory(rollback{age: 2100 * time.Millisecond, led: true})
		for _, m := range s.Members {
			m.DiskTime = 20 * time.Millisecond
		}
		s.mustServe(5 * time.Second)
	})
}

// Member c has not heard b since the snapshot, and has missed the last raises of the limit.
// It still supports a holder, because it has heard the leader within a second.
func TestAClaimantThatWasPutBackStartsAboveTheTimeOfItsVoters(t *testing.T) {
	for seed := range uint64(10) {
		w, snapshot := replayedTwice(seed, 2, func(w *World) {
			_, b, c := scene{w, t}.three()
			w.Cut(b, c)
			w.Run(6 * time.Second)
		})
		a, b, c := scene{w, t}.three()
		w.Run(2500 * time.Millisecond)
		w.Isolate(c)
		w.Run(600 * time.Millisecond)
		a.Kill()
		b.putBackTo(snapshot.Members[1], time.Millisecond)
		w.Heal()
		w.Run(2 * time.Second)
		if v := w.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, strings.Join(v, "\n"))
		}
		scene{w, t}.mustServe(time.Second)
	}
}
