package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// timingsFile is written by the flag -record. It decides when a test starts, and in which target,
// but never whether it runs or passes, so it need not be complete or recent.
const timingsFile = "internal/lab/suite/timings.tsv"

const timingsHeader = "# Written by -record. " +
	"The columns are seconds, processor seconds, and the test.\n"

// timing is what a test took. cpu includes the processes that it started.
type timing struct{ wall, cpu time.Duration }

// timings are keyed by job.timingName.
type timings map[string]timing

func readTimings(path string) (timings, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	took := timings{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), timingsHeader)) {
		var wall, cpu time.Duration
		var name string
		if _, err := fmt.Sscan(line, &wall, &cpu, &name); err != nil || wall <= 0 {
			return nil, fmt.Errorf("%s has a line that is no timing: %q", path, line)
		}
		took[name] = timing{wall * time.Second, cpu * time.Second}
	}
	return took, nil
}

// updated takes in the tests that have passed, and leaves out those that no longer exist.
func (took timings) updated(tests []test, outcomes []outcome) timings {
	// A shorter test of these kinds is left to its guess, which keeps the file small.
	const worthKeeping = 3 * time.Second
	measured := maps.Clone(took)
	for _, o := range outcomes {
		if o.verdict != failed && !o.quotesOnly {
			measured[o.timingName()] = o.took
		}
	}
	kept := timings{}
	for _, t := range tests {
		timing, isKnown := measured[t.String()]
		isShort := timing.wall < worthKeeping && timing.cpu.Round(time.Second) <= maxQuickCPU
		if isKnown && (!isShort || (t.kind != unit && t.kind != simulator)) {
			kept[t.String()] = timing
		}
		if timing := measured[t.String()+simulatedSuffix]; t.isScene && timing.cpu >= worthKeeping {
			kept[t.String()+simulatedSuffix] = timing
		}
	}
	return kept
}

func (took timings) write(path string) error {
	text := timingsHeader
	for _, name := range slices.Sorted(maps.Keys(took)) {
		t := took[name]
		text += fmt.Sprintf("%.0f\t%.0f\t%s\n", max(1, t.wall.Seconds()), t.cpu.Seconds(), name)
	}
	return os.WriteFile(path, []byte(text), 0o644)
}
