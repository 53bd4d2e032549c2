package groupsim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

var (
	seed  = flag.Int64("seed", -1, "replay this seed, with a trace")
	first = flag.Uint64("first", 0, "the first seed to run")
	seeds = flag.Uint64("seeds", 2000, "how many seeds to run; the longer storms run a fraction")

	failedSeeds = flag.Uint64("failed-seeds", maxShown, "stop a hard storm after this many")
)

const maxShown = 5

func TestStorms(t *testing.T) { runStorms(t, Storm, *seeds) }

//suite:long
func TestUpgradeStorms(t *testing.T) { runStorms(t, UpgradeStorm, *seeds/2) }

func runStorms(t *testing.T, run func(uint64, io.Writer) *World, seeds uint64) {
	if *seed >= 0 {
		if v := run(uint64(*seed), os.Stdout).Violations(); v != nil {
			t.Fatal(strings.Join(v, "\n"))
		}
		return
	}
	chosen := mutant.Narrowed(mutant.Seeds{First: *first, Count: seeds})
	var next, answers, terms, failures, panics, advised atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < chosen.Count &&
				failures.Load() < maxShown; i = next.Add(1) - 1 {
				w, violations := surviveIn(run, chosen.First+i)
				if violations != nil {
					// Panics do not end the search, or they could hide a broken promise in a later
					// seed.
					if w != nil {
						failures.Add(1)
					} else if panics.Add(1) > maxShown {
						continue
					}
					t.Errorf("%s; rerun with -seed=%d", violations[0], chosen.First+i)
					continue
				}
				if w.advised {
					advised.Add(1)
				}
				answers.Add(uint64(w.Answers()))
				terms.Add(uint64(len(w.checker.leaders)))
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %d answers from %d leaderships", seeds, answers.Load(), terms.Load())
	t.Logf("%d groups waited for an operator, as their status said", advised.Load())
	if !t.Failed() && (answers.Load() < 100*seeds || terms.Load() < 2*seeds) {
		t.Error(
			"the storms leave too little service, or cause too few failovers, to prove anything")
	}
}

// Long runs found these: a leader that told a new member it was a stranger, and four groups that
// believed wall clocks which had been wrong one after another. The second row are groups that did
// not come back, whose histories are in stuck_test.go.
func TestSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{
		1011234, 1014722, 1026266, 1032854, 1036717,
		2340, 2977, 5041, 9012, 9154, 9627, 10249, 10302, 69894, 70090,
	} {
		if _, violations := survive(seed); violations != nil {
			t.Errorf("%s; rerun with -seed=%d", violations[0], seed)
		}
	}
}

// survive returns no world after a panic.
func survive(seed uint64) (*World, []string) { return surviveIn(Storm, seed) }

func surviveIn(run func(uint64, io.Writer) *World, seed uint64) (w *World, violations []string) {
	defer func() {
		if why := recover(); why != nil {
			w = nil
			violations = []string{fmt.Sprint("panic: ", why)}
		}
	}()
	w = run(seed, nil)
	return w, w.Violations()
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(20) {
		var once, again bytes.Buffer
		a := Storm(seed, &once)
		b := Storm(seed, &again)
		if a.checker.highest != b.checker.highest || once.String() != again.String() {
			t.Errorf("seed %d ran in two different ways", seed)
		}
	}
}
