package agent

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func TestPDsPortAdmitsTheSocketsUsers(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can play other users")
	}
	const owner = 61001
	const group = 61002
	const stranger = 61003
	path := socketPath(t)
	socket, err := Listen(path)
	must(t, err)
	defer socket.Close()
	must(t, os.Chown(path, owner, group))
	must(t, os.Chown(filepath.Dir(path), owner, group))
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	listener := OnlyUsersOf(path, inner)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			fmt.Fprintln(conn, "welcome")
			conn.Close()
		}
	}()

	port := inner.Addr().(*net.TCPAddr).Port
	for _, c := range []struct {
		user       syscall.Credential
		directory  os.FileMode
		isAdmitted bool
	}{
		{syscall.Credential{Uid: 0, Gid: stranger}, 0o755, true},
		{syscall.Credential{Uid: owner, Gid: stranger}, 0o755, true},
		{syscall.Credential{Uid: stranger, Gid: stranger}, 0o755, false},
		{syscall.Credential{Uid: stranger + 1, Gid: group}, 0o700, false},
		{syscall.Credential{Uid: stranger + 1, Gid: group}, 0o750, true},
		{syscall.Credential{Uid: stranger + 2, Gid: 7, Groups: []uint32{8, group}}, 0o750, true},
	} {
		must(t, os.Chmod(filepath.Dir(path), c.directory))
		// Java connects to an IPv4 address from an IPv6 socket, as the second does.
		for _, host := range []string{"127.0.0.1", "::ffff:127.0.0.1"} {
			cmd := exec.Command("bash", "-c", fmt.Sprintf("cat </dev/tcp/%s/%d", host, port))
			cmd.Dir = "/"
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &c.user}
			said, err := cmd.Output()
			must(t, err)
			if isAdmitted := len(said) > 0; isAdmitted != c.isAdmitted {
				t.Errorf("%+v at %s was told %q", c.user, host, said)
			}
		}
	}
}

// The kernel names root as the owner of such a socket.
func TestACallerThatHasClosedItsSocketIsNotTakenForRoot(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	far, err := listener.Accept()
	must(t, err)
	defer far.Close()
	if uid, err := userAt(far); err != nil || int(uid) != os.Getuid() {
		t.Errorf("our own connection is the user %d's: %v", uid, err)
	}
	near.Close()
	far.Read(make([]byte, 1)) // This waits for the end, if a forked child has had a copy.
	if uid, err := userAt(far); err == nil {
		t.Errorf("a closed connection is the user %d's", uid)
	}
}
