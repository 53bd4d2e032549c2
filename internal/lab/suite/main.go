// Command suite runs the repository's tests for `make test` and `make faults`. Run it from the top
// of the checkout:
//
//	go run ./internal/lab/suite [flags] quick|faults|all
//
// go test runs a few packages at a time, so the largest package sets the pace, and a simulator that
// happens to run beside a cluster starves it. This command gives each top-level test a process of
// its own, and starts the longest first, as many as the cores allow (see schedule.go). It tells a
// test's kind from its source (see find.go), so there is no list of tests to keep.
//
// Most tests that start the programs run in simulated time (see scenes.go). Any test can still be
// run with go test, and its processes are then real. See journal/quick-tests.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	only   = flag.String("run", "", "run only the tests whose DIRECTORY/NAME matches this pattern")
	cores  = flag.Int("cores", runtime.NumCPU(), "how many cores to fill")
	list   = flag.Bool("list", false, "print each test with its kind, and run none")
	race   = flag.Bool("race", false, "use the race detector, and leave out the simulators")
	record = flag.Bool("record", false, "save what the tests took, and which seeds caught mutants")

	allReal = flag.Bool("real", false, "run the scenes on real processes, not in simulated time")
	oneSeed = flag.Uint64("seed", 0, "run the scenes on this seed only, and show what they print")
	fresh   = flag.Int("fresh", 0, "run the scenes on this many random seeds, not the fixed three")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	outcomes, err := runTarget(ctx, target(flag.Arg(0)))
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	if !*list && !summarize(os.Stdout, outcomes) {
		os.Exit(1)
	}
}

func runTarget(ctx context.Context, chosen target) ([]outcome, error) {
	if flag.NArg() != 1 || !slices.Contains([]target{quick, faults, all}, chosen) {
		return nil, errors.New("after any flags, say which tests to run: quick, faults or all")
	}
	if *cores < 1 {
		return nil, errors.New("-cores must be at least 1")
	}
	pattern, err := regexp.Compile(*only)
	if err != nil {
		return nil, fmt.Errorf("-run: %w", err)
	}
	var tags []string
	if *race {
		tags = []string{"race"}
	}
	tests, err := find(os.DirFS("."), tags...)
	if err != nil {
		return nil, err
	}
	took, err := readTimings(timingsFile)
	if err != nil {
		return nil, fmt.Errorf("%w: run this from the top of the checkout", err)
	}
	jobs := slices.DeleteFunc(plan(tests, chosen, took, *cores), func(j job) bool {
		return !pattern.MatchString(j.String())
	})
	if *race {
		jobs = forRaceDetector(jobs)
	} else if !*allReal {
		jobs = simulate(jobs, chooseSeeds(*oneSeed, *fresh), took)
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no test of the target %s matches %q", chosen, *only)
	}
	if *list {
		for _, j := range jobs {
			fmt.Printf("%s\t%s\t%s\t%s\t%.1f cores\t%s\n",
				j, j.kind, j.mark, j.wall, j.cores, j.whyReal+j.seedNote())
		}
		return nil, nil
	}
	introducePeers(jobs)

	dir, err := os.MkdirTemp("", "meridian-suite")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	goFlags, err := exec.CommandContext(ctx, "go", "env", "GOFLAGS").Output()
	if err != nil {
		return nil, fmt.Errorf("go env GOFLAGS: %w", err)
	}
	r := &runner{dir: dir, cores: *cores, detectsRaces: *race, out: os.Stdout}
	r.showsScenes = *oneSeed != 0
	r.goFlags = strings.TrimSpace(string(goFlags))
	began := time.Now()
	if err := r.build(ctx, jobs); err != nil {
		return nil, err
	}
	fmt.Printf("built the tests in %.0f s\n", time.Since(began).Seconds())
	ends := runAll(ctx, jobs, *cores, func(j job) { r.run(ctx, j) })
	if ctx.Err() != nil {
		return nil, fmt.Errorf("interrupted after %d of %d tests", len(r.outcomes), len(jobs))
	}
	fmt.Printf("\n%s\n", ends)
	fmt.Printf("%s took %.0f s on %d cores\n", chosen, time.Since(began).Seconds(), *cores)
	if *record {
		return r.outcomes, took.updated(tests, r.outcomes).write(timingsFile)
	}
	return r.outcomes, nil
}
