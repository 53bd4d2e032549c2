package scenes

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

const (
	// maxPlays is how often a scene may miss its bug. Many need an election or a move to fall one
	// way, and one play that shows the bug is proof enough.
	maxPlays = 8
	// playTimeout is over the length of the longest scene, which takes about 4 minutes.
	playTimeout = 5 * time.Minute
	// faultStatus is the exit status of `fault` in lib.sh.
	faultStatus = 1
)

// play fails the test if any play of a scene shows its bug, or if none could be set. It stops
// after so many plays that were set: maxPlays for an open bug, and one for a fixed bug that showed
// every time. env has further variables for the script.
func play(t *testing.T, scene string, plays int, env ...string) {
	needTools(t)
	root, err := labtest.Root()
	labtest.Must(t, err)
	path := []string{buildGateways(t, scene), filepath.Dir(labtest.Binary(t)), os.Getenv("PATH")}
	env = append(env, "REPO="+root, "PATH="+strings.Join(path, ":"))

	set := 0
	for tried := 0; tried < maxPlays && set < plays; tried++ {
		said, err := playOnce(t, scene, env)
		exit, hasFailed := errors.AsType[*exec.ExitError](err)
		if hasFailed && exit.ExitCode() == faultStatus {
			t.Fatalf("\n%s", said)
		}
		t.Logf("\n%s", said)
		if err == nil {
			set++
		}
	}
	if set == 0 {
		t.Fatal("the scene could not be set")
	}
}

func playOnce(t *testing.T, scene string, env []string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.Context(), playTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--kill-child",
		"--mount-proc", "bash", filepath.Join("testdata", scene, "run.sh"))
	cmd.Env = append(cmd.Environ(), "W="+t.TempDir())
	cmd.Env = append(cmd.Env, env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd.CombinedOutput()
}

func needTools(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Need(t, errors.New("only root can make a scene's hosts and disks"))
	}
	labtest.NeedNamespaces(t)
	for _, tool := range []string{"ip", "tc", "nft", "jq", "curl", "strace", "python3", "ps"} {
		_, err := exec.LookPath(tool)
		labtest.Need(t, err)
	}
}

// buildGateways returns a directory with kv, and with the scene's own program if it has one.
func buildGateways(t *testing.T, scene string) string {
	dir := t.TempDir()
	for name, source := range map[string]string{"kv": "kv", "prog": scene} {
		source = "./testdata/" + source
		if files, _ := filepath.Glob(source + "/*.go"); len(files) == 0 {
			continue
		}
		build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w",
			"-o", filepath.Join(dir, name), source)
		if said, err := build.CombinedOutput(); err != nil {
			t.Fatalf("building %s: %v\n%s", source, err, said)
		}
	}
	return dir
}
