package routesyncer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// churn splits, merges or resizes one range.
func churn(random *rand.Rand, m *rangemap.Map) error {
	key := []byte{byte(random.IntN(255) + 1)}
	found, _ := m.At(key)
	r := found.Clone()
	switch next, _ := m.At(r.End); {
	case r.ID == 0:
		return nil
	case random.IntN(3) == 0:
		r.Bytes = 1 << (20 + random.IntN(10))
	case random.IntN(4) == 0 && len(r.End) > 0 && next.ID != 0:
		r.End = slices.Clone(next.End)
		r.Epoch.Version = max(r.Epoch.Version, next.Epoch.Version) + 1
	case !slices.Equal(key, r.Start):
		r.Epoch.Version++
		left := r.Clone()
		left.ID = rangemap.RangeID(m.HighestID() + 1)
		left.End = key
		r.Start = key
		if err := m.Report(left); err != nil {
			return err
		}
	}
	return m.Report(r)
}

func routesOf(m *rangemap.Map) (encoded []byte) {
	for r := range m.Scan(nil, nil) {
		encoded = r.Append(encoded)
	}
	return encoded
}

// Each file has splits, merges and a purge. Its coverage claims the stamp of each page.
func TestSortingAFileChangesNothingAndClaimsNothingEarly(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		writer := routesync.NewCopy(rangemap.New(), 1)
		writer.Map.PutNode(rangemap.NodeRecord{ID: 1}, 0)
		writer.Map.Learn(rangemap.Range{ID: 1, Replicas: []rangemap.Replica{{ID: 2, Node: 1}}})
		reader := routesync.NewCopy(rangemap.New(), 2)
		// versions has the version of each key, as of each stamp of the writer.
		versions := map[rangemap.Stamp][256]uint64{}
		versionsIn := func(m *rangemap.Map) (all [256]uint64) {
			for key := range all {
				r, _ := m.At([]byte{byte(key)})
				all[key] = r.Epoch.Version
			}
			return all
		}
		loader := newBulkLoader(func(head routesync.Head, routes []byte) error {
			if head.Last {
				position := routesync.Position{Fence: leadership.Fence{Term: 1}, Stamp: head.End}
				head.Coverage = routesync.Coverage{position}
			}
			err := reader.LoadRoutes(head, routes)
			for _, claimed := range reader.Coverage() {
				for key, version := range versionsIn(reader.Map) {
					if version < versions[claimed.Stamp][key] {
						t.Fatalf("seed %d: the map claims routes that it lacks", seed)
					}
				}
			}
			return err
		}, reader.LoadBuilt)
		loader.runBytes = 200
		var cursor routesync.Cursor
		for i := range 300 {
			if i == 100 {
				writer.Apply(writer.NextPurge([]byte{9}, []byte{10}))
			}
			if err := churn(random, writer.Map); err != nil {
				t.Fatal(err)
			}
			page, head := writer.Export(nil, cursor, 100)
			cursor = head.Next
			versions[head.End] = versionsIn(writer.Map)
			if err := loader.add(page); err != nil {
				t.Fatal(err)
			}
		}
		if len(loader.runs) < 5 || cursor != writer.End() {
			t.Fatalf("seed %d: too little was sorted or saved to show anything", seed)
		}
		err := loader.flush()
		if err != nil || !slices.Equal(routesOf(reader.Map), routesOf(writer.Map)) {
			t.Fatalf("seed %d: the routes differ from those that were saved: %v", seed, err)
		}
	}
}
