package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/version"
)

// testOnly matches the packages that no server in production should carry.
const testOnly = `^testing$|/meridian/internal/lab/|/porcupine|/tikv/pd/client`

func linkedPackages(t *testing.T, program, pattern string) (found []string) {
	t.Helper()
	listed, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../"+program).Output()
	labtest.Must(t, err)
	wanted := regexp.MustCompile(pattern)
	for _, pkg := range strings.Fields(string(listed)) {
		if wanted.MatchString(pkg) {
			found = append(found, pkg)
		}
	}
	return found
}

//suite:smoke
func TestServersLinkNothingFromTheLab(t *testing.T) {
	labtest.Binary(t) // This makes `go test` run the test again when any source file changes.
	const storageNode = `/meridian/internal/store|/tikv/client-go`
	if found := linkedPackages(t, "meridian", testOnly+"|"+storageNode); len(found) > 0 {
		t.Errorf("meridian links %s", found)
	}
	if found := linkedPackages(t, "meridian-store", testOnly); len(found) > 0 {
		t.Errorf("meridian-store links %s", found)
	}
	// The lab does link each of them, which shows that the patterns can match.
	for pattern := range strings.SplitSeq(testOnly+"|"+storageNode, "|") {
		if len(linkedPackages(t, "meridian-lab", pattern)) == 0 {
			t.Errorf("%s matches no package, even in meridian-lab", pattern)
		}
	}
}

//suite:smoke
func TestEachProgramKnowsItsVersionAndItsNeighbours(t *testing.T) {
	for _, c := range []struct {
		line, want string
		exitCode   int
	}{
		{"meridian --version", "meridian " + version.Release, 0},
		{"meridian-store --version", "meridian-store " + version.Release, 0},
		{"meridian-lab --version", "meridian-lab " + version.Release, 0},
		{"meridian store --data d", "run `meridian-store`", 2},
		{"meridian dev", "run `meridian-lab dev`", 2},
		{"meridian bench failover", "run `meridian-lab bench`", 2},
		{"meridian torture", "run `meridian-lab torture`", 2},
		{"meridian sim dead-node", "run `meridian-lab sim`", 2},
		{"meridian-store --data d --listen [::]:1 --advertise 10.0.0.1:1", "--insecure", 2},
	} {
		words := strings.Fields(c.line)
		cmd := exec.CommandContext(t.Context(), labtest.Program(t, words[0]), words[1:]...)
		cmd.Dir = t.TempDir()
		output, _ := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() != c.exitCode || !strings.Contains(string(output), c.want) {
			t.Errorf("%s: %v, and printed %s", c.line, cmd.ProcessState, output)
		}
		_, err := os.Stat(filepath.Join(cmd.Dir, "d"))
		if !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s was refused, but made its data directory", c.line)
		}
	}
}

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	text, err := os.ReadFile("../../CHANGELOG.md")
	labtest.Must(t, err)
	first := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(text)
	if first == nil || string(first[1]) != version.Release {
		t.Errorf("the first heading is %q, but the programs say %s", first, version.Release)
	}
}

// The client is a module of its own, so it cannot import the programs' version.
func TestTheClientNamesThisRelease(t *testing.T) {
	source, err := os.ReadFile("../../client/selfreport.go")
	labtest.Must(t, err)
	want := `const release = "` + version.Release + `"`
	if !strings.Contains(string(source), want) {
		t.Errorf("client/selfreport.go lacks the line: %s", want)
	}
}
