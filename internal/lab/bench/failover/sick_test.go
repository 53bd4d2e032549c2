package failover

import (
	"encoding/json"
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// An outage that lasts as long as its fault shows only in the answers that come afterwards.
func TestWaitsThatOutlastASicknessAreChargedToIt(t *testing.T) {
	at := func(ms int64) time.Time { return time.UnixMilli(1e12 + ms) }
	moments := make([]load.Moment, 60)
	for i := range moments {
		moments[i] = load.Moment{UnixMs: at(100 * int64(i)).UnixMilli(), Count: 1000, WorstMs: 2}
		if i > 10 && i < 33 {
			moments[i] = load.Moment{UnixMs: moments[i].UnixMs, Overdue: 500}
		}
	}
	moments[33].WorstMs = 2300
	moments[40].WorstMs = 30
	o := Outcome{Kind: "leader-slow", Faults: []Fault{
		{At: at(1050), MendedAt: at(3050), EndedAt: at(5000), Sick: new(Sick)},
	}}
	o.summarise(new(load.Result), moments)
	if f := o.Faults[0]; f.StallMs != 2300 || f.MendedStallMs != 30 {
		t.Errorf("got %+v", f)
	}
	chart := Report{Kinds: []Outcome{o}}.Chart("")
	err := xml.Unmarshal([]byte(chart), new(struct{}))
	shaded := strings.Contains(chart, "<rect")
	if err != nil || !shaded || !strings.Contains(chart, "leader slow: 2300 ms") {
		t.Errorf("%v in\n%s", err, chart)
	}
}

// No remedy can hide the distance between zones, so this fault must always show.
func TestTheCommandMeasuresASickGroup(t *testing.T) {
	t.Parallel()
	labtest.NeedNamespaces(t)
	out, err := labtest.Run(t, "bench", "failover", "--kinds", "three-zones", "--faults", "1",
		"--hold", "2s", "--gateways", "30", "--rate", "2000", "--json")
	labtest.Must(t, err)
	var report Report
	labtest.Must(t, json.Unmarshal([]byte(out), &report))
	sick := report.Kinds[0].Faults[0].Sick
	if sick.During.P99Ms < 10 || sick.RouteStallMs < 10 {
		t.Errorf("no wait was as long as a round trip between zones: %s", out)
	}
	if sick.Quiet.GatewayMessages == 0 || sick.Quiet.frontendsInUse() < 0.9 {
		t.Errorf("messages or shares were not counted: %s", out)
	}
}
