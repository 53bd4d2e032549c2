package main

import (
	"cmp"
	"slices"
	"time"
)

// target is a set of tests. Each test belongs to either quick or faults.
type target string

const (
	quick  target = "quick"
	faults target = "faults"
	all    target = "all"
)

// A test that was recorded to take longer than either of these belongs to faults. They are what
// lets the quick target end within 10 minutes on two cores: see journal/ci-in-twelve-minutes.md.
const (
	maxQuickCPU  = time.Second
	maxQuickWall = 10 * time.Second
)

func (t test) target(took timing) target {
	switch {
	case t.mark == smoke:
		return quick
	case t.mark != "" || t.declaresMutants || t.isSeeded || t.kind >= processes:
		return faults
	case took.cpu > maxQuickCPU || took.wall > maxQuickWall:
		return faults
	}
	return quick
}

// job is one run of a test.
type job struct {
	test
	// quotesOnly checks that the test's mutants still apply, and builds none.
	quotesOnly   bool
	detectsRaces bool
	// seed is zero unless the test's processes are simulated.
	seed uint64
	// wall and cores are how long it is expected to run, and how many cores it needs meanwhile.
	wall  time.Duration
	cores float64
	// width, unless it is zero, is the most cores that it may use.
	width int
	// peers, unless it is empty, is the value of mutant.PeersVariable.
	peers string
}

// guesses stand in for the timing of a test that has none. They err towards long, since a short
// test that starts early costs nothing.
var guesses = map[kind]timing{
	unit:      {time.Second, time.Second / 2},
	simulator: {time.Second, time.Second},
	mutants:   {time.Minute, 4 * time.Minute},
	processes: {time.Minute, time.Minute},
	knownBug:  {time.Minute, time.Minute},
	heavy:     {2 * time.Minute, 2 * time.Minute},
}

// A test works in bursts, and must not wait long for a core during one. So it is given a multiple
// of the cores that it uses on average, and never less than a minimum.
const (
	burstFactor = 1.5
	minCores    = 0.5
	// quietCores is the least for a test with the mark quiet.
	quietCores = 4
)

// plan returns the jobs of a target on a machine with that many cores, longest first.
func plan(tests []test, chosen target, took timings, cores int) (jobs []job) {
	for _, t := range tests {
		switch {
		case chosen == all || chosen == t.target(took[t.String()]):
			jobs = append(jobs, estimate(t, took, cores))
		case chosen == quick && t.declaresMutants:
			jobs = append(jobs, job{test: t, quotesOnly: true, wall: time.Second, cores: minCores})
		}
	}
	return longestFirst(jobs)
}

func longestFirst(jobs []job) []job {
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(b.wall, a.wall) })
	return jobs
}

func estimate(t test, took timings, cores int) job {
	expected, isKnown := took[t.String()]
	if !isKnown {
		expected = guesses[t.kind]
	}
	busyCores := expected.cpu.Seconds() / expected.wall.Seconds()
	j := job{test: t, wall: expected.wall, cores: max(minCores, burstFactor*busyCores)}
	// Simulators and builds would take every core that there is.
	if t.kind == simulator || t.kind == mutants {
		j.width = max(2, cores/4)
		j.cores = min(max(1, busyCores), float64(j.width))
	}
	if t.mark == quiet {
		j.cores = max(j.cores, quietCores)
	}
	if t.mark == alone {
		j.cores = float64(cores)
	}
	return j
}

// forRaceDetector leaves out the jobs in which it can find nothing: a simulation has one thread,
// and quotes run no code. The others get twice the cores, since it slows them down.
func forRaceDetector(jobs []job) (kept []job) {
	for _, j := range jobs {
		if j.kind != simulator && !j.quotesOnly {
			j.cores *= 2
			j.detectsRaces = true
			kept = append(kept, j)
		}
	}
	return kept
}

// isQuiet says that the job runs when all others have ended.
func (j job) isQuiet() bool { return (j.mark == quiet || j.mark == alone) && !j.quotesOnly }

// yields says that the job gets only the processor time that no other job wants.
func (j job) yields() bool { return (j.kind == simulator || j.seed != 0) && j.mark != quiet }
