//go:build !simos

package machine

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// PaceCollector lets this process gather the garbage of a budget between two collections. It has
// Go keep within GOMEMLIMIT, and within nine tenths of the machine's or the control group's memory.
func PaceCollector(budget GarbageBudget) {
	const onlyRead = -1
	limitBytes := min(uint64(debug.SetMemoryLimit(onlyRead)), MemoryBytes()/10*9)
	runtime.GC() // Until then the runtime does not know how much is live.
	paceNextCollection(budget, limitBytes)
}

// paceNextCollection arranges to be called again after the next collection.
func paceNextCollection(budget GarbageBudget, limitBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/total:bytes"},
		{Name: "/gc/scan/stack:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	pace := budget.paceFor(heapSizes{
		live:    samples[0].Value.Uint64(),
		scanned: samples[1].Value.Uint64(),
		stacks:  samples[2].Value.Uint64(),
		held:    samples[3].Value.Uint64() - samples[4].Value.Uint64(),
	}, limitBytes)
	debug.SetMemoryLimit(int64(pace.limitBytes))
	debug.SetGCPercent(pace.percent)
	again := func(struct{}) { paceNextCollection(budget, limitBytes) }
	runtime.AddCleanup(new([64]byte), again, struct{}{})
}

// heapSizes is what the last collection found, in bytes. held is all that the runtime has from the
// kernel, which is what a memory limit is compared with.
type heapSizes struct{ live, scanned, stacks, held uint64 }

// maxScanGarbageBytes is as far as a scanFactor raises the garbage. It is what a member with 10,000
// connections gets. More to scan comes from a flood of requests, whose cost it must not multiply.
const maxScanGarbageBytes = 320 << 20

// pace is the values of GOGC and GOMEMLIMIT until the next collection has ended.
type pace struct {
	percent    int
	limitBytes uint64
}

// paceFor keeps below limitBytes, and may set a lower limit as a backstop. A small heap needs a
// GOGC of over 2,000%, which is corrected only some time after each collection, and late when the
// processors are busy. A heap that had just grown to 500 MB would meanwhile be allowed 10 GB.
func (b GarbageBudget) paceFor(heap heapSizes, limitBytes uint64) pace {
	// The runtime takes the percentage of the live heap and the stacks, but of 4 MiB at least.
	base := max(heap.live+heap.stacks, 4<<20)
	forScans := max(heap.scanned, min(b.scanFactor*heap.scanned, maxScanGarbageBytes))
	garbage := max(forScans, b.minBytes, heap.live/b.heapDivisor)
	return pace{
		percent:    max(int(100*garbage/base), 1),
		limitBytes: min(limitBytes, 2*(heap.held+garbage)),
	}
}
