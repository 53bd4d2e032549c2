// Package mutant is mutation testing by hand. It shows that a check can fail, by running it against
// a mutant: a build in which one safeguard has been edited out. The edit reaches the compiler
// through the go command's -overlay flag, so the shipped code needs no switch for it.
//
// An edit quotes the source that it replaces. If you change a quoted line, the mutant's test fails
// and names it. Update the edit so that it removes the same safeguard.
package mutant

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
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// QuotesOnlyVariable names an environment variable. When it is set, a mutant's test checks that the
// text of each edit is still in its file, and builds nothing.
const QuotesOnlyVariable = "MERIDIAN_MUTANT_QUOTES_ONLY"

// minCores is the least with which a run of all tests builds the mutants. On two, that takes hours.
const minCores = 8

// Edit replaces a snippet of source. Old must occur exactly once, so that a mutant cannot quietly
// become the original when the code moves on.
type Edit struct {
	File     string // from the top of the checkout, unless it is absolute
	Old, New string
}

// TestBinary builds the tests of pkg with the edits. Many mutants can share one such build, if each
// edit takes effect only when the environment names it.
func TestBinary(t testing.TB, pkg string, edits ...Edit) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "mutant.test")
	labtest.Must(t, compile(binary, pkg, Overlay(t, edits)))
	return binary
}

func compile(binary, pkg, overlay string) error {
	root, err := labtest.Root()
	if err != nil {
		return err
	}
	cmd := exec.Command("go", "test", overlay, "-vet=off", "-ldflags=-w", "-c", "-o", binary, pkg)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("a mutant does not build: %w\n%s", err, output)
	}
	return nil
}

// Mutant is one edit, and the failure that it causes. Says is as for Caught.
type Mutant struct{ File, Old, New, Says string }

// CaughtBy is Caught for one edit.
func (m Mutant) CaughtBy(t testing.TB, pkg, run string) {
	t.Helper()
	Caught(t, pkg, run, m.Says, Edit{File: m.File, Old: m.Old, New: m.New})
}

// EachCaught runs a parallel subtest for each mutant of the package in dir. A mutant's key is the
// beginning of the name of the test that must catch it, and its File is relative to dir.
func EachCaught(t *testing.T, dir string, mutants map[string]Mutant) {
	for test, m := range mutants {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			m.File = filepath.Join(dir, m.File)
			m.CaughtBy(t, "./"+dir, "^"+test)
		})
	}
}

// Caught runs the tests of pkg (such as ./internal/tso/oracle) that match the pattern run, with the
// edits. One of them must fail with words that match the regular expression says, since a failure
// for any other reason shows nothing about the safeguard. run must not match the calling test.
//
// Mutants share a build if they edit only the bodies of functions. To find them, the calling test
// is run more than once, so it should do nothing but declare mutants.
func Caught(t testing.TB, pkg, run, says string, edits ...Edit) {
	t.Helper()
	mutant := declared{Pkg: pkg, Edits: edits}
	if os.Getenv(listVariable) != "" {
		mutant.print()
		return
	}
	if os.Getenv(QuotesOnlyVariable) != "" {
		// A skip would leave the quotes of the test's later mutants unchecked.
		_, err := apply(edits)
		labtest.Must(t, err)
		return
	}
	checkQuotes(t, edits)
	built := batchOf(t, mutant)
	expected := regexp.MustCompile(says)
	output, err := SearchInChild(t, expected, func(env ...string) ([]byte, error) {
		return built.run(t, run, edits, true, env...)
	})
	if err != nil && !expected.Match(output) {
		// The first failure has ended the run, and the cases in a map come in any order.
		output, err = built.run(t, run, edits, false)
	}
	switch {
	case err == nil:
		t.Fatalf("%s in %s passes in spite of %+v:\n%s", run, pkg, edits, output)
	case !strings.Contains(string(output), "--- FAIL"):
		t.Fatalf("the mutant did not get as far as failing a test:\n%s", output)
	case says == "" || !expected.Match(output):
		t.Fatalf("%s in %s fails, but not with %q:\n%s", run, pkg, says, output)
	}
}

// Overlay writes the edited files, and returns the flag that makes the go command read them.
func Overlay(t testing.TB, edits []Edit) string {
	t.Helper()
	checkQuotes(t, edits)
	overlay, err := WriteOverlay(t.TempDir(), edits)
	labtest.Must(t, err)
	return overlay
}

// checkQuotes fails the test if an edit no longer applies, and skips it if no more is asked for.
func checkQuotes(t testing.TB, edits []Edit) {
	t.Helper()
	_, err := apply(edits)
	labtest.Must(t, err)
	isMutant := slices.ContainsFunc(edits, func(e Edit) bool { return !filepath.IsAbs(e.File) })
	if isMutant && os.Getenv(QuotesOnlyVariable) != "" {
		t.Skip("the quoted text is in place, and " + QuotesOnlyVariable + " asks for no more")
	}
	if isMutant && runtime.NumCPU() < minCores && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("the quoted text is in place: on so few cores, run this by name to build its mutant")
	}
}
