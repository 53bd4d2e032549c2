package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const justOldEnough = 2050 * time.Millisecond

// eachSnapshot plays a scene in which b is the follower of which a snapshot has just been taken.
func eachSnapshot(t *testing.T, play func(s scene, earlierB *Member)) {
	for seed, level := range seedsAtEachLevel(10) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(4 * time.Second) })
		_, earlier, _ := scene{snapshot, t}.three()
		w.hideWhatWasApplied()
		play(scene{w, t}, earlier)
	}
}

func TestAVoterWhoseClockHasRacedIsInDoubt(t *testing.T) {
	eachSnapshot(t, func(s scene, earlier *Member) {
		a, b, c := s.three()
		s.Run(justOldEnough)
		s.Isolate(a)
		s.Run(time.Millisecond) // A heartbeat that is still on its way would give b away.
		a.Kill()
		b.putBackTo(earlier, 0)
		step := b.missed / 100 // With any less, an echo from its future would give it away.
		for range 100 {
			b.setForward(step)
		}
		s.letOnlyStand(c)
		s.Run(2 * time.Second)
		s.mustServe(time.Second)
		if !c.isInFloorTerm() {
			t.Fatal("floors were taken: false")
		}
	})
}

// Member b helps to depose a, and is put back. Its clock races through the second for which its
// support lasts, while it hears a peer in a way that cannot show that.
func TestOnlyAnOlderContactVouchesForAClock(t *testing.T) {
	for name, letHear := range map[string]func(s scene, a, c *Member){
		"a forgotten echo": func(s scene, _, c *Member) { s.Isolate(c) },
		"a restarted peer": func(s scene, a, c *Member) {
			s.Isolate(a)
			c.Kill()
			c.Start()
			s.letOnlyStand(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSnapshot(t, func(s scene, earlier *Member) {
				a, b, c := s.three()
				s.Run(30 * time.Millisecond)
				s.loses = func(from, to *Member, _ leadership.Message) bool {
					return from == b && to == a
				}
				s.Run(1850 * time.Millisecond)
				s.Isolate(a)
				s.Run(150 * time.Millisecond)
				s.checker.takeForSame(process{b.name, b.life}, process{b.name, b.life + 1})
				b.life++ // This drops the write in flight.
				b.writing = nil
				b.kept = nil
				b.putBackTo(earlier, 0)
				s.Heal()
				letHear(s, a, c)
				for range 7 {
					b.setForward(90 * time.Millisecond)
					s.Run(30 * time.Millisecond)
				}
				if b.repliesCount() {
					t.Fatal("its replies count, although its clock has raced")
				}
				s.Run(300 * time.Millisecond)
				if v := s.Violations(); v != nil {
					t.Fatal(v[0])
				}
			})
		})
	}
}

// The heartbeat is from just after the snapshot, and reaches b when its clock has gained 0.6 s.
func TestALateHeartbeatRenewsNoSupportAfterASolitude(t *testing.T) {
	eachSnapshot(t, func(s scene, earlier *Member) {
		b := s.Members[1]
		late := s.deposeLeaderAndPutVoterBack(earlier, false)
		b.race(700 * time.Millisecond)
		late[0].deliver(b)
		s.Run(200 * time.Millisecond)
		s.mustKeepPromises()
	})
}

// Member a hands over to b, helps to depose it, and is put back to when it led. The answers that it
// had then would support b until its clock has gained nearly a second.
func TestALeaderWhoseClockHasRacedSupportsNoSuccessor(t *testing.T) {
	eachSnapshot(t, func(s scene, earlierB *Member) {
		a, b, _ := s.three()
		end := s.Now() + justOldEnough
		s.handOver(b)
		s.Run(end - s.Now() - 150*time.Millisecond)
		s.Isolate(b)
		s.Run(150 * time.Millisecond)
		s.Isolate(a)
		s.putBackAtOnce(a, earlierB.world.Members[0])
		a.race(700 * time.Millisecond)
		s.Run(200 * time.Millisecond)
		s.mustKeepPromises()
	})
}

// A write waits in b's snapshot, and begins once its clock has caught up. That write must not make
// the restart that follows pass for a quick one.
func TestAVoterThatRestartsAfterItsClockHasRacedIsInDoubt(t *testing.T) {
	for seed, level := range seedsAtEachLevel(5) {
		w, snapshot := replayedTwice(seed, level, func(w *World) {
			w.Run(4 * time.Second)
			s := scene{w, t}
			_, b, _ := s.three()
			s.reserve() // A new leader would send only one entry at a time.
			w.RunUntil(time.Second, func() bool { return b.writing == nil })
			b.DiskTime = 20 * time.Millisecond
			b.hasSteadyDisk = true
			for range 2 {
				s.propose()
				w.Run(4 * time.Millisecond)
			}
		})
		s := scene{w, t}
		a, b, c := s.three()
		w.hideWhatWasApplied()
		w.Run(justOldEnough)
		w.Isolate(b)
		w.Run(time.Millisecond) // A heartbeat that is still on its way would give b away.
		a.Kill()
		s.putBackAtOnce(b, snapshot.Members[1])
		step := b.missed / 100
		for range 100 {
			b.setForward(step)
		}
		writes := b.Writes
		w.Run(100 * time.Millisecond)
		if b.Writes < writes+2 {
			t.Fatal("no write has begun since the rollback, so this shows nothing")
		}
		b.Kill()
		b.Start()
		w.Heal()
		s.letOnlyStand(c)
		w.Run(2 * time.Second)
		s.mustServe(time.Second)
		if !c.isInFloorTerm() {
			t.Fatal("floors were taken: false")
		}
	}
}
