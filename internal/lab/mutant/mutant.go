// Package mutant shows that a check can fail, by running it against a build in which one safeguard has been
// edited out. The edit reaches the compiler as an overlay, so the shipped code needs no switch for it.
package mutant

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Edit replaces a snippet of source. Old must occur exactly once, so that a mutant cannot quietly become
// the original when the code moves on.
type Edit struct {
	File     string // from the top of the checkout
	Old, New string
}

// Binary builds meridian with the edits, for a cluster's Config.
func Binary(t testing.TB, edits ...Edit) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "meridian")
	labtest.Must(t, labtest.Build(binary, overlay(t, edits), "-ldflags=-w"))
	return binary
}

// Caught runs the tests of pkg (such as ./internal/oracle) that match the pattern run, with the edits, and
// fails unless one of them fails. It returns their output. The pattern must not match the calling test.
func Caught(t testing.TB, pkg, run string, edits ...Edit) string {
	t.Helper()
	root, err := labtest.Root()
	labtest.Must(t, err)
	cmd := exec.CommandContext(t.Context(), "go", "test", overlay(t, edits), "-vet=off", "-count=1", "-failfast", "-run", run, pkg)
	cmd.Dir = root
	output, err := cmd.CombinedOutput()
	switch {
	case err == nil:
		t.Fatalf("%s in %s passes in spite of %+v:\n%s", run, pkg, edits, output)
	case !strings.Contains(string(output), "--- FAIL"):
		t.Fatalf("the mutant did not get as far as failing a test:\n%s", output)
	}
	return string(output)
}

// overlay writes the edited files, and returns the flag that makes the go command read them.
func overlay(t testing.TB, edits []Edit) string {
	t.Helper()
	root, err := labtest.Root()
	labtest.Must(t, err)
	dir := t.TempDir()
	replace := map[string]string{}
	for i, edit := range edits {
		original := filepath.Join(root, edit.File)
		from, edited := replace[original]
		if !edited {
			from = original
		}
		source, err := os.ReadFile(from)
		labtest.Must(t, err)
		if n := strings.Count(string(source), edit.Old); n != 1 {
			t.Fatalf("%s has %d places that read %q: make the mutant name exactly one", edit.File, n, edit.Old)
		}
		replace[original] = filepath.Join(dir, fmt.Sprintf("%d.go", i))
		labtest.Must(t, os.WriteFile(replace[original], []byte(strings.Replace(string(source), edit.Old, edit.New, 1)), 0o600))
	}
	index, _ := json.Marshal(map[string]any{"Replace": replace})
	path := filepath.Join(dir, "overlay.json")
	labtest.Must(t, os.WriteFile(path, index, 0o600))
	return "-overlay=" + path
}
