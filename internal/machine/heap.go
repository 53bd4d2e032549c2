//go:build !simos

package machine

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// minGarbageBytes is the least garbage that is allowed between two collections, so that a small
// heap is not collected all the time.
const minGarbageBytes = 160 << 20

// ballast makes the live heap look minGarbageBytes larger. Nothing writes to it, so it takes
// address space but no memory. It is in pieces, because the runtime zeroes, and so touches, the
// whole of an allocation that overlaps a page which has been used before.
//
// Without it, a small heap would need a GOGC of 4,000%. That setting is corrected only some time
// after each collection, and late when the processors are busy. A heap that had just grown to 500
// MB would meanwhile be allowed 20 GB of garbage. With the ballast, GOGC is never much above 100%.
var ballast [minGarbageBytes >> 20]*[1 << 20]byte

// PaceCollector lets this process gather, between two collections, as much garbage as a collection
// has to scan, and at least minGarbageBytes and a third of the live heap. Go's default is as much
// garbage as the whole live heap. That would double the memory of the range map, which has no
// pointers, so that collections need not scan it.
func PaceCollector() {
	debug.SetGCPercent(-1)
	for i := range ballast {
		ballast[i] = new([1 << 20]byte)
	}
	runtime.GC() // The ballast counts as live only once a collection has seen it.
	paceNextCollection()
}

// paceNextCollection sets GOGC, and arranges to be called again after the next collection.
func paceNextCollection() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/total:bytes"},
		{Name: "/gc/scan/stack:bytes"},
	}
	metrics.Read(samples)
	live := samples[0].Value.Uint64()
	scanned := samples[1].Value.Uint64()
	stacks := samples[2].Value.Uint64()
	// The runtime takes the percentage of the live heap and the stacks.
	garbage := max(scanned, minGarbageBytes, (live-min(live, minGarbageBytes))/3)
	debug.SetGCPercent(max(int(100*garbage/(live+stacks)), 1))
	runtime.AddCleanup(new([64]byte), func(struct{}) { paceNextCollection() }, struct{}{})
}
