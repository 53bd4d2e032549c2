package groupsim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/roll"
)

// longestRecovery is the wait for a horizon that has just been renewed, and a little more.
const longestRecovery = 40 * time.Second

// keepRoll gives storage nodes to a group that serves.
func (w *World) keepRoll(keepers int) {
	w.Run(2 * time.Second)
	w.AddKeepers(keepers)
	w.Run(2 * time.Second)
}

func playWithRoll(t *testing.T, size, keepers int, scenario func(s scene)) {
	play(t, size, func(s scene) {
		s.keepRoll(keepers)
		if got := len(s.ledger().Latest.Keepers); got != min(keepers, 15) {
			t.Fatalf("the roll has %d keepers", got)
		}
		scenario(s)
	})
}

func (s scene) ledger() roll.Ledger {
	ledger, _ := roll.LedgerIn(s.Leader().node.State().Records)
	return ledger
}

// part cuts some members and keepers off from all the others.
func (w *World) part(members []*Member, keepers []*keeper) {
	w.Isolate(members...)
	for _, k := range w.keepers {
		for _, m := range w.Members {
			k.cutFrom[m] = slices.Contains(members, m) != slices.Contains(keepers, k)
		}
	}
}

func setDown(isDown bool, keepers ...*keeper) {
	for _, k := range keepers {
		k.isDown = isDown
	}
}

// outcomeOf runs a recovery to its end.
func (w *World) outcomeOf(r recoveryRun) error {
	outcome := errors.New("the recovery did not end")
	hasEnded := false
	r.onEnd = func(err error) {
		outcome = err
		hasEnded = true
	}
	r.begin()
	w.RunUntil(promiseTimeout+longestRecovery, func() bool { return hasEnded })
	return outcome
}

func (s scene) mustBeAskedFor(names string, err error) {
	s.t.Helper()
	doubt, ok := errors.AsType[*recovery.MissingFactsError](err)
	if !ok || strings.Join(doubt.SwitchedOff, ",") != names {
		s.t.Fatalf("the command does not ask whether %s are switched off: %v", names, err)
	}
}

// restoreByRoll runs `meridian restore` on a member's machine. It tells the time, and names only
// the old members and these keepers.
func (w *World) restoreByRoll(m *Member, backup leadership.State, named ...*keeper) error {
	return w.restoreGivingUp(m, backup, named, nil)
}

// restoreGivingUp also gives up the disks of the lost keepers.
func (w *World) restoreGivingUp(m *Member, backup leadership.State, named, lost []*keeper) error {
	orders := recovery.Orders{SwitchedOff: backup.Members.Addrs(), DiskLost: idsOf(lost)}
	orders.MembersLost = append(backup.Members.Addrs(), recovery.LaterMembers)
	orders.OffByMillis = w.watchMillis()
	for _, k := range named {
		orders.SwitchedOff = append(orders.SwitchedOff, fmt.Sprint(k.id))
	}
	ask := func() recovery.Survey {
		survey := w.newSurvey()
		survey.Orders = orders
		w.askKeepers(m, &survey, time.Millisecond)
		w.Run(2 * time.Millisecond)
		return survey
	}
	survey := ask()
	plan, err := survey.Restoration(backup, m.peers, m.time().WallMillis)
	if err != nil {
		return err
	}
	w.callOnKeepers(m, plan)
	plan, err = ask().PromisedRestoration(backup, m.peers, m.time().WallMillis, plan.Generation)
	if err != nil {
		return err
	}
	w.tracef("restore generation %d on %s, after %v", plan.Generation, m.name, plan.Wait)
	w.Run(plan.Wait)
	m.PutBackDisk(leadership.Founding(plan.State))
	return nil
}

// Member c has no contact with the others, which serve on, and the operator reaches only c and the
// storage nodes. To both sides this is the loss of the other.
func TestRecoverBesideAMajorityThatNobodyReachesKeepsTheOrder(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		_, _, c := s.three()
		s.part([]*Member{c}, s.keepers)
		s.Run(5 * time.Second)
		if err := s.outcomeOf(recoveryRun{asked: c, misnames: true}); err != nil {
			t.Fatal(err)
		}
		s.mustServe(time.Second)
		s.Run(time.Minute)
	})
}

// The old majority reaches the keepers too, and would go on renewing its horizon.
func TestAnOldMajorityCannotRenewAfterTheKeepersHavePromised(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		_, _, c := s.three()
		s.Isolate(c)
		s.Run(5 * time.Second)
		if err := s.outcomeOf(recoveryRun{asked: c, misnames: true}); err != nil {
			t.Fatal(err)
		}
		s.mustServe(time.Second)
		s.Run(10 * time.Second)
	})
}

func TestRecoverRefusesWhileAnOldMajorityCouldGoOn(t *testing.T) {
	play(t, 3, func(s scene) {
		_, _, c := s.three()
		s.Isolate(c)
		s.Run(5 * time.Second)
		s.mustBeAskedFor("a,b", s.outcomeOf(recoveryRun{asked: c, namesNobody: true}))
	})
	playWithRoll(t, 3, 3, func(s scene) {
		_, _, c := s.three()
		s.part([]*Member{c}, s.keepers[:1])
		s.Run(5 * time.Second)
		s.mustBeAskedFor("a,b,2,3", s.outcomeOf(recoveryRun{asked: c, namesNobody: true}))
		s.Run(time.Minute)
		s.mustServe(0)
	})
}

// The group serves for a minute after its backup. Every member's disk is then lost, and all the
// machines come back with wall clocks that are a minute behind, or an hour.
func TestARestoreUnderSlowClocksEverywhereKeepsTheOrder(t *testing.T) {
	for _, slowBy := range []time.Duration{time.Minute, time.Hour} {
		playWithRoll(t, 3, 3, func(s scene) {
			a, b, c := s.three()
			backup := a.node.State()
			s.Run(time.Minute)
			for _, m := range s.Members {
				m.PutBackDisk(leadership.Log{})
				m.WallOffset = -slowBy
			}
			s.Run(2 * time.Second)
			for _, k := range s.keepers {
				k.wallOffset = -slowBy
				k.storedAt = s.now
			}
			if err := s.restoreByRoll(a, backup); err != nil {
				t.Fatal(err)
			}
			s.powerCut(a, b, c)
			s.mustServe(10 * time.Second)
		})
	}
}

// The keepers that the backup names have all been replaced, and one has an old disk.
func TestARestoreFollowsTheRollToItsNewKeepers(t *testing.T) {
	playWithRoll(t, 3, 24, func(s scene) {
		a, b, c := s.three()
		backup := a.node.State()
		var first []*keeper
		for _, id := range s.ledger().Latest.Keepers {
			first = append(first, s.keepers[id-1])
		}
		for some := range slices.Chunk(first[:14], 7) {
			setDown(true, some...)
			s.Run(40 * time.Second)
			s.mustServe(0)
		}
		for _, m := range s.Members {
			m.PutBackDisk(leadership.Log{})
			m.WallOffset = -time.Hour
		}
		for _, k := range s.keepers {
			k.wallOffset = -time.Hour
			k.isDown = !k.isDown // Only those that have missed the changes answer.
		}
		if err := s.restoreByRoll(a, backup); !strings.Contains(fmt.Sprint(err), "--switched-off") {
			t.Fatalf("a restore that reaches no present keeper ends with: %v", err)
		}
		setDown(false, s.keepers...)
		if err := s.restoreByRoll(a, backup); err != nil {
			t.Fatal(err)
		}
		s.powerCut(a, b, c)
		s.mustServe(10 * time.Second)
	})
}

func TestAWholeGroupServesFromTheReserveWithoutStorageNodes(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		_, b, c := s.three()
		setDown(true, s.keepers...)
		s.keepsServing(70*time.Second, func() {})
		if s.Drift() > -30*time.Second {
			t.Fatalf("timestamps have passed the horizon that the keepers know")
		}
		s.handOver(b)
		s.mustServe(2 * time.Second)
		c.Kill()
		s.mustNotServe()
		setDown(false, s.keepers[:2]...)
		s.mustServe(2 * pushTimeout)
		s.Run(time.Second)
		if s.Drift() < -time.Second {
			t.Fatalf("timestamps are still %v behind", -s.Drift())
		}
	})
}

func TestAFailoverWaitsForNoStorageNode(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, _, _ := s.three()
		setDown(true, s.keepers...)
		a.Crash()
		s.mustLead(100 * time.Millisecond)
		s.mustServe(100 * time.Millisecond)
		s.keepsServing(20*time.Second, func() {})
	})
}

func TestTimestampsFollowTheClockThroughTheLossOfAZone(t *testing.T) {
	for _, keepers := range []int{3, 6, 30} {
		playWithRoll(t, 3, keepers, func(s scene) {
			a, _, _ := s.three()
			for i, k := range s.keepers {
				k.isDown = i%3 == 0
			}
			a.Kill()
			s.mustServe(time.Second)
			s.Run(time.Second)
			s.keepsServing(time.Minute, func() {
				if s.Drift() < -time.Second {
					t.Fatalf("with %d nodes, timestamps are %v behind", keepers, -s.Drift())
				}
			})
		})
	}
}

// Its first timestamps are above the time, and so beyond the horizon that its log has.
func TestAColdStartServesAsSoonAsHalfOfTheKeepersRun(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		for _, m := range s.Members {
			m.Reboot()
		}
		setDown(true, s.keepers...)
		s.Run(time.Hour)
		s.powerCut(s.Members...)
		s.mustNotServe()
		setDown(false, s.keepers[:2]...)
		s.mustServe(2 * pushTimeout)
		if s.Drift() < -time.Second {
			t.Fatalf("timestamps are %v behind", -s.Drift())
		}
	})
}

// A copy of its disk would see a reboot, and could be recovering with the keepers.
func TestAnOnlyVoterHasNoReserve(t *testing.T) {
	playWithRoll(t, 1, 3, func(s scene) {
		original := s.Members[0]
		for _, k := range s.keepers {
			k.cutFrom[original] = true
		}
		s.Run(31 * time.Second)
		s.mustNotServe()
	})
}

func TestAMajorityRecoversByItselfOnlyWithTheLatestLog(t *testing.T) {
	for _, hasOldDisk := range []bool{false, true} {
		playWithRoll(t, 3, 3, func(s scene) {
			a, b, c := s.three()
			old := b.SaveDisk()
			s.Isolate(c)
			s.reserve()
			s.Run(6 * time.Second)
			a.Kill()
			if hasOldDisk {
				b.PutBackDisk(old)
			}
			s.Heal()
			s.powerCut(b, c)
			s.Run(2 * time.Second)
			err := s.outcomeOf(recoveryRun{asked: b, unattended: true})
			if hasOldDisk != strings.Contains(fmt.Sprint(err), "lack the latest entries") {
				t.Fatalf("with an old disk (%v), the recovery ends with: %v", hasOldDisk, err)
			}
			if !hasOldDisk {
				s.mustServe(time.Second)
			}
		})
	}
}

func TestAMinorityNeverRecoversByItself(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		a, b, c := s.three()
		b.Kill()
		c.Kill()
		s.Run(2 * time.Second)
		err := s.outcomeOf(recoveryRun{asked: a, unattended: true})
		if !strings.Contains(fmt.Sprint(err), "only 1 of the members") {
			t.Fatalf("one member of three recovers with: %v", err)
		}
	})
}

// To the members this is a power cut. Their log then grows past the lost one, under new leaders,
// and in one case gains a revocation of its own.
func TestKeepersStopAGroupThatIsPutBackBeforeARevocation(t *testing.T) {
	for _, revokesAgain := range []bool{false, true} {
		playWithRoll(t, 3, 3, func(s scene) {
			revoke := func(name string) {
				s.Leader().Do(func(n *leadership.Node, now leadership.Time) {
					records := map[string][]byte{revocation.RecordPrefix + name: []byte("{}")}
					if err := n.Propose(now, n.Status().Term, 0, 0, records); err != nil {
						t.Fatal(err)
					}
				})
				s.Run(time.Second)
			}
			var disks []leadership.Log
			for _, m := range s.Members {
				disks = append(disks, m.SaveDisk())
			}
			revoke("name:first")
			if revokesAgain {
				s.Run(6 * time.Second)
			}
			for i, m := range s.Members {
				m.PutBackDisk(disks[i])
			}
			clear(s.checker.log)
			for range 3 {
				s.powerCut(s.Members...)
				s.Run(20 * time.Second)
			}
			if revokesAgain {
				revoke("name:second")
			}
			if s.Serves(20 * time.Second) {
				t.Fatal("the roll was renewed")
			}
		})
	}
}
