package health

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// cutGateway has a gateway report that node 4 has failed it for a minute, until 2 s ago.
func cutGateway(o *Overview) {
	o.Census.HeardMillis = map[rangemap.NodeID]int64{4: time.Hour.Milliseconds()}
	o.Gateways.Troubled = []gateways.Gateway{{
		Name: "pay-7", Source: "10.0.0.9",
		Failing: []gateways.FailingNode{{Node: 4, Calls: 90, ForMillis: 60_000, AgoMillis: 2000}},
	}}
}

func TestFailedCallsAreBlamedOnALinkOnlyWhileTheNodeWasHeard(t *testing.T) {
	warning := onlyWarning(t, cutGateway)
	if !strings.Contains(warning.Text, "node 4") || !strings.Contains(warning.Text, `"pay-7"`) {
		t.Errorf("the warning is %q", warning.Text)
	}
	for name, heard := range map[string]map[rangemap.NodeID]int64{
		"is away, or made up": {5: 60_000},
		"has just returned":   {4: 9000},
	} {
		o := healthyOverview()
		cutGateway(o)
		o.Census.HeardMillis = heard
		if text := gatewayCallsFail(o, today); text != "" {
			t.Errorf("a link is blamed, though the node %s: %s", name, text)
		}
	}
}

func TestARestartOrASilenceEndsTheTimeForWhichANodeWasHeard(t *testing.T) {
	records := make([]placement.Node, 3)
	for i := range records {
		records[i].ID = rangemap.NodeID(i + 1)
		records[i].Holding.Incarnation.Run = 7
	}
	var book addressBook
	round := func(now time.Duration) {
		for _, ad := range book.due(now, records) {
			book.note(now, ad, true)
		}
	}
	round(time.Minute)
	records[2].Silence = time.Minute
	round(2 * time.Minute)
	records[1].Holding.Incarnation.Run = 8
	records[2].Silence = 0
	round(3 * time.Minute)
	nodes := availability.Nodes{1: {}, 2: {}, 3: {}}
	heard := book.heardMillis(3*time.Minute+time.Second, records, nodes)
	if heard[1] != 121_000 || heard[2] != 1000 || heard[3] != 1000 {
		t.Errorf("the nodes were heard for %v", heard)
	}
}

func TestAMutantThatBlamesALinkForARestartIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/api/health", "TestFailedCallsAreBlamed", "a link is blamed",
		mutant.Edit{
			File: "internal/api/health/gateways.go",
			Old:  "min(f.ForMillis, heardAtLastLoss)", New: "max(f.ForMillis, heardAtLastLoss)",
		})
}
