//go:build clients

package agenttest

// These tests do to a client's process what servers and runtimes do: fork it, interrupt it, and
// leave it short of something for a while. It must go on, and never give a wrong timestamp.

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// debianPython is the interpreter for which Debian's gevent is installed.
const debianPython = "/usr/bin/python3"

// startProgram runs a shell command in testdata, and ends it with all its children.
func startProgram(t *testing.T, s *staged, command string, env ...string) (*exec.Cmd, io.Reader) {
	_, err := driverCommands()
	labtest.Must(t, err)
	root, err := labtest.Root()
	labtest.Must(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 2*labtest.Timeout)
	cmd := exec.CommandContext(ctx, "sh", "-c", command)
	cmd.Dir = "testdata"
	cmd.Env = append(os.Environ(), "MERIDIAN_SOCKET="+s.socket, "BUILT="+buildDir,
		"PYTHONPATH="+root+"/clients/python/src", "PYTHONDONTWRITEBYTECODE=1")
	cmd.Env = append(cmd.Env, env...)
	cmd.Stderr = t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	stdout, err := cmd.StdoutPipe()
	labtest.Must(t, err)
	labtest.Must(t, cmd.Start())
	t.Cleanup(func() {
		cancel()
		cmd.Wait()
	})
	return cmd, stdout
}

// Each program prints the first and the last timestamp of each run that it gets. After its mishap
// it prints "holding", and holds the timestamp 7 for as long as the file $KEEP_HOLDING exists.
func TestClientsOutlastMishaps(t *testing.T) {
	const java = "exec java -XX:+UseSerialGC -Xmx16m -cp $BUILT/classes Mishaps "
	const python = "exec python3 -S mishaps.py "
	const rust = "exec $BUILT/rust/target/release/examples/mishaps "
	for name, command := range map[string]string{
		"Java/files":        "ulimit -n 200; " + java + "files",
		"Java/heap":         java + "heap",
		"Python/finalizers": python + "finalizers",
		"Python/fork_in_c":  python + "fork_in_c",
		"Python/gevent":     "exec " + debianPython + " mishaps.py gevent",
		"Python/greenlets":  "exec " + debianPython + " mishaps.py gevent_waiting",
		"Python/interrupts": python + "interrupts",
		"Python/memory":     python + "memory",
		"Python/orphan":     python + "dead_parent",
		"Python/shortages":  python + "shortages",
		"Rust/forks":        rust + "forks",
		"Rust/locks":        rust + "forks-often",
		"Rust/waker":        rust + "panicking-waker",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStaged(t)
			s.start(t)
			keepHolding := filepath.Join(t.TempDir(), "keep-holding")
			labtest.Must(t, os.WriteFile(keepHolding, nil, 0o600))
			cmd, stdout := startProgram(t, s, command, "KEEP_HOLDING="+keepHolding)
			l := &ledger{t: t}
			for lines := bufio.NewScanner(stdout); lines.Scan(); {
				if lines.Text() == "holding" {
					awaitCount(t, "the hold", 7, func() int64 { return int64(s.holds.Oldest()) })
					labtest.Must(t, os.Remove(keepHolding))
					continue
				}
				var run [2]uint64
				_, err := fmt.Sscan(lines.Text(), &run[0], &run[1])
				labtest.Must(t, err)
				l.runs = append(l.runs, run)
			}
			l.checkUnique()
			labtest.Must(t, cmd.Wait())
			if _, err := os.Stat(keepHolding); err == nil || len(l.runs) == 0 {
				t.Errorf("the program ended early, after %d runs of timestamps", len(l.runs))
			}
		})
	}
}

// By default uWSGI loads a program, forks its workers in C, and runs none of Python's hooks.
func TestPythonWorkersOfUWSGIKeepTheOrder(t *testing.T) {
	for _, flags := range []string{"--threads 8", "--threads 8 --master", "--master"} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			s := newStaged(t)
			s.start(t)
			socket := newSocket(t)
			startProgram(t, s, "exec uwsgi --plugin python3 --wsgi-file wsgi.py --processes 4 "+
				"--disable-logging --http-socket "+socket+" "+flags)
			dial := func(context.Context, string, string) (net.Conn, error) {
				return net.Dial("unix", socket)
			}
			browser := http.Client{
				Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true},
				Timeout:   2 * labtest.Timeout,
			}
			get := func(count int) ([]uint64, error) {
				response, err := browser.Get(fmt.Sprint("http://gateway/", count))
				if err != nil {
					return nil, err
				}
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body) // A short body does not parse.
				first, err := strconv.ParseUint(string(body), 10, 64)
				return []uint64{first}, err
			}
			labtest.Await(t, func() error {
				_, err := get(1)
				return err
			})
			l := &ledger{t: t, calls: map[string]int{}}
			var users sync.WaitGroup
			for user := range 32 {
				users.Go(func() {
					for calls := 0; calls < 20 && l.take("a worker", 1+user%2*9, get); calls++ {
					}
				})
			}
			users.Wait()
			l.checkUnique()
			awaitCount(t, "the idle workers' hold", 0,
				func() int64 { return int64(s.holds.Oldest()) })
		})
	}
}
