//go:build clients

package agenttest

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

var languages = []string{"Java", "Python", "Rust"}

// buildScript builds the clients with no network, and any warning fails it. Cargo writes beside a
// crate's manifest, so it gets a copy.
const buildScript = `set -e
javac -Xlint:all -Werror -d classes "$CLIENTS"/java/src/main/java/io/github/ledgerline/meridian/*.java
javac -cp classes -d classes "$DRIVERS"/*.java
cp -r "$CLIENTS/rust" rust
mkdir -p rust/examples
cp "$DRIVERS"/*.rs rust/examples
cd rust
export CARGO_TARGET_DIR=target RUSTFLAGS=-Dwarnings
cargo build --offline --quiet --release --examples
cargo test --offline --quiet --release --doc`

// buildDir is made by TestMain.
var buildDir string

// driverCommands builds the drivers once. Python's -S hides all but its standard library.
var driverCommands = sync.OnceValues(func() (map[string][]string, error) {
	root, err := labtest.Root()
	if err != nil {
		return nil, err
	}
	clients := filepath.Join(root, "clients")
	drivers := filepath.Join(root, "internal/lab/checks/agenttest/testdata")
	cmd := exec.Command("sh", "-c", buildScript)
	cmd.Dir = buildDir
	cmd.Env = append(os.Environ(), "CLIENTS="+clients, "DRIVERS="+drivers)
	if output, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, output)
	}
	return map[string][]string{
		"Java": {"java", "-cp", buildDir + "/classes", "Driver"},
		"Python": {"env", "PYTHONPATH=" + clients + "/python/src",
			"python3", "-S", "-B", drivers + "/driver.py"},
		"Rust": {buildDir + "/rust/target/release/examples/driver"},
	}, nil
})

// driver is a process with one client. It is safe for concurrent use.
type driver struct {
	t       testing.TB
	stdin   io.Writer
	lastID  atomic.Int64
	answers sync.Map
	ended   chan struct{}
}

func startDriver(t testing.TB, language, socket string) *driver {
	commands, err := driverCommands()
	labtest.Must(t, err)
	cmd := exec.Command(commands[language][0], commands[language][1:]...)
	cmd.Env = append(os.Environ(), "MERIDIAN_SOCKET="+socket)
	cmd.Stderr = t.Output()
	stdin, err := cmd.StdinPipe()
	labtest.Must(t, err)
	stdout, err := cmd.StdoutPipe()
	labtest.Must(t, err)
	labtest.Must(t, cmd.Start())
	d := &driver{t: t, stdin: stdin, ended: make(chan struct{})}
	go d.read(stdout)
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	return d
}

func (d *driver) read(stdout io.Reader) {
	defer close(d.ended)
	lines := bufio.NewScanner(stdout)
	lines.Buffer(nil, 1<<28)
	for lines.Scan() {
		id, outcome, _ := strings.Cut(lines.Text(), " ")
		if answer, ok := d.answers.LoadAndDelete(id); ok {
			answer.(chan string) <- outcome
		}
	}
}

func (d *driver) call(words ...any) (string, error) {
	id := fmt.Sprint(d.lastID.Add(1))
	answer := make(chan string, 1)
	d.answers.Store(id, answer)
	fmt.Fprintln(d.stdin, append([]any{id}, words...)...)
	select {
	case outcome := <-answer:
		if result, ok := strings.CutPrefix(outcome, "ok"); ok {
			return strings.TrimSpace(result), nil
		}
		return "", errors.New(outcome)
	case <-d.ended:
		return "", errors.New("the driver has exited")
	case <-time.After(2 * labtest.Timeout):
		return "", errors.New("the driver is stuck")
	}
}

func (d *driver) numbers(words ...any) (numbers []uint64, _ error) {
	result, err := d.call(words...)
	for word := range strings.FieldsSeq(result) {
		number, err := strconv.ParseUint(word, 10, 64)
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, number)
	}
	return numbers, err
}

func (d *driver) must(words ...any) string {
	d.t.Helper()
	result, err := d.call(words...)
	labtest.Must(d.t, err)
	return result
}

// mustFail needs an error that has all of these words.
func (d *driver) mustFail(command string, words ...string) {
	d.t.Helper()
	result, err := d.call(command)
	for _, word := range words {
		if err == nil || !strings.Contains(err.Error(), word) {
			d.t.Fatalf("%.40s gave %.100q, and not an error with %q: %v",
				command, result, word, err)
		}
	}
}

// patience is the timeout of a call that must succeed.
var patience = labtest.Timeout.Milliseconds()

func inEachLanguage(t *testing.T, test func(t *testing.T, language string)) {
	for _, language := range languages {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, language)
		})
	}
}
