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

func TestEachWaitIsChargedToItsFault(t *testing.T) {
	at := func(ms int64) time.Time { return time.UnixMilli(1e12 + ms) }
	moments := make([]load.Moment, 60)
	for i := range moments {
		moments[i] = load.Moment{
			UnixMs:  at(100 * int64(i)).UnixMilli(),
			Count:   1000,
			P99Ms:   0.5,
			WorstMs: 2,
		}
	}
	// The first fault is felt at once: nothing is answered for a moment, then the backlog drains.
	moments[11].Count = 0
	moments[11].Overdue = 500
	moments[12].P99Ms = 150
	moments[12].WorstMs = 180
	moments[13].P99Ms = 9
	moments[22].WorstMs = 30
	// The second is felt late.
	moments[37].P99Ms = 20
	moments[37].WorstMs = 40

	o := Outcome{Kind: "leader-killed", Faults: []Fault{
		{At: at(1050), MendedAt: at(2100), EndedAt: at(3000)},
		{At: at(3050), MendedAt: at(4100), EndedAt: at(5000)},
	}}
	o.summarise(new(load.Result), moments)
	for i, want := range [][3]float64{{180, 30, 350}, {40, 2, 750}} {
		if f := o.Faults[i]; [3]float64{f.StallMs, f.MendedStallMs, f.NormalAfterMs} != want {
			t.Errorf("fault %d: want %v, got %+v", i, want, f)
		}
	}

	chart := Report{Kinds: []Outcome{o}}.Chart("3 members & <no> relay")
	err := xml.Unmarshal([]byte(chart), new(struct{}))
	if err != nil || !strings.Contains(chart, "leader killed: 180 ms") ||
		strings.Contains(chart, "%!") {
		t.Errorf("%v in\n%s", err, chart)
	}
}

func TestTheCommandMeasuresARealGroup(t *testing.T) {
	out, err := labtest.Run(t, "bench", "failover", "--kinds", "leader-killed", "--faults", "1",
		"--gateways", "500", "--rate", "2000", "--ranges", "100", "--json")
	labtest.Must(t, err)
	var report Report
	labtest.Must(t, json.Unmarshal([]byte(out), &report))
	o := report.Kinds[0]
	if o.Terms == 0 || o.Answered == 0 || o.Faults[0].StallMs == 0 ||
		o.LongestStallMs < o.Faults[0].StallMs {
		t.Errorf("the fault left no trace: %s", out)
	}
	if o := report.Kinds[0]; o.RouteWaitMs == 0 || o.ViewCompleteMs == 0 {
		t.Errorf("routes and the range map were not measured: %s", out)
	}
}
