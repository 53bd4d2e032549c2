package query

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Between two pages of the sweep, ranges 2 and 3 are merged into range 4.
func TestARankingHasNoRangesThatOverlap(t *testing.T) {
	swept := []rangemap.Range{
		{ID: 1, End: []byte("b"), Bytes: 20},
		{ID: 2, Start: []byte("b"), End: []byte("c"), Bytes: 30},
		{ID: 3, Start: []byte("c"), End: []byte("d"), Bytes: 5},
		{ID: 4, Start: []byte("b"), End: []byte("e"), Bytes: 40},
		{ID: 5, Start: []byte("e"), Bytes: 10},
	}
	size := func(r *rangemap.Range) int64 { return r.Bytes }
	found, err := top(len(swept), size, func(visit func(*rangemap.Range) bool) error {
		for i := range swept {
			visit(&swept[i])
		}
		return nil
	})
	var ids []rangemap.RangeID
	for _, r := range found {
		ids = append(ids, r.ID)
	}
	if want := []rangemap.RangeID{4, 1, 5}; err != nil || !slices.Equal(ids, want) {
		t.Errorf("the ranking is %v, and not %v (%v)", ids, want, err)
	}
}
