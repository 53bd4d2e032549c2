// Command apart runs the tests that `make test` leaves out, each in a process of its own and a few
// at a time. Its argument says which: known-bugs for those that call knownbug.Expect, or heavy for
// those that call labtest.Heavy. Run it from the top of the checkout.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

const (
	// coresPerTest leaves room for a test's cluster of processes.
	coresPerTest = 4
	testTimeout  = 20 * time.Minute
	// longest is started first, since it takes longer than all the others together.
	longest = "TestNoThiefIsBelievedOnceASecondWordHasLapsed"
)

var (
	jobs = flag.Int("j", max(runtime.NumCPU()/coresPerTest, 1), "how many tests run at once")
	only = flag.String("run", "", "run only the tests whose names match this regular expression")
)

func main() {
	flag.Parse()
	if err := runAll(flag.Arg(0)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runAll(kind string) error {
	tests, err := choose(kind)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "meridian-apart")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binaries := map[string]string{}
	for _, test := range tests {
		if binaries[test.Dir] != "" {
			continue
		}
		binaries[test.Dir] = filepath.Join(dir, fmt.Sprint(len(binaries), ".test"))
		build := exec.Command("go", "test", "-c", "-o", binaries[test.Dir], "./"+test.Dir)
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("building the tests of %s: %w\n%s", test.Dir, err, output)
		}
	}

	var failed atomic.Int64
	var running sync.WaitGroup
	slots := make(chan struct{}, *jobs)
	for _, test := range tests {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			if !run(binaries[test.Dir], test) {
				failed.Add(1)
			}
		})
	}
	running.Wait()
	fmt.Printf("%s: %d passed, %d failed\n", kind, int64(len(tests))-failed.Load(), failed.Load())
	if failed.Load() > 0 {
		return fmt.Errorf("repeat a test with: go test ./DIRECTORY -v -run '^NAME$'")
	}
	return nil
}

func choose(kind string) (chosen []knownbug.Test, err error) {
	if kind != "known-bugs" && kind != "heavy" {
		return nil, fmt.Errorf("there are no tests of the kind %q: say known-bugs or heavy", kind)
	}
	pattern, err := regexp.Compile(*only)
	if err != nil {
		return nil, err
	}
	all, err := knownbug.Find(os.DirFS("."))
	for _, test := range all {
		if (test.Bug != "") == (kind == "known-bugs") && pattern.MatchString(test.Name) {
			at := len(chosen)
			if test.Name == longest {
				at = 0
			}
			chosen = slices.Insert(chosen, at, test)
		}
	}
	return chosen, err
}

// run prints a line for a test that ends as it should, and all the output of any other.
func run(binary string, test knownbug.Test) (ok bool) {
	began := time.Now()
	cmd := exec.Command(binary, "-test.v", "-test.run=^"+test.Name+"$",
		fmt.Sprint("-test.timeout=", testTimeout))
	cmd.Dir = test.Dir
	output, err := cmd.CombinedOutput()
	summary := fmt.Sprintf("%s (%.0f s) in %s", test.Name, time.Since(began).Seconds(), test.Dir)
	switch {
	case err != nil || !strings.Contains(string(output), "=== RUN   "+test.Name):
		fmt.Printf("%s--- FAIL: %s\n", output, summary)
		return false
	case strings.Contains(string(output), knownbug.AsExpected):
		fmt.Printf("still shows %s: %s\n", test.Bug, summary)
	case strings.Contains(string(output), "--- SKIP: "+test.Name+" "):
		fmt.Printf("skipped %s\n", summary)
	default:
		fmt.Printf("passed %s\n", summary)
	}
	return true
}
