package labtest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
)

// Release is the commit of an earlier release.
type Release string

const (
	Release010 Release = "8581d2a"
	Release011 Release = "1f55ea1"
	// Release020Dev is the first with format level 2.
	Release020Dev Release = "92fad4cc"
	Release020    Release = "34cd99f6"
	Release030    Release = "917675b2"
)

// Binary is the path of the release's meridian-lab.
func (r Release) Binary(t testing.TB) string {
	t.Helper()
	return filepath.Join(r.Programs(t), "meridian-lab")
}

// Programs is a directory with the release's programs, which are built from the Git history.
func (r Release) Programs(t testing.TB) string {
	t.Helper()
	root, err := Root()
	Must(t, err)
	if err := exec.Command("git", "-C", root, "cat-file", "-e", string(r)).Run(); err != nil {
		Need(t, fmt.Errorf("this needs a Git clone that has the commit %s: %w", r, err))
	}
	// With -trimpath, every dependency would be compiled again. Without it, Go's cache serves the
	// release's own packages only if they are always in the same place.
	const script = `source=$3/source; mkdir -p "$source"; trap 'rm -rf "$source"' EXIT
		git -C "$1" archive "$2" | tar -x -C "$source"
		go -C "$source" build -ldflags=-w -buildvcs=false -o "$3/" ./cmd/...`
	dir, err := Built("release-"+string(r), func(dir string) error {
		said, err := exec.Command("sh", "-ec", script, "sh", root, string(r), dir).CombinedOutput()
		if err != nil {
			return fmt.Errorf("building %s: %w\n%s", r, err, said)
		}
		return nil
	})
	Must(t, err)
	return dir
}
