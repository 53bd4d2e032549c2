package probe

import (
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/ledgerline/meridian/internal/lab/bank"
	"github.com/ledgerline/meridian/internal/planner"
)

const longestWait = time.Hour

// tally turns answers into a Report. It is safe for concurrent use.
type tally struct {
	began time.Time

	mu    sync.Mutex
	found Report
	scene scene
	// These are when each was last seen to work. Times are seconds from began.
	routedAt, scheduledAt, wholeAt float64
	// repair is under way, or nil.
	repair *Repair
	sheets map[string]sheet // the last of each address
	// moment is summed over one round of the storage nodes.
	moment Moment
}

func newTally(began time.Time, cuts []time.Duration) *tally {
	t := &tally{began: began, sheets: map[string]sheet{}}
	for _, from := range slices.Compact(slices.Sorted(slices.Values(append([]time.Duration{0}, cuts...)))) {
		t.found.Phases = append(t.found.Phases, Phase{FromSeconds: from.Seconds(), waitsMicros: hdrhistogram.New(1, longestWait.Microseconds(), 2)})
	}
	return t
}

func (t *tally) now() float64 { return time.Since(t.began).Seconds() }

// phase is the one that a time falls in. What comes before the first is thrown away.
func (t *tally) phase(at float64) *Phase {
	for i := range slices.Backward(t.found.Phases) {
		if p := &t.found.Phases[i]; p.FromSeconds <= at {
			return p
		}
	}
	return new(Phase)
}

// endGap notes that something works now, which last did at since.
func endGap(longest, since *float64, now float64) {
	*longest, *since = max(*longest, now-*since), max(*since, now)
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

func (t *tally) commit(wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if waits := t.phase(t.now()).waitsMicros; waits != nil {
		_ = waits.RecordValue(min(wait, longestWait).Microseconds()) // It is within the histogram's bounds.
	}
}

func (t *tally) saw(s scene) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.scene = s
	now, hold := t.now(), s.Progress.Hold.Cause
	whole := hold != planner.PartialView && hold != planner.MostlySilent
	if whole {
		endGap(&t.phase(t.wholeAt).WholeGapSeconds, &t.wholeAt, now)
	}
	if whole || len(s.Decisions) > 0 {
		endGap(&t.phase(t.scheduledAt).SchedulingGapSeconds, &t.scheduledAt, now)
	}
	p := t.phase(now)
	p.ReservedBytesPerS = max(p.ReservedBytesPerS, s.Progress.BytesPerS)
	p.BudgetBytesPerS = max(p.BudgetBytesPerS, s.Progress.Budget.BytesPerS)
	p.NoMajority = max(p.NoMajority, s.Progress.NoMajority)
	t.checkBalancing(s)
	t.followRepair(s.Progress, whole, now)
}

// checkBalancing allows for the one range in a hundred that the planner does not wait for.
func (t *tally) checkBalancing(s scene) {
	if 100*s.Unreported <= s.Ranges {
		return
	}
	t.found.PartialViews++
	for _, m := range s.Decisions {
		if why := m.Reason.Cause; why == planner.DiskBalance || why == planner.LeaderBalance || why == planner.Hot {
			t.found.BalancedEarly++
			return
		}
	}
}

// followRepair believes only a whole view that a repair has ended.
func (t *tally) followRepair(p planner.Progress, whole bool, now float64) {
	if t.repair == nil && p.Degraded > p.Waiting && p.BytesLeft > 0 {
		t.repair = &Repair{FromSeconds: now}
	}
	r := t.repair
	if r == nil {
		return
	}
	r.Seconds, r.Ranges, r.Left = now-r.FromSeconds, max(r.Ranges, p.Degraded), p.Degraded
	r.Bytes, r.BudgetBytesPerS = max(r.Bytes, p.BytesLeft), max(r.BudgetBytesPerS, p.Budget.BytesPerS)
	if whole && p.Degraded == 0 {
		t.found.Repairs, t.repair = append(t.found.Repairs, *r), nil
	}
}

func (t *tally) scrapedMember(addr string, s sheet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, known := t.sheets[addr]
	if t.sheets[addr] = s; !known || s.values["meridian_member_leads"] == 0 {
		return
	}
	p, spent, seconds := t.phase(t.now()), s.gained("process_cpu_seconds_total", last), s.at.Sub(last.at).Seconds()
	p.leaderSpent, p.leaderSeconds = p.leaderSpent+spent, p.leaderSeconds+seconds
	p.LeaderCores, p.LeaderPeakCores = p.leaderSpent/p.leaderSeconds, max(p.LeaderPeakCores, spent/seconds)
	p.LeaderBytes = max(p.LeaderBytes, int64(s.values["process_resident_memory_bytes"]))
}

func (t *tally) scrapedStore(addr string, s sheet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, known := t.sheets[addr]
	if t.sheets[addr] = s; known {
		t.moment.CopiedBytesPerS += int64(s.gained("meridian_store_copied_in_bytes_total", last) / s.at.Sub(last.at).Seconds())
	}
	t.found.Commands += int64(s.gained("meridian_store_commands_total", last))
	t.found.Unprompted += int64(s.gained("meridian_store_commands_unprompted_total", last))
}

func (t *tally) endRound() Moment {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.moment
	m.Seconds, m.Planner, m.Checked = t.now(), t.scene.Progress, t.found.Checked
	p := t.phase(m.Seconds)
	p.CopiedBytesPerS, t.moment = max(p.CopiedBytesPerS, m.CopiedBytesPerS), Moment{}
	return m
}

func (t *tally) report(lasted time.Duration, books bank.Report) Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	end := lasted.Seconds()
	endGap(&t.phase(t.routedAt).RoutesGapSeconds, &t.routedAt, end)
	endGap(&t.phase(t.scheduledAt).SchedulingGapSeconds, &t.scheduledAt, end)
	endGap(&t.phase(t.wholeAt).WholeGapSeconds, &t.wholeAt, end)
	if t.repair != nil {
		t.found.Repairs = append(t.found.Repairs, *t.repair)
	}
	for i := range t.found.Phases {
		p := &t.found.Phases[i]
		ms := func(percentile float64) float64 { return float64(p.waitsMicros.ValueAtPercentile(percentile)) / 1000 }
		p.Commits, p.BankP50Ms, p.BankP99Ms = p.waitsMicros.TotalCount(), ms(50), ms(99)
	}
	t.found.Bank = books
	return t.found
}
