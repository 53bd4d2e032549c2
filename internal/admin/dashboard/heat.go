package dashboard

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	heatRows      = 80
	maxLabelBytes = 128
	// A measurement is made this often, or less so if it would read more than rangesPerS on average.
	heatEvery  = 2 * time.Second
	rangesPerS = 50_000
)

// Heat is the load on all keys at one time, in rows that each hold equally many ranges.
type Heat struct {
	// Serial tells one measurement from another, whichever member made it.
	Serial uint32 `json:"serial"`
	// Loads is the keys read and written a second.
	Loads     []int64  `json:"loads"`
	FirstKeys [][]byte `json:"first_keys"`
}

func (h *History) keepMeasuring(ctx context.Context) {
	var due time.Duration
	every(ctx, heatEvery, func() {
		if h.Now() < due {
			return
		}
		heat, ranges := h.measure(ctx)
		due = h.Now() + time.Duration(ranges)*time.Second/rangesPerS - heatEvery
		h.mu.Lock()
		defer h.mu.Unlock()
		h.measured = heat
	})
}

// measure is empty unless the member leads throughout, and the view stays much the same.
func (h *History) measure(ctx context.Context) (heat Heat, ranges int) {
	err := h.Inspect(ctx, func(view *atlas.View, _ *planner.Planner, _ time.Duration) error {
		ranges = view.Len()
		return nil
	})
	if err != nil || ranges == 0 {
		return Heat{}, 0
	}
	heat.Serial = rand.Uint32()
	// Ranges that appear meanwhile fall into the last row. More than a few would make it look hot.
	rows, seen, most := min(heatRows, ranges), 0, ranges+ranges/1000
	err = h.Sweep(ctx, func(r *atlas.Range) bool {
		if len(heat.Loads) <= min(seen*rows/ranges, rows-1) {
			heat.Loads, heat.FirstKeys = append(heat.Loads, 0), append(heat.FirstKeys, bytes.Clone(r.Start[:min(len(r.Start), maxLabelBytes)]))
		}
		heat.Loads[len(heat.Loads)-1] += r.Load.ReadKeys + r.Load.WriteKeys
		seen++
		return seen <= most
	})
	if err != nil || seen > most {
		return Heat{}, 0
	}
	return heat, ranges
}
