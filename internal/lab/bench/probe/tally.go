package probe

import (
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

const longestWait = time.Hour

// tally turns answers into a Report. It is safe for concurrent use.
type tally struct {
	began time.Time

	mu    sync.Mutex
	found Report
	scene scene
	// These are the times, in seconds from began, at which a route was last given, the leader was
	// last seen scheduling, and it was last seen with a complete range map.
	routedAt, scheduledAt, completeAt float64
	// paidAt is when each teller last finished a transfer.
	paidAt map[int]float64
	// repair is under way, or nil.
	repair *Repair
	pages  map[string]metricsPage // the last of each address
	// moment is summed over one round of the storage nodes.
	moment Moment
}

func newTally(began time.Time, cuts []time.Duration) *tally {
	t := &tally{began: began, pages: map[string]metricsPage{}, paidAt: map[int]float64{}}
	starts := append([]time.Duration{0}, cuts...)
	slices.Sort(starts)
	for _, from := range slices.Compact(starts) {
		t.found.Phases = append(t.found.Phases, Phase{
			FromSeconds: from.Seconds(),
			waitsMicros: hdrhistogram.New(1, longestWait.Microseconds(), 2),
		})
	}
	return t
}

func (t *tally) now() float64 { return time.Since(t.began).Seconds() }

// phase returns the phase that a time falls in. For a time before the first phase, it returns one
// that is thrown away.
func (t *tally) phase(at float64) *Phase {
	for i := range slices.Backward(t.found.Phases) {
		if p := &t.found.Phases[i]; p.FromSeconds <= at {
			return p
		}
	}
	return new(Phase)
}

// endGap records that something works at the time now, and last worked at the time *since. It keeps
// the longest such gap in *longest.
func endGap(longest, since *float64, now float64) {
	*longest = max(*longest, now-*since)
	*since = max(*since, now)
}

func (t *tally) latest() scene {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.scene
}

func (t *tally) routed() {
	t.mu.Lock()
	defer t.mu.Unlock()
	endGap(&t.phase(t.routedAt).RoutesGapSeconds, &t.routedAt, t.now())
}

func (t *tally) paid(teller int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endTransfersGap(teller, t.now())
}

func (t *tally) endTransfersGap(teller int, now float64) {
	since := t.paidAt[teller]
	endGap(&t.phase(since).TransfersGapSeconds, &since, now)
	t.paidAt[teller] = since
}

func (t *tally) commit(wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if waits := t.phase(t.now()).waitsMicros; waits != nil {
		// It is within the histogram's bounds.
		_ = waits.RecordValue(min(wait, longestWait).Microseconds())
	}
}

func (t *tally) saw(s scene) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.scene = s
	now := t.now()
	hold := s.Progress.Hold.Cause
	complete := hold != planner.PartialMap && hold != planner.MostlySilent
	if complete {
		endGap(&t.phase(t.completeAt).WholeGapSeconds, &t.completeAt, now)
	}
	if complete || len(s.Decisions) > 0 {
		endGap(&t.phase(t.scheduledAt).SchedulingGapSeconds, &t.scheduledAt, now)
	}
	p := t.phase(now)
	p.ReservedBytesPerS = max(p.ReservedBytesPerS, s.Progress.BytesPerS)
	p.BudgetBytesPerS = max(p.BudgetBytesPerS, s.Progress.Budget.BytesPerS)
	p.NoMajority = max(p.NoMajority, s.Progress.NoMajority)
	t.checkBalancing(s)
	t.followRepair(s.Progress, complete, now)
}

// checkBalancing counts a violation if the leader is balancing while its range map is incomplete.
// The planner does not wait for the last 1% of the ranges to report, so neither does this check.
func (t *tally) checkBalancing(s scene) {
	if 100*s.Unreported <= s.Ranges {
		return
	}
	t.found.PartialViews++
	for _, m := range s.Decisions {
		why := m.Reason.Cause
		if why == planner.DiskBalance || why == planner.LeaderBalance || why == planner.Hot {
			t.found.BalancedEarly++
			return
		}
	}
}

// followRepair tracks the start and the end of a repair. It ends one only when the range map is
// complete, because a new leader that has not heard from the degraded ranges also counts none.
func (t *tally) followRepair(p planner.Progress, complete bool, now float64) {
	if t.repair == nil && p.Degraded > p.Waiting && p.BytesLeft > 0 {
		t.repair = &Repair{FromSeconds: now}
	}
	r := t.repair
	if r == nil {
		return
	}
	r.Seconds = now - r.FromSeconds
	r.Ranges = max(r.Ranges, p.Degraded)
	r.Left = p.Degraded
	r.Bytes = max(r.Bytes, p.BytesLeft)
	r.BudgetBytesPerS = max(r.BudgetBytesPerS, p.Budget.BytesPerS)
	if complete && p.Degraded == 0 {
		t.found.Repairs = append(t.found.Repairs, *r)
		t.repair = nil
	}
}

func (t *tally) scrapedMember(addr string, s metricsPage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, known := t.pages[addr]
	t.pages[addr] = s
	if !known || s.values["meridian_member_leads"] == 0 {
		return
	}
	p := t.phase(t.now())
	spent := s.gained("process_cpu_seconds_total", last)
	seconds := s.at.Sub(last.at).Seconds()
	p.leaderSpent += spent
	p.leaderSeconds += seconds
	p.LeaderCores = p.leaderSpent / p.leaderSeconds
	p.LeaderPeakCores = max(p.LeaderPeakCores, spent/seconds)
	p.LeaderBytes = max(p.LeaderBytes, int64(s.values["process_resident_memory_bytes"]))
}

func (t *tally) scrapedStore(addr string, s metricsPage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, known := t.pages[addr]
	t.pages[addr] = s
	if known {
		t.moment.CopiedBytesPerS += int64(
			s.gained("meridian_store_copied_in_bytes_total", last) / s.at.Sub(last.at).Seconds())
	}
	t.found.Commands += int64(s.gained("meridian_store_commands_total", last))
	t.found.Unprompted += int64(s.gained("meridian_store_commands_unprompted_total", last))
}

func (t *tally) endRound() Moment {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.moment
	m.Seconds = t.now()
	m.Planner = t.scene.Progress
	m.Checked = t.found.Checked
	p := t.phase(m.Seconds)
	p.CopiedBytesPerS = max(p.CopiedBytesPerS, m.CopiedBytesPerS)
	t.moment = Moment{}
	return m
}

func (t *tally) report(lasted time.Duration, books bank.Report) Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	end := lasted.Seconds()
	endGap(&t.phase(t.routedAt).RoutesGapSeconds, &t.routedAt, end)
	endGap(&t.phase(t.scheduledAt).SchedulingGapSeconds, &t.scheduledAt, end)
	endGap(&t.phase(t.completeAt).WholeGapSeconds, &t.completeAt, end)
	for teller := range t.paidAt {
		t.endTransfersGap(teller, end)
	}
	if t.repair != nil {
		t.found.Repairs = append(t.found.Repairs, *t.repair)
	}
	for i := range t.found.Phases {
		p := &t.found.Phases[i]
		ms := func(percentile float64) float64 {
			return float64(p.waitsMicros.ValueAtPercentile(percentile)) / 1000
		}
		p.Commits = p.waitsMicros.TotalCount()
		p.BankP50Ms = ms(50)
		p.BankP99Ms = ms(99)
	}
	t.found.Bank = books
	return t.found
}
