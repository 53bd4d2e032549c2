//go:build !simos

package machine

import (
	"runtime/metrics"
	"testing"
)

// The percentage outlasts the heap that it was worked out for, so it must suit a far larger one.
func TestASmallHeapGetsItsGarbageWithoutAHighPercentage(t *testing.T) {
	PaceCollector()
	samples := []metrics.Sample{
		{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	percent := samples[0].Value.Uint64()
	garbageBytes := samples[1].Value.Uint64() - samples[2].Value.Uint64()
	if percent > 100 || garbageBytes < minGarbageBytes*9/10 {
		t.Errorf("GOGC is %d%%, which allows %d MB of garbage", percent, garbageBytes>>20)
	}
}
