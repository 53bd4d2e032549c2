package health

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// onlyWarning returns the one warning that a fault raises in a healthy cluster.
func onlyWarning(t *testing.T, inject func(*Overview)) Warning {
	o := healthyOverview()
	inject(o)
	o.findLeader()
	o.evaluate(today)
	if len(o.Warnings) != 1 {
		t.Fatalf("the warnings are %v", o.Warnings)
	}
	return o.Warnings[0]
}

func TestOnlyRangesWithARouteAreSaidToBeListed(t *testing.T) {
	const command = "range list --state unknown"
	unrouted := onlyWarning(t, func(o *Overview) { o.Census.Gaps = 1 })
	if strings.Contains(unrouted.Remedy, command) {
		t.Errorf("for keys without a route: %s", unrouted.Remedy)
	}
	routed := onlyWarning(t, func(o *Overview) { o.Census.Unknown = 1 })
	if !strings.Contains(routed.Remedy, command) {
		t.Errorf("for a range with a route: %s", routed.Remedy)
	}
}

// Restored members name no cluster until all of them have started.
func TestAGroupThatHasNotFormedIsToldOfRecover(t *testing.T) {
	warning := onlyWarning(t, func(o *Overview) {
		for _, m := range o.Members {
			m.Status.Leader = ""
			m.Status.Cluster = 0
		}
		o.gotTimestamp = false
	})
	if !strings.Contains(warning.Remedy, "meridian recover") {
		t.Error(warning.Remedy)
	}
}

// The leader also flags a member whose --peers it has never been told.
func TestAnOutgrownPeerListIsNotStatedAsAFact(t *testing.T) {
	warning := onlyWarning(t, func(o *Overview) {
		o.Members[0].Status.Members[4].PeersOutgrown = true
	})
	if !strings.Contains(warning.Text, "may have outgrown") {
		t.Error(warning.Text)
	}
}

func TestNobodyIsToldToBringBackANodeThatWasGivenUp(t *testing.T) {
	o := healthyOverview()
	o.Census.Unavailable = 1
	o.Census.GivenUp = []rangemap.NodeID{4, 7}
	o.Census.Ailing = map[planner.Cause][]rangemap.NodeID{planner.Lost: {4, 7}}
	o.findLeader()
	o.evaluate(today)
	if len(o.Warnings) != 2 || !strings.Contains(o.Warnings[0].Remedy, "run it again") ||
		strings.Contains(o.Warnings[1].Remedy, "start it on the right one") {
		t.Errorf("the warnings are %v", o.Warnings)
	}
}

func TestAMemberWithAnEmptyDiskIsNotSaidToWaitForItself(t *testing.T) {
	o := healthyOverview()
	for _, m := range o.Members {
		m.Status.Leader = ""
		m.Status.DiskState = leadership.Stale
		m.Status.WaitingFor = []string{o.Members[0].Name, o.Members[1].Name, m.Name}
	}
	o.gotTimestamp = false
	o.findLeader()
	o.evaluate(today)
	text := memberWaiting(o, today)
	remedy := memberWaitingRemedy(o)
	if strings.Contains(text, "waits for") || !strings.Contains(remedy, "newest disks") {
		t.Errorf("%s; to do: %s", text, remedy)
	}
}
