// Package labtest gives a test the programs built from this checkout, and a cluster of them that is
// cleaned up afterwards.
package labtest

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// Timeout bounds every wait in a test. It is long because it is meant to catch a system
// that is stuck, and not one that is slow.
const Timeout = 2 * time.Minute

// Context ends with the test, or after Timeout.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// Start starts a cluster and waits until it has a leader.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	c := New(t, config)
	Must(t, c.Start(Context(t)))
	return c
}

// New lays out a cluster and starts nothing. If the test fails, the end of each node's log is
// shown.
func New(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = defaultBinary(t)
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	c, err := cluster.New(config)
	Must(t, err)
	t.Cleanup(func() {
		c.Close()
		if t.Failed() {
			for _, n := range c.Nodes() {
				t.Logf("%s at %s:\n%s", n.Name, n.Addr, n.LogTail(25))
			}
		}
	})
	return c
}

// NeedNamespaces is Need for a machine that can impair its network.
func NeedNamespaces(t testing.TB) {
	t.Helper()
	Need(t, network.Available())
}

// Need skips the test if err says that the machine lacks something. In continuous integration it
// fails the test instead, because nobody would notice a skip there.
func Need(t testing.TB, err error) {
	t.Helper()
	if err == nil {
		return
	}
	if os.Getenv("CI") == "true" {
		t.Fatal(err)
	}
	t.Skip(err)
}

// Leader waits for the cluster's leader.
func Leader(t testing.TB, c *cluster.Cluster) *cluster.Node {
	t.Helper()
	leader, err := c.Leader(Context(t))
	Must(t, err)
	return leader
}

// Await tries until it succeeds, and fails the test after Timeout.
func Await(t testing.TB, try func() error) {
	t.Helper()
	Must(t, cluster.Await(Context(t), try))
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Run runs meridian with these arguments, and returns what it printed to stdout. An error holds its
// stderr. Like an operator, it tries again for a moment if a new leader refuses to act on a range
// that has yet to report to it.
func Run(t testing.TB, args ...string) (string, error) {
	t.Helper()
	printed, err := runOnce(t, args...)
	for end := time.Now().Add(5 * time.Second); metUnreportedRange(err) && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
		printed, err = runOnce(t, args...)
	}
	return printed, err
}

func runOnce(t testing.TB, args ...string) (string, error) {
	t.Helper()
	binary := Binary(t)
	cmd := exec.CommandContext(Context(t), binary, args...)
	var stderr strings.Builder
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, stderr.String())
	}
	return string(stdout), err
}

// RunNaming is Run by an operator who knows that every silent machine is switched off, and so names
// those that the command asks about. They tell it the time too, if it asks.
func RunNaming(t testing.TB, args ...string) (string, error) {
	t.Helper()
	for {
		printed, err := Run(t, args...)
		flag := cluster.AskedFlags(fmt.Sprint(err))
		if flag == nil {
			return printed, err
		}
		printed, err = Run(t, slices.Concat(args, flag)...)
		// A machine that was starting may have come up between the two runs.
		if !strings.Contains(fmt.Sprint(err), "so it is not switched off") {
			return printed, err
		}
	}
}

// Binary is the path of a meridian-lab built from this checkout. It also runs every command of
// meridian, and the storage node.
func Binary(t testing.TB) string {
	t.Helper()
	return Program(t, "meridian-lab")
}

// Program is the path of meridian, meridian-store or meridian-lab, built from this checkout.
func Program(t testing.TB, name string) string {
	t.Helper()
	dir, err := Programs()
	Must(t, err)
	return filepath.Join(dir, name)
}

// Programs builds the programs once, and returns their directory.
var Programs = sync.OnceValues(func() (string, error) {
	if Simulated {
		return SimulatedPrograms, nil
	}
	return Built("programs", func(dir string) error { return build(dir+"/", "./cmd/...") })
})

// Build builds meridian-lab with extra flags for go build.
func Build(binary string, flags ...string) error {
	return build(binary, "./cmd/meridian-lab", flags...)
}

func build(output, packages string, flags ...string) error {
	root, err := Root()
	if err != nil {
		return err
	}
	args := append([]string{"build", "-buildvcs=false", "-o", output}, flags...)
	cmd := exec.Command("go", append(args, packages)...)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building meridian: %w\n%s", err, output)
	}
	return nil
}

// Root is the top of this checkout.
func Root() (string, error) { return findRoot() }

var findRoot = sync.OnceValues(func() (string, error) {
	root, err := os.Getwd()
	if err != nil {
		return "", err
	}
	// A simulated scene could not ask the go command.
	for ; ; root = filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.work")); err == nil {
			break
		} else if root == filepath.Dir(root) {
			return "", fmt.Errorf("run this inside the checkout: %w", err)
		}
	}
	// go test caches a result until a file that the test itself looked at changes. It cannot see
	// the sources that are read by a compiler which the test starts. Listing their directories here
	// makes a change to any of them invalidate the cached result.
	for _, top := range []string{"cmd", "client", "internal"} {
		filepath.WalkDir(filepath.Join(root, top), func(string, fs.DirEntry, error) error {
			return nil
		})
	}
	return root, nil
})
