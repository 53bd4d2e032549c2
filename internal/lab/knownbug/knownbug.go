// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// The testing package cannot take a failure back. So a marked test runs again in a child process,
// and the parent judges how the child ended.
package knownbug

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// showVariable names an environment variable. When it is set, marks have no effect, and a marked
// test fails like any other.
//
// It is off because the open bugs would fail CI. Turn it on to read a bug's whole failure while you
// fix it. Nothing was measured. journal/bugs has an entry for each bug.
const showVariable = "MERIDIAN_SHOW_BUGS"

// AsExpected is what a marked test logs when its bug has shown.
const AsExpected = "failed as expected"

// Expect must be a test's first statement. It says that the test shows the bug that is described
// in journal/bugs/NAME.md, by failing with a message that contains the given text.
//
// If the test fails in that way, it ends as skipped. If it passes, or fails in another way, it ends
// as failed. Many marked tests starve a machine, so one runs only when the flag -run chooses it, as
// `make faults` does.
func Expect(t *testing.T, name, message string) {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return
	}
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skipf("this shows the known bug %s: run it by name, or with `make faults`", name)
	}
	output, err := runUnmarked(t)
	if err == nil && strings.Contains(output, "--- SKIP: "+t.Name()+" ") {
		t.Skipf("the test of the known bug %s cannot run here:\n%s", name, output)
	}
	if err := judge(name, message, output, err); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Skipf("%s, for the known bug %s: %s", AsExpected, name, lineWith(output, message))
}

// runUnmarked runs the calling test in a child process, and returns what that printed.
func runUnmarked(t *testing.T) (string, error) {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		// The child times out first, so that it is the child's stacks that are shown.
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	cmd := exec.CommandContext(t.Context(), self, args...)
	cmd.Env = append(os.Environ(), showVariable+"=1")
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// judge returns nil if a child that printed output and ended with err failed as expected.
func judge(name, message, output string, err error) error {
	var exit *exec.ExitError
	switch {
	case err == nil:
		return fmt.Errorf("the test of the known bug %s has begun to pass: if the bug is fixed, "+
			"remove the mark and its links in README.md and docs/known-issues.md", name)
	case !errors.As(err, &exit):
		return fmt.Errorf("the test of the known bug %s did not run: %w", name, err)
	case message == "" || !strings.Contains(output, message):
		return fmt.Errorf("the test of the known bug %s failed, but without saying %q",
			name, message)
	}
	return nil
}

// lineWith returns the line of text in which part first occurs.
func lineWith(text, part string) string {
	for line := range strings.Lines(text) {
		if strings.Contains(line, part) {
			return strings.TrimSpace(line)
		}
	}
	return part
}
