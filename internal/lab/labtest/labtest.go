// Package labtest gives a test the meridian binary, and a cluster of it that is cleaned up afterwards.
package labtest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Patience is how long a test waits for an event before it calls the system stuck. It asserts no speed.
const Patience = 2 * time.Minute

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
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

// New lays out a cluster and starts nothing. If the test fails, the end of each node's log is shown.
func New(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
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

// Leader waits for the cluster's leader.
func Leader(t testing.TB, c *cluster.Cluster) *cluster.Node {
	t.Helper()
	leader, err := c.Leader(Context(t))
	Must(t, err)
	return leader
}

// Await tries until it succeeds, and fails the test after Patience.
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

// Run runs meridian with these arguments, and returns what it printed to stdout. An error holds its stderr.
func Run(t testing.TB, args ...string) (string, error) {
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

// Binary is the path of a meridian built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := buildOnce()
	Must(t, err)
	return binary
}

// The test packages of one checkout share one file, so that it is linked once and not by each of them.
var buildOnce = sync.OnceValues(func() (string, error) {
	root, err := Root()
	if err != nil {
		return "", err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	dir := filepath.Join(cache, "meridian-lab", fmt.Sprintf("%.8x", sha256.Sum256([]byte(root))))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "meridian")
	return binary, Build(binary)
})

// Build builds the meridian binary with extra flags for go build.
func Build(binary string, flags ...string) error {
	root, err := Root()
	if err != nil {
		return err
	}
	args := append([]string{"build", "-buildvcs=false", "-o", binary}, flags...)
	cmd := exec.Command("go", append(args, "./cmd/meridian")...)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building meridian: %w\n%s", err, output)
	}
	return nil
}

// Root is the top of this checkout.
func Root() (string, error) { return findRoot() }

var findRoot = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	// go test reuses a result unless a file that the test itself looked at has changed, and it cannot see
	// what a compiler started by the test reads. Listing the directories tells it.
	for _, top := range []string{"cmd", "client", "internal"} {
		filepath.WalkDir(filepath.Join(root, top), func(string, fs.DirEntry, error) error { return nil })
	}
	return root, nil
})
