//go:build install

package install

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/version"
)

const (
	module = "github.com/ledgerline/meridian"
	tag    = "v" + version.Release
)

func TestAUserCanInstall(t *testing.T) {
	public := publish(t)

	t.Run("from the archive", func(t *testing.T) {
		checkout := clone(t)
		run(t, checkout, "make", "release")
		dist := filepath.Join(checkout, "dist")
		run(t, dist, "sha256sum", "--check", "SHA256SUMS")
		name := "meridian-" + version.Release + "-linux-" + runtime.GOARCH
		dir := t.TempDir()
		run(t, dir, "tar", "-xzf", filepath.Join(dist, name+".tar.gz"))
		tryPrograms(t, filepath.Join(dir, name))
	})
	t.Run("from a clone without tags", func(t *testing.T) {
		tryPrograms(t, goInstall(t, clone(t), "./cmd/..."))
	})
	t.Run("the client without tags", func(t *testing.T) { buildGateway(t, "latest") })
	t.Run("the kit without tags", func(t *testing.T) { buildNode(t, "latest") })

	for _, prefix := range []string{"", "client/", "nodekit/", "stockclient/"} {
		run(t, public, "git", "tag", prefix+tag)
	}
	t.Run("by version", func(t *testing.T) {
		tryPrograms(t, goInstall(t, t.TempDir(), module+"/cmd/...@"+tag))
	})
	t.Run("the client by version", func(t *testing.T) { buildGateway(t, tag) })
	t.Run("the kit by version", func(t *testing.T) { buildNode(t, tag) })
}

// publish returns a repository that has this checkout's HEAD and no tags. For the rest of the test,
// git takes it for the public one, and the go command has an empty module cache.
func publish(t *testing.T) string {
	root, err := labtest.Root()
	labtest.Must(t, err)
	public := t.TempDir()
	run(t, public, "git", "init", "--bare", "--initial-branch=main")
	run(t, public, "git", "fetch", "--no-tags", root, "HEAD:refs/heads/main")
	downloads := "file://" + run(t, root, "go", "env", "GOMODCACHE") + "/cache/download"
	for name, value := range map[string]string{
		"GIT_ALLOW_PROTOCOL": "file",
		"GIT_CONFIG_COUNT":   "1",
		"GIT_CONFIG_KEY_0":   "url.file://" + public + ".insteadOf",
		"GIT_CONFIG_VALUE_0": "https://" + module,
		"GOPRIVATE":          module,
		"GOPROXY":            downloads + "," + run(t, root, "go", "env", "GOPROXY"),
		"GOMODCACHE":         t.TempDir(),
		// With -trimpath, the builds share their work although their directories differ.
		"GOFLAGS":     "-modcacherw -trimpath",
		"CGO_ENABLED": "0",
	} {
		t.Setenv(name, value)
	}
	return public
}

func clone(t *testing.T) string {
	dir := t.TempDir()
	run(t, dir, "git", "clone", "https://"+module, ".")
	return dir
}

// goInstall returns the directory of the installed programs.
func goInstall(t *testing.T, dir, packages string) string {
	programs := t.TempDir()
	t.Setenv("GOBIN", programs)
	run(t, dir, "go", "install", packages)
	return programs
}

// tryPrograms requires that they are of this release, and that a cluster of them takes a write.
func tryPrograms(t *testing.T, dir string) {
	for _, name := range []string{"meridian", "meridian-store", "meridian-lab"} {
		said := run(t, dir, filepath.Join(dir, name), "--version")
		if !strings.HasPrefix(said, name+" "+version.Release+" ") {
			t.Errorf("%s says that it is %s", name, said)
		}
	}
	c := labtest.Start(t, cluster.Config{Binary: filepath.Join(dir, "meridian-lab"), Stores: 3})
	labtest.Must(t, labtest.DB(t, c).Put(labtest.Context(t), []byte("key"), []byte("value")))
	run(t, dir, filepath.Join(dir, "meridian"), "timestamp", "--addr", c.AddrFlag())
}

// buildGateway builds the example, which imports client and client/txn, in a new module that also
// imports stockclient.
func buildGateway(t *testing.T, query string) {
	dir := t.TempDir()
	run(t, dir, "cp", filepath.Join(clone(t), "examples/gateway/main.go"), ".")
	stock := "package main\n\nimport _ \"" + module + "/stockclient\"\n"
	labtest.Must(t, os.WriteFile(filepath.Join(dir, "stock.go"), []byte(stock), 0o600))
	run(t, dir, "go", "mod", "init", "pay.test")
	run(t, dir, "go", "get", module+"/client@"+query, module+"/stockclient@"+query)
	run(t, dir, "go", "mod", "tidy")
	run(t, dir, "go", "build")
	if strings.Contains(run(t, dir, "go", "mod", "graph"), module+"@") {
		t.Error("a gateway inherits the requirements of the servers")
	}
}

// buildNode builds the example of package nodekit in a new module.
func buildNode(t *testing.T, query string) {
	dir := t.TempDir()
	run(t, dir, "cp", filepath.Join(clone(t), "nodekit/example_test.go"), ".")
	run(t, dir, "go", "mod", "init", "engine.test")
	run(t, dir, "go", "get", module+"/nodekit@"+query)
	run(t, dir, "go", "mod", "tidy")
	run(t, dir, "go", "test")
	graph := run(t, dir, "go", "mod", "graph")
	if strings.Contains(graph, module+"@") || strings.Contains(graph, "pebble") {
		t.Error("a storage node inherits the requirements of the servers")
	}
}

// run returns what a command has printed, and ends the test if it fails.
func run(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
	return strings.TrimSpace(string(output))
}
