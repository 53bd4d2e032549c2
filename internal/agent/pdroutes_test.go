package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
)

// restless is a map of ranges that may split or merge before any lookup.
type restless struct {
	Routes
	mu     sync.Mutex
	random *rand.Rand
	lastID uint64
	// keys are those at which it splits, and that the test looks up.
	keys string
	// It changes before one lookup in calm.
	calm int
	// history has every state of the map since the call began, the current one last.
	history [][]client.Route
}

func (m *restless) Refresh(_ context.Context, key []byte) (*client.Route, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.random.IntN(m.calm) == 0 {
		m.change(m.letter())
	}
	now := m.history[len(m.history)-1]
	return &now[indexAt(now, key)], nil
}

func (m *restless) letter() []byte { return []byte{m.keys[m.random.IntN(len(m.keys))]} }

// change makes a bound at a key, or removes the one that is there.
func (m *restless) change(key []byte) {
	next := slices.Clone(m.history[len(m.history)-1])
	at := indexAt(next, key)
	if string(next[at].Start) == string(key) {
		merged := next[at-m.random.IntN(2)]
		merged.Start = next[at-1].Start
		merged.End = next[at].End
		merged.Epoch.Version = max(next[at-1].Epoch.Version, next[at].Epoch.Version) + 1
		next = slices.Replace(next, at-1, at+1, merged)
	} else {
		next[at].Epoch.Version++
		next = slices.Insert(next, at, next[at])
		next[at].End = key
		next[at+1].Start = key
		m.lastID++
		next[at+m.random.IntN(2)].Range = m.lastID
	}
	m.history = append(m.history, next)
}

func indexAt(routes []client.Route, key []byte) int {
	return slices.IndexFunc(routes, func(r client.Route) bool {
		return client.Span{End: r.End}.EndsAfter(key)
	})
}

// wasTrue says whether some state of the map gives this answer.
func (m *restless) wasTrue(got []*pdpb.Region, answer func([]client.Route) []client.Route) bool {
	return slices.ContainsFunc(m.history, func(state []client.Route) bool {
		return slices.EqualFunc(got, answer(state), func(got *pdpb.Region, want client.Route) bool {
			return got.GetRegion().String() == regionOf(&want).Region.String()
		})
	})
}

func newRestless(keys string, calm int) *restless {
	whole := client.Route{Range: 1, Replicas: []client.Replica{{ID: 1, Node: 1}}}
	return &restless{
		random: rand.New(rand.NewPCG(1, 2)), lastID: 1, keys: keys, calm: calm,
		history: [][]client.Route{{whole}},
	}
}

func TestALongScanEndsAmidChangesAndHasNoGapOrOverlap(t *testing.T) {
	var keys []byte
	for key := 1; key < 256; key++ {
		keys = append(keys, byte(key))
	}
	m := newRestless(string(keys), 8)
	for _, key := range keys {
		m.change([]byte{key})
	}
	p := &pdService{Agent: New(newWorld(), m)}
	for range 300 {
		m.history = m.history[len(m.history)-1:]
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		scanned, err := p.ScanRegions(allowancePerConnection{}.TagConn(ctx, nil),
			&pdpb.ScanRegionsRequest{Header: ours})
		cancel()
		must(t, err)
		var end []byte
		for _, region := range scanned.RegionMetas {
			if string(region.StartKey) != string(end) {
				t.Fatalf("the region after %q is %v", end, region)
			}
			end = region.EndKey
		}
	}
}

func TestEachAnswerWasTrueAtOneMomentAmidSplitsAndMerges(t *testing.T) {
	m := newRestless("abcdefghijkl", 6)
	p := &pdService{Agent: New(newWorld(), m)}
	begin := func() context.Context {
		m.history = m.history[len(m.history)-1:]
		return allowancePerConnection{}.TagConn(t.Context(), nil)
	}
	check := func(call string, got []*pdpb.Region, answer func([]client.Route) []client.Route) {
		t.Helper()
		if !m.wasTrue(got, answer) {
			t.Fatalf("%s gave %v, which was never true: %v", call, got, m.history)
		}
	}
	checkAt := func(key []byte, distance int, got *pdpb.RegionResponse) {
		t.Helper()
		var found []*pdpb.Region
		if got.GetRegion() != nil {
			found = append(found, &pdpb.Region{Region: got.Region})
		}
		check(fmt.Sprintf("the lookup %d before %q", distance, key), found,
			func(state []client.Route) []client.Route {
				at := indexAt(state, key) - distance
				return state[max(at, 0) : at+1]
			})
	}
	for range 2000 {
		key := m.letter()
		limit := 1 + m.random.IntN(8)
		request := &pdpb.ScanRegionsRequest{Header: ours, StartKey: key, Limit: int32(limit)}
		scanned, err := p.ScanRegions(begin(), request)
		must(t, err)
		check(fmt.Sprintf("a scan from %q", key), scanned.Regions,
			func(state []client.Route) []client.Route {
				rest := state[indexAt(state, key):]
				return rest[:min(limit, len(rest))]
			})

		lookup := &pdpb.GetRegionRequest{Header: ours, RegionKey: key}
		before, err := p.GetPrevRegion(begin(), lookup)
		must(t, err)
		checkAt(key, 1, &pdpb.RegionResponse{Region: before.Region})

		keys := [][]byte{m.letter(), m.letter(), m.letter(), m.letter()}
		query := &pdpb.QueryRegionRequest{Header: ours, Keys: keys, PrevKeys: keys[:2]}
		answer, err := p.answerQuery(begin(), query)
		must(t, err)
		for i, id := range answer.KeyIdMap {
			checkAt(keys[i], 0, answer.RegionsById[id])
		}
		for i, id := range answer.PrevKeyIdMap {
			checkAt(keys[i], 1, answer.RegionsById[id])
		}
	}
}
