//go:build !simos

package machine

import (
	"math"
	"os"
	"os/exec"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// inOwnProcess runs the calling test again with a GOMEMLIMIT, and returns true in that process.
// PaceCollector cannot be undone.
func inOwnProcess(t *testing.T, limit string) bool {
	const mark = "MERIDIAN_TEST_OWN_HEAP"
	if os.Getenv(mark) != "" {
		return true
	}
	again := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), mark+"=1", "GOMEMLIMIT="+limit, "GOGC=100")
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return false
}

var garbage []byte

func collectionsOfMaking(garbageMiB int) uint64 {
	before := readMetric("/gc/cycles/total:gc-cycles")
	for range garbageMiB << 4 {
		garbage = make([]byte, 64<<10)
	}
	return readMetric("/gc/cycles/total:gc-cycles") - before
}

func TestASmallProcessCollectsSeldomUnderAMemoryLimit(t *testing.T) {
	if !inOwnProcess(t, "150MiB") {
		return
	}
	PaceCollector(FrontendGarbage)
	if collections := collectionsOfMaking(48); collections > 0 {
		t.Errorf("48 MiB of garbage were collected %d times", collections)
	}
}

func TestASmallHeapGetsItsWholeBudgetOfGarbage(t *testing.T) {
	for name, budget := range map[string]GarbageBudget{
		"frontend": FrontendGarbage, "storage": StorageGarbage,
	} {
		t.Run(name, func(t *testing.T) {
			if !inOwnProcess(t, "off") {
				return
			}
			PaceCollector(budget)
			allowed := readMetric("/gc/heap/goal:bytes") - readMetric("/gc/heap/live:bytes")
			if allowed < budget.minBytes*9/10 {
				t.Errorf("it may gather only %d MiB of garbage", allowed>>20)
			}
		})
	}
}

func TestGarbageStaysBelowAMemoryLimit(t *testing.T) {
	if !inOwnProcess(t, "40MiB") {
		return
	}
	PaceCollector(FrontendGarbage)
	if goal := readMetric("/gc/heap/goal:bytes"); goal > 40<<20 {
		t.Errorf("the heap may grow to %d MiB", goal>>20)
	}
}

func TestGarbageStaysBelowTheMachinesMemory(t *testing.T) {
	if !inOwnProcess(t, "off") {
		return
	}
	PaceCollector(GarbageBudget{minBytes: MemoryBytes(), heapDivisor: 1})
	if limit := uint64(debug.SetMemoryLimit(-1)); limit >= MemoryBytes() {
		t.Errorf("the heap may grow to %d MiB", limit>>20)
	}
}

// The percentage outlasts the heap that it was worked out for, which may have grown far since.
func TestASmallHeapsPercentageHasABackstop(t *testing.T) {
	got := FrontendGarbage.paceFor(heapSizes{live: 4 << 20, held: 16 << 20}, math.MaxInt64)
	if got.percent != 2400 || got.limitBytes > 256<<20 {
		t.Errorf("GOGC is %d%%, and the heap may grow to %d MiB", got.percent, got.limitBytes>>20)
	}
}

// These are the heaps of a member with 830 of PD's clients, and of a leader of 4 million ranges.
func TestOnlyAHeapOfConnectionsGetsMoreGarbage(t *testing.T) {
	for _, c := range []struct{ liveMiB, scannedMiB, percent uint64 }{
		{170, 77, 90}, {1260, 46, 8},
	} {
		heap := heapSizes{live: c.liveMiB << 20, scanned: c.scannedMiB << 20}
		if got := FrontendGarbage.paceFor(heap, math.MaxInt64); got.percent != int(c.percent) {
			t.Errorf("%+v gets a GOGC of %d%%", c, got.percent)
		}
	}
}

// This is the heap of a member that is building the answers to hundreds of large queries.
func TestAFloodGetsNoMoreGarbageThanItTakesToScan(t *testing.T) {
	heap := heapSizes{live: 600 << 20, scanned: 450 << 20}
	if got := FrontendGarbage.paceFor(heap, math.MaxInt64); got.percent != 75 {
		t.Errorf("the heap may grow to %d%% of what is live", 100+got.percent)
	}
}
