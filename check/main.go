// Command check tests a Meridian binary from outside, against what its documents promise.
//
// It was written from those documents and the command line alone, and imports nothing from
// internal/. Each scenario runs real servers in network namespaces of its own, breaks them under
// load, and records what clients send and get back. Judges then hold the record against each
// promise, and must also catch a violation that is planted in a copy of it.
//
//	make check BINARY=bin/meridian SEED=1 DURATION=90s
//
// It needs root, loop devices, ip, nft, nsenter, tc, fsfreeze and mkfs.ext4. The seed fixes the
// draw of faults, but not the servers' timing. Package client is linked in, so to check a change of
// that, build the check from the same tree as the binary.
//
// PROMISES.md lists the promises, with the scenarios that cover each and what those leave out. The
// check ends with a verdict for each. The exit code is 1 if a promise of safety or liveness was
// broken, even by a known bug, and 3 if only one of timing was. The runs are recorded in
// journal/runs/promise-check.md.
package main

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc64"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	binary   = flag.String("binary", "bin/meridian", "the binary to check")
	seed     = flag.Uint64("seed", 1, "the seed of the faults")
	duration = flag.Duration("duration", 90*time.Second, "how long each scenario repeats its steps")
	only     = flag.String("only", "", "a regular expression that selects scenarios")
	parallel = flag.Int("parallel", 13, "how many scenarios run side by side")
	first    = flag.String("first", "", "a regular expression for the scenarios to start first")
	within   = flag.Duration("within", day, "how long new scenarios are started")
	out      = flag.String("out", "", "a new directory for logs and records (default: temporary)")
	previous = flag.String("previous", "", "an earlier release's binary, to upgrade from")
	bugs     = flag.String("bugs", "journal/bugs", "the directory that says which bugs are open")
	inside   = flag.String("inside", "", "internal: play this scenario in the present namespaces")
)

// result is what one scenario hands to the process that started it.
type result struct {
	Findings         []finding
	Answers          map[kind]int
	Faults, Controls int
	// IsComplete says that the scenario played all of its steps.
	IsComplete bool
}

func main() {
	flag.Parse()
	if *inside != "" {
		i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == *inside })
		play(scenarios[i])
		return
	}
	os.Exit(runAll())
}

func runAll() (exitCode int) {
	var err error
	*binary, err = filepath.Abs(*binary)
	must(err)
	if *previous != "" {
		*previous, err = filepath.Abs(*previous)
		must(err)
	}
	if *out == "" {
		*out, err = os.MkdirTemp("", "meridian-check-")
		must(err)
	}
	*out, err = filepath.Abs(*out)
	must(err)
	fmt.Printf("Checking %s with seed %d. The evidence is in %s.\n", *binary, *seed, *out)

	began := time.Now()
	selected := regexp.MustCompile(*only)
	results := make([]result, len(scenarios))
	var group errgroup.Group
	group.SetLimit(*parallel)
	for _, i := range startingOrder() {
		s := scenarios[i]
		if !selected.MatchString(s.name) || (s.beginsWithPrevious() && *previous == "") {
			continue
		}
		if s.name == firstHeavy && *first == "" {
			must(group.Wait())
		}
		group.Go(func() error {
			if time.Since(began) > *within {
				fmt.Printf("---- %s was not reached\n", s.name)
				return nil
			}
			began := time.Now()
			results[i] = runIsolated(s)
			fmt.Print(results[i].describe(s.name, time.Since(began)))
			return nil
		})
	}
	must(group.Wait())

	total := result{Answers: map[kind]int{}}
	for _, r := range results {
		total.Findings = append(total.Findings, r.Findings...)
		total.Faults += r.Faults
		total.Controls += r.Controls
		for k, count := range r.Answers {
			total.Answers[k] += count
		}
	}
	byName := map[string]result{}
	for i, s := range scenarios {
		byName[s.name] = results[i]
	}
	fmt.Print("\n", describePromises(byName))
	broken, slow := total.count()
	fmt.Printf("\n%d faults, %d controls caught, answers: %v\n",
		total.Faults, total.Controls, total.Answers)
	fmt.Printf("Safety and liveness: %d findings.\n", broken)
	fmt.Printf("P8 and other timing: %d findings.\n", slow)
	// Round drops the reading of the steady clock.
	if step := time.Since(began.Round(0)) - time.Since(began); step.Abs() > second {
		fmt.Printf("This machine's wall clock was stepped by %v meanwhile, "+
			"which P1/clock does not allow for.\n", step.Round(second))
	}
	switch {
	case broken > 0:
		return 1
	case slow > 0:
		return 3
	}
	return 0
}

// startingOrder returns the indexes of all scenarios.
func startingOrder() []int {
	isFirst := regexp.MustCompile(*first)
	var early, late []int
	for i, s := range scenarios {
		if isFirst.MatchString(s.name) {
			early = append(early, i)
		} else {
			late = append(late, i)
		}
	}
	return append(early, late...)
}

// runIsolated plays a scenario in a child that has its own network, mounts and process IDs. The
// kernel therefore ends all of its servers when it exits.
func runIsolated(s scenario) result {
	dir := filepath.Join(*out, s.name)
	must(os.MkdirAll(*out, 0o755))
	must(os.Mkdir(dir, 0o755))
	log, err := os.Create(filepath.Join(dir, "events.txt"))
	must(err)
	defer log.Close()
	ctx, cancel := context.WithTimeout(context.Background(), *duration+10*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", "-inside", s.name, "-binary", *binary,
		"-seed", fmt.Sprint(*seed), "-duration", duration.String(), "-out", dir,
		"-previous", *previous)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = ownNamespaces()
	runErr := cmd.Run()

	var r result
	text, _ := os.ReadFile(filepath.Join(dir, "result.json"))
	err = json.Unmarshal(text, &r)
	if err != nil {
		why := fmt.Sprintf("the scenario ended without a result (%v): see events.txt", runErr)
		r.Findings = []finding{{Promise: "harness", Text: why}}
	}
	if broken, _ := r.count(); broken == 0 {
		disks, _ := filepath.Glob(filepath.Join(dir, "*.[0-9]*"))
		for _, disk := range disks {
			must(os.RemoveAll(disk))
		}
	}
	return r
}

func (r *result) count() (broken, slow int) {
	for _, f := range r.Findings {
		if isTiming(f.Promise) {
			slow++
		} else {
			broken++
		}
	}
	return broken, slow
}

func (r *result) describe(name string, took time.Duration) string {
	broken, slow := r.count()
	verdict := "ok"
	if broken > 0 {
		verdict = "FAIL"
	} else if slow > 0 {
		verdict = "SLOW"
	}
	text := fmt.Sprintf("%-4s %-21s %4.0f s, %d faults, %d timestamps, %d writes\n",
		verdict, name, took.Seconds(), r.Faults, r.Answers[kindTimestamp],
		r.Answers[kindWrite]+r.Answers[kindInsert]+r.Answers[kindTransfer])
	byPromise := map[string][]finding{}
	for _, f := range r.Findings {
		byPromise[f.Promise] = append(byPromise[f.Promise], f)
	}
	for _, promise := range slices.Sorted(maps.Keys(byPromise)) {
		found := byPromise[promise]
		for i, f := range found[:min(len(found), 3)] {
			text += fmt.Sprintf("     %s (%d of %d) at %.3f s: %.400s\n",
				promise, i+1, len(found), f.At.Seconds(), f.Text)
		}
	}
	return text
}

func play(s scenario) {
	load, endLoad := context.WithCancel(context.Background())
	defer endLoad()
	nameSum := crc64.Checksum([]byte(s.name), crc64.MakeTable(crc64.ISO))
	l := &lab{scenario: s, binary: *binary, dir: *out, load: load, filtered: map[*machine]bool{}}
	l.rand = rand.New(rand.NewPCG(*seed, nameSum))
	l.record.Began = time.Now()
	if s.beginsWithPrevious() {
		l.binary = *previous
	}

	isComplete := false
	l.attempt(func() {
		l.found()
		l.startLoad()
		l.settle()
		if s.churns {
			l.churn(rand.New(rand.NewPCG(*seed, nameSum+1)))
		}
		end := time.Now().Add(*duration)
		if s.name == liveControl {
			end = time.Now()
		}
		for ; !l.isOver && (l.round < len(s.steps) || time.Now().Before(end)); l.round++ {
			s.steps[l.round%len(s.steps)](l)
		}
		if s.name != liveControl {
			l.awaitEveryClient()
		}
		isComplete = true
	})
	// Lost writes are looked for even if the scenario was abandoned. The stock client may then
	// wait for many minutes, whatever its context says.
	wasRead := make(chan struct{})
	go func() {
		l.attempt(l.readBack)
		close(wasRead)
	}()
	limit := never
	if !isComplete {
		limit = stuckAfter
	}
	select {
	case <-wasRead:
	case <-time.After(limit):
		l.observe("live/stuck", "the inserts could not be read back in %v", limit)
	}
	l.findPanics()
	l.noteKeepersBack()
	r := l.final()
	each(l.machines, (*machine).kill)
	endLoad()

	saveRecord(&r, filepath.Join(l.dir, "record.jsonl.gz"))
	verdict := judgeAll(r, s.hasData())
	if s.name == liveControl {
		verdict = judgeLiveControl(verdict)
	}
	verdict.IsComplete = isComplete
	text, err := json.Marshal(verdict)
	must(err)
	must(os.WriteFile(filepath.Join(l.dir, "result.json"), text, 0o644))
}

func (l *lab) attempt(part func()) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
			// The part ran to its end.
		case abandoned:
			l.observe(cause.promise, "%s", cause.why)
		default:
			panic(cause)
		}
	}()
	part()
}

func (l *lab) findPanics() {
	for _, m := range l.machines {
		log, _ := os.ReadFile(m.logPath())
		for line := range strings.Lines(string(log)) {
			if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
				l.observe("live/panic", "%s: %s", m, strings.TrimSpace(line))
			}
		}
	}
}

// judgeAll tries a judge's control only on a record that has every kind of answer and passes it.
// A record without data has every kind only for the judges of P1 and P2.
func judgeAll(r record, hasData bool) result {
	verdict := result{Findings: r.Observed, Answers: map[kind]int{}, Faults: len(r.Faults)}
	for _, o := range r.Ops {
		if o.OK {
			verdict.Answers[o.Kind]++
		}
	}
	for _, j := range judges {
		found := j.run(&r)
		verdict.Findings = append(verdict.Findings, found...)
		isOfTime := strings.HasPrefix(j.promise, "P1/") || strings.HasPrefix(j.promise, "P2/")
		if len(found) > 0 || len(r.Observed) > 0 || (!hasData && !isOfTime) {
			continue
		}
		if j.catchesControl(r, 0) {
			verdict.Controls++
		} else {
			missed := finding{Promise: "harness", Text: j.promise + " missed its control"}
			verdict.Findings = append(verdict.Findings, missed)
		}
	}
	if slices.ContainsFunc(r.Losses, func(l loss) bool { return l.CutOff == 0 }) {
		verdict.controlLoss(r)
	}
	return verdict
}

// controlLoss demands that a scenario which admits a loss has really lost writes.
func (verdict *result) controlLoss(r record) {
	r.Losses = nil
	lost := judge{"", judgeInserts}.run(&r)
	fmt.Printf("%d acknowledged inserts were lost\n", len(lost))
	if len(lost) > 0 {
		verdict.Controls++
		return
	}
	missed := finding{Promise: "harness", Text: "no write was lost with two of three disks"}
	verdict.Findings = append(verdict.Findings, missed)
}

// judgeLiveControl turns the verdict around: these promises must have been found broken.
func judgeLiveControl(found result) result {
	verdict := result{}
	for _, promise := range []string{"P1/ids", "P4/registers", "P4/inserts"} {
		isBroken := func(f finding) bool { return f.Promise == promise }
		if slices.ContainsFunc(found.Findings, isBroken) {
			verdict.Controls++
		} else {
			missed := finding{Promise: "harness", Text: promise + " missed a real rollback"}
			verdict.Findings = append(verdict.Findings, missed)
		}
	}
	return verdict
}

// saveRecord writes one line with all but the operations, and then a line for each of those.
func saveRecord(r *record, path string) {
	file, err := os.Create(path)
	must(err)
	compressed, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	must(err)
	buffered := bufio.NewWriter(compressed)
	lines := json.NewEncoder(buffered)
	head := *r
	head.Ops = nil
	must(lines.Encode(head))
	for _, o := range r.Ops {
		must(lines.Encode(o))
	}
	must(buffered.Flush())
	must(compressed.Close())
	must(file.Close())
}

// ownNamespaces also asks for a session. Without one, paused servers get SIGHUP when the shell that
// started the check exits, and so their fault ends before its window does.
func ownNamespaces() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWPID,
		Setsid:     true,
		Pdeathsig:  syscall.SIGKILL,
	}
}
