package dashboard

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	heatRows      = 80
	maxLabelBytes = 128
	// The heat map is measured every heatEvery. In a large cluster it is measured less often, so
	// that it reads at most rangesPerS ranges a second on average.
	heatEvery  = 2 * time.Second
	rangesPerS = 50_000
)

// Heat is one column of the heat map: the load on all keys at one time, in rows that each hold
// equally many ranges.
type Heat struct {
	// Serial tells one measurement from another, whichever member made it.
	Serial uint32 `json:"serial"`
	// Loads has each row's keys read and written a second, and FirstKeys has each row's first key.
	Loads     []int64  `json:"loads"`
	FirstKeys [][]byte `json:"first_keys"`
	// Busiest has each row's busiest range. A row's first key is seldom in that one.
	Busiest []BusyRange `json:"busiest"`
	// UnknownRows have a range whose last reported load may be out of date. Loads leaves it out.
	UnknownRows []int `json:"unknown_rows,omitempty"`
}

// BusyRange is zero for a row without load.
type BusyRange struct {
	ID       rangemap.RangeID `json:"id"`
	Start    keytext.Key      `json:"start"`
	KeysPerS int64            `json:"keys_per_s"`
}

func labelOf(key []byte) []byte { return bytes.Clone(key[:min(len(key), maxLabelBytes)]) }

func (h *History) keepMeasuring(ctx context.Context) {
	var due time.Duration
	var counted int
	every(ctx, heatEvery, func() {
		if h.Now() < due {
			return
		}
		earlier := counted
		counted = h.countRanges(ctx)
		var heat Heat
		var ranges int
		// A sweep of a large map that is growing would be dropped at its end. Until then it would
		// take a sixth of the map's lock from the reports.
		if counted < rangesPerS || counted <= toleratedGrowth(earlier) {
			heat, ranges = h.measure(ctx)
		}
		due = h.Now() + time.Duration(ranges)*time.Second/rangesPerS - heatEvery
		h.mu.Lock()
		defer h.mu.Unlock()
		h.measured = heat
	})
}

// countRanges returns 0 unless the member leads.
func (h *History) countRanges(ctx context.Context) (ranges int) {
	err := h.Inspect(ctx, func(rangeMap *rangemap.Map, _ *planner.Planner, _ time.Duration) error {
		ranges = rangeMap.Len()
		return nil
	})
	if err != nil {
		return 0
	}
	return ranges
}

// toleratedGrowth is how many ranges there may be at the end of a sweep. Those that appear during
// it spill into the last row, and more than 0.1% would make that row look hot.
func toleratedGrowth(ranges int) int { return ranges + ranges/1000 }

// measure returns an empty Heat unless the member leads throughout, and the number of ranges stays
// about the same.
func (h *History) measure(ctx context.Context) (heat Heat, ranges int) {
	ranges = h.countRanges(ctx)
	if ranges == 0 {
		return Heat{}, 0
	}
	heat.Serial = rand.Uint32()
	rows := min(heatRows, ranges)
	seen := 0
	most := toleratedGrowth(ranges)
	err := h.Sweep(ctx, func(r *rangemap.Range, isServed bool) bool {
		if len(heat.Loads) <= min(seen*rows/ranges, rows-1) {
			heat.Loads = append(heat.Loads, 0)
			heat.FirstKeys = append(heat.FirstKeys, labelOf(r.Start))
			heat.Busiest = append(heat.Busiest, BusyRange{})
		}
		// A range that nobody serves sends no report, so the map keeps its last load.
		if row := len(heat.Loads) - 1; isServed && r.Fresh {
			load := r.Load.ReadKeys + r.Load.WriteKeys
			heat.Loads[row] += load
			if load > heat.Busiest[row].KeysPerS {
				heat.Busiest[row] = BusyRange{r.ID, labelOf(r.Start), load}
			}
		} else if n := len(heat.UnknownRows); n == 0 || heat.UnknownRows[n-1] != row {
			heat.UnknownRows = append(heat.UnknownRows, row)
		}
		seen++
		return seen <= most
	})
	if err != nil || seen > most {
		return Heat{}, 0
	}
	return heat, ranges
}
