package cli

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestAmbiguousListsAndLabelsAreRefused(t *testing.T) {
	t.Parallel()
	s := shell{T: t, dir: t.TempDir()}
	const rule = "rule set r --replicas 3 "
	for line, cause := range map[string]string{
		rule + "--zones east=2,west=2,far=1":           "adds up to 5",
		"rule set r --zones east=2 --zones East=2":     "east is listed twice",
		"rule set r --zones east,west,far":             "not a zone with its number",
		"rule set r --zones east:2,west:1":             "not a zone with its number",
		"rule set r --zones east=2;west=1":             "not a zone with its number",
		"rule set r --zones east=3,far=0":              "cannot have 0 replicas",
		"rule set r --zones=":                          "is empty",
		"rule set r --leader-zones east":               "replaces the whole rule",
		rule + "--leader-zones=":                       "is empty",
		rule + "--leader-zones east,west,EAST":         "east is listed twice",
		rule + "--leader-zones zone=east":              "stray '='",
		rule + "--leader-zones a --leader-zones b":     "takes one value",
		rule + "--leader zone=east --leader Zone=west": "zone is given as both east and west",
		rule + "--require zone=east,west":              "no name or no value",
		rule + "--require zone=east;rack=r1":           "stray ';'",
		rule + "--require=":                            "is empty",
		rule + "--spread=":                             "is empty",
		"rule set r --replicas 010":                    "octal or decimal",
		"timestamp 0450000000000000000":                "octal or decimal",
		rule + "--replicas 5":                          `both "3" and "5"`,
		"drain --rack r1 --rack r2":                    `both "r1" and "r2"`,
		"cert revoke --role store --name a --name b":   `both "a" and "b"`,
		"settings set repair_wait=1m repair_wait=10m":  `both "1m" and "10m"`,
		"status --addr 127.0.0.1:1;127.0.0.1:2":        "is not an address",
		"serve --peers a=a:1 --peers b=b:1 --name a":   "takes one value",
	} {
		s.fails(cmdline.ExitBadInput, line, cause)
	}
}

// startWithLabels starts one storage node for each list of labels.
func startWithLabels(t *testing.T, lists ...string) shell {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Stores: len(lists)})
	for i, n := range c.Stores {
		n.Args[slices.Index(n.Args, "--labels")+1] = lists[i]
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	return shellFor(t, c)
}

// awaitThreeReplicas returns the status once the cluster can lose any one storage node.
func (s shell) awaitThreeReplicas() (status health.Overview) {
	labtest.Await(s, func() error {
		status = asJSON[health.Overview](s, "status")
		if status.Survives.Stores != 1 || status.Survives.Members != 1 {
			return fmt.Errorf("it survives %+v", status.Survives)
		}
		return nil
	})
	return status
}

func TestOneRackIsOneRackHoweverItIsSpelt(t *testing.T) {
	s := startWithLabels(t, "zone=z1,rack=r1", "Zone=Z1,rack=R1", "zone=z1 , rack=r1\r")
	if status := s.awaitThreeReplicas(); status.Survives.Rack || status.Census.Racks != 1 {
		t.Errorf("one rack counts as %d, and the cluster survives %+v",
			status.Census.Racks, status.Survives)
	}
	s.shows("node list --rack Z1/R1", `(?s)rack=r1.*rack=r1.*rack=r1`)
	s.shows("rule set default --replicas 3 --require ZONE=z1,zone=Z1 --leader rack=R1", "ZONE=z1")
	s.fails(cmdline.ExitRefused, "rule set default --replicas 3 --spread Rack", "needs 3 racks")
	s.fails(cmdline.ExitBadInput, "settings set split_bytes=1,5GB", "a comma is ambiguous")
}

func TestAMisspeltLabelIsNotTakenForAnotherRack(t *testing.T) {
	s := startWithLabels(t, "rack=r1", "rack=r2", "rak=r1")
	if status := s.awaitThreeReplicas(); status.Survives.Rack {
		t.Error("the cluster is called safe from the loss of a rack")
	}
	s.shows("status", `The labels of node \d+ lack a zone or a rack`)
}

func TestNodesInThreeZonesShareNoRackThoughTheyNameNone(t *testing.T) {
	s := startWithLabels(t, "zone=east", "zone=west", "zone=far")
	if status := s.awaitThreeReplicas(); status.Census.RackBound != 0 {
		t.Errorf("%d ranges are said to need one rack", status.Census.RackBound)
	}
}

func TestNodesOfOneZoneMayShareARackIfTheyNameNone(t *testing.T) {
	s := startWithLabels(t, "zone=east", "zone=east", "zone=west")
	if status := s.awaitThreeReplicas(); status.Survives.Rack {
		t.Error("the cluster is called safe from the loss of a rack")
	}
}
