package guidance

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/zone"
)

func TestTheBestCandidatesDependOnTheKey(t *testing.T) {
	leaders := Leaders{
		Default: zone.Order{"east", "west"},
		Spans: []Span{
			{Start: []byte("b"), End: []byte("c")},
			{Start: []byte("d"), Order: zone.Order{"far"}},
		},
		Zones: map[uint64]zone.Name{1: "far", 2: "west", 3: "west"},
	}.Encode().Decode()
	for key, want := range map[string][]uint64{
		"": {2, 3}, "b": {1, 2, 3, 4}, "c": {2, 3}, "d": {1}, "z": {1},
	} {
		itself := func(node uint64) uint64 { return node }
		got := KeepBest(leaders, []byte(key), []uint64{1, 2, 3, 4}, itself)
		if !slices.Equal(got, want) {
			t.Errorf("at %q the best are %v, want %v", key, got, want)
		}
	}
}
