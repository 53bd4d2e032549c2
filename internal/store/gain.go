package store

import (
	"maps"
	"math"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The planner cannot know how long a copy should take. The link may be slow, and a range reports
// its compressed size but is sent as it was written. So each heartbeat lists the ranges whose
// learner is gaining on the leader, and the planner waits for those.

// gainTicks is how long a gain is listed.
const gainTicks = 5 * ticksPerSecond

// gain is when a range's learner last came nearer to having its data.
type gain struct {
	at               tick
	bytes, sentBytes uint64
}

// watchGain is for a learner that lacks lag entries of the log. A copy that has been accepted is
// moving, since the link ends one that stalls. After it, the learner gains whenever it lacks fewer
// entries than ever before. A learner whose copy keeps beginning again gains nothing.
func (b *copyBudget) watchGain(r *replica, f *follower, lag uint64, now tick) {
	if f.spentCopies > maxFailedCopies {
		return
	}
	last := b.gains[r.id()]
	switch {
	case f.copying != nil && f.copying.accepted.Load():
		last.sentBytes = f.copying.sentBytes.Load()
		last.bytes = f.copying.bytes
		f.leastLag = math.MaxUint64
	case lag < f.leastLag:
		f.leastLag = lag
	default:
		return
	}
	last.at = now
	b.gains[r.id()] = last
}

func (b *copyBudget) advancingCopies(now tick) (copies []rangemap.CopyProgress) {
	maps.DeleteFunc(b.gains, func(_ uint64, g gain) bool { return now-g.at > gainTicks })
	for _, id := range slices.Sorted(maps.Keys(b.gains)) {
		copies = append(copies, rangemap.CopyProgress{
			Range:     rangemap.RangeID(id),
			SentBytes: int64(b.gains[id].sentBytes),
			Bytes:     int64(b.gains[id].bytes),
		})
	}
	return copies
}
