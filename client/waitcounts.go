package client

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxWaitMicros is the longest wait that a self-report can state.
const maxWaitMicros = math.MaxUint32

// waitCounts has the waits of one period. Its zero value is ready for use.
type waitCounts struct {
	total   uint32
	longest time.Duration
	// micros has one significant figure, so it takes under 4 KB, and errs by a sixteenth at most.
	micros *hdrhistogram.Histogram
}

// add counts the requests that one answer has served, all with the wait of the oldest.
func (w *waitCounts) add(wait time.Duration, requests int) {
	if requests == 0 {
		return
	}
	if w.micros == nil {
		w.micros = hdrhistogram.New(1, maxWaitMicros, 1)
	}
	inRange := min(max(wait.Microseconds(), 0), maxWaitMicros)
	_ = w.micros.RecordValues(inRange, int64(requests)) // It fails only out of range.
	w.total += uint32(requests)
	w.longest = max(w.longest, wait)
}

// percentile returns a wait that this share of the requests did not exceed, to the nearest request.
func (w *waitCounts) percentile(percent float64) time.Duration {
	if w.total == 0 {
		return 0
	}
	return min(time.Duration(w.micros.ValueAtPercentile(percent))*time.Microsecond, w.longest)
}

func (w *waitCounts) reset() {
	if w.total > 0 {
		w.micros.Reset()
	}
	w.total = 0
	w.longest = 0
}
