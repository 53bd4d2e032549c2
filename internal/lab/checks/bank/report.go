package bank

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxProblems = 20       // Further violations are only counted.
	maxSeconds  = 4 * 3600 // Beyond this the timeline forgets its oldest second.
	longestWait = time.Hour
)

// Report is what a run did and found.
type Report struct {
	Figures
	PerSecond  float64 `json:"commits_per_s"`
	Snapshots  int64   `json:"snapshots"`
	Violations int     `json:"violations"`
	// Of the audits for Config.LookBack, OldSnapshots were read and CollectedSnapshots refused.
	OldSnapshots       int64 `json:"old_snapshots,omitempty"`
	CollectedSnapshots int64 `json:"collected_snapshots,omitempty"`
	// Problems describes the first few violations.
	Problems  []string `json:"problems,omitempty"`
	LastError string   `json:"last_error,omitempty"`
	Timeline  []Second `json:"timeline"`
}

// Second is the transfers that ended in one second of the wall clock.
type Second struct {
	Unix int64 `json:"unix"`
	Figures
}

// Figures counts acknowledged transfers, and times them from when they were due, retries included.
type Figures struct {
	Commits int64 `json:"commits"`
	// Conflicts and Errors are attempts that were made again.
	Conflicts int64   `json:"conflicts"`
	Errors    int64   `json:"errors"`
	P50Ms     float64 `json:"p50_ms"`
	P99Ms     float64 `json:"p99_ms"`
	P999Ms    float64 `json:"p999_ms"`
	MaxMs     float64 `json:"max_ms"`
}

type period struct {
	waitsMicros       *hdrhistogram.Histogram
	conflicts, errors int64
}

func newPeriod() period {
	return period{waitsMicros: hdrhistogram.New(1, longestWait.Microseconds(), 2)}
}

func (p period) figures() Figures {
	ms := func(percentile float64) float64 {
		return float64(p.waitsMicros.ValueAtPercentile(percentile)) / 1000
	}
	return Figures{
		p.waitsMicros.TotalCount(), p.conflicts, p.errors, ms(50), ms(99), ms(99.9), ms(100),
	}
}

// tally gathers a Report from the tellers and the auditor.
type tally struct {
	transferTime time.Duration

	mu            sync.Mutex
	second, total period
	found         Report
}

func newTally() *tally { return &tally{second: newPeriod(), total: newPeriod()} }

func (t *tally) locked(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

func (t *tally) commit(wait time.Duration) {
	t.locked(func() { t.second.waitsMicros.RecordValue(min(wait, longestWait).Microseconds()) })
}

func (t *tally) conflict() { t.locked(func() { t.second.conflicts++ }) }
func (t *tally) audited()  { t.locked(func() { t.found.Snapshots++ }) }

func (t *tally) failure(err error) {
	t.locked(func() {
		t.second.errors++
		t.found.LastError = err.Error()
	})
}

func (t *tally) violation(format string, args ...any) {
	t.locked(func() {
		t.found.Violations++
		if len(t.found.Problems) < maxProblems {
			t.found.Problems = append(t.found.Problems, fmt.Sprintf(format, args...))
		}
	})
}

func (t *tally) endSecond(began time.Time) Second {
	t.mu.Lock()
	defer t.mu.Unlock()
	ended := Second{began.Unix(), t.second.figures()}
	t.total.waitsMicros.Merge(t.second.waitsMicros)
	t.total.conflicts += t.second.conflicts
	t.total.errors += t.second.errors
	t.second = newPeriod()
	t.found.Timeline = append(t.found.Timeline[max(0, len(t.found.Timeline)+1-maxSeconds):], ended)
	return ended
}

func (t *tally) report() Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	report := t.found
	report.Figures = t.total.figures()
	if t.transferTime > 0 {
		report.PerSecond = float64(report.Commits) / t.transferTime.Seconds()
	}
	return report
}
