package client

import (
	"math"
	"math/bits"
	"time"
)

// Each doubling of a wait has 2^subBucketBits buckets, so a percentile errs by an eighth at most.
const subBucketBits = 3

// waitCounts is a log-linear histogram of waits in microseconds, as in HdrHistogram. It is our own
// because every gateway would inherit a library, and 10,000 clients in one process need it small.
type waitCounts struct {
	total   uint32
	longest time.Duration
	buckets [(33 - subBucketBits) << subBucketBits]uint32
}

// add counts the requests that one answer has served, all with the wait of the oldest.
func (w *waitCounts) add(wait time.Duration, requests int) {
	if requests == 0 {
		return
	}
	micros := uint32(min(max(wait.Microseconds(), 0), math.MaxUint32))
	shift := max(bits.Len32(micros)-1-subBucketBits, 0)
	w.buckets[shift<<subBucketBits+int(micros>>shift)] += uint32(requests)
	w.total += uint32(requests)
	w.longest = max(w.longest, wait)
}

// percentile returns a wait that this share of the requests did not exceed.
func (w *waitCounts) percentile(percent uint64) time.Duration {
	var counted uint64
	for i, count := range w.buckets {
		counted += uint64(count)
		if 100*counted >= percent*uint64(w.total) {
			shift := max(i>>subBucketBits-1, 0)
			end := time.Duration(i-shift<<subBucketBits+1) << shift
			return min(end*time.Microsecond, w.longest)
		}
	}
	return w.longest
}
