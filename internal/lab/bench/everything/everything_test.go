package everything

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// It plays no event, because an event ends only once the waits are short, which judges speed.
func TestTheCommandMeasuresEverythingOnARealGroup(t *testing.T) {
	out, err := labtest.Run(t, "bench", "all", "--gateways", "10", "--rate", "500",
		"--route-rate", "50", "--stores", "7", "--ranges", "300", "--duration", "2s", "--json")
	labtest.Must(t, err)
	var report Report
	labtest.Must(t, json.Unmarshal([]byte(out), &report))
	if len(report.Rows) != 1 || report.Answered == 0 ||
		report.SetUp.ReportSeconds == 0 || report.Rows[0].Servers[0].MemoryBytes == 0 {
		t.Fatalf("not everything was measured: %s", out)
	}
	if report.SetUp.Reported.LastMs == 0 || report.SetUp.Connected.LastMs == 0 {
		t.Fatalf("the start was not measured: %s", out)
	}
}

// An event ends only once the waits are short, so this needs cores of its own.
//
//suite:quiet
func TestTheCommandPlaysEventsOnARealGroup(t *testing.T) {
	out, err := labtest.Run(t, "bench", "all", "--gateways", "10", "--rate", "500",
		"--route-rate", "50", "--stores", "7", "--ranges", "300", "--duration", "2s",
		"--hold", "1s", "--patience", "2m", "--light", "200", "--json",
		"--events", "fleet-start,failover,dead-zone,member-restart,light-fleet")
	labtest.Must(t, err)
	var report Report
	labtest.Must(t, json.Unmarshal([]byte(out), &report))
	if len(report.Rows) != 6 || report.Answered == 0 {
		t.Fatalf("not everything was measured: %s", out)
	}
	var routesPerS float64
	for _, row := range report.Rows[1:] {
		routesPerS += row.RoutesPerS
		if len(row.Figures) == 0 || (row.Event == "failover" && row.Elections == 0) {
			t.Errorf("the event left no trace: %v", row)
		}
	}
	if routesPerS == 0 || report.Rows[0].Servers[0].MemoryBytes == 0 {
		t.Errorf("routes or memory were not measured: %s", out)
	}
}

func TestAStormCountsWrongRoutesApart(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	answers := []error{nil, errWrongRoute, nil}
	locate := func(context.Context, int) (uint64, error) {
		err := answers[0]
		answers = answers[1:]
		if len(answers) == 0 {
			cancel()
		}
		return 1, err
	}
	var tally stormTally
	tally.keepAsking(ctx, caller{locate: locate}, 1)
	if tally.right.Load() != 2 || tally.wrong.Load() != 1 {
		t.Fatalf("%d right and %d wrong", tally.right.Load(), tally.wrong.Load())
	}
}
