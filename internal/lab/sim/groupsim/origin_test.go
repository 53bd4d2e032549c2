package groupsim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
)

// playFromFloor founds a cluster above another oracle, which was ahead of the clocks by lead. The
// checker takes that oracle's last timestamp for one of the cluster's own.
func playFromFloor(t *testing.T, size int, lead time.Duration, scenario func(s scene)) {
	for seed := range uint64(2) {
		s := scene{New(seed, size), t}
		floor := timestamp.At(beginMillis+lead.Milliseconds()) + 7
		s.Origin = leadership.Origin{Timestamp: floor, ID: 1 << 50, Cluster: 42}
		s.checker.highest = floor
		s.checker.margin = max(lead, 0) + 2*time.Minute
		s.mustServe(5 * time.Second)
		s.Run(6 * time.Second)
		scenario(s)
		s.mustLead(recoveryTime)
		if state := s.Leader().node.State(); state.Cluster != 42 || state.LastID() < 1<<50 {
			t.Errorf("cluster %d gives IDs above %d", state.Cluster, state.LastID())
		}
		if v := s.Violations(); v != nil {
			t.Fatalf("seed %d: %s", seed, strings.Join(v, "\n"))
		}
	}
}

func TestAClusterBeginsAboveItsFloorAndKeepsTime(t *testing.T) {
	const twoYears = 2 * 365 * 24 * time.Hour
	for _, size := range []int{1, 3} {
		for _, lead := range []time.Duration{-twoYears, -time.Second, 10 * time.Minute} {
			t.Run(fmt.Sprint(size, " ", lead), func(t *testing.T) {
				playFromFloor(t, size, lead, func(s scene) {
					s.Run(20 * time.Second)
					if off := s.Drift() - max(lead, 0); off.Abs() > maxDrift {
						t.Errorf("timestamps are %v from where they should be", off)
					}
				})
			})
		}
	}
}

// Without a roll, only the wall clocks tell how far the group has got since its disks were saved.
func TestTimestampsThatAreAheadOfTheClocksDoNotRepeat(t *testing.T) {
	for _, how := range []string{"failover", "power cut", "old disks", "restore", "recover"} {
		t.Run(how, func(t *testing.T) {
			playFromFloor(t, 3, 10*time.Minute, func(s scene) {
				a, _, _ := s.three()
				backup := a.node.State()
				var disks []leadership.Log
				for _, m := range s.Members {
					disks = append(disks, m.SaveDisk())
				}
				s.Run(time.Minute)
				s.watchLag = 10 * time.Minute // The operator gives the true time.
				switch how {
				case "recover":
					for _, m := range s.Members {
						m.Kill()
					}
					a.PutBackDisk(disks[slices.Index(s.Members, a)])
					clear(s.checker.log)
					s.powerCut(a)
					s.Run(time.Second)
					if err := s.outcomeOf(recoveryRun{asked: a}); err != nil {
						t.Fatal(err)
					}
				case "failover":
					a.Kill()
				case "power cut":
					s.powerCut(s.Members...)
				default:
					if how == "restore" {
						clear(disks)
					}
					for i, m := range s.Members {
						m.PutBackDisk(disks[i])
					}
					clear(s.checker.log)
					s.Run(time.Second)
					if how == "restore" {
						s.restore(a, backup)
						s.outwait()
					}
					s.powerCut(s.Members...)
				}
				s.Run(time.Second)
				s.mustServe(recoveryTime)
			})
		})
	}
}

// An early backup brings back a lead that the group had long lost. A later one knows nothing of it.
func TestALaterBackupIsRestoredAboveAnEarlierOnesLead(t *testing.T) {
	const lead = 30 * time.Second
	playFromFloor(t, 3, lead, func(s scene) {
		a, _, _ := s.three()
		early := a.node.State()
		// Catching up takes over 10 minutes, so the true time skips ahead instead.
		s.setEveryWallClockBack(-lead)
		s.nodesWallOffset = lead
		s.Run(time.Second)
		late := a.node.State()
		late.Records = maps.Clone(late.Records)
		delete(late.Records, leadership.LeadKey) // The leader's next ceiling may have yet to do so.
		delete(late.Records, leadership.FoundingLeadKey)
		for _, backup := range []leadership.State{early, late} {
			for _, m := range s.Members {
				m.PutBackDisk(leadership.Log{})
			}
			clear(s.checker.log)
			s.Run(time.Second)
			s.watchLag = s.Drift() - lead // The operator gives the true time.
			s.restore(a, backup)
			s.outwait()
			s.powerCut(s.Members...)
			s.Run(time.Second)
			s.mustServe(recoveryTime)
		}
	})
}

func TestAFloorFarAheadOfMostClocksIsRefused(t *testing.T) {
	s := scene{New(1, 3), t}
	s.Origin.Timestamp = timestamp.At(beginMillis + (2 * time.Hour).Milliseconds())
	s.Members[0].WallOffset = 2 * time.Hour
	s.mustNotServe()
	s.Members[0].Do(func(n *leadership.Node, now leadership.Time) {
		if err := n.Found(now, s.Origin); !errors.Is(err, leadership.ErrFloorAhead) {
			t.Errorf("the founding ends with %v", err)
		}
	})
}

func TestOnlyAClusterThatTakesOverADatabaseBeginsWithDeletionsHeld(t *testing.T) {
	for _, origin := range []leadership.Origin{{}, {Timestamp: 7}, {ID: 7}, {Cluster: 7}} {
		s := scene{New(1, 3), t}
		s.Origin = origin
		s.mustServe(5 * time.Second)
		isHeld := placement.HoldsDeletions(s.Leader().node.State().Records)
		if isHeld != (origin != leadership.Origin{}) {
			t.Errorf("from %+v, deletions are held: %v", origin, isHeld)
		}
	}
}

// The clock starts in the floor's own millisecond, so only the ceiling is above it from the start.
func TestEveryLogHasACeilingAboveTheFloor(t *testing.T) {
	s := scene{New(1, 3), t}
	s.Origin.Timestamp = timestamp.At(beginMillis+time.Minute.Milliseconds()) + 7
	for s.Now() < 5*time.Second {
		s.Run(time.Millisecond)
		for _, m := range s.Members {
			if state := m.node.State(); state.Cluster != 0 && state.Ceiling <= s.Origin.Timestamp {
				t.Fatalf("at %v, a log's ceiling is below the floor", s.Now())
			}
		}
	}
	s.mustServe(5 * time.Second)
}
