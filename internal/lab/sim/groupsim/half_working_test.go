package groupsim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/recovery"
)

// recoverUnattended stands in for RecoverUnattended in package adminserver, on every member. It
// counts the recoveries that get as far as ending a generation.
func (w *World) recoverUnattended() (begun *int) {
	begun = new(int)
	for _, m := range w.Members {
		var timer *recovery.Timer
		var life int
		var isTrying bool
		run := recoveryRun{asked: m, unattended: true}
		run.onPromise = func(recovery.Survey, recovery.Plan) { *begun++ }
		run.onEnd = func(err error) {
			isTrying = false
			if err != nil {
				timer.NoteRefusal()
			}
		}
		decide := func(survey recovery.Survey) {
			plan, err := survey.Recovery()
			if err != nil || !timer.IsDue() || timer.PutsOff(plan, 0) {
				run.end(err)
			} else {
				run.promise(survey)
			}
		}
		var observe func()
		observe = func() {
			w.after(250*time.Millisecond, observe)
			if m.life != life {
				life = m.life
				timer = recovery.NewTimer(m.monotonic())
				isTrying = false
			}
			if m.node == nil {
				return
			}
			timer.Observe(m.monotonic(), m.Status())
			if timer.IsDue() && !isTrying {
				isTrying = true
				w.survey(m, recovery.Survey{Orders: recovery.Orders{Unattended: true}}, decide)
			}
		}
		observe()
	}
	return begun
}

// comesBack says whether the group raises its ceiling past the present, and then serves.
func (w *World) comesBack() bool {
	beganMillis := beginMillis + w.now.Milliseconds()
	w.Quiet = true
	hasCommitted := w.RunUntil(2*time.Minute, func() bool {
		leader := w.Leader()
		return leader != nil && leader.node.State().ClockMillis > beganMillis
	})
	w.Quiet = false
	return hasCommitted && w.Serves(time.Minute)
}

// timeToCommit is how long that takes.
func (s scene) timeToCommit() time.Duration {
	s.t.Helper()
	began := s.now
	if !s.comesBack() {
		s.t.Fatal("the group does not come back")
	}
	if v := s.Violations(); v != nil {
		s.t.Fatal(v)
	}
	return s.now - began
}

func sceneWithRoll(t *testing.T, seed uint64, size int) scene {
	s := scene{New(*first+seed, size), t}
	s.mustServe(time.Second)
	s.keepRoll(3)
	s.three()
	s.Quiet = true
	return s
}

// Each of these has one member fail, and something befall the others, which are sound.
var besideAFailedMember = map[string]func(s scene, fail func(), failed *Member, sound []*Member){
	"reboots long after": func(s scene, fail func(), _ *Member, sound []*Member) {
		fail()
		s.Run(15 * time.Second)
		s.powerCut(sound[:len(sound)/2]...)
	},
	"reboots at once": func(s scene, fail func(), _ *Member, sound []*Member) {
		fail()
		s.powerCut(sound[len(sound)/2:]...)
	},
	"a clean reboot": func(s scene, fail func(), _ *Member, sound []*Member) {
		fail()
		s.Run(12 * time.Second)
		s.stop(sound[1])
		s.powerCut(sound[1])
	},
	"a power cut": func(s scene, fail func(), _ *Member, sound []*Member) {
		s.powerCut(s.Members...)
		fail()
		for _, m := range sound[len(sound)/2+1:] {
			m.Kill()
		}
	},
	"an admission, and then reboots": func(s scene, fail func(), failed *Member, sound []*Member) {
		s.powerCut(failed)
		fail()
		s.Run(time.Second)
		s.powerCut(sound...)
	},
	"a return after a demotion": func(s scene, fail func(), _ *Member, sound []*Member) {
		sound[1].Kill()
		s.Run(12 * time.Second)
		fail()
		sound[1].Start()
		s.Run(100 * time.Millisecond)
	},
}

func TestAMemberThatCannotWriteCostsNoMoreThanADeadOne(t *testing.T) {
	// A member may find that its disk hangs only when it has tried for 3 s to store a promise.
	const toNotice = 5 * time.Second
	for name, befall := range besideAFailedMember {
		for seed, c := range []struct{ size, failed int }{{3, 0}, {3, 1}, {5, 0}, {5, 3}} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				outage := func(fail func(*Member)) time.Duration {
					s := sceneWithRoll(t, uint64(seed), c.size)
					s.recoverUnattended()
					failed := s.Members[c.failed]
					befall(s, func() { fail(failed) }, failed, s.allBut(failed))
					return s.timeToCommit()
				}
				dead := outage((*Member).Kill)
				hung := outage(func(m *Member) { m.HangDisk(true) })
				t.Logf("a dead member costs %v, and a hung disk %v", dead, hung)
				if hung > dead+toNotice {
					t.Fail()
				}
			})
		}
	}
}

func TestAStopDuringAnothersSlowWriteCostsNoVote(t *testing.T) {
	play(t, 3, func(s scene) {
		_, b, c := s.three()
		c.HangDisk(true)
		s.Run(5 * time.Second)
		s.stop(b)
		s.Run(time.Second)
		c.HangDisk(false)
		s.Run(time.Second)
		s.mustCommit()
	})
}

// The member that returns is in doubt, and during a demotion the third cannot vouch for it.
func TestAMemberReturnsBeforeOrDuringTheDemotionOfAFullDisk(t *testing.T) {
	for _, isProposed := range []bool{false, true} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			s.Latency = pick(s.World, 200*time.Microsecond, 5*time.Millisecond)
			c.Lag = pick(s.World, 0, 50*time.Millisecond)
			c.HangDisk(true)
			s.Run(3 * time.Second)
			if isProposed {
				s.Run(6900 * time.Millisecond)
				s.RunUntil(2*time.Second, s.mayLackAVote)
			}
			b.Kill()
			s.Run(13 * time.Second)
			term := a.Status().Term
			b.Start()
			s.Run(2 * time.Second)
			s.mustCommit()
			if !isProposed && a.Status().Term != term {
				t.Fatal("a needless election")
			}
		})
	}
}

func TestAPauseOfAllDoesNotPassForAFailedDisk(t *testing.T) {
	play(t, 3, func(s scene) {
		_, _, c := s.three()
		c.HangDisk(true)
		s.Run(time.Second)
		for _, m := range s.Members {
			m.Freeze(15*time.Second, false)
		}
		if s.RunUntil(18*time.Second, s.mayLackAVote) {
			t.Fatal("a member is demoted")
		}
	})
}

func TestAMemberThatNeverStartedCostsNoRecoveryItsMajority(t *testing.T) {
	s := sceneWithRoll(t, 0, 3)
	a, b, c := s.three()
	s.AddMember(a).barred = true
	s.Run(6 * time.Second)
	s.recoverUnattended()
	c.Kill()
	s.powerCut(a, b)
	if took := s.timeToCommit(); took > 45*time.Second {
		t.Fatalf("the recovery took %v", took)
	}
}

// Both may have been given votes since, and then both of the survivors' disks could be old.
func TestTwoOfFiveMembersDoNotRecoverByThemselvesWhoeverHasVotes(t *testing.T) {
	for _, rebooted := range []int{1, 2} {
		s := sceneWithRoll(t, 0, 3)
		a, b, c := s.three()
		s.addTwoThatDoNotStart()
		c.Kill()
		s.powerCut([]*Member{a, b}[2-rebooted:]...)
		s.Run(2 * time.Second)
		if s.outcomeOf(recoveryRun{asked: a, unattended: true}) == nil {
			t.Fatal("they have recovered")
		}
	}
}

// Here alone a full disk costs more than a dead member, since it may as yet be a slow one.
func TestACleanRebootJustAfterADiskFillsCostsOnlyARecovery(t *testing.T) {
	s := sceneWithRoll(t, 0, 3)
	_, b, c := s.three()
	s.recoverUnattended()
	c.HangDisk(true)
	s.Run(6 * time.Second)
	s.stop(b)
	s.powerCut(b)
	if took := s.timeToCommit(); took > 45*time.Second {
		t.Fatalf("that took %v", took)
	}
}

var besideSlowDisks = map[string]func(s scene){
	"all pause": func(s scene) {
		for _, m := range s.Members {
			m.Freeze(3*time.Second, false)
		}
		s.Run(3 * time.Second)
	},
	"the leader dies": func(s scene) { s.Members[0].Kill() },
	"the leader dies, and one disk is quick": func(s scene) {
		s.Members[2].DiskTime = time.Millisecond
		s.Members[0].Kill()
	},
	"the power is cut": func(s scene) { s.powerCut(s.Members...) },
}

// writesAfter allows for a write that is under way, and one step of which the answer is late. After
// a power cut the members must also regroup, and settle a roll.
func writesAfter(fault string) time.Duration {
	if fault == "the power is cut" {
		return 18
	}
	return 9
}

func TestSlowDisksElectWithinAFewWritesAndWithoutARecovery(t *testing.T) {
	for name, befall := range besideSlowDisks {
		for seed, millis := range []time.Duration{900, 900, 1900, 1900, 2500, 2500} {
			size := 3 + seed%2*2
			t.Run(fmt.Sprint(name, " ", size, " ", int(millis)), func(t *testing.T) {
				s := sceneWithRoll(t, uint64(seed), size)
				recoveries := s.recoverUnattended()
				write := millis * time.Millisecond
				for _, m := range s.Members {
					m.DiskTime = write
					m.hasSteadyDisk = millis == 2500
				}
				s.Run(8*time.Second + s.upTo(write))
				befall(s)
				took := s.timeToCommit()
				t.Logf("it took %v, and %d recoveries", took, *recoveries)
				if took > writesAfter(name)*write || *recoveries > 0 {
					t.Fail()
				}
			})
		}
	}
}

func TestNoRecoveryBeginsWhileAllMembersCanRegroup(t *testing.T) {
	for seed, away := range []time.Duration{9, 10, 13, 30, 45} {
		s := sceneWithRoll(t, uint64(seed), 3)
		a, b, c := s.three()
		recoveries := s.recoverUnattended()
		b.Reboot()
		c.Reboot()
		s.Run(away * time.Second)
		s.Latency = 40 * time.Millisecond
		s.Loss = 0.1
		s.Cut(a, b)
		b.Start()
		s.Run(time.Second)
		c.Start()
		if took := s.timeToCommit(); *recoveries > 0 || a.Status().DiskState == leadership.Stale {
			t.Errorf("after %d s away, it took %v, and %d recoveries", away, took, *recoveries)
		}
	}
}

// A ceiling is 3 s ahead when it is proposed, and is behind the clock by the time it is committed.
func TestALeaderOnSlowDisksServesAgainAfterAPause(t *testing.T) {
	play(t, 3, func(s scene) {
		s.Quiet = true
		for _, m := range s.Members {
			m.DiskTime = 2900 * time.Millisecond
			m.hasSteadyDisk = true
		}
		s.Run(8*time.Second + s.upTo(3*time.Second))
		besideSlowDisks["all pause"](s)
		s.Quiet = false
		s.mustServe(7 * time.Second)
	})
}

// The members that have kept their voter IDs are a majority, but too far apart to keep a leader.
// If the leader has begun the admission, it takes a recovery, as it would beside a dead member.
func TestARebootBesideAVerySlowMemberStopsNoPromptMajority(t *testing.T) {
	for _, c := range []struct {
		slow        int
		lag, within time.Duration
	}{
		{0, 600 * time.Millisecond, 50 * time.Second},
		{0, 1200 * time.Millisecond, 15 * time.Second},
		{1, 900 * time.Millisecond, 50 * time.Second},
	} {
		s := sceneWithRoll(t, uint64(c.lag.Milliseconds()), 3)
		s.recoverUnattended()
		s.Members[c.slow].Lag = c.lag
		s.powerCut(s.Members[2])
		s.Run(time.Second)
		if took := s.timeToCommit(); took > c.within {
			t.Errorf("with round trips of %v, that took %v", c.lag, took)
		}
	}
}

// lastingFaultStorm has one fault that never ends, among others that do.
func lastingFaultStorm(seed uint64, trace io.Writer) []string {
	w := New(seed, []int{3, 3, 5}[seed%3])
	w.Trace = trace
	w.Serves(time.Second)
	w.keepRoll(3)
	w.recoverUnattended()
	w.Quiet = true
	w.Latency = pick(w, 200*time.Microsecond, 10*time.Millisecond)
	w.after(w.upTo(15*time.Second), func() {
		if seed%2 == 0 {
			pick(w, w.Members...).HangDisk(true)
		} else {
			pick(w, everyCutLink(3)...).cut(w)
		}
	})
	for range 5 {
		m := pick(w, w.Members...)
		away := w.upTo(pick(w, time.Second, 4*time.Second, 15*time.Second))
		pick(w, m.Crash, m.Reboot, func() { m.Freeze(away, false) })()
		w.after(away, m.Start)
		w.Run(w.upTo(pick(w, time.Second, 12*time.Second)))
	}
	w.Run(15 * time.Second)
	if !w.comesBack() {
		for _, m := range w.Members {
			w.tracef("%+v", m.Status())
		}
		w.violatef("the group does not come back")
	}
	return w.Violations()
}

//suite:long
func TestStormsBesideALastingFault(t *testing.T) { eachSeed(t, *seeds/50, lastingFaultStorm) }
