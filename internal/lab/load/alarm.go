package load

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm sleeps for microseconds. An idle Go scheduler rounds its own timers up to a millisecond, several
// times the wait that we measure; a timerfd is exact, and sleeping on it lets the clients read their sockets.
type alarm struct {
	file  *os.File
	conn  syscall.RawConn
	when  unix.ItimerSpec
	armed bool
	ring  func(fd uintptr) bool // Made once, so that a sleep allocates nothing.
}

// newAlarm with spin rings at once, which still gives the clients their turn.
func newAlarm(spin bool) (*alarm, error) {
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
	a, one := &alarm{file: os.NewFile(uintptr(fd), "alarm")}, uint64(1)
	// The first call sets the timer and the second is its expiry. Setting it again clears it, which saves a read.
	a.ring = func(fd uintptr) bool {
		if a.armed {
			return true
		}
		a.armed = true
		if spin {
			unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
			return false
		}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&a.when)), 0, 0, 0)
		return errno != 0
	}
	a.conn, err = a.file.SyscallConn()
	return a, err
}

func (a *alarm) sleep(d time.Duration) error {
	a.when.Value, a.armed = unix.NsecToTimespec(max(int64(d), 1)), false
	return a.conn.Read(a.ring)
}

func (a *alarm) close() { a.file.Close() }
