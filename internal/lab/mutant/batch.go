package mutant

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A build costs many times as much as a run. So the mutants that one top-level test declares for
// one package share a build. To learn which they are, the first call of Caught runs that test again
// in a child process, where Caught only prints its arguments. Where many tests run at once, each in
// its own process, all those of one directory share that build: see PeersVariable.

const (
	// PeersVariable names an environment variable. It holds a pattern for the tests of this
	// directory that call Caught or Binary, and is set only together with labtest.BuildsVariable.
	PeersVariable = "MERIDIAN_MUTANT_PEERS"
	// listVariable names the environment variable that is set in that child process.
	listVariable = "MERIDIAN_MUTANT_LIST"
	listPrefix   = "lists the mutant: "

	binaryName = "mutant.test"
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
	// users counts the mutants that have yet to run. The last of them deletes the build, unless the
	// processes of other tests use it too.
	users    int
	hasPeers bool

	once sync.Once
	dir  string
	err  error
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
		if b.users == 0 && !b.hasPeers {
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
		all, err := list(labtest.Pattern(test))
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

// list returns the mutants of the tests that match a pattern.
func list(pattern string) (all []declared, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self, "-test.run="+pattern)
	cmd.Env = append(os.Environ(), listVariable+"=1")
	output, err := cmd.CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("listing the mutants of %s: %w\n%s", pattern, err, output)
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
			if shared[at.pkg] == nil {
				shared[at.pkg] = sharedBatch(at.pkg, all)
			}
			b = shared[at.pkg]
		}
		b.users++
		waiting[at] = append(waiting[at], b)
	}
}

// sharedBatch has each mutant for pkg that can be switched on, of this test and of its peers.
func sharedBatch(pkg string, own []declared) *batch {
	peers := os.Getenv(PeersVariable)
	return &batch{pkg: pkg, hasPeers: peers != "", sources: func() (sources, error) {
		if peers == "" {
			return switched(variantsFor(pkg, own))
		}
		all, err := list(peers)
		if err != nil {
			return nil, err
		}
		return switched(variantsFor(pkg, all))
	}}
}

// variantsFor leaves out the mutants that need a build of their own. Its order is always the same,
// so that Go's cache can serve the next run.
func variantsFor(pkg string, all []declared) (variants []variant) {
	byName := map[string][]Edit{}
	for _, mutant := range all {
		if mutant.Pkg == pkg {
			byName[nameOf(mutant.Edits)] = mutant.Edits
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		more, _ := variantsOf(byName[name]) // Its own build reports the error.
		variants = append(variants, more...)
	}
	return variants
}

func (b *batch) build() (err error) {
	if b.hasPeers {
		b.dir, err = builtWithPeers(b.pkg, b.buildIn)
		return err
	}
	b.dir, err = os.MkdirTemp("", "meridian-mutants")
	if err != nil {
		return err
	}
	return b.buildIn(b.dir)
}

// builtWithPeers returns a directory that the first of this test's peers to need pkg has filled.
func builtWithPeers(pkg string, build func(dir string) error) (string, error) {
	key := sha256.Sum256([]byte(pkg + os.Getenv(PeersVariable)))
	return labtest.Built(fmt.Sprintf("mutants-%.8x", key), build)
}

func (b *batch) buildIn(dir string) error {
	edited, err := b.sources()
	if err != nil {
		return err
	}
	overlay, err := edited.write(dir)
	if err != nil {
		return err
	}
	return compile(filepath.Join(dir, binaryName), b.pkg, "-overlay="+overlay)
}

// run runs the tests that match the pattern, as go test would, with one mutant switched on.
func (b *batch) run(
	t testing.TB, pattern string, edits []Edit, failsFast bool, env ...string,
) ([]byte, error) {
	root, err := labtest.Root()
	labtest.Must(t, err)
	cmd := exec.CommandContext(t.Context(), filepath.Join(b.dir, binaryName),
		"-test.run="+pattern, fmt.Sprint("-test.failfast=", failsFast), "-test.timeout=10m")
	// The client is a module of its own, so its packages are named by their import paths.
	cmd.Dir = filepath.Join(root, strings.TrimPrefix(b.pkg, "github.com/ledgerline/meridian/"))
	cmd.Env = append(os.Environ(),
		switchVariable+"="+nameOf(edits),
		overlayVariable+"="+filepath.Join(b.dir, overlayName),
		labtest.BuildsVariable+"="+b.dir,
	)
	cmd.Env = append(cmd.Env, env...)
	return cmd.CombinedOutput()
}
