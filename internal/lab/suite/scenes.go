package main

// A scene is a test that starts the programs. In a package that has a scenesFile, the suite runs it
// in simulated time, on package simos, unless this file finds that it needs real processes.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

const (
	// scenesFile links package simos into a package's tests, under a build tag.
	scenesFile = "simos_test.go"
	// realDirective, as in //suite:real REASON, keeps a test on real processes. In the comment of a
	// helper, it does that for every test which calls the helper.
	realDirective = "real"
	// steadyDirective, as in //suite:steady REASON, is for a scene that needs a leader that stays.
	// It gets another seed in place of one on which members pause.
	steadyDirective = "steady"
	// simulatedSuffix follows a scene's name in the timings of its simulated runs.
	simulatedSuffix = "@simulated"
)

// fixedSeeds are those of every ordinary run. On every third seed, members pause at random.
var fixedSeeds = []uint64{1, 2, 3}

// realCalls need another build or the real kernel, so a test that makes one needs no directive.
var realCalls = []string{
	"labtest.AtFirstLevel", "labtest.BinaryAtFirstLevel", "labtest.Build", "labtest.NeedNamespaces",
	"Usage", "MemoryGauge", "BlockLog",
}

// canBeSimulated takes the names that the test calls. A smoke test is there to try real processes,
// and one that is quiet or alone judges real latency or load.
func (t test) canBeSimulated(reached map[string]bool) bool {
	isMarkedReal := t.whyReal != "" || (t.mark != "" && t.mark != long)
	if isMarkedReal || t.declaresMutants || t.kind == knownBug {
		return false
	}
	startsProcesses := false
	for call := range reached {
		if slices.Contains(realCalls, call) || strings.HasPrefix(call, "labtest.Release") {
			return false
		}
		startsProcesses = startsProcesses || kindOfCall[call] == processes
	}
	return startsProcesses
}

func chooseSeeds(one uint64, fresh int) (seeds []uint64) {
	if one != 0 {
		return []uint64{one}
	}
	if fresh <= 0 {
		return fixedSeeds
	}
	first := 1000 + rand.Uint64N(1e9)
	for i := range uint64(fresh) {
		seeds = append(seeds, first+i)
	}
	return seeds
}

// simulate replaces the job of each scene with one for each seed.
func simulate(jobs []job, seeds []uint64, took timings) (result []job) {
	for _, j := range jobs {
		if !j.isScene {
			result = append(result, j)
			continue
		}
		for _, seed := range seeds {
			run := job{test: j.test, seed: seed, cores: 1}
			if j.whySteady != "" && seeded.PausesMembers(seed) {
				run.seed = 10*seed + 1
			}
			run.wall = max(took[run.timingName()].cpu, time.Second)
			result = append(result, run)
		}
	}
	return longestFirst(result)
}

func (j job) timingName() string {
	if j.seed != 0 {
		return j.String() + simulatedSuffix
	}
	return j.String()
}

func (j job) seedNote() string {
	if j.seed == 0 {
		return ""
	}
	return fmt.Sprintf(" (seed %d)", j.seed)
}
