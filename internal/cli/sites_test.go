package cli

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// sites is a cluster in zones, with an operator's terminal.
type sites struct {
	shell
	*cluster.Cluster
}

func startSites(t *testing.T, zones cluster.Zones, members, stores int) sites {
	t.Parallel()
	c := labtest.New(t, cluster.Config{
		Members: members, Stores: stores, Ranges: 30, Zones: zones,
	})
	labtest.Must(t, c.Start(labtest.Context(t)))
	s := sites{shellFor(t, c), c}
	s.shows("settings set merge_bytes=0", "merge_bytes")
	return s
}

func (s sites) machinesOfEast() []*cluster.Node {
	return append(cluster.InZone(s.Members, "east"), cluster.InZone(s.Stores, "east")...)
}

func (s sites) killEast() {
	for _, n := range s.machinesOfEast() {
		n.Kill()
	}
}

func (s sites) startEast() {
	for _, n := range s.machinesOfEast() {
		labtest.Must(s.T, n.Start())
	}
}

// awaitShares waits until all ranges are served, and the zones, in order of name, have these
// numbers of replicas of each range. A zone that leads all ranges has a *, and one that leads some
// has a +.
func (s sites) awaitShares(want string) {
	s.Helper()
	labtest.Await(s.T, func() error {
		o := asJSON[health.Overview](s.shell, "status")
		var got string
		for _, z := range o.Zones {
			got += fmt.Sprintf(" %s=%g", z.Name, float64(z.Replicas)/float64(o.Ranges))
			if z.Leaders == o.Ranges {
				got += "*"
			} else if z.Leaders > 0 {
				got += "+"
			}
		}
		if got != " "+want || !o.Survives.StoresKnown {
			return fmt.Errorf("the zones have%s, want %s: %+v", got, want, o.Warnings)
		}
		return nil
	})
}

func TestTwoNearZonesAndAFarOne(t *testing.T) {
	s := startSites(t, cluster.TwoNearOneFar, 5, 8)
	const rule = "rule set default --zones east=2,west=2,far=1 "
	s.until(cmdline.ExitRefused, "rule set default --zones east=2,wset=2,far=1",
		"zone wset, which no storage node has: their labels have east, far, west")
	s.until(cmdline.ExitRefused,
		"rule set default --zones east=2,far=3", "3 nodes .* in the zone far")
	s.until(cmdline.ExitBadInput, rule+"--leader-zones north", "gives it no replica")
	s.shows("rule set default --zones East=2,WEST=2, --zones far=1 --leader-zones EAST,west",
		`5 .*east=2,far=1,west=2 +east, else west`)
	s.awaitShares("east=2* far=1 west=2")
	s.shows("status --strict", "can still lose: .*any 1 zone")

	s.killEast()
	s.awaitShares("east=2 far=1 west=2*")
	s.shows("status", `(?s)cannot afford to lose: .*zone (far or )?west.*zone east are silent`)
	s.shows("explain", `the zone of node \d+ is silent`)
	s.shows(rule+"--leader-zones far", "far$")
	s.awaitShares("east=2 far=1* west=2")
	s.shows(rule+"--leader-zones east,west", "else west")
	s.awaitShares("east=2 far=1 west=2*")

	s.startEast()
	s.awaitShares("east=2* far=1 west=2")
	s.shows("status --strict", `^east +a,d +3 .* yes`)
}

func TestThreeEqualZones(t *testing.T) {
	s := startSites(t, cluster.ThreeZones, 3, 6)
	s.shows("status --strict", "can still lose: .*any 1 zone")
	s.until(cmdline.ExitBadInput, "maintenance start --zone eats", "zones east, north and west")
	s.shows("maintenance start --zone East", "has begun")
	s.awaitShares("east=1 north=1+ west=1+")
	s.until(cmdline.ExitRefused, "maintenance start --zone west", "would be left with 1 healthy")

	s.killEast()
	s.shows("maintenance end --zone east", "has ended")
	s.shows("explain", `the zone of node \d+ is silent`)
	// The zone has been silent for longer than either wait.
	s.shows("settings set repair_wait=14s rack_wait=14s", "rack_wait")
	s.shows("explain", `the zone of node \d+ is silent`)
	s.awaitShares("east=1 north=1+ west=1+")

	s.until(cmdline.ExitBadInput, "settings set zone_wait=0", "or forever")
	s.shows("settings set zone_wait=1s", "zone_wait +1s +forever")
	s.shows("status", `^east +a +2 \(2 silent\) +0 `)
	s.startEast()
	s.awaitShares("east=1+ north=1+ west=1+")

	s.shows("rule set default --replicas 3 --require zone=east,zone=west", "zone=east,zone=west")
	s.shows("status", `(?s)not every zone can be lost.*^north +c +2 +0 +0 +yes`)
}
