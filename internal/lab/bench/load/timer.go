package load

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps for as little as some microseconds. An idle Go scheduler rounds its own
// timers up to a millisecond, which is several times the wait that we measure. A timerfd is exact.
// It is read through Go's network poller, so the clients read their sockets while the worker
// sleeps.
type preciseTimer struct {
	file  *os.File
	conn  syscall.RawConn
	when  unix.ItimerSpec
	armed bool
	poll  func(fd uintptr) bool // Made once, so that a sleep allocates nothing.
}

// newPreciseTimer makes a timer. With spin set, the timer is an eventfd that fires at once. A sleep
// then takes no time, but still passes through the network poller, which gives the clients their
// turn.
func newPreciseTimer(spin bool) (*preciseTimer, error) {
	create := func() (int, error) {
		return unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	}
	if spin {
		create = func() (int, error) { return unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC) }
	}
	fd, err := create()
	if err != nil {
		return nil, fmt.Errorf("cannot make a timer: %w", err)
	}
	a := &preciseTimer{file: os.NewFile(uintptr(fd), "alarm")}
	one := uint64(1)
	// RawConn.Read calls poll once, and again whenever the descriptor becomes readable, until it
	// returns true. So the first call sets the timer, and the second means that it has expired.
	// Setting a timerfd clears its last expiry, so it never has to be read.
	a.poll = func(fd uintptr) bool {
		if a.armed {
			return true
		}
		a.armed = true
		if spin {
			unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
			return false
		}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0,
			uintptr(unsafe.Pointer(&a.when)), 0, 0, 0)
		return errno != 0
	}
	a.conn, err = a.file.SyscallConn()
	return a, err
}

func (a *preciseTimer) sleep(d time.Duration) error {
	a.when.Value = unix.NsecToTimespec(max(int64(d), 1))
	a.armed = false
	return a.conn.Read(a.poll)
}

func (a *preciseTimer) close() { a.file.Close() }
