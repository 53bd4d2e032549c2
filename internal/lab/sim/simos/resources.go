package simos

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minGarbageBytes is the least that is allocated between two collections.
	minGarbageBytes = 192 << 20
	// A loop that takes no simulated time meets no timeout, so these limits must end it.
	maxMemoryBytes = 8 << 30
	maxCPUSeconds  = 600
)

func limitResources() {
	// A lower limit that is already in force refuses these, and serves as well.
	_ = unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: maxMemoryBytes, Max: maxMemoryBytes})
	_ = unix.Setrlimit(unix.RLIMIT_CPU, &unix.Rlimit{Cur: maxCPUSeconds, Max: maxCPUSeconds})
}

// collectGarbage stands for the collector's pacer, which follows the real clock. It collects at odd
// nanoseconds, when every other goroutine is blocked, so the collector preempts nobody.
func collectGarbage() {
	for collectedAt := allocatedBytes; ; {
		time.Sleep(100*time.Millisecond + 7)
		if allocatedBytes-collectedAt < minGarbageBytes {
			continue
		}
		// Each wake-up draws a number, and how many a collection has differs from run to run.
		// So does what it allocates.
		random := randomState
		stamp := allocationStamp
		runtime.GC()
		// Finalizers and cleanups empty caches, so they must have run before the scene goes on.
		// Nothing is preempted, so each of their goroutines runs out of work in one turn.
		for range 10 {
			runtime.Gosched()
		}
		randomState = random
		allocationStamp = stamp
		collectedAt = allocatedBytes
	}
}
