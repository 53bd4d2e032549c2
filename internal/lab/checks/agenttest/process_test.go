package agenttest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// agentProcess is `meridian agent`, which can be started again on the same socket.
type agentProcess struct {
	t      testing.TB
	socket string
	args   []string
	cmd    *exec.Cmd
}

// newSocket is shorter than a path in t.TempDir, which has the test's name.
func newSocket(t testing.TB) string {
	dir, err := os.MkdirTemp("", "agent")
	labtest.Must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "socket")
}

func newAgent(t testing.TB, c *cluster.Cluster, flags ...string) *agentProcess {
	a := &agentProcess{t: t, socket: newSocket(t)}
	a.args = append([]string{
		labtest.Program(t, "meridian"), "agent", "--socket", a.socket, "--addr", c.AddrFlag(),
		"--certs=" + c.Certs(trust.Gateway),
	}, flags...)
	t.Cleanup(func() {
		_ = a.end(syscall.SIGKILL)
		if t.Failed() {
			t.Log(a.log())
		}
	})
	return a
}

func (a *agentProcess) log() string {
	text, _ := os.ReadFile(a.socket + ".log") // There is none before the first start.
	return string(text)
}

//suite:real The agent's socket, its lock and its callers' process IDs are the kernel's.
func startAgent(t testing.TB, c *cluster.Cluster, flags ...string) *agentProcess {
	a := newAgent(t, c, flags...)
	a.start()
	return a
}

func (a *agentProcess) start(passed ...*os.File) {
	a.cmd = exec.Command(a.args[0], a.args[1:]...)
	log, err := os.OpenFile(a.socket+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	labtest.Must(a.t, err)
	defer log.Close()
	a.cmd.Stderr = log
	a.cmd.ExtraFiles = passed
	labtest.Must(a.t, a.cmd.Start())
}

// end signals the agent, and returns how it has exited.
func (a *agentProcess) end(signal syscall.Signal) error {
	if a.cmd == nil {
		return nil
	}
	cmd := a.cmd
	a.cmd = nil
	labtest.Must(a.t, cmd.Process.Signal(signal))
	return cmd.Wait()
}

// welcome waits until the agent serves. It sends the bytes of the example in docs/agent.md.
func (a *agentProcess) welcome() net.Conn {
	var conn net.Conn
	labtest.Await(a.t, func() (err error) {
		conn, err = net.Dial("unix", a.socket)
		return err
	})
	a.t.Cleanup(func() { conn.Close() })
	_, err := conn.Write([]byte("MRFL\x12\x00\x02\x01" + strings.Repeat("\x00", 16)))
	labtest.Must(a.t, err)
	answer := make([]byte, 48) // A Welcome and a Roster come in one write.
	if n, err := conn.Read(answer); n != len(answer) || answer[3] != 2 {
		a.t.Fatalf("a Hello was answered with %x: %v", answer[:n], err)
	}
	return conn
}

func dialDirectly(t testing.TB, c *cluster.Cluster) *client.Client {
	options := c.GatewayOptions(c.Dialer().Identity.ClientTLS())
	direct, err := client.Dial(labtest.Context(t), c.Addrs(), options...)
	labtest.Must(t, err)
	t.Cleanup(func() { direct.Close() })
	return direct
}

// failLeader leaves the fault in place while during runs.
func failLeader(t testing.TB, c *cluster.Cluster, fault func(*cluster.Node), during func()) {
	leader := labtest.Leader(t, c)
	fault(leader)
	during()
	labtest.Must(t, leader.Revive())
	labtest.Must(t, c.Settle(labtest.Context(t)))
}
