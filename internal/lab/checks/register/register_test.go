package register

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/standin"
)

func runFor(t *testing.T, operations int64, faults standin.Faults) Report {
	t.Parallel()
	cluster := standin.Start(t)
	cluster.Misbehave(faults)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var answered atomic.Int64
	report, err := Run(ctx, Config{Addrs: cluster.Addrs, Progress: func() {
		if answered.Add(1) == operations {
			stop()
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestLostAnswersAndRefusalsAreNoViolation(t *testing.T) {
	report := runFor(t, 800, standin.Faults{LoseAnswer: 4, Refuse: 10})
	if report.Violations != 0 || report.Unknown == 0 {
		t.Fatalf("%+v", report)
	}
}

func TestLostWritesAreAViolation(t *testing.T) {
	if report := runFor(t, 800, standin.Faults{LoseWrite: 2}); report.Violations == 0 {
		t.Fatalf("%+v", report)
	}
}

func TestHistories(t *testing.T) {
	wrote := operation{kind: put, write: 1, call: 0, done: 1}
	unsure := operation{kind: put, write: 2, call: 2, done: 3, unknown: true}
	for name, c := range map[string]struct {
		history    []operation
		violations int
	}{
		"a stale read": {[]operation{wrote, {read: empty, call: 2, done: 3}}, 1},
		"an unknown write lands late": {
			[]operation{wrote, unsure, {read: 1, call: 4, done: 5}, {read: 2, call: 6, done: 7}},
			0,
		},
		"an unknown write comes undone": {
			[]operation{wrote, unsure, {read: 2, call: 4, done: 5}, {read: 1, call: 6, done: 7}},
			1,
		},
		"a read from the future": {[]operation{{read: 2, call: 0, done: 1}, unsure}, 1},
		"a swap that should not match": {
			[]operation{wrote, {kind: swap, expect: 5, read: 5, write: 6, call: 2, done: 3}},
			1,
		},
	} {
		report, err := check([][]operation{c.history})
		if err != nil || report.Violations != c.violations {
			t.Errorf("%s: %+v, %v", name, report, err)
		}
	}
}
