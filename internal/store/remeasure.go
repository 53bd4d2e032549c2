package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/meridian/internal/store/engine"
)

// A small range is measured by reading all of it, and a range with clients reports every 5 s. With
// ranges of 8 MB under the bank, that reading was a third of a storage node's processor time. So a
// range is measured again only when it may have changed by much.

const (
	// A range is measured again once 1/remeasureShare of it may have changed. A deletion does not
	// say how much it frees, so each key that is written counts as assumedValueBytes more. To
	// correct that guess, a range is also measured after remeasureTicks in any case.
	remeasureShare    = 16
	assumedValueBytes = 4096
	remeasureTicks    = 120 * ticksPerSecond
	// A range of up to cheapToMeasureBytes is measured for every report.
	cheapToMeasureBytes = 256 << 10
)

// A measurement is what has happened to a replica since its size was last taken.
type measurement struct {
	at         tick
	version    uint64
	churnBytes uint64
}

func churnOf(batch *pebble.Batch) uint64 {
	return uint64(batch.Len()) + assumedValueBytes*uint64(batch.Count())
}

// takeRemeasure says whether a report must take the replica's size, and notes that it will.
func (r *replica) takeRemeasure(now tick) bool {
	size := r.reportedStoredBytes.Load()
	version := r.Region.RegionEpoch.Version
	// A large range's size is Pebble's estimate, which costs little and changes by itself.
	isCostly := size > cheapToMeasureBytes && size <= engine.MaxMeasuredBytes
	last := r.measured
	isCurrent := last.version == version && last.churnBytes < size/remeasureShare
	if isCostly && isCurrent && now-last.at < remeasureTicks {
		return false
	}
	r.measured = measurement{at: now, version: version}
	return true
}
