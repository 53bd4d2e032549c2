package machine

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// minGarbageBytes keeps a small heap from being collected every moment.
const minGarbageBytes = 160 << 20

// PaceCollector lets this process gather, between collections, as much garbage as a collection has to scan,
// and minGarbageBytes at least. Go's default is as much as is live, which would double the memory of a view
// that costs nothing to collect, since it has no pointers.
func PaceCollector() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	live, scanned, stacks := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	// The runtime takes the percentage of the live heap and the stacks, or of 4 MB if that is more.
	debug.SetGCPercent(max(int(100*max(scanned, minGarbageBytes)/max(live+stacks, 4<<20)), 1))
	runtime.AddCleanup(new([64]byte), func(struct{}) { PaceCollector() }, struct{}{})
}
