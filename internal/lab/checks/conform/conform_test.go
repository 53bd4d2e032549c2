package conform

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// buildEngine builds examples/engine, with extra flags for go build.
func buildEngine(t *testing.T, flags ...string) string {
	root, err := labtest.Root()
	labtest.Must(t, err)
	binary := filepath.Join(t.TempDir(), "engine")
	args := slices.Concat([]string{"build", "-buildvcs=false", "-o", binary}, flags)
	cmd := exec.Command("go", append(args, "./examples/engine")...)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return binary
}

// run is a started `meridian-lab conform`.
type run struct {
	*exec.Cmd
	dir            string
	stdout, stderr bytes.Buffer
}

func start(t *testing.T, args ...string) *run {
	r := &run{dir: filepath.Join(t.TempDir(), "trial")}
	args = append([]string{"conform", "--dir", r.dir}, args...)
	r.Cmd = exec.CommandContext(t.Context(), labtest.Binary(t), args...)
	r.Stdout = &r.stdout
	r.Stderr = &r.stderr
	labtest.Must(t, r.Start())
	return r
}

func (r *run) mustEnd(t *testing.T, code int, says string) {
	t.Helper()
	_ = r.Wait()
	printed := r.stdout.String() + r.stderr.String()
	if r.ProcessState.ExitCode() != code || !strings.Contains(printed, says) {
		logs, _ := filepath.Glob(filepath.Join(r.dir, "node*"))
		for _, dir := range logs {
			t.Log(dir, (&machine{dir: dir}).lastWords())
		}
		t.Fatalf("in place of %d and %q, it ends with %v:\n%s", code, says, r.ProcessState, printed)
	}
}

func mustKeepEveryDuty(t *testing.T, command ...string) {
	r := start(t, append([]string{
		"--json", "--strict", "--start-within", "2m", "--patience", "2m", "--",
	}, command...)...)
	r.mustEnd(t, 0, "")
	var report Report
	labtest.Must(t, json.Unmarshal(r.stdout.Bytes(), &report))
	if report.Kept != len(checks) {
		t.Errorf("the report is %v", report)
	}
}

func TestTheExampleEngineKeepsEveryDuty(t *testing.T) {
	t.Parallel()
	mustKeepEveryDuty(t, buildEngine(t), "-fill", "2000000")
}

func TestTheReferenceNodeKeepsEveryDuty(t *testing.T) {
	t.Parallel()
	mustKeepEveryDuty(t, labtest.Program(t, "meridian-store"), "--data", "{dir}",
		"--listen", "{listen}", "--labels", "{labels}",
		"--layout", "{index}/4/4/2", "--range-bytes", "4000000")
}

func TestACheckThatCannotBeMadeSaysWhy(t *testing.T) {
	t.Parallel()
	start(t, "--strict", "--start-within", "2m", "--only", "copy-budget", "--", buildEngine(t)).
		mustEnd(t, 5, "too little to time")
}

func TestACommandThatIsNoNodeGetsAClearMessage(t *testing.T) {
	for says, c := range map[string]struct {
		args []string
		code int
	}{
		"name the command":     {nil, 2},
		"build it":             {[]string{"--", "./no-such-node"}, 2},
		"take away the quotes": {[]string{"--", "true --flag"}, 2},
		"there is no check":    {[]string{"--only", "jion", "--", "true"}, 2},
		"in the foreground":    {[]string{"--", "true"}, 1},
		"status 3. Its output ends:": {
			[]string{"--", "sh", "-c", "echo no such flag; exit 3"}, 1,
		},
		"has not registered": {[]string{"--start-within", "5s", "--", "sleep", "600"}, 1},
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			start(t, c.args...).mustEnd(t, c.code, says)
		})
	}
}

func TestAnInterruptLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	// The shell's child is known only to the shell.
	const node = `sleep 600 & echo $! > "$MERIDIAN_NODE_DIR/pid"; wait`
	r := start(t, "--start-within", "10m", "--", "sh", "-c", node)
	var pids []int
	for i := range nodeCount {
		labtest.Await(t, func() error {
			text, _ := os.ReadFile(filepath.Join(r.dir, fmt.Sprint("node", i), "data", "pid"))
			var pid int
			_, err := fmt.Sscanf(string(text), "%d\n", &pid)
			if err == nil {
				pids = append(pids, pid)
			}
			return err
		})
	}
	labtest.Must(t, r.Process.Signal(syscall.SIGINT))
	r.mustEnd(t, 1, "interrupted")
	labtest.Await(t, func() error {
		all, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range all {
			line, _ := os.ReadFile(path) // It is empty once the process has ended.
			var pid int
			fmt.Sscanf(path, "/proc/%d", &pid)
			isSleeper := slices.Contains(pids, pid) && bytes.HasPrefix(line, []byte("sleep"))
			if isSleeper || bytes.Contains(line, []byte(r.dir)) {
				return fmt.Errorf("%q still runs", line)
			}
		}
		return nil
	})
}
