package seeded

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// scriptVariable tells the runtime to run all of main in one synctest bubble. Unlike the bubble of
// synctest.Test, this one allows subtests.
const scriptVariable = "MERIDIAN_SCRIPT"

var (
	scriptSeeds = flag.Uint64("script.seeds", 3, "how many seeds each scripted test runs on")
	scriptFirst = flag.Uint64("script.first", 1, "the first of those seeds")
	// scriptReal shows whether a failure needs the simulation. It is off because the storage node's
	// scripts then wait for real timeouts, and cannot be replayed. See journal/quick-tests.md.
	scriptReal = flag.Bool("script.real", false, "run scripted tests in real time, as -race does")
)

// Simulated says whether this process was started by Replayed, and so runs in simulated time. Real
// sockets stall such a process, so its tests must use package simnet.
func Simulated() bool { return os.Getenv(scriptVariable) != "" }

// Replayed moves a scripted test to simulated time. The test begins with:
//
//	if seeded.Replayed(t) {
//		return
//	}
//
// Replayed runs the test again on the seeded runtime, in one process for each of a few seeds, makes
// their verdict that of t, and returns true. In those processes it returns false, so the test's
// body runs there. It also returns false under the race detector, which needs real threads.
//
// A test that measures memory or processor time must not call it: on the seeded runtime no garbage
// is collected, and work takes no time.
func Replayed(t *testing.T) bool {
	t.Helper()
	if Simulated() {
		Enter(t)
		cryptotest.SetGlobalRandom(t, rand.Uint64()) // Raft draws its timeouts from crypto/rand.
		return false
	}
	if *scriptReal || detectsRaces() {
		return false
	}
	t.Parallel()
	path, err := buildThisPackage()
	labtest.Must(t, err)
	b := Binary{path: path, tempDir: t.TempDir(), env: []string{scriptVariable + "=1"}}
	for _, variable := range os.Environ() {
		if strings.HasPrefix(variable, "MERIDIAN_") {
			b.env = append(b.env, variable)
		}
	}
	pattern := labtest.Pattern(t.Name())
	for seed := *scriptFirst; seed < *scriptFirst+*scriptSeeds; seed++ {
		// The timeout is in simulated time too. It ends a test that hangs, with all its stacks.
		output, err := b.run(t.Context(), seed, "-test.v", "-test.run="+pattern, "-test.timeout=1h")
		switch {
		case err == nil && strings.Contains(output, "--- SKIP: "+t.Name()+" "):
			t.Skip(output)
		case err != nil || !strings.Contains(output, "--- PASS: "+t.Name()+" "):
			t.Fatalf("seed %d did not pass (%v). To repeat it, add -script.first=%[1]d\n%[3]s",
				seed, err, output)
		case testing.Verbose() && *scriptSeeds == 1:
			t.Log(output)
		}
	}
	return true
}

func detectsRaces() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// buildThisPackage builds the tests that this process runs, which go test starts in their own
// directory. If this process is a mutant, so is the result.
var buildThisPackage = sync.OnceValues(func() (string, error) {
	pkg, err := os.Getwd()
	if err != nil {
		return "", err
	}
	name := "seeded" + strings.ReplaceAll(pkg, string(filepath.Separator), "-")
	dir, err := labtest.Built(name, func(dir string) error {
		edits, err := editsOfRuntime()
		if err != nil {
			return err
		}
		overlay, err := mutant.WriteOverlay(dir, edits)
		if err != nil {
			return fmt.Errorf("editing Go's runtime: %w", err)
		}
		return compile(filepath.Join(dir, "seeded.test"), []string{pkg}, overlay)
	})
	return filepath.Join(dir, "seeded.test"), err
})
