package routesim

import (
	"flag"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

const stepsPerSeed = 1000

var seeds = flag.Uint64("seeds", 400, "how many seeds the storm runs")

func TestStormGivesOutNoOlderRoute(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range *seeds {
		w := newWorld(seed, reached)
		for range stepsPerSeed {
			w.step()
		}
		w.settle()
		if w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
	mustHaveReached(t, reached,
		"a restart on a full disk",
		"a restart on an old or cloned disk",
		"a restart on a torn or lost file",
		"a recovery from an old log",
		"a refusal by a leader that is not up to date",
		"an answer by a leader that is not up to date",
		"an answer from what was synced",
		"a page from before a purge",
		"a leader that dies between committing a purge and applying it",
	)
}

func TestEachRuleIsMissedWhenTakenOut(t *testing.T) {
	t.Parallel()
	const (
		copies     = "routesync/copy.go"
		terms      = "routesync/term.go"
		tombstones = "rangemap/tombstone.go"

		goesBack      = "was given out after"
		refusesHonest = "an honest and current report was refused"
	)
	for name, m := range map[string]mutant.Mutant{
		"any page covers": {
			File: copies, Old: "if head.Last {", New: "if true {",
			Says: goesBack,
		},
		"an old watermark's position is dropped": {
			File: copies, Old: "return !needed.names(old.Fence)", New: "return true",
			Says: "is not up to date",
		},
		"any stamp covers": {
			File: copies, Old: " && have.Stamp >= p.Stamp", New: "",
			Says: goesBack,
		},
		"cursors outlive a start": {
			File: copies, Old: "from.Incarnation != c.incarnation ||", New: "",
			Says: goesBack,
		},
		"cursors outlive a purge": {
			File: copies,
			Old:  "|| from.Purges != c.purge.Number",
			New:  "",
			Says: goesBack,
		},
		"purged routes return": {
			File: copies, Old: "return ErrBeforePurge", New: "",
			Says: refusesHonest,
		},
		"a leader takes a lost purge": {
			File: copies, Old: "return ErrUnloggedPurge", New: "",
			Says: goesBack,
		},
		"a lost purge outranks a recovery": {
			File: copies, Old: "max(generation, p.Number+1)", New: "p.Number",
			Says: "for ever",
		},
		"a missed purge is ignored": {
			File: copies, Old: "c.Map.Forget(nil, nil)", New: "",
			Says: refusesHonest,
		},
		"the log's purge is ignored": {
			File: terms, Old: "c.Apply(purge)", New: "",
			Says: refusesHonest,
		},
		"no watermark is awaited": {
			File: terms, Old: "return stamp == 0 ||", New: "return true ||",
			Says: goesBack,
		},
		"a recovery loses none": {
			File: terms, Old: "|| recovered}", New: "|| (recovered && false)}",
			Says: goesBack,
		},
		"a loss is not passed on": {
			File: terms, Old: ", Lost: t.lost}", New: "}",
			Says: goesBack,
		},
		"a lack is not passed on": {
			File: terms, Old: "{own}, t.lacking...)", New: "{}, own)",
			Says: goesBack,
		},
		"gaps count as reported": {
			File: terms, Old: "t.copy.Map.AllFresh()",
			New:  "t.copy.Map.FreshLen() == t.copy.Map.Len()",
			Says: goesBack,
		},
		"floors are not synced": {
			File: tombstones, Old: "t.tile(p).setGap(version)", New: "continue",
			Says: goesBack,
		},
		"IDs are not synced": {
			File: tombstones, Old: "m.evicted.add(r.ID, r.Epoch)", New: "return",
			Says: goesBack,
		},
		"any version skips a run": {
			File: "routesync/origin.go", Old: ">= r.origin.Stamp", New: "> 0",
			Says: goesBack,
		},
		"a run keeps its first origin": {
			File: "routesync/origin.go",
			Old:  "max(last.origin.Stamp, origin.Stamp)",
			New:  "last.origin.Stamp",
			Says: goesBack,
		},
		"versions outlive a purge": {
			File: copies, Old: "c.versions = nil", New: "",
			Says: goesBack,
		},
		"a vector outlives a purge": {
			File: copies, Old: "reader = Vector{}", New: "",
			Says: goesBack,
		},
		"a refused route is ignored": {
			File: "rangemap/report.go",
			Old:  "for the rest.\n\t\tm.learnTombstone(&r)",
			New:  "for the rest.",
			Says: goesBack,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/placement/" + m.File
			m.CaughtBy(t, "./internal/lab/sim/routesim", "TestScript|TestStorm")
		})
	}
}

func mustHaveReached(t *testing.T, reached map[string]int, states ...string) {
	t.Helper()
	for _, state := range states {
		t.Logf("%7d times: %s", reached[state], state)
		if reached[state] == 0 {
			t.Errorf("no seed reached %s", state)
		}
	}
}
