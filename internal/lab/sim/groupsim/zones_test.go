package groupsim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestZoneStorms(t *testing.T) { runStorms(t, ZoneStorm, *seeds/4) }

// In these layouts, the order of names would make the last zone of the preference the first.
var (
	threeZones    = []zone.Name{"north", "west", "east"}
	twoNearOneFar = []zone.Name{"far", "west", "west", "east", "east"}
)

// inZones returns a settled group, led by its last member. Zones are 2 ms apart, and far is 30 ms
// away. The relay is in west.
func inZones(t *testing.T, seed uint64, layout []zone.Name, preference string) *World {
	w := New(seed, len(layout))
	w.DealZones(layout...)
	w.Latency = 50 * time.Microsecond
	zoneOf := map[string]zone.Name{w.relay.name: "west"}
	for _, m := range w.Members {
		zoneOf[m.name] = m.Zone
	}
	w.Apart = func(from, to string) time.Duration {
		switch {
		case zoneOf[from] == zoneOf[to]:
			return 0
		case zoneOf[from] == "far" || zoneOf[to] == "far":
			return min(w.now/200, 15*time.Millisecond) // A sudden step would be learned as noise.
		}
		return time.Millisecond
	}
	w.Run(time.Second)
	w.PreferZones(preference)
	w.Run(time.Second)
	last := w.Members[len(layout)-1]
	w.Leader().Do(func(n *leadership.Node, t leadership.Time) { _ = n.Handover(t, last.name) })
	w.Run(6*time.Second + w.upTo(100*time.Millisecond))
	if w.Leader() != last {
		t.Fatalf("seed %d: %s does not lead", seed, last.name)
	}
	return w
}

// failover is what followed a fault.
type failover struct {
	leaders, holders []zone.Name
	// stall is the longest wait at the relay, and leaderless the time until another member led.
	stall, leaderless time.Duration
}

func watchFailover(t *testing.T, w *World, fault func(*World)) (f failover) {
	old := w.Leader()
	began := w.now
	w.RelayWaited = func(wait time.Duration) { f.stall = max(f.stall, wait) }
	fault(w)
	w.RunUntil(1500*time.Millisecond, func() bool {
		if m := w.Holder(); m != nil && m != old && !slices.Contains(f.holders, m.Zone) {
			f.holders = append(f.holders, m.Zone)
		}
		if m := w.Leader(); m == nil || m == old {
			f.leaderless = w.now - began
		} else if !slices.Contains(f.leaders, m.Zone) {
			f.leaders = append(f.leaders, m.Zone)
		}
		return false
	})
	if w.Violations() != nil || !w.Serves(100*time.Millisecond) || w.Holder() != w.Leader() {
		t.Fatalf("the group has not settled: %v", w.Violations())
	}
	return f
}

func freezeEast(w *World) {
	for _, m := range w.InZone("east") {
		m.Freeze(time.Minute, true)
	}
}

func restartWestAndKillLeader(w *World) {
	west := w.InZone("west")[0]
	west.Crash()
	west.Start()
	w.Run(2 * time.Second)
	w.Leader().Crash()
}

func TestAFailoverFollowsTheOrderOfZonesAndIsNoSlower(t *testing.T) {
	t.Parallel()
	freezeLeader := func(w *World) { w.Leader().Freeze(time.Minute, true) }
	killLeader := func(w *World) { w.Leader().Crash() }
	stopLeader := func(w *World) { w.Leader().Do((*leadership.Node).Retire) }
	for name, c := range map[string]struct {
		layout []zone.Name
		fault  func(*World)
		want   zone.Name
	}{
		"three, frozen":      {threeZones, freezeEast, "west"},
		"three, killed":      {threeZones, killLeader, "west"},
		"three, stopped":     {threeZones, stopLeader, "west"},
		"three, west is new": {threeZones, restartWestAndKillLeader, "west"},
		"five, frozen":       {twoNearOneFar, freezeLeader, "east"},
		"five, killed":       {twoNearOneFar, killLeader, "east"},
		"five, stopped":      {twoNearOneFar, stopLeader, "east"},
		"five, east is lost": {twoNearOneFar, freezeEast, "west"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const runs = 10
			var with, without failover
			strayLeaders := 0
			strayHolders := 0
			for seed := *first; seed < *first+runs; seed++ {
				f := watchFailover(t, inZones(t, seed, c.layout, "east,west"), c.fault)
				if !slices.Equal(f.leaders, []zone.Name{c.want}) {
					strayLeaders++
				}
				if !slices.Equal(f.holders, []zone.Name{c.want}) {
					strayHolders++
				}
				if slices.Contains(slices.Concat(f.leaders, f.holders), "far") {
					t.Errorf("seed %d: far has taken over", seed)
				}
				with.stall += f.stall / runs
				with.leaderless += f.leaderless / runs
				f = watchFailover(t, inZones(t, seed, c.layout, ""), c.fault)
				without.stall += f.stall / runs
				without.leaderless += f.leaderless / runs
			}
			t.Logf("stall %v against %v; leaderless %v against %v; strays: %d leaders, %d holders",
				with.stall, without.stall, with.leaderless, without.leaderless,
				strayLeaders, strayHolders)
			// Whoever first finds the holder silent may hold the lease until the election.
			if strayLeaders > 0 || strayHolders > runs*2/3 {
				t.Errorf("%d leaders and %d holders were in another zone than %s",
					strayLeaders, strayHolders, c.want)
			}
			const chance = 3 * time.Millisecond
			if with.stall > without.stall+chance || with.leaderless > without.leaderless+chance {
				t.Error("the preference makes the failover slower")
			}
		})
	}
}

func TestEachLapseInTheOrderOfZonesIsCaught(t *testing.T) {
	for name, c := range map[string]struct{ file, old, edited, by, says string }{
		"elections": {"election.go", "byZone != 0 {", "false {", "five,_killed", "another zone"},
		"claims": {
			"takeover.go", "distance = h.distanceByZone(distance, worst)", "",
			"five,_killed", "another zone",
		},
		"handovers": {
			"leader.go", "n.health.compareZones(a.last.Zone, b.last.Zone),", "",
			"five,_stopped", "another zone",
		},
		"a new member after an unlisted zone": {
			"zones.go", "return Unsettled", "return Fit", "three,_west_is_new", "another zone",
		},
		"waiting for the lost zone": {
			"election.go", "!n.isLostWithLeader(p)", "true", "five,_east_is_lost", "slower",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := "internal/consensus/leadership/" + c.file
			mutant.Caught(t, "./internal/lab/sim/groupsim", "TestAFailoverFollowsTheOrder/"+c.by,
				c.says, mutant.Edit{File: file, Old: c.old, New: c.edited})
		})
	}
}
