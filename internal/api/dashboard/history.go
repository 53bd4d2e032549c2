package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// historyLength is how far back the history goes.
	historyLength = 10 * time.Minute
	// samplesPerMoment is twice the four times a second that frontends announce their figures, so
	// that no announcement is missed.
	samplesPerMoment = 8
	digestTimeout    = 2 * time.Second
)

// Moment is one second of history. Times are seconds since boot, on the member's own clock.
type Moment struct {
	At             float64 `json:"at"`
	TimestampsPerS float64 `json:"timestamps_per_s"`
	// SlowestMs is the longest that any frontend held a request which it answered. It is nil if
	// QuietMs is a second or more: a gateway may have asked again and again all that time.
	SlowestMs *float64 `json:"slowest_ms"`
	// QuietMs is the longest stretch that reaches into this second, and in which the member heard
	// of no answer. It cannot tell an outage from a time when nobody asked.
	QuietMs float64  `json:"quiet_ms"`
	Leader  string   `json:"leader"`
	Up      []string `json:"up"`
	// Backlog is nil if no leader has said.
	*Backlog
}

// Backlog is the planner's outstanding work.
type Backlog struct {
	ToRepair int `json:"to_repair"`
	Moves    int `json:"moves"`
}

// Digest is the part of the history that only the leader can measure. Every member fetches it each
// second, so that the history survives a failover.
type Digest struct {
	Backlog
	Heat Heat `json:"heat"`
}

// Column is the loads of one Heat, which hold until the next Column. One without loads begins a
// time in which none are known.
type Column struct {
	At          float64 `json:"at"`
	Loads       []int64 `json:"loads"`
	UnknownRows []int   `json:"unknown_rows,omitempty"`
}

// Look reads the range map and the planner, under their lock.
type Look = func(rangeMap *rangemap.Map, plan *planner.Planner, now time.Duration) error

// Sources is where a member's history comes from.
type Sources struct {
	Now       func() time.Duration
	Status    func() leadership.Status
	Frontends func() []fastlane.Frontend
	// Inspect and Sweep fail unless this member leads. Sweep visits every range, and holds the
	// range map's lock only briefly at a time. isServed says that clients seem able to use it.
	Inspect func(context.Context, Look) error
	Sweep   func(ctx context.Context, visit func(r *rangemap.Range, isServed bool) bool) error
	// AskLeader returns the Digest of the leader's History.
	AskLeader func(context.Context) (Digest, error)
}

// History is one member's record of the last ten minutes. It is safe for concurrent use.
type History struct {
	Sources

	mu      sync.Mutex
	moments []Moment
	columns []Column
	backlog *Backlog
	// measured is the last Heat that this member measured as leader. heat is the last that it
	// fetched from any leader.
	measured, heat Heat
}

// Excerpt is the most recent part of a History.
type Excerpt struct {
	Now       float64  `json:"now"`
	Moments   []Moment `json:"moments"`
	Heat      []Column `json:"heat"`
	FirstKeys [][]byte `json:"-"`
	// Busiest is of the last Column.
	Busiest []BusyRange `json:"busiest"`
}

// After returns what was recorded after a time, in seconds since boot.
func (h *History) After(at float64) Excerpt {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Excerpt{
		Now:       h.Now().Seconds(),
		Moments:   after(h.moments, at),
		Heat:      after(h.columns, at),
		FirstKeys: h.heat.FirstKeys,
		Busiest:   h.heat.Busiest,
	}
}

func (m Moment) time() float64 { return m.At }
func (c Column) time() float64 { return c.At }

func after[T interface{ time() float64 }](list []T, at float64) []T {
	if i := slices.IndexFunc(list, func(item T) bool { return item.time() > at }); i >= 0 {
		return list[i:]
	}
	return []T{}
}

// Record keeps the history until ctx ends.
func (h *History) Record(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { every(ctx, time.Second, func() { h.askLeader(ctx) }) })
	tasks.Go(func() { h.keepMeasuring(ctx) })
	var moment Moment
	var slowestMs float64
	var quiet time.Duration
	answeredAt := h.Now()
	samples := 0
	every(ctx, time.Second/samplesPerMoment, func() {
		now := h.Now()
		quiet = max(quiet, now-answeredAt)
		for _, frontend := range h.Frontends() {
			moment.TimestampsPerS += float64(frontend.Timestamps) / samplesPerMoment
			slowestMs = max(slowestMs, float64(frontend.WorstWaitMicros)/1000)
			if frontend.Timestamps > 0 {
				answeredAt = now
			}
		}
		samples++
		if samples == samplesPerMoment {
			moment.QuietMs = float64(quiet.Milliseconds())
			if quiet < time.Second && moment.TimestampsPerS > 0 {
				moment.SlowestMs = new(slowestMs)
			}
			h.add(moment)
			moment = Moment{}
			slowestMs = 0
			quiet = 0
			samples = 0
		}
	})
}

func (h *History) add(moment Moment) {
	status := h.Status()
	moment.Leader = status.Leader
	for _, member := range status.Members {
		if member.Up {
			moment.Up = append(moment.Up, member.Name)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	moment.At = h.Now().Seconds()
	moment.Backlog = h.backlog
	h.moments = append(after(h.moments, moment.At-historyLength.Seconds()), moment)
}

// Digest is the leader's answer to AskLeader.
func (h *History) Digest(ctx context.Context) (digest Digest, err error) {
	err = h.Inspect(ctx, func(_ *rangemap.Map, plan *planner.Planner, _ time.Duration) error {
		progress := plan.Progress()
		digest.Backlog = Backlog{
			ToRepair: progress.Degraded + progress.NoMajority,
			Moves:    progress.Moves,
		}
		return nil
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	digest.Heat = h.measured
	return digest, err
}

func (h *History) askLeader(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	digest, err := h.AskLeader(ctx)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.backlog = nil
	if err == nil {
		h.backlog = &digest.Backlog
	}
	if err != nil || len(digest.Heat.Loads) == 0 {
		digest.Heat = Heat{FirstKeys: h.heat.FirstKeys} // The earlier columns keep their labels.
	}
	if digest.Heat.Serial != h.heat.Serial {
		now := h.Now().Seconds()
		h.heat = digest.Heat
		recent := after(h.columns, now-historyLength.Seconds())
		h.columns = append(recent, Column{now, digest.Heat.Loads, digest.Heat.UnknownRows})
	}
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			do()
		case <-ctx.Done():
			return
		}
	}
}
