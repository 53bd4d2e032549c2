package probe

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

const ranges = 3000

// watchFailover gives the second leader of a cluster an empty node to fill, and watches until it
// has seen enough.
func watchFailover(t *testing.T, binary string, enough func(Moment) bool) Report {
	c := labtest.Start(t, cluster.Config{Binary: binary, Stores: 3, Ranges: ranges})
	ctx, stop := context.WithCancel(labtest.Context(t))
	defer stop()
	client := adminclient.New(c.Addrs(), c.Dialer())
	labtest.Await(t, func() error {
		var census health.Census
		if err := client.Get(ctx, "/api/census", &census); err != nil || census.Ranges < ranges {
			return fmt.Errorf("%d ranges have reported: %v", census.Ranges, err)
		}
		return nil
	})
	labtest.Await(t, func() error { return client.Post(ctx, "/api/handover", nil, nil) })
	empty, err := c.Add(cluster.Store)
	labtest.Must(t, err)
	labtest.Must(t, empty.Start())
	report, err := Run(ctx, Config{
		Addrs: c.Addrs(), Dialer: c.Dialer(), StartAt: time.Now(), Duration: labtest.Timeout,
		Progress: func(m Moment) {
			if enough(m) {
				stop()
			}
		},
	})
	labtest.Must(t, err)
	return report
}

//suite:real P5 keeps a scene on real processes.
func TestASoundLeaderPasses(t *testing.T) {
	t.Parallel()
	r := watchFailover(t, "", func(m Moment) bool {
		return m.Commands > 0 && m.CopiedBytesPerS > 0
	})
	labtest.Must(t, r.Err())
	p := r.Phases[0]
	if r.Commands == 0 || p.CopiedBytesPerS == 0 || p.ReservedBytesPerS == 0 || p.LeaderBytes == 0 {
		t.Errorf("the probe missed the balancing: %+v", r)
	}
}

func TestALeaderThatTrustsAStaleViewIsCaught(t *testing.T) {
	t.Parallel()
	binary := mutant.Binary(t,
		// Half the ranges report only to their first leader, or the map would be stale for a mere
		// moment.
		mutant.Edit{File: "internal/store/report.go", Old: "return r.serves() &&",
			New: "return (r.id()%2 == 1 || r.marks.ReportedTo.Term == 0 || " +
				"r.marks.ReportedTo == n.fence) && r.serves() &&"},
		mutant.Edit{
			File: "internal/placement/planner/safety.go",
			Old:  "return r.Fresh && r.Leader != 0",
			New:  "return r.Leader != 0",
		},
		mutant.Edit{
			File: "internal/placement/planner/planner.go",
			Old:  "if p.takeover.balanceReady {",
			New:  "if true {",
		})
	r := watchFailover(t, binary, func(m Moment) bool {
		return m.Unprompted > 0 && m.BalancedEarly > 0
	})
	if r.Unprompted == 0 || r.BalancedEarly == 0 || r.Err() == nil {
		t.Errorf("the probe found only %+v", r.Checked)
	}
}

func TestAGapAndARepairCountWhereTheyBegan(t *testing.T) {
	tally := newTally(time.Now(), []time.Duration{10 * time.Second, 20 * time.Second})
	at := func(seconds time.Duration, progress planner.Progress) {
		var s scene
		s.Progress = progress
		tally.began = time.Now().Add(-seconds * time.Second)
		tally.saw(s)
	}
	at(9, planner.Progress{})
	at(11, planner.Progress{Degraded: 5, Waiting: 5})
	at(15, planner.Progress{Degraded: 5, BytesLeft: 500})
	// A new leader knows of no repair yet.
	at(21, planner.Progress{Hold: planner.Reason{Cause: planner.PartialMap}})
	at(22, planner.Progress{Degraded: 2, BytesLeft: 200})
	at(25, planner.Progress{})
	r := tally.report(26*time.Second, bank.Report{})
	var gaps []string
	for _, p := range r.Phases {
		gaps = append(gaps, fmt.Sprintf("%.0f", p.WholeGapSeconds))
	}
	if !slices.Equal(gaps, []string{"9", "7", "3"}) {
		t.Errorf("the gaps are %v", gaps)
	}
	var text strings.Builder
	r.Print(&text)
	if len(r.Repairs) != 1 ||
		!strings.Contains(text.String(), "repair from 15 s: 5 ranges in 10 s") {
		t.Error(text.String())
	}
}

func TestOneStuckTellerIsAGapInTransfers(t *testing.T) {
	tally := newTally(time.Now(), []time.Duration{10 * time.Second})
	for second := range time.Duration(20) {
		tally.began = time.Now().Add(-second * time.Second)
		tally.paid(0)
		if second <= 5 || (second >= 12 && second <= 16) {
			tally.paid(1)
		}
	}
	phases := tally.report(20*time.Second, bank.Report{}).Phases
	gaps := fmt.Sprintf("%.0f %.0f", phases[0].TransfersGapSeconds, phases[1].TransfersGapSeconds)
	if gaps != "7 4" {
		t.Errorf("the gaps are %s s", gaps)
	}
}
