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

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/leadership"
)

// viewOf has ranges that are read once a second, but for the last, which is read a million times.
func viewOf(t testing.TB, ranges int) *atlas.View {
	view := atlas.NewView()
	view.PutNode(atlas.NodeRecord{ID: 1}, 0)
	for i := range ranges {
		r := atlas.Range{ID: atlas.RangeID(i + 1), Replicas: []atlas.Replica{{ID: 1, Node: 1}}, Load: atlas.Load{ReadKeys: 1e6}}
		if i > 0 {
			r.Start = fmt.Appendf(nil, "%08d", i)
		}
		if i < ranges-1 {
			r.End, r.Load.ReadKeys = fmt.Appendf(nil, "%08d", i+1), 1
		}
		if err := view.Report(r); err != nil {
			t.Fatal(err)
		}
	}
	return view
}

func leading(view *atlas.View) *History {
	return &History{Sources: Sources{
		Inspect: func(_ context.Context, look Look) error { return look(view, nil, 0) },
		Sweep: func(_ context.Context, visit func(*atlas.Range) bool) error {
			var r atlas.Range
			for r = range view.Scan(nil, nil) {
				visit(&r)
			}
			return nil
		},
	}}
}

func TestHeatCountsEachRangeOnceInItsOwnRow(t *testing.T) {
	for _, ranges := range []int{1, 7, heatRows, 1003} {
		heat, _ := leading(viewOf(t, ranges)).measure(t.Context())
		var sum int64
		for _, load := range heat.Loads {
			sum += load
		}
		if sum != 1e6+int64(ranges-1) || len(heat.Loads) != min(ranges, heatRows) || heat.Loads[len(heat.Loads)-1] < 1e6 {
			t.Errorf("of %d ranges: %v", ranges, heat.Loads)
		}
	}
}

func BenchmarkHeat(b *testing.B) {
	history := leading(viewOf(b, 640_000))
	for b.Loop() {
		history.measure(b.Context())
	}
}

func TestHistoryAddsUpTheDoorsAndForgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		h := &History{Sources: Sources{
			Now:    func() time.Duration { return time.Since(began) },
			Status: func() leadership.Status { return leadership.Status{Leader: "a"} },
			Doors: func() []fastlane.Door {
				return []fastlane.Door{{Timestamps: 100, WorstWaitMicros: 500}, {Timestamps: 20, WorstWaitMicros: 3000}}
			},
			Inspect: func(context.Context, Look) error { return leadership.ErrNotLeader },
			AskLeader: func(context.Context) (Digest, error) {
				return Digest{Backlog{ToRepair: 4}, Heat{Serial: uint32(time.Since(began) / time.Minute), Loads: []int64{1}}}, nil
			},
		}}
		ctx, stop := context.WithTimeout(t.Context(), time.Hour+time.Second/2)
		defer stop()
		h.Record(ctx)
		all := h.After(0)
		if last := all.Moments[len(all.Moments)-1]; last.TimestampsPerS != 120 || last.SlowestMs != 3 || last.Leader != "a" || last.ToRepair != 4 {
			t.Errorf("the last moment is %+v", last)
		}
		if counts := []int{len(all.Moments), len(all.Heat), len(h.After(all.Now - 3).Moments)}; !slices.Equal(counts, []int{600, 10, 3}) {
			t.Errorf("moments, columns, and moments of the last 3 s: %v", counts)
		}
	})
}

func TestThePageMayLoadOnlyItsOwnFiles(t *testing.T) {
	page := httptest.NewRecorder()
	Page(page, httptest.NewRequest(http.MethodGet, "/", nil))
	if !strings.Contains(page.Body.String(), "<title>Meridian") || !strings.Contains(page.Header().Get("Content-Security-Policy"), "default-src 'self'") {
		t.Errorf("%d %v\n%s", page.Code, page.Header(), page.Body)
	}
}
