package machine

// GarbageBudget says how much garbage a process may gather between two collections. Go's default
// is as much as the whole live heap. That collects a small heap all the time, and doubles a large
// one that has no pointers, and so costs little to collect. Every budget allows at least as much
// as a collection has to scan, which keeps the collector's share of the processors bounded.
type GarbageBudget struct {
	minBytes uint64
	// heapDivisor allows this fraction of the live heap, if that is more.
	heapDivisor uint64
	// scanFactor allows this multiple of what a collection has to scan, if that is more.
	scanFactor uint64
}

var (
	// FrontendGarbage is for members and relays. A leader of 500 storage nodes makes about 12 MB
	// of garbage a second, and holds 1.2 GB for 4 million ranges (journal/collections.md).
	// Thousands of connections make each collection hold requests up, so those are made rarer
	// (journal/stalls-at-the-peak.md).
	FrontendGarbage = GarbageBudget{minBytes: 96 << 20, heapDivisor: 12, scanFactor: 2}
	// StorageGarbage is for storage nodes, which make garbage with every request.
	StorageGarbage = GarbageBudget{minBytes: 160 << 20, heapDivisor: 3, scanFactor: 1}
)
