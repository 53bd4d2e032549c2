package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxPathBytes is the room in a sockaddr_un.
const maxPathBytes = len(unix.RawSockaddrUnix{}.Path) - 1

// Listen opens a Unix socket that only its owner and its group can connect to. It replaces a socket
// that a dead agent has left, and nothing else.
//
// The file PATH.lock stays locked until the listener is closed or the process ends. Without that,
// two agents that start together could each take the other's new socket for a stale one.
func Listen(path string) (_ net.Listener, err error) {
	if path == "" || path[0] == '@' || len(path) > maxPathBytes {
		// An abstract socket, whose name begins with @, has no permissions.
		return nil, fmt.Errorf("%q cannot be a socket: give a file's path of up to %d bytes",
			path, maxPathBytes)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return nil, fmt.Errorf("%w: choose a socket in a directory that this user can write", err)
	}
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("%w: choose a socket in a directory that this user can write", err)
	}
	defer func() {
		if err != nil {
			lock.Close()
		}
	}()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another agent serves %s (%w): stop it, or choose another socket",
			path, err)
	}
	if err := removeStale(path); err != nil {
		return nil, err
	}
	listener, err := listenPrivately(path)
	if err != nil {
		return nil, err
	}
	return &lockedListener{listener, lock}, nil
}

func removeStale(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("%s exists, and is not a socket: choose another path", path)
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if err == nil {
		conn.Close()
	}
	if !errors.Is(err, unix.ECONNREFUSED) {
		return fmt.Errorf("another program, such as systemd, may be listening at %s: "+
			"stop it, or choose another socket", path)
	}
	return os.Remove(path)
}

// listenPrivately sets the mode between bind and listen, which net.Listen does in one step. So
// there is no moment in which others could connect, whatever the umask.
func listenPrivately(path string) (net.Listener, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), path)
	defer file.Close()
	if err := unix.Bind(fd, &unix.SockaddrUnix{Name: path}); err != nil {
		return nil, fmt.Errorf("cannot make the socket %s: %w", path, err)
	}
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, err
	}
	if err := unix.Listen(fd, maxConnections); err != nil {
		return nil, err
	}
	return net.FileListener(file)
}

// lockedListener leaves its socket's file behind, so that a clean stop and a crash are one case.
type lockedListener struct {
	net.Listener
	lock *os.File
}

func (l *lockedListener) Close() error { return errors.Join(l.Listener.Close(), l.lock.Close()) }

// processAt returns the ID of the process that has made a connection, or 0 if that is not known.
func processAt(conn net.Conn) (process int32) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err == nil {
			process = peer.Pid
		}
	})
	return process
}

// closeAtExit closes a connection once a process has ended, unless stop has been called. A forked
// child may have a copy of the caller's end, which would keep its dead parent's hold in force.
func closeAtExit(conn net.Conn, process int32) (stop func()) {
	fd, err := unix.PidfdOpen(int(process), unix.PIDFD_NONBLOCK)
	if err != nil {
		return func() {} // The process is in another container, or cannot be watched.
	}
	watched := os.NewFile(uintptr(fd), "pidfd")
	raw, _ := watched.SyscallConn() // It fails only for a nil file.
	go func() {
		hasEnded := func(fd uintptr) bool {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return ready > 0
		}
		if raw.Read(hasEnded) == nil {
			conn.Close()
		}
	}()
	return func() { watched.Close() }
}
