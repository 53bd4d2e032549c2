package dev_test

import (
	"bufio"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// terminal is a running `meridian-lab dev`, as a person would see it.
type terminal struct {
	*exec.Cmd
	t     *testing.T
	lines *bufio.Scanner
}

func start(t *testing.T, args ...string) terminal {
	binary := labtest.Binary(t)
	cmd := exec.CommandContext(labtest.Context(t), binary, append([]string{"dev"}, args...)...)
	out, err := cmd.StdoutPipe()
	labtest.Must(t, err)
	cmd.Stderr = cmd.Stdout
	labtest.Must(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	return terminal{cmd, t, bufio.NewScanner(out)}
}

func (term terminal) await(pattern string) []string {
	term.t.Helper()
	for term.lines.Scan() {
		term.t.Log(term.lines.Text())
		match := regexp.MustCompile(pattern).FindStringSubmatch(term.lines.Text())
		if match != nil {
			return match
		}
	}
	term.t.Fatalf("dev ended without printing %q", pattern)
	return nil
}

func (term terminal) interrupt() {
	term.t.Helper()
	labtest.Must(term.t, term.Process.Signal(syscall.SIGINT))
	term.await("Stopping")
	labtest.Must(term.t, term.Wait())
}

//suite:smoke
func TestDevOutlivesAMemberStopsEverythingAndResumes(t *testing.T) {
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	_, port, _ := net.SplitHostPort(addr)
	dir := t.TempDir()
	labtest.Binary(t)
	reservation.Close()

	const busy = `[1-9]\d* timestamps/s.* [1-9]\d* transfers/s`
	dev := start(t, "--dir", dir, "--port", port, "--stores", "3", "--ranges", "10")
	pid, _ := strconv.Atoi(dev.await(`member +a +` + addr + ` +pid (\d+)`)[1])
	store := dev.await(`storage node +store3 +(\S+)`)[1]
	dev.await(busy)
	labtest.Must(t, syscall.Kill(pid, syscall.SIGKILL))
	dev.await("a is down")
	dev.await("5 of 6 up.* " + busy)
	dev.interrupt()
	if conn, err := net.Dial("tcp", store); err == nil {
		conn.Close()
		t.Fatal("a storage node outlived dev")
	}

	_, refusal := labtest.Run(t, "dev", "--dir", dir, "--ranges", "11")
	if refusal == nil || !strings.Contains(refusal.Error(), "--ranges 10") {
		t.Fatalf("resuming with other ranges gave: %v", refusal)
	}
	dev = start(t, "--dir", dir)
	dev.await("6 of 6 up.* " + busy)
	dev.interrupt()
}

func TestDevLaysOutTwoNearZonesAndAFarOne(t *testing.T) {
	labtest.NeedNamespaces(t)
	dir := t.TempDir()
	dev := start(t, "--dir", dir, "--zones", "2+2+1", "--delays", "--stores", "3", "--ranges", "10")
	dev.await(`member +c .* far`)
	dev.await(`member +e .* west`)
	dev.await(`round trips between zones are \[2ms 30ms 30ms\]`)
	dev.await(`8 of 8 up.* [1-9]\d* timestamps/s.* [1-9]\d* transfers/s`)
	dev.interrupt()
	_, refusal := labtest.Run(t, "dev", "--dir", dir, "--zones", "three")
	if refusal == nil || !strings.Contains(refusal.Error(), "other --zones") {
		t.Fatalf("resuming with other zones gave: %v", refusal)
	}
}
