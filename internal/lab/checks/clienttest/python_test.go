// These tests need python3, so only `make python` runs them.
//go:build python

package clienttest

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// python prepares to run a file in examples/python. The flag -S hides all but the standard library.
func python(t *testing.T, file string, args ...string) *exec.Cmd {
	root, err := labtest.Root()
	labtest.Must(t, err)
	args = append([]string{"-S", "-B", filepath.Join(root, "examples/python", file)}, args...)
	return exec.CommandContext(labtest.Context(t), "python3", args...)
}

// startPythonClient returns a function that gets the first of count timestamps from it.
func startPythonClient(t *testing.T, args ...string) func(count int) client.Timestamp {
	timeout := fmt.Sprint("--timeout=", labtest.Timeout.Seconds())
	cmd := python(t, "fastlane.py", append(args, timeout)...)
	cmd.Stderr = t.Output()
	requests, err := cmd.StdinPipe()
	labtest.Must(t, err)
	stdout, err := cmd.StdoutPipe()
	labtest.Must(t, err)
	labtest.Must(t, cmd.Start())
	t.Cleanup(func() {
		requests.Close()
		cmd.Wait()
	})
	answers := bufio.NewReader(stdout)
	return func(count int) client.Timestamp {
		fmt.Fprintln(requests, count)
		var first, last client.Timestamp
		_, err := fmt.Fscanln(answers, &first, &last)
		if err != nil || last-first+1 != client.Timestamp(count) {
			t.Fatalf("asked for %d timestamps, and got %d to %d: %v", count, first, last, err)
		}
		return first
	}
}

func TestPythonAgreesWithTheVectors(t *testing.T) {
	if output, err := python(t, "test_vectors.py").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// The two clients take turns, so every timestamp must be above the one before (P1). Each process
// that the Python client may be using is killed in turn, and so is the leader.
func TestPythonAndGoGetTimestampsInOrderThroughFailures(t *testing.T) {
	for _, secured := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secured), func(t *testing.T) {
			t.Parallel()
			group := labtest.Start(t, cluster.Config{Relays: 1, TLS: secured})
			ctx := labtest.Context(t)
			args := append([]string{group.Relays[0].Addr}, group.Addrs()...)
			if secured {
				args = append(args, "--certs="+group.Certs(trust.Gateway))
			}
			fromPython := startPythonClient(t, args...)
			fromGo := dial(t, group.Addrs(), client.WithTLS(group.Dialer().Identity.ClientTLS()))

			var previous client.Timestamp
			takeTurns := func() {
				for _, count := range []int{1, 2, 100, client.MaxCount, 1} {
					first := fromPython(count)
					next, err := fromGo.Timestamp(ctx)
					labtest.Must(t, err)
					if first <= previous || next < first+client.Timestamp(count) {
						t.Fatalf("Go got %d, Python %d from %d, and Go %d",
							previous, count, first, next)
					}
					previous = next
				}
			}
			fail := func(node *cluster.Node, fault func(*cluster.Node)) {
				fault(node)
				takeTurns()
				labtest.Must(t, node.Revive())
				labtest.Must(t, group.Settle(ctx))
			}
			takeTurns()
			time.Sleep(6 * time.Second) // The next request is preceded by a Check.
			takeTurns()
			fail(group.Relays[0], (*cluster.Node).Kill)
			for _, member := range group.Members {
				fail(member, (*cluster.Node).Kill)
			}
			fail(labtest.Leader(t, group), (*cluster.Node).Freeze)
		})
	}
}

func TestPythonBelievesNoRelayUnderTLS(t *testing.T) {
	group := labtest.Start(t, cluster.Config{Relays: 1, TLS: true})
	labtest.Await(t, func() error {
		cmd := python(t, "fastlane.py", "--timeout=0", "--certs="+group.Certs(trust.Gateway),
			group.Relays[0].Addr)
		cmd.Stdin = strings.NewReader("1\n")
		output, err := cmd.CombinedOutput()
		if err == nil {
			t.Fatalf("it took %s from a relay", output)
		}
		// On a busy machine, its one attempt can time out before it sees the certificate.
		if !strings.Contains(string(output), "not a member") {
			return fmt.Errorf("it failed for another reason: %s", output)
		}
		return nil
	})
}

func TestPythonTakesTheClusterThatMostOfItsAddressesName(t *testing.T) {
	group := labtest.Start(t, cluster.Config{})
	other := labtest.Start(t, cluster.Config{Members: 1})
	fromPython := startPythonClient(t, append(other.Addrs(), group.Addrs()...)...)
	fromGo := dial(t, group.Addrs())
	for range 500 {
		first := fromPython(1)
		next, err := fromGo.Timestamp(labtest.Context(t))
		labtest.Must(t, err)
		if last := fromPython(1); next <= first || last <= next {
			t.Fatalf("Python got %d, Go %d, and Python %d", first, next, last)
		}
	}
}
