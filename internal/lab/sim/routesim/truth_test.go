package routesim

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// keys are all the keys that are looked up, and at which ranges split.
const keys = "abcdefgh"

// truth is the ranges as the storage nodes have them.
type truth struct {
	ranges []rangemap.Range
	// history has every description that a range has ever had.
	history []rangemap.Range
	lastID  rangemap.RangeID
}

func newTruth() *truth {
	first := rangemap.Range{
		ID: 1, Epoch: rangemap.Epoch{Version: 1, ConfVer: 1}, Term: 1,
		Leader: 1, Replicas: []rangemap.Replica{{ID: 1, Node: 1}},
	}
	return &truth{ranges: []rangemap.Range{first}, history: []rangemap.Range{first}, lastID: 1}
}

// change splits a range, merges it with a neighbour, or changes its replicas.
func (t *truth) change(random *rand.Rand) {
	i := random.IntN(len(t.ranges))
	r := t.ranges[i]
	key := []byte{keys[random.IntN(len(keys))]}
	var after []rangemap.Range
	replaced := 1
	switch kind := random.IntN(5); {
	case kind < 3 && r.Contains(key) && !bytes.Equal(key, r.Start):
		r.Epoch.Version++
		after = []rangemap.Range{r, r}
		after[0].End = key
		after[1].Start = key
		t.lastID++
		after[random.IntN(2)].ID = t.lastID
	case kind == 3 && i+1 < len(t.ranges):
		right := t.ranges[i+1]
		merged := []rangemap.Range{r, right}[random.IntN(2)]
		merged.Start = r.Start
		merged.End = right.End
		merged.Epoch.Version = max(r.Epoch.Version, right.Epoch.Version) + 1
		after = []rangemap.Range{merged}
		replaced = 2
	default:
		r.Epoch.ConfVer++
		after = []rangemap.Range{r}
	}
	t.ranges = slices.Replace(t.ranges, i, i+replaced, after...)
	t.history = append(t.history, after...)
}
