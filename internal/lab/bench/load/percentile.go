package load

import "github.com/HdrHistogram/hdrhistogram-go"

// waitCounts holds only the buckets of a histogram that are not empty. Keeping a whole histogram
// for each moment would take a gigabyte an hour.
type waitCounts []hdrhistogram.Bar

func countWaits(waits *hdrhistogram.Histogram) *waitCounts {
	var counts waitCounts
	for _, bar := range waits.Distribution() {
		if bar.Count > 0 {
			counts = append(counts, bar)
		}
	}
	return &counts
}

// P99Ms returns the p99 of all the waits that ended in some moments. The moments must have come
// from Plan.Watch, since only those carry their histograms.
func P99Ms(moments []Moment) float64 {
	all := newHistogram()
	var worstMs float64
	for _, m := range moments {
		worstMs = max(worstMs, m.WorstMs)
		if m.waits == nil {
			continue
		}
		for _, bar := range *m.waits {
			_ = all.RecordValues(bar.To, bar.Count)
		}
	}
	return min(percentileMs(all, 99), worstMs)
}
