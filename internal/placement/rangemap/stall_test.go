package rangemap

import (
	"encoding/binary"
	"runtime/metrics"
	"testing"
)

// Go cannot preempt the copy that grows a slice. A collection that starts meanwhile waits for it,
// and so does every goroutine that must assist, the one that sends heartbeats included.
func TestAFloodGrowsNothingInOneLargeStep(t *testing.T) {
	const (
		ranges       = 400_000
		maxStepBytes = 4 << 20
	)
	v := New()
	v.PutNode(NodeRecord{ID: 1}, 0)
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var before, largest uint64
	for i := range uint64(ranges) {
		r := Range{
			ID:     RangeID(i + 1),
			Epoch:  Epoch{Version: 2, ConfVer: 1},
			Leader: NodeID(i%100 + 1),
			Fresh:  true,
			Start:  binary.BigEndian.AppendUint64(nil, i),
			End:    binary.BigEndian.AppendUint64(nil, i+1),
		}
		r.Replicas = []Replica{{ID: 1, Node: r.Leader}}
		v.PutNode(NodeRecord{ID: r.Leader}, 0)
		if err := v.Report(r); err != nil {
			t.Fatal(err)
		}
		metrics.Read(allocated)
		if i > 0 {
			largest = max(largest, allocated[0].Value.Uint64()-before)
		}
		before = allocated[0].Value.Uint64()
	}
	if largest > maxStepBytes {
		t.Errorf("one report allocated %d bytes", largest)
	}
}
