package agent

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// socketPath is shorter than a path in t.TempDir, which has the test's name.
func socketPath(t *testing.T) string {
	dir, err := os.MkdirTemp("", "agent")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "s")
}

func TestOnlyTheOwnersGroupCanOpenTheSocket(t *testing.T) {
	path := filepath.Join(socketPath(t), "in-a-new-directory")
	listener, err := Listen(path)
	must(t, err)
	defer listener.Close()
	info, err := os.Stat(path)
	must(t, err)
	if info.Mode().Perm() != 0o660 {
		t.Errorf("the socket has the mode %v", info.Mode())
	}
}

func TestASecondAgentIsRefusedUntilTheFirstHasGone(t *testing.T) {
	path := socketPath(t)
	first, err := Listen(path)
	must(t, err)
	_, err = Listen(path)
	if err == nil || !strings.Contains(err.Error(), "another agent serves") {
		t.Fatalf("a second agent was told: %v", err)
	}
	must(t, first.Close())

	second, err := Listen(path)
	must(t, err)
	go newWorld().agent.Serve(t.Context(), second)
	conn, err := net.Dial("unix", path)
	must(t, err)
	greet(t, conn).timestamp()
	if process := processAt(conn); int(process) != os.Getpid() {
		t.Errorf("the other end is taken for process %d", process)
	}
}

func TestListenReplacesNothingButADeadSocket(t *testing.T) {
	file := socketPath(t)
	must(t, os.WriteFile(file, []byte("data"), 0o600))
	foreign := socketPath(t)
	listener, err := net.Listen("unix", foreign)
	must(t, err)
	defer listener.Close()
	for path, want := range map[string]string{
		file:                     "is not a socket",
		foreign:                  "may be listening",
		"@abstract":              "give a file's path",
		strings.Repeat("x", 108): "up to 107 bytes",
	} {
		if _, err := Listen(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("listening at %s gave: %v", path, err)
		}
	}
	if data, err := os.ReadFile(file); string(data) != "data" {
		t.Errorf("the file now has %q: %v", data, err)
	}
}
