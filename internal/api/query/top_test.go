package query

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Between two pages of the sweep, ranges 2 and 3 are merged into range 4.
func sweepAcrossAMerge(visit func(*rangemap.Range) bool) error {
	swept := []rangemap.Range{
		{ID: 1, End: []byte("b"), Bytes: 20},
		{ID: 2, Start: []byte("b"), End: []byte("c"), Bytes: 30},
		{ID: 3, Start: []byte("c"), End: []byte("d"), Bytes: 5},
		{ID: 4, Start: []byte("b"), End: []byte("e"), Bytes: 40},
		{ID: 5, Start: []byte("e"), Bytes: 10},
	}
	for i := range swept {
		if !visit(&swept[i]) {
			break
		}
	}
	return nil
}

func idsOf(found []admin.Range) (ids []rangemap.RangeID) {
	for _, r := range found {
		ids = append(ids, r.ID)
	}
	return ids
}

func TestARankingHasNoRangesThatOverlap(t *testing.T) {
	found, err := top(5, func(r *rangemap.Range) int64 { return r.Bytes }, sweepAcrossAMerge)
	if want := []rangemap.RangeID{4, 1, 5}; err != nil || !slices.Equal(idsOf(found), want) {
		t.Errorf("the ranking is %v, and not %v (%v)", idsOf(found), want, err)
	}
}

func TestAListHasNoRangesThatOverlap(t *testing.T) {
	found, err := first(4, sweepAcrossAMerge)
	if want := []rangemap.RangeID{1, 4, 5}; err != nil || !slices.Equal(idsOf(found), want) {
		t.Errorf("the list is %v, and not %v (%v)", idsOf(found), want, err)
	}
}
