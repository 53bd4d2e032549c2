package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// readinessChecks runs after the walk-through, in the same shell. It probes as a Kubernetes pod
// does, with each process's own certificate.
const readinessChecks = `
notReady() { meridian ready "$@" && exit 1 || test $? = 3; }
meridian ready 127.0.0.1:2379 --certs certs/a --wait 1m
meridian ready 127.0.0.1:2390 --certs certs/r1 --wait 1m
meridian ready 127.0.0.1:20161 --certs certs/s1 --wait 1m

# A member that no cluster has admitted, and a storage node that has no coordinator, both have an
# open port. Neither is ready.
meridian cert issue --role store --name s4 --host 127.0.0.1
meridian serve --name a --listen 127.0.0.1:2382 --peers a=127.0.0.1:2382 --data data/x \
	--certs certs/a 2>x.log &
meridian-store --listen 127.0.0.1:20164 --addr 127.0.0.1:2382 --data data/s4 \
	--certs certs/s4 2>s4.log &
for addr in 127.0.0.1:2382 127.0.0.1:20164; do
	until (exec 3<>/dev/tcp/${addr/:/\/}) 2>/dev/null; do sleep 0.1; done
	notReady $addr --wait 1s
done
`

// This is the test that runs the three programs as they are released. Other tests start their
// servers from meridian-lab, which can also inject faults.
//
//suite:smoke
func TestTheSecuredWalkThroughRunsAsWritten(t *testing.T) {
	guide, err := os.ReadFile("../../docs/operating.md")
	labtest.Must(t, err)
	_, section, _ := strings.Cut(string(guide), "\n## A secured cluster\n")
	section, _, _ = strings.Cut(section, "\n## ")
	script := ""
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").
		FindAllStringSubmatch(section, -1) {
		script += block[1]
	}
	script = strings.Replace(script, "make build && ", "", 1) + readinessChecks

	dir := t.TempDir()
	programs := filepath.Dir(labtest.Program(t, "meridian"))
	labtest.Must(t, os.Symlink(programs, filepath.Join(dir, "bin")))
	output, err := os.Create(filepath.Join(dir, "output"))
	labtest.Must(t, err)
	defer output.Close()

	shell := exec.CommandContext(labtest.Context(t), "bash", "-ec", withFreePorts(t, script))
	shell.Dir = dir
	shell.Env = append(os.Environ(), "MERIDIAN_BOOT_DIR="+filepath.Join(dir, "boot"),
		"MERIDIAN_TRUST_BOOT_DIR=1")
	shell.Stdout = output
	shell.Stderr = output
	// The servers outlive the shell, and are ended through its process group.
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	labtest.Must(t, shell.Start())
	defer endGroup(t, shell.Process.Pid)
	err = shell.Wait()
	printed, _ := os.ReadFile(output.Name())
	if err != nil {
		t.Fatalf("the walk-through failed (%v) after it printed:\n%s", err, printed)
	}
}

// withFreePorts replaces the script's fixed addresses, which another test or a user may be using.
func withFreePorts(t *testing.T, script string) string {
	free := map[string]string{}
	addrFor := func(written string) string {
		if free[written] == "" {
			addr, reservation, err := cluster.ReserveAddr()
			labtest.Must(t, err)
			t.Cleanup(func() { reservation.Close() })
			free[written] = addr
		}
		return free[written]
	}
	// The storage nodes' addresses are made in a loop, so they go into an array.
	script = strings.ReplaceAll(script, "127.0.0.1:2016$n", "${stores[$n]}")
	script = "stores=(unused 127.0.0.1:20161 127.0.0.1:20162 127.0.0.1:20163)\n" + script
	return regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(script, addrFor)
}

// endGroup kills a process group, and waits until none of it can still write to its directory.
func endGroup(t *testing.T, group int) {
	_ = syscall.Kill(-group, syscall.SIGKILL)
	labtest.Await(t, func() error {
		stats, _ := filepath.Glob("/proc/[0-9]*/stat")
		// After the name come the state, the parent and the group. State Z has ended already.
		running := regexp.MustCompile(fmt.Sprintf(`\) [^Z] \d+ %d `, group))
		for _, path := range stats {
			stat, _ := os.ReadFile(path)
			if running.Match(stat) {
				return fmt.Errorf("a server is still running: %s", stat)
			}
		}
		return nil
	})
}
