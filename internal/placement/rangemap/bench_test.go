package rangemap

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

// flood is the reports of n ranges in the order of a flood: each node's in packs, the nodes taking
// turns.
func flood(n int) (encoded []byte) {
	const (
		nodes = 320
		pack  = 256
	)
	key := func(i int) []byte {
		if i == 0 || i == n {
			return nil
		}
		return fmt.Appendf(nil, "t%08d/r/%06d", i/1000, i)
	}
	for first := 0; first < n; first += nodes * pack {
		for turn := range nodes {
			for i := first + turn*131%nodes; i < min(first+nodes*pack, n); i += nodes {
				r := Range{
					ID:     RangeID(1000 + 4*i),
					Start:  key(i),
					End:    key(i + 1),
					Epoch:  Epoch{Version: 2, ConfVer: 3},
					Term:   6,
					Leader: NodeID(i%nodes + 1),
					Bytes:  96e6,
				}
				for k := range 3 {
					r.Replicas = append(r.Replicas, Replica{
						ID:   uint64(1001 + 4*i + k),
						Node: NodeID((i+k)%nodes + 1),
					})
				}
				encoded = r.Append(encoded)
			}
		}
	}
	return encoded
}

func BenchmarkFlood(b *testing.B) {
	for _, n := range []int{640_000, 4_000_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			reports := flood(n)
			absorb := func(v *Map) {
				v.DecodeAhead(reports, func(r Range) {
					r.Fresh = true
					if v.Report(r) != nil {
						b.Fatal("rejected")
					}
				})
			}
			before, _ := collect()
			var v *Map
			for b.Loop() {
				v = mapOfNodes(320)
				absorb(v)
			}
			heap, collection := collect()
			b.ReportMetric(float64(heap-before)/float64(n), "B/range")
			b.ReportMetric(collection.Seconds()*1000, "ms/collection")
			began := time.Now()
			absorb(v)
			b.ReportMetric(time.Since(began).Seconds()*1000, "ms/again")
		})
	}
}

func collect() (heapBytes uint64, took time.Duration) {
	runtime.GC()
	began := time.Now()
	runtime.GC()
	took = time.Since(began)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc, took
}

func mapOfNodes(n int) *Map {
	v := New()
	for i := range n {
		v.PutNode(NodeRecord{ID: NodeID(i + 1), State: Serving}, 0)
	}
	return v
}
