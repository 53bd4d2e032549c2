package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// fewCollections starts the compiler and the linker so that they take about a fifth less time.
const fewCollections = "env GOGC=off GOMEMLIMIT=1500MiB"

// runner builds and runs jobs, and prints each outcome at once.
type runner struct {
	// dir holds the binaries, and each running test's output.
	dir          string
	cores        int
	detectsRaces bool
	// showsScenes prints the output of a simulated scene even if it has passed.
	showsScenes bool
	// goFlags is the user's GOFLAGS.
	goFlags string

	mu       sync.Mutex // guards the fields below
	out      io.Writer
	outcomes []outcome
}

type outcome struct {
	job
	verdict verdict
	took    timing
}

type verdict string

const (
	passed verdict = "ok"
	failed verdict = "FAIL"
	// stillShows is the test of a known bug that has failed as its mark says.
	stillShows verdict = "known"
	skipped    verdict = "skip"
)

func (r *runner) binary(dir string) string { return filepath.Join(r.dir, "tests", dir, "test") }

func (r *runner) scenesDir() string { return filepath.Join(r.dir, "scenes") }

// build compiles the tests of every package that has a job.
func (r *runner) build(ctx context.Context, jobs []job) error {
	dirsIn := map[string][]string{}
	var scenes []string
	for _, j := range jobs {
		if j.seed != 0 {
			scenes = append(scenes, "./"+j.dir)
			continue
		}
		module, _, _ := strings.Cut(j.dir, "/")
		if !slices.Contains(publicModules, module) {
			module = "."
		}
		if !slices.Contains(dirsIn[module], j.dir) {
			dirsIn[module] = append(dirsIn[module], j.dir)
		}
	}
	inTurn := func(modules ...string) error {
		for _, module := range modules {
			for dirs := dirsIn[module]; len(dirs) > 0; {
				var together []string
				together, dirs = splitOffNamesakes(dirs)
				if err := r.buildTogether(ctx, module, together); err != nil {
					return err
				}
			}
		}
		return nil
	}
	// Two go commands at once would each compile whatever they both lack. The public modules have
	// many dependencies in common, but few at the root's versions.
	var builds errgroup.Group
	builds.Go(func() error { return inTurn(".") })
	builds.Go(func() error { return inTurn(publicModules...) })
	if len(scenes) > 0 {
		// This also compiles the dependencies of every other test that needs the seeded runtime.
		scenes = slices.Compact(slices.Sorted(slices.Values(scenes)))
		builds.Go(func() error { return seeded.BuildScenes(r.scenesDir(), scenes...) })
	}
	return builds.Wait()
}

// publicModules are those that users import. Each is tested with the versions that its own go.mod
// requires.
var publicModules = []string{"client", "nodekit", "stockclient"}

// splitOffNamesakes sets aside each directory whose last element an earlier one has. The go command
// names test binaries by that element.
func splitOffNamesakes(dirs []string) (distinct, namesakes []string) {
	isTaken := map[string]bool{}
	for _, dir := range dirs {
		if name := filepath.Base(dir); isTaken[name] {
			namesakes = append(namesakes, dir)
		} else {
			isTaken[name] = true
			distinct = append(distinct, dir)
		}
	}
	return distinct, namesakes
}

// buildTogether uses one go command, since each takes a second merely to find the packages.
func (r *runner) buildTogether(ctx context.Context, module string, dirs []string) error {
	out := filepath.Join(r.dir, "linked", module)
	cmd := exec.CommandContext(ctx, "go", "test", "-c", fmt.Sprint("-race=", r.detectsRaces),
		"-vet=off", "-ldflags=-w", "-toolexec="+fewCollections, "-o", out+"/")
	cmd.Dir = module
	if module != "." {
		cmd.Env = append(cmd.Environ(), "GOWORK=off")
	}
	for _, dir := range dirs {
		absolute, err := filepath.Abs(dir)
		if err != nil {
			return err
		}
		cmd.Args = append(cmd.Args, absolute)
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building the tests: %w\n%s", err, output)
	}
	for _, dir := range dirs {
		if err := os.MkdirAll(filepath.Dir(r.binary(dir)), 0o700); err != nil {
			return err
		}
		built := filepath.Join(out, filepath.Base(dir)+".test")
		if err := os.Rename(built, r.binary(dir)); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) run(ctx context.Context, j job) {
	output, took, err := r.execute(ctx, j)
	if ctx.Err() != nil {
		return
	}
	o := outcome{j, judge(j, output, err), took}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes = append(r.outcomes, o)
	fmt.Fprintf(r.out, "%-5s %6.1f s %6.1f cpu-s  %s%s\n",
		o.verdict, took.wall.Seconds(), took.cpu.Seconds(), j, j.seedNote())
	if r.showsScenes && j.seed != 0 && o.verdict != failed {
		fmt.Fprint(r.out, output)
	}
	if !j.quotesOnly {
		for _, skip := range skipsIn(output) {
			fmt.Fprintf(r.out, "\t%s\n", skip)
		}
	}
	if o.verdict == failed {
		fmt.Fprintf(r.out, "%s\nIt said:\n%sIt ended with: %v. To repeat it:\n\t%s\n\n",
			output, strings.Join(ownLine.FindAllString(output, 20), ""), err, j.command())
	}
}

// ownLine matches what a test has logged itself, which is hard to find among the logs of its nodes.
var ownLine = regexp.MustCompile(`(?m)^ +\w+_test\.go:\d+: .*\n`)

func (r *runner) execute(ctx context.Context, j job) (output string, took timing, err error) {
	// A pipe would stay open for as long as any process that the test left behind.
	log, err := os.CreateTemp(r.dir, "output")
	if err != nil {
		return "", took, err
	}
	defer os.Remove(log.Name())
	defer log.Close()
	// A test has 20 minutes on 16 cores or more, and longer in proportion on fewer.
	timeout := 20 * time.Minute * time.Duration(max(1, 16/r.cores))
	if j.yields() {
		timeout *= 3 // It may get hardly any processor time until all the others have ended.
	}
	binary := r.binary(j.dir)
	if j.seed != 0 {
		binary = filepath.Join(r.scenesDir(), filepath.Base(j.dir)+".test")
	}
	cmd := exec.CommandContext(ctx, binary, "-test.v", "-test.run=^"+j.name+"$",
		"-test.paniconexit0", fmt.Sprint("-test.timeout=", timeout))
	cmd.Dir = j.dir
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.Env = append(cmd.Environ(), labtest.BuildsVariable+"="+r.dir)
	// Many tests compile mutants, on every core at once. That must not make a leader late.
	cmd.Env = append(cmd.Env, "GOFLAGS="+r.goFlags+" '-toolexec=nice "+fewCollections+"'")
	cmd.Env = append(cmd.Env, mutant.PeersVariable+"="+j.peers)
	if *record {
		cmd.Env = append(cmd.Env, mutant.RecordVariable+"=1")
	}
	if j.quotesOnly {
		cmd.Env = append(cmd.Env, mutant.QuotesOnlyVariable+"=1")
	}
	if j.width > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", j.width))
	}
	if j.seed != 0 {
		// The name's length is fixed, since what a scene allocates decides when it collects.
		disk := filepath.Join(os.TempDir(), fmt.Sprintf("meridian-scene%016x", rand.Uint64()))
		if err := os.Mkdir(disk, 0o700); err != nil {
			return "", took, err
		}
		defer os.RemoveAll(disk)
		cmd.Env = seeded.SceneEnv(j.seed, disk)
	}
	// An interrupt ends the processes that the test has started, too.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if j.yields() {
		// The child inherits this thread's policy. The thread ends with the goroutine, since that
		// never unlocks it.
		runtime.LockOSThread()
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			fmt.Fprintf(log, "this runs at ordinary priority: %v\n", err)
		}
	}

	began := time.Now()
	ended := cmd.Run()
	took.wall = time.Since(began)
	if cmd.ProcessState != nil {
		took.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	text, err := os.ReadFile(log.Name())
	if ended != nil {
		err = ended
	}
	return string(text), took, err
}

// judge takes a test to have passed only if it says so, and its process has ended well.
func judge(j job, output string, err error) verdict {
	says := func(word string) bool { return strings.Contains(output, "--- "+word+": "+j.name+" ") }
	switch {
	case err != nil:
		return failed
	case j.kind == knownBug && strings.Contains(output, knownbug.AsExpected):
		return stillShows
	case j.seed != 0 && strings.Contains(output, "--- SKIP: "):
		return failed // It may have missed something that only a real machine has.
	case says("SKIP") && !j.quotesOnly:
		return skipped
	case says("PASS") || says("SKIP"):
		return passed
	}
	return failed
}

var (
	// headingLine names the test whose lines follow, and skipLine one that has skipped itself.
	headingLine = regexp.MustCompile(`^=== (?:RUN|CONT|NAME) +(\S+)`)
	skipLine    = regexp.MustCompile(`^ *--- SKIP: (\S+) `)
	// loggedLine is the first line of a message.
	loggedLine = regexp.MustCompile(`^ +\w+\.go:\d+: `)
)

// skipsIn names each test or subtest that has skipped itself, with the last message that it logged.
// If that quotes the output of a child process, the child's last message is taken.
func skipsIn(output string) (skips []string) {
	var current string
	lastLogged := map[string]string{}
	for line := range strings.Lines(output) {
		if heading := headingLine.FindStringSubmatch(line); heading != nil {
			current = heading[1]
		} else if skip := skipLine.FindStringSubmatch(line); skip != nil {
			skips = append(skips, skip[1]+" skipped: "+lastLogged[skip[1]])
		} else if loggedLine.MatchString(line) {
			lastLogged[current] = strings.TrimSpace(line)
		}
	}
	return slices.Compact(skips)
}

func (j job) command() string {
	if j.seed != 0 {
		return fmt.Sprintf("go run ./internal/lab/suite -seed %d -run '^%s$' all", j.seed, j)
	}
	command := fmt.Sprintf("go -C %s test -count=1 -v -run '^%s$'", j.dir, j.name)
	if j.detectsRaces {
		command += " -race"
	}
	if j.quotesOnly {
		return mutant.QuotesOnlyVariable + "=1 " + command
	}
	return command
}

// summarize names the failed tests again, and counts all. It returns whether none has failed.
func summarize(out io.Writer, outcomes []outcome) bool {
	count := map[verdict]int{}
	for _, o := range outcomes {
		count[o.verdict]++
		if o.verdict == failed {
			fmt.Fprintf(out, "failed: %s\n", o.command())
		}
	}
	fmt.Fprintf(out, "%d skipped themselves, and %d still show a known bug\n",
		count[skipped], count[stillShows])
	fmt.Fprintf(out, "%d passed, %d failed\n", count[passed]+count[stillShows], count[failed])
	return count[failed] == 0
}
