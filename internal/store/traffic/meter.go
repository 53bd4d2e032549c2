// Package traffic measures the requests that a storage node serves, for the coordinator's planner:
// the load on each range, the key that would halve it, and the node's latency.
package traffic

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

const (
	// Window is how long load is summed before it is reported.
	Window = 5 * time.Second
	// MaxSamples is how many positions are kept for each range.
	MaxSamples = 32
	maxLatency = time.Minute
)

// Totals is one range's load in one window.
type Totals struct {
	ReadKeys, ReadBytes, WriteKeys, WriteBytes uint64
	Requests                                   int
	// samples is a reservoir sample of the positions that requests touched, of which there were
	// touched in all.
	samples [][]byte
	touched int
}

// sample offers a position that stands for all the keys of its request. The planner goes by keys,
// so a batch must weigh as much as that many single requests.
func (t *Totals) sample(position []byte, keys int) {
	kept := func() []byte { return bytes.Clone(mvcc.Shorten(position)) }
	for ; keys > 0 && len(t.samples) < MaxSamples; keys-- {
		t.samples = append(t.samples, kept())
		t.touched++
	}
	t.touched += keys
	// The request gets its share of the places, rounded up or down at random.
	places := (keys*MaxSamples + rand.IntN(t.touched)) / t.touched
	for i := range places {
		j := i + rand.IntN(MaxSamples-i)
		t.samples[j] = t.samples[i]
		t.samples[i] = kept()
	}
}

// Meter counts clients' requests. It is safe for concurrent use.
type Meter struct {
	mu sync.Mutex
	// current is being summed; last is the window before, which reports show. Both are by range ID.
	current, last map[uint64]*Totals
	latencies     *hdrhistogram.Histogram
	p99           time.Duration
}

// NewMeter begins the first window.
func NewMeter() *Meter {
	return &Meter{
		current:   map[uint64]*Totals{},
		latencies: hdrhistogram.New(1, maxLatency.Microseconds(), 2),
	}
}

// Add counts one request to a range.
func (m *Meter) Add(id uint64, read, written mvcc.Load, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	_ = m.latencies.RecordValue(min(max(took, time.Microsecond), maxLatency).Microseconds())
	t := m.current[id]
	if t == nil {
		t = new(Totals)
		m.current[id] = t
	}
	t.ReadKeys = t.ReadKeys + uint64(read.Keys)
	t.ReadBytes = t.ReadBytes + uint64(read.Bytes)
	t.WriteKeys = t.WriteKeys + uint64(written.Keys)
	t.WriteBytes = t.WriteBytes + uint64(written.Bytes)
	position := read.Position
	if position == nil {
		position = written.Position
	}
	t.Requests++
	if position != nil {
		t.sample(position, max(read.Keys+written.Keys, 1))
	}
}

// EndWindow returns the ranges whose reported load is now out of date.
func (m *Meter) EndWindow() (changed []uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id := range m.current {
		changed = append(changed, id)
	}
	for id := range m.last {
		changed = append(changed, id)
	}
	if len(m.current) == 0 {
		m.p99 = 0
	}
	m.last = m.current
	m.current = map[uint64]*Totals{}
	return changed
}

// TakeLatency ends the interval that the next heartbeat tells of. The planner changes the rate of
// copies for a few seconds to see whether latency follows, so the figure must be this fresh.
func (m *Meter) TakeLatency() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.latencies.TotalCount() > 0 {
		m.p99 = time.Duration(m.latencies.ValueAtQuantile(99)) * time.Microsecond
		m.latencies.Reset()
	}
}

// Latency is the recent p99 of requests, or 0 if there were none.
func (m *Meter) Latency() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.p99
}

// Of is a range's load in the last window.
func (m *Meter) Of(id uint64) Totals {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t := m.last[id]; t != nil {
		return *t
	}
	return Totals{}
}

// Forget drops the load of a range that has split. All of it may have gone to the other parts, and
// the planner would split this one again, or take it for too hot to move.
func (m *Meter) Forget(id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.current, id)
	delete(m.last, id)
}

// Busiest returns up to limit ranges that had the most requests in the last window.
func (m *Meter) Busiest(limit int) []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	ids := slices.SortedFunc(maps.Keys(m.last), func(a, b uint64) int {
		return m.last[b].Requests - m.last[a].Requests
	})
	return ids[:min(len(ids), limit)]
}

// Total is the node's load in the last window.
func (m *Meter) Total() (sum Totals) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.last {
		sum.ReadKeys = sum.ReadKeys + t.ReadKeys
		sum.ReadBytes = sum.ReadBytes + t.ReadBytes
		sum.WriteKeys = sum.WriteKeys + t.WriteKeys
		sum.WriteBytes = sum.WriteBytes + t.WriteBytes
	}
	return sum
}

// BusiestMiddle is the bound that comes nearest to halving the keys that a range has served, or nil
// if they were all the same.
func (t Totals) BusiestMiddle(inside func(position []byte) bool) (middle []byte) {
	var bounds [][]byte
	for _, position := range t.samples {
		if bound := keycodec.Bound(position); inside(bound) {
			bounds = append(bounds, bound)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	best := 0
	for i := 1; i < len(bounds); i++ {
		smaller := min(i, len(bounds)-i)
		if smaller > best && !bytes.Equal(bounds[i-1], bounds[i]) {
			middle = bounds[i]
			best = smaller
		}
	}
	return middle
}
