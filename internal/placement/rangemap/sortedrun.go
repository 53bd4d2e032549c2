package rangemap

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"sort"

	"github.com/ledgerline/meridian/nodekit/model"
)

// This file is a merge sort for encoded routes, from which Build makes a map. Runs are small enough
// for the processor's caches, and can be sorted in parallel.

// SortedRun is some encoded routes in the order of their first keys. Equal ones keep their order.
type SortedRun struct {
	encoded []byte
	routes  []encodedRoute
	// rank breaks ties between runs.
	rank int
}

// encodedRoute locates a route, and its first key, in a run's bytes.
type encodedRoute struct{ whole, start span }

func (s span) of(b []byte) []byte { return b[s.at : s.at+s.len] }

// SortRoutes copies a sequence of encoded routes, of under 4 GiB, into a run.
func SortRoutes(encoded []byte) (*SortedRun, error) {
	var routes []encodedRoute
	d := model.Decoder{Rest: encoded}
	var at uint32
	err := d.Each(func(r Range) {
		end := uint32(len(encoded) - len(d.Rest))
		start := span{uint32(cap(encoded) - cap(r.Start)), uint32(len(r.Start))}
		routes = append(routes, encodedRoute{span{at, end - at}, start})
		at = end
	})
	slices.SortFunc(routes, func(a, b encodedRoute) int {
		if order := bytes.Compare(a.start.of(encoded), b.start.of(encoded)); order != 0 {
			return order
		}
		return cmp.Compare(a.whole.at, b.whole.at)
	})
	run := &SortedRun{encoded: make([]byte, 0, len(encoded)), routes: routes}
	for i, r := range routes {
		routes[i].whole.at = uint32(len(run.encoded))
		routes[i].start.at = routes[i].whole.at + (r.start.at - r.whole.at)
		run.encoded = append(run.encoded, r.whole.of(encoded)...)
	}
	return run, err
}

// DivideRuns cuts all runs at the same keys, into a share for each Part.
func DivideRuns(runs []*SortedRun) (shares [][]*SortedRun) {
	const samplesPerShare = 256
	stride := max(partLen/samplesPerShare, 1)
	var samples [][]byte
	for _, run := range runs {
		for i := stride / 2; i < len(run.routes); i += stride {
			samples = append(samples, run.routes[i].start.of(run.encoded))
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	step := partLen / stride
	shares = make([][]*SortedRun, max(len(samples)/step, 1))
	for rank, run := range runs {
		rest := run.routes
		for i := range shares {
			count := len(rest)
			if i+1 < len(shares) {
				count = sort.Search(len(rest), func(k int) bool {
					return bytes.Compare(rest[k].start.of(run.encoded), samples[(i+1)*step]) >= 0
				})
			}
			if count > 0 {
				shares[i] = append(shares[i], &SortedRun{run.encoded, rest[:count], rank})
			}
			rest = rest[count:]
		}
	}
	return shares
}

// mergeRuns uses up runs that are not empty, and visits their routes in order. Of two routes with
// the same first key, that of the earlier run comes first.
func mergeRuns(runs []*SortedRun, visit func(*Range)) {
	left := runHeap(runs)
	heap.Init(&left)
	var replicas [MaxReplicas]Replica
	var r Range
	for len(left) > 0 {
		run := left[0]
		d := model.Decoder{Rest: run.routes[0].whole.of(run.encoded)}
		_ = d.Next(&r, &replicas) // SortRoutes has decoded it before.
		visit(&r)
		run.routes = run.routes[1:]
		if len(run.routes) == 0 {
			heap.Pop(&left)
		} else {
			heap.Fix(&left, 0)
		}
	}
}

// runHeap is a heap.Interface of runs, by their next routes.
type runHeap []*SortedRun

func (h runHeap) Len() int      { return len(h) }
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any) { *h = append(*h, run.(*SortedRun)) }

func (h runHeap) Less(i, j int) bool {
	order := bytes.Compare(h[i].nextKey(), h[j].nextKey())
	return order < 0 || (order == 0 && h[i].rank < h[j].rank)
}

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (r *SortedRun) nextKey() []byte { return r.routes[0].start.of(r.encoded) }
