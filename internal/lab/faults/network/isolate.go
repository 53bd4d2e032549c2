package network

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
)

// isolatedVariable is the environment variable by which Isolate tells its copy of the process that
// it is the copy. It holds the name of the original network namespace, and not just a flag. A
// process that inherits the variable by accident, and is still in that namespace, therefore does
// not take itself for isolated and reconfigure the machine's real network.
const isolatedVariable = "MERIDIAN_LAB_LEFT_NETWORK"

// ErrNoNamespaces means that this machine does not let us make network namespaces.
var ErrNoNamespaces = errors.New("faults of the network need network namespaces and " +
	tunPath + ": run as root, or allow unprivileged user namespaces")

// Isolated says whether this process was started by Isolate.
func Isolated() bool {
	left := os.Getenv(isolatedVariable)
	return left != "" && left != namespaceName()
}

func namespaceName() string {
	name, _ := os.Readlink("/proc/thread-self/ns/net")
	return name
}

// Isolate runs this program again, with the same arguments, in its own network and mount
// namespaces, and exits as that copy does. It returns nil in the copy. A Go program has several
// threads from its start, and so cannot move itself into the user namespace that it needs if it is
// not root.
func Isolate() error {
	if Isolated() {
		return raiseLoopback()
	}
	err := Available()
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.Env = append(os.Environ(), isolatedVariable+"="+namespaceName())
	cmd.SysProcAttr = isolation()
	// The copy is killed when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = cmd.Start()
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		for s := range signals {
			_ = cmd.Process.Signal(s)
		}
	}()
	_ = cmd.Wait()
	os.Exit(cmd.ProcessState.ExitCode())
	return nil
}

// Available returns ErrNoNamespaces, with the cause, if Isolate would fail on this machine.
func Available() error {
	tun, err := os.OpenFile(tunPath, os.O_RDWR, 0)
	if err == nil {
		tun.Close()
		trial := exec.Command("true")
		trial.SysProcAttr = isolation()
		err = trial.Run()
	}
	if err != nil {
		return fmt.Errorf("%w (%w)", ErrNoNamespaces, err)
	}
	return nil
}

func isolation() *syscall.SysProcAttr {
	// The copy gets its own process group, so that Ctrl-C reaches it only once, forwarded by us. A
	// second signal would end it before it has cleaned up.
	attr := &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL, Setpgid: true,
	}
	// With this flag, Go also makes every mount private, so that none of ours reaches the machine.
	attr.Unshareflags = syscall.CLONE_NEWNS
	if os.Geteuid() != 0 {
		attr.Cloneflags |= syscall.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attr
}
