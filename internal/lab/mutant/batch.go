package mutant

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A build costs many times as much as a run. So the mutants that one top-level test declares for
// one package share a build. To learn which they are, the first call of Caught runs that test again
// in a child process, where Caught only prints its arguments.

const (
	// listVariable names the environment variable that is set in that child process.
	listVariable = "MERIDIAN_MUTANT_LIST"
	listPrefix   = "lists the mutant: "
)

// declared is a mutant, and the package whose tests must catch it.
type declared struct {
	Pkg   string
	Edits []Edit
}

func (d declared) print() {
	text, _ := json.Marshal(d) // Strings always encode.
	fmt.Printf("%s%s\n", listPrefix, text)
}

// batch is one build of a package's tests.
type batch struct {
	pkg     string
	sources func() (sources, error)
	// users counts the mutants that have yet to run. The last of them deletes the build.
	users int

	once         sync.Once
	dir, overlay string
	err          error
}

// place names a mutant of a top-level test.
type place struct{ test, pkg, mutant string }

var (
	mu sync.Mutex // guards waiting, and each batch's users
	// waiting holds the batch of each mutant that has been listed and has not run, once for each
	// time that it was listed.
	waiting = map[place][]*batch{}
)

// batchOf returns a build that has the mutant, and lasts until t ends.
func batchOf(t testing.TB, mutant declared) *batch {
	t.Helper()
	b, err := claim(t, mutant)
	labtest.Must(t, err)
	t.Cleanup(func() {
		mu.Lock()
		defer mu.Unlock()
		b.users--
		if b.users == 0 {
			_ = os.RemoveAll(b.dir)
		}
	})
	b.once.Do(func() { b.err = b.build() })
	labtest.Must(t, b.err)
	return b
}

func claim(t testing.TB, mutant declared) (*batch, error) {
	mu.Lock()
	defer mu.Unlock()
	test, _, _ := strings.Cut(t.Name(), "/")
	at := place{test, mutant.Pkg, nameOf(mutant.Edits)}
	if len(waiting[at]) == 0 {
		all, err := list(test)
		if err != nil {
			return nil, err
		}
		plan(test, all)
	}
	if len(waiting[at]) == 0 {
		return nil, fmt.Errorf("%s did not declare this mutant when it was run again", test)
	}
	b := waiting[at][0]
	waiting[at] = waiting[at][1:]
	return b, nil
}

// list returns the mutants of a top-level test that the flag -run chooses.
func list(test string) (all []declared, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self, "-test.run="+labtest.Pattern(test))
	cmd.Env = append(os.Environ(), listVariable+"=1")
	output, err := cmd.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("listing the mutants of %s: %w\n%s", test, err, output)
	}
	for line := range strings.Lines(string(output)) {
		if text, found := strings.CutPrefix(line, listPrefix); found {
			var mutant declared
			if err := json.Unmarshal([]byte(text), &mutant); err != nil {
				return nil, err
			}
			all = append(all, mutant)
		}
	}
	return all, nil
}

// plan gives each mutant a batch.
func plan(test string, all []declared) {
	shared := map[string]*batch{}
	variantsIn := map[string][]variant{}
	for _, mutant := range all {
		at := place{test, mutant.Pkg, nameOf(mutant.Edits)}
		variants, err := variantsOf(mutant.Edits)
		var b *batch
		switch {
		case len(waiting[at]) > 0:
			b = waiting[at][0] // Two tests must catch the same mutant.
		case err != nil || len(variants) == 0: // Its own build reports the error.
			b = &batch{pkg: at.pkg, sources: func() (sources, error) { return apply(mutant.Edits) }}
		default:
			variantsIn[at.pkg] = append(variantsIn[at.pkg], variants...)
			if shared[at.pkg] == nil {
				allVariants := func() (sources, error) { return switched(variantsIn[at.pkg]) }
				shared[at.pkg] = &batch{pkg: at.pkg, sources: allVariants}
			}
			b = shared[at.pkg]
		}
		b.users++
		waiting[at] = append(waiting[at], b)
	}
}

func (b *batch) build() error {
	edited, err := b.sources()
	if err != nil {
		return err
	}
	b.dir, err = os.MkdirTemp("", "meridian-mutants")
	if err != nil {
		return err
	}
	b.overlay, err = edited.write(b.dir)
	if err != nil {
		return err
	}
	return compile(b.binary(), b.pkg, "-overlay="+b.overlay)
}

func (b *batch) binary() string { return filepath.Join(b.dir, "mutant.test") }

// run runs the tests that match the pattern, as go test would, with one mutant switched on.
func (b *batch) run(
	t testing.TB, pattern string, edits []Edit, failsFast bool, env ...string,
) ([]byte, error) {
	root, err := labtest.Root()
	labtest.Must(t, err)
	cmd := exec.CommandContext(t.Context(), b.binary(),
		"-test.run="+pattern, fmt.Sprint("-test.failfast=", failsFast), "-test.timeout=10m")
	// The client is a module of its own, so its packages are named by their import paths.
	cmd.Dir = filepath.Join(root, strings.TrimPrefix(b.pkg, "github.com/ledgerline/meridian/"))
	cmd.Env = append(os.Environ(),
		switchVariable+"="+nameOf(edits),
		overlayVariable+"="+b.overlay,
		labtest.BuildsVariable+"="+b.dir,
	)
	cmd.Env = append(cmd.Env, env...)
	return cmd.CombinedOutput()
}
