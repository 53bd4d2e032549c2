package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// rangeMapOf has ranges that are read once a second, but for the last, which is read a million
// times.
func rangeMapOf(t testing.TB, ranges int) *rangemap.Map {
	rangeMap := rangemap.New()
	rangeMap.PutNode(rangemap.NodeRecord{ID: 1}, 0)
	for i := range ranges {
		r := rangemap.Range{
			ID:       rangemap.RangeID(i + 1),
			Replicas: []rangemap.Replica{{ID: 1, Node: 1}},
			Load:     rangemap.Load{ReadKeys: 1e6},
		}
		if i > 0 {
			r.Start = fmt.Appendf(nil, "%08d", i)
		}
		if i < ranges-1 {
			r.End = fmt.Appendf(nil, "%08d", i+1)
			r.Load.ReadKeys = 1
		}
		r.Fresh = true // A range map counts only the load of fresh ranges.
		if err := rangeMap.Report(r); err != nil {
			t.Fatal(err)
		}
	}
	return rangeMap
}

func leading(rangeMap *rangemap.Map, unserved ...rangemap.RangeID) *History {
	return &History{Sources: Sources{
		Inspect: func(_ context.Context, look Look) error { return look(rangeMap, nil, 0) },
		Sweep: func(_ context.Context, visit func(*rangemap.Range, bool) bool) error {
			var r rangemap.Range
			for r = range rangeMap.Scan(nil, nil) {
				visit(&r, !slices.Contains(unserved, r.ID))
			}
			return nil
		},
	}}
}

func TestHeatCountsEachRangeOnceInItsOwnRow(t *testing.T) {
	for _, ranges := range []int{1, 7, heatRows, 1003} {
		heat, _ := leading(rangeMapOf(t, ranges)).measure(t.Context())
		var sum int64
		for _, load := range heat.Loads {
			sum += load
		}
		if sum != 1e6+int64(ranges-1) || len(heat.Loads) != min(ranges, heatRows) ||
			heat.Loads[len(heat.Loads)-1] < 1e6 {
			t.Errorf("of %d ranges: %v", ranges, heat.Loads)
		}
	}
}

func TestHeatLeavesOutTheLastLoadOfARangeThatIsNotServed(t *testing.T) {
	const last = 2 * heatRows
	heat, _ := leading(rangeMapOf(t, last), 1, 2, last).measure(t.Context())
	if !slices.Equal(heat.UnknownRows, []int{0, heatRows - 1}) || slices.Max(heat.Loads) != 2 {
		t.Errorf("the unknown rows are %v, and the loads %v", heat.UnknownRows, heat.Loads)
	}
}

// recordOutage records a minute, in which nothing answers from 10.1 s until 53.6 s.
func recordOutage(t *testing.T) (all Excerpt) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		now := func() time.Duration { return time.Since(began) }
		isOut := func() bool { return now().Seconds() > 10.1 && now().Seconds() < 53.6 }
		h := &History{Sources: Sources{
			Now:    now,
			Status: func() leadership.Status { return leadership.Status{} },
			Frontends: func() []fastlane.Frontend {
				if isOut() {
					return []fastlane.Frontend{{}}
				}
				return []fastlane.Frontend{{Timestamps: 100, WorstWaitMicros: 688_000}}
			},
			Inspect: func(context.Context, Look) error { return leadership.ErrNotLeader },
			AskLeader: func(context.Context) (Digest, error) {
				if isOut() {
					return Digest{}, leadership.ErrNotLeader
				}
				return Digest{Heat: Heat{Serial: 1, Loads: []int64{7}}}, nil
			},
		}}
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		h.Record(ctx)
		all = h.After(0)
	})
	return all
}

func TestTheWaitIsUnknownThroughAnOutageAndAtItsEnd(t *testing.T) {
	for _, m := range recordOutage(t).Moments {
		if isUnknown := m.At > 10 && m.At <= 54; (m.SlowestMs == nil) != isUnknown {
			t.Errorf("at %v s, the wait should be unknown: %t", m.At, isUnknown)
		}
		if m.At == 54 && m.QuietMs != 43_625 {
			t.Errorf("the outage is said to have taken %v ms", m.QuietMs)
		}
	}
}

func TestTheHeatEndsWhileNoLeaderAnswers(t *testing.T) {
	if got := fmt.Sprint(recordOutage(t).Heat); got != "[{1 [7] []} {11 [] []} {54 [7] []}]" {
		t.Errorf("the columns are %s", got)
	}
}

func TestALargeMapIsSweptOnlyOnceItHasStoppedGrowing(t *testing.T) {
	h := leading(rangeMapOf(t, rangesPerS))
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		h.Now = func() time.Duration { return time.Since(began) }
		go h.keepMeasuring(t.Context())
		time.Sleep(heatEvery / 2)
		for _, wantRows := range []int{0, heatRows} {
			time.Sleep(heatEvery)
			h.mu.Lock()
			if rows := len(h.measured.Loads); rows != wantRows {
				t.Errorf("after %v, the heat has %d rows", h.Now(), rows)
			}
			h.mu.Unlock()
		}
	})
}

func BenchmarkHeat(b *testing.B) {
	history := leading(rangeMapOf(b, 640_000))
	for b.Loop() {
		history.measure(b.Context())
	}
}

func TestHistoryAddsUpTheFrontendsAndForgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		h := &History{Sources: Sources{
			Now:    func() time.Duration { return time.Since(began) },
			Status: func() leadership.Status { return leadership.Status{Leader: "a"} },
			Frontends: func() []fastlane.Frontend {
				return []fastlane.Frontend{
					{Timestamps: 100, WorstWaitMicros: 500},
					{Timestamps: 20, WorstWaitMicros: 3000},
				}
			},
			Inspect: func(context.Context, Look) error { return leadership.ErrNotLeader },
			AskLeader: func(context.Context) (Digest, error) {
				return Digest{
					Backlog{ToRepair: 4},
					Heat{Serial: uint32(time.Since(began) / time.Minute), Loads: []int64{1}},
				}, nil
			},
		}}
		ctx, stop := context.WithTimeout(t.Context(), time.Hour+time.Second/2)
		defer stop()
		h.Record(ctx)
		all := h.After(0)
		last := all.Moments[len(all.Moments)-1]
		if last.TimestampsPerS != 120 || *last.SlowestMs != 3 || last.Leader != "a" ||
			last.ToRepair != 4 {
			t.Errorf("the last moment is %+v", last)
		}
		counts := []int{len(all.Moments), len(all.Heat), len(h.After(all.Now - 3).Moments)}
		if !slices.Equal(counts, []int{600, 10, 3}) {
			t.Errorf("moments, columns, and moments of the last 3 s: %v", counts)
		}
	})
}

func TestThePageMayLoadOnlyItsOwnFiles(t *testing.T) {
	page := httptest.NewRecorder()
	Page(page, httptest.NewRequest(http.MethodGet, "/", nil))
	if !strings.Contains(page.Body.String(), "<title>Meridian") ||
		!strings.Contains(page.Header().Get("Content-Security-Policy"), "default-src 'self'") {
		t.Errorf("%d %v\n%s", page.Code, page.Header(), page.Body)
	}
}

func TestMutantsOfWhatIsUnknown(t *testing.T) {
	const history = "internal/api/dashboard/history.go"
	for name, m := range map[string]mutant.Mutant{
		"the end of an outage": {
			File: history, Old: "quiet < time.Second && ", New: "", Says: "at 54 s",
		},
		"the heat without a leader": {
			File: history, Old: "Heat{FirstKeys: h.heat.FirstKeys}", New: "h.heat",
			Says: "the columns are",
		},
		"a range that is not served": {
			File: "internal/api/dashboard/heat.go", Old: "isServed && r.Fresh", New: "r.Fresh",
			Says: "the unknown rows",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./internal/api/dashboard", "TestTheWaitIs|TestTheHeat|TestHeatLeaves")
		})
	}
}
