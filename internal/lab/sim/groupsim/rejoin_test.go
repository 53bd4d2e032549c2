package groupsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// etcd-io/etcd 13509, in its hardest form.
func TestAnOldDiskDoesNotElectAStaleMember(t *testing.T) {
	for _, c := range []struct{ empty, reboot bool }{
		{false, false},
		{false, true},
		{true, false},
		{true, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			play(t, 3, func(s scene) {
				a := s.Leader()
				b := s.followers()[0]
				stale := s.followers()[1]
				saved := b.SaveDisk()
				if c.empty {
					saved = leadership.Log{}
				}
				s.Isolate(stale)
				s.Run(10 * time.Second)
				a.Kill()
				b.PutBackDisk(saved)
				if c.reboot {
					b.Reboot()
				}
				b.Start()
				s.Heal()
				s.mustNotServe()
				if why := b.Status().Waiting; !strings.Contains(why, "start "+a.name) {
					t.Fatalf("it does not say what it waits for: %q", why)
				}
				a.Reboot()
				a.Start()
				s.mustServe(time.Second)
			})
		})
	}
}

func TestAGroupComesBackByItself(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		play(t, size, func(s scene) {
			stops := []func(*Member){(*Member).Kill}
			if size >= 3 {
				stops = append(stops, (*Member).Reboot)
			}
			for _, stop := range stops {
				for _, m := range s.Members {
					stop(m)
				}
				s.Run(time.Minute)
				for _, m := range s.Members {
					m.Start()
				}
				s.mustServe(time.Second)
				s.onTime()
			}
		})
	}
}

func TestOneOfTwoKilledMembersIsEnough(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		follower := s.followers()[0]
		leader.Kill()
		follower.Kill()
		s.mustNotServe()
		follower.Start()
		s.mustServe(time.Second)
	})
}

func TestALeaderAdmitsAWipedMemberWhileAnotherIsDown(t *testing.T) {
	play(t, 5, func(s scene) {
		down := s.followers()[0]
		wiped := s.followers()[1]
		down.Kill()
		wiped.PutBackDisk(leadership.Log{})
		wiped.Start()
		s.keepsServing(time.Second, func() {})
		if wiped.Status().DiskState != leadership.Verified {
			t.Fatalf("it still waits: %+v", wiped.Status())
		}
	})
}

func TestADeposedLeaderAdmitsNobody(t *testing.T) {
	play(t, 5, func(s scene) {
		old := s.Leader()
		f := s.followers()
		old.Freeze(2*time.Second, true)
		s.Isolate(old)
		s.Run(1990 * time.Millisecond)
		s.Heal()
		s.Isolate(old, f[0])
		f[0].PutBackDisk(leadership.Log{})
		f[0].Start()
		s.Run(2 * time.Second)
		if f[0].Status().DiskState == leadership.Verified {
			t.Fatal("it was caught up to the past")
		}
	})
}

func TestAMajorityWithoutStateWaitsForTheOperator(t *testing.T) {
	play(t, 3, func(s scene) {
		for _, m := range s.Members[:2] {
			m.PutBackDisk(leadership.Log{})
			m.Start()
		}
		s.mustNotServe()
		if why := s.Members[0].Status().Waiting; !strings.Contains(why, "meridian recover") {
			t.Fatalf("it offers no way out: %q", why)
		}
	})
}

func TestTheLogIsBoundedAndASnapshotFillsAFollower(t *testing.T) {
	s := scene{New(1, 3), t}
	s.mustServe(time.Second)
	leader := s.Leader()
	away := s.followers()[0]
	away.Kill()
	s.Run(10 * time.Minute)
	away.Start()
	s.Run(time.Second)
	if entries := len(leader.disk.Entries); entries > 1100 || leader.Writes > 5*600 {
		t.Errorf("%d entries on disk, after %d writes", entries, leader.Writes)
	}
	leader.Crash()
	if !s.Serves(time.Second) || s.Violations() != nil {
		t.Errorf("the follower did not catch up: %v", s.Violations())
	}
}

func TestAMemberIsReplacedUnderLoad(t *testing.T) {
	play(t, 3, func(s scene) {
		removed := s.followers()[0]
		added := s.AddMember(s.Leader())
		s.keepsServing(time.Second, func() {})
		s.Leader().Do(func(n *leadership.Node, now leadership.Time) {
			if err := n.RemoveMember(now, 0, removed.name); err != nil {
				t.Fatal(err)
			}
		})
		s.keepsServing(2*time.Second, func() {})
		if removed.node != nil {
			t.Error("the removed member was not told to stop")
		}
		familiar := func() bool {
			return slices.ContainsFunc(s.Leader().Status().Members,
				func(m leadership.MemberStatus) bool {
					return m.Name == added.name && m.KnownToClients
				})
		}
		s.Run(27 * time.Second)
		if familiar() {
			t.Error("clients are not given 30 s to hear of the new member")
		}
		s.Run(10 * time.Second)
		if !familiar() {
			t.Error("the new member never becomes familiar")
		}
		s.handOver(added)
		s.mustServe(10 * time.Millisecond)
	})
}
