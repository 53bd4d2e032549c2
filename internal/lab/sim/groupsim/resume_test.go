package groupsim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
)

// In these scenes more members are damaged than they can find out among themselves.

const decisionKey = "etcd/decision"

// decide commits a decision, and says whether a settled roll has come to cover it.
func (w *World) decide(value string) bool {
	leader := w.Leader()
	leader.Do(func(n *leadership.Node, now leadership.Time) {
		records := map[string][]byte{decisionKey: []byte(value)}
		_ = n.Propose(now, n.Status().Term, 0, 0, records) // A failure shows below.
	})
	if !w.RunUntil(time.Second, func() bool { return w.decision() == value }) {
		return false
	}
	index := leader.node.State().Index
	var checked uint64 // Decoding the ledger after every event would take most of a test's time.
	isCovered := func() bool {
		state := leader.node.State()
		isNew := state.Index != checked
		checked = state.Index
		return isNew && roll.Covers(state, index)
	}
	return w.RunUntil(10*time.Second, isCovered)
}

func (w *World) decision() string { return string(w.Leader().node.State().Records[decisionKey]) }

// allowLostEntries stops the comparison of logs. Timestamps are still checked.
func (w *World) allowLostEntries() {
	w.watch = func(*Member, leadership.Ready) { clear(w.checker.log) }
	clear(w.checker.log)
}

func (w *World) isOutdated() bool {
	leader := w.Leader()
	return leader != nil && leader.Status().Unproven != nil && leader.Status().Unproven.IsOutdated
}

// loseDecision leaves one member empty, one put back and one behind, and all of them stopped.
func (s scene) loseDecision() {
	a, b, c := s.three()
	c.Reboot()
	old := b.SaveDisk()
	if !s.decide("lost") {
		s.t.Fatal("no roll covers the decision")
	}
	a.PutBackDisk(leadership.Log{})
	b.PutBackDisk(old)
	s.allowLostEntries()
}

func TestARegroupedLogThatLacksADecisionWaitsForAnOperator(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		s.loseDecision()
		for range 2 { // The old log grows past the lost one meanwhile.
			s.powerCut(s.Members...)
			if s.Serves(longestRecovery) || !s.isOutdated() {
				t.Fatal("the group goes on without the decision")
			}
		}
		if err := s.outcomeOf(recoveryRun{asked: s.Leader(), namesNobody: true}); err != nil {
			t.Fatal(err)
		}
		s.mustServe(time.Second)
	})
}

// Half of the keepers settle a roll, and the other half are those that return first.
func TestHalfOfTheKeepersCannotVouchForALog(t *testing.T) {
	playWithRoll(t, 3, 6, func(s scene) {
		setDown(true, s.keepers[:3]...)
		s.loseDecision()
		setDown(false, s.keepers[:3]...)
		setDown(true, s.keepers[3:]...)
		s.powerCut(s.Members...)
		s.mustNotServe()
		setDown(false, s.keepers[3])
		if !s.RunUntil(2*pushTimeout, s.isOutdated) {
			t.Fatal("the loss goes unnoticed")
		}
	})
}

func TestALogThatHasRegroupedWithoutADecisionDoesNotRecoverByItself(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		s.loseDecision()
		s.powerCut(a, b, c)
		s.Run(5 * time.Second)
		a.Kill()
		s.powerCut(b, c)
		s.Run(2 * time.Second)
		err := s.outcomeOf(recoveryRun{asked: b, unattended: true})
		if !strings.Contains(fmt.Sprint(err), "lack the latest entries") {
			t.Fatalf("the recovery ends with: %v", err)
		}
	})
}

// The member is put back with its marker and its wall clock, and its only peer has restarted. The
// keepers have stored later rolls, or were away meanwhile, or have since lost the time themselves.
func TestAMemberThatIsPutBackBesideARestartedPeerKeepsTheOrder(t *testing.T) {
	const age = 9 * time.Second
	for _, keepers := range []string{"renewing", "away", "away and slow", "rebooted and slow"} {
		t.Run(keepers, func(t *testing.T) {
			playWithRoll(t, 3, 3, func(s scene) {
				a, b, c := s.three()
				setDown(strings.Contains(keepers, "away"), s.keepers...)
				c.Crash()
				old := b.SaveDisk()
				s.Run(age / 2)
				if keepers == "rebooted and slow" {
					s.Run(time.Second)
					setDown(true, s.keepers...)
				}
				s.Run(age / 2)
				setDown(false, s.keepers...)
				for _, k := range s.keepers {
					if strings.Contains(keepers, "slow") {
						k.wallOffset = -age
					}
					if strings.Contains(keepers, "rebooted") {
						k.storedAt = s.now
					}
				}
				b.WallOffset = -age
				s.putBackWithMarker(b, old, a)
				c.Start()
				s.mustServe(longestRecovery)
				s.Run(time.Second)
			})
		})
	}
}

// Seats change by themselves, so their loss must not need an operator.
func TestALogThatWasPutBackRegainsTheSeatsFromTheRoll(t *testing.T) {
	const key = "placement/seats/1"
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		s.Isolate(c)
		old := b.SaveDisk()
		a.Do(func(n *leadership.Node, now leadership.Time) {
			_ = n.Propose(now, n.Status().Term, 0, 0, map[string][]byte{key: []byte("{}")})
		})
		s.Run(6 * time.Second)
		s.putBackWithMarker(b, old, a)
		s.mustServe(4 * time.Second)
		if s.Leader().node.State().Records[key] == nil {
			t.Fatal("the seats are lost")
		}
	})
}

// The operator has accepted that loss already.
func TestARollThatARestoreDidNotHearOfStopsNothing(t *testing.T) {
	playWithRoll(t, 3, 9, func(s scene) {
		a, b, c := s.three()
		backup := a.node.State()
		setDown(true, s.keepers[1:]...)
		s.decide("never confirmed")
		for _, m := range s.Members {
			m.PutBackDisk(leadership.Log{})
		}
		setDown(false, s.keepers...)
		setDown(true, s.keepers[0])
		if err := s.restoreByRoll(a, backup); err != nil {
			t.Fatal(err)
		}
		setDown(false, s.keepers[0])
		s.powerCut(a, b, c)
		s.mustServe(time.Second)
	})
}

func TestOldMembersDoNotOverwriteARestoredDirectory(t *testing.T) {
	for _, haveRebooted := range []bool{false, true} {
		playWithRoll(t, 3, 3, func(s scene) {
			a, b, c := s.three()
			backup := a.node.State()
			for _, m := range s.Members {
				m.Kill()
				if haveRebooted {
					m.Reboot()
				}
			}
			if err := s.restoreByRoll(a, backup); err != nil {
				t.Fatal(err)
			}
			for _, m := range s.Members {
				m.Start()
			}
			s.mustNotServe()
			b.PutBackDisk(leadership.Log{})
			c.PutBackDisk(leadership.Log{})
			s.powerCut(b, c)
			s.mustServe(2 * time.Second)
		})
	}
}

func TestABackupFromJustAfterARecoveryRestoresEveryMember(t *testing.T) {
	play(t, 3, func(s scene) {
		a, _ := s.leaveOnlyVoter()
		if members := a.node.State().MembersToRestore(); len(members) != 3 {
			t.Fatalf("the backup restores %s", members)
		}
	})
}

func TestAPowerCutBesideADeadKeeperNeedsNoOperatorAndNoWait(t *testing.T) {
	for _, keepers := range []int{3, 6} {
		playWithRoll(t, 3, keepers, func(s scene) {
			s.decide("kept")
			for i, k := range s.keepers {
				k.isDown = i%3 == 0
				k.storedAt = s.now
			}
			s.powerCut(s.Members...)
			s.mustServe(time.Second)
		})
	}
}

// Both disks have all that the roll covers, but only the third may have what came after.
func TestMembersThatKnowTheirDisksToBeOldDoNotRecoverByThemselves(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		s.decide("covered")
		s.Run(100 * time.Millisecond)
		old := b.SaveDisk()
		s.Run(3 * time.Second)
		c.Kill()
		a.PutBackDisk(leadership.Log{})
		b.PutBackDisk(old)
		a.Start()
		b.Start()
		s.Run(2 * time.Second)
		err := s.outcomeOf(recoveryRun{asked: b, unattended: true})
		if !strings.Contains(fmt.Sprint(err), "an empty or an old disk") {
			t.Fatalf("the recovery ends with: %v", err)
		}
	})
}

// A promise marks a sound disk as stale too.
func TestAnUnattendedRecoveryIsRepeatedAfterAnotherPowerCut(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		a.Kill()
		s.powerCut(b, c)
		s.Run(2 * time.Second)
		recoveryRun{asked: b, unattended: true}.begin()
		s.Run(time.Second)
		s.powerCut(b, c)
		s.Run(2 * time.Second)
		if c.Status().DiskState != leadership.Stale {
			t.Fatal("nothing was promised, so this shows nothing")
		}
		if err := s.outcomeOf(recoveryRun{asked: b, unattended: true}); err != nil {
			t.Fatal("the second recovery ends with:", err)
		}
		s.mustServe(time.Second)
	})
}

// The member that was asked dies once the keepers have promised, and the others never hear of it.
func TestRecoverEndsAGroupWhoseKeepersHavePromisedALaterGeneration(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, _, c := s.three()
		c.Kill()
		later := a.node.State().Generation + 1
		s.keepers[0].disk.Promised = later
		err := s.outcomeOf(recoveryRun{asked: a, namesNobody: true})
		if !strings.Contains(fmt.Sprint(err), "the group is alive") {
			t.Fatalf("on the word of one keeper, the recovery ends with: %v", err)
		}
		s.callOnKeepers(a, recovery.Plan{HasRoll: true, Generation: later})
		if err := s.outcomeOf(recoveryRun{asked: a, namesNobody: true}); err != nil {
			t.Fatal(err)
		}
		s.mustServe(time.Second)
	})
}

// resumeStorm puts any of the members' disks back to any earlier round, under any slow clocks, and
// lets the group resume in whatever way it can. The operator recovers only once it cannot.
func resumeStorm(seed uint64) *World {
	w := New(seed, []int{3, 5}[seed%2])
	w.Serves(recoveryTime)
	w.keepRoll(pick(w, 3, 4, 6))
	w.allowLostEntries()
	images := map[*Member][]leadership.Log{}
	var confirmed string
	for round := range 4 {
		for _, m := range w.Members {
			images[m] = append(images[m], m.SaveDisk())
		}
		setDown(true, pick(w, w.keepers...))
		if w.random.IntN(2) == 0 && w.decide(fmt.Sprint(round)) {
			confirmed = fmt.Sprint(round)
		}
		w.Run(w.upTo(8 * time.Second))
		victims := pick(w, w.Members, some(w, w.Members))
		for _, m := range victims {
			m.PutBackDisk(pick(w, images[m]...))
			m.WallOffset = -pick(w, 0, w.upTo(20*time.Second))
		}
		setDown(true, some(w, w.keepers)...)
		scene{World: w}.powerCut(w.Members...)
		pick(w, w.Members...).Kill()
		w.Run(pick(w, 0, 2*time.Second))
		recoveryRun{asked: pick(w, w.Members...), unattended: true}.begin()
		w.Run(100 * time.Millisecond)
		for _, m := range w.Members {
			m.Start()
		}
		w.after(w.upTo(5*time.Second), func() { setDown(false, w.keepers...) })
		if !w.Serves(time.Minute) {
			err := w.outcomeOf(recoveryRun{asked: w.Members[0], namesNobody: true})
			if len(victims) == 0 || err != nil || !w.Serves(recoveryTime) {
				w.violatef("%d old disks needed an operator, who got: %v", len(victims), err)
				return w
			}
			confirmed = w.decision()
		}
		w.Run(6 * time.Second)
		if w.decision() < confirmed {
			w.violatef("the decision %s is lost, and no operator has agreed", confirmed)
		}
	}
	return w
}

//suite:long
func TestResumeStorms(t *testing.T) {
	for i := range *seeds / 200 {
		if v := resumeStorm(*first + i).Violations(); v != nil {
			t.Errorf("seed %d: %s", *first+i, v[0])
		}
	}
}
