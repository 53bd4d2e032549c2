package labtest

import (
	"flag"
	"regexp"
	"strings"
)

// Pattern is the flag -run for a child process that repeats the test of that name, with those of
// its subtests that this process was asked to run.
func Pattern(name string) string {
	levels := strings.Split(name, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	run := flag.Lookup("test.run").Value.String()
	// With alternatives, a level may be meant for another test, and then all subtests run.
	if chosen := strings.Split(run, "/"); len(chosen) > len(levels) && !strings.Contains(run, "|") {
		levels = append(levels, chosen[len(levels):]...)
	}
	return strings.Join(levels, "/")
}
