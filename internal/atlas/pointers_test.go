package atlas

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tidwall/btree"
)

// pointerView is the obvious layout, for comparison: an object for each range, in a tree, a map, and a set for
// each node. It does less than View: no checks, gaps, totals or logs.
type pointerView struct {
	byKey  *btree.BTreeG[*Range]
	byID   map[RangeID]*Range
	byNode map[NodeID]map[RangeID]*Range
}

func (v *pointerView) report(report Range) {
	r := new(report.Clone())
	if old := v.byID[r.ID]; old != nil && bytes.Equal(old.Start, r.Start) && bytes.Equal(old.End, r.End) {
		*old = *r
		return
	}
	var overlapped []*Range
	v.byKey.Descend(&Range{Start: r.End}, func(old *Range) bool {
		if r.EndsAfter(old.Start) && old.EndsAfter(r.Start) {
			overlapped = append(overlapped, old)
		}
		return old.EndsAfter(r.Start)
	})
	for _, old := range overlapped {
		v.byKey.Delete(old)
		delete(v.byID, old.ID)
	}
	v.byKey.Set(r)
	v.byID[r.ID] = r
	for _, replica := range r.Replicas {
		if v.byNode[replica.Node] == nil {
			v.byNode[replica.Node] = map[RangeID]*Range{}
		}
		v.byNode[replica.Node][r.ID] = r
	}
}

func BenchmarkFloodWithPointers(b *testing.B) {
	for _, n := range []int{640_000, 2_000_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			reports := flood(n)
			before, _ := collect()
			var v *pointerView
			for b.Loop() {
				byStart := func(a, b *Range) bool { return bytes.Compare(a.Start, b.Start) < 0 }
				v = &pointerView{btree.NewBTreeGOptions(byStart, btree.Options{NoLocks: true}), map[RangeID]*Range{}, map[NodeID]map[RangeID]*Range{}}
				Decode(reports, v.report)
			}
			heap, collection := collect()
			b.ReportMetric(float64(heap-before)/float64(n), "B/range")
			b.ReportMetric(collection.Seconds()*1000, "ms/collection")
			began := time.Now()
			Decode(reports, v.report)
			b.ReportMetric(time.Since(began).Seconds()*1000, "ms/again")
		})
	}
}
