package eventloop

import (
	"os"
	"syscall"
	"time"
	"unsafe"
)

// alarm is a timer in the kernel (a timerfd), which Go's network poller watches. Setting and
// clearing it wakes no thread. A Go timer wakes an idle process's poller twice: when it is set, to
// shorten the poller's sleep, and when that sleep ends, even if the timer has been stopped.
type alarm struct {
	file *os.File
	fd   uintptr
}

// newAlarm returns nil if the kernel refuses. It calls ring at each expiry, until close.
func newAlarm(ring func()) *alarm {
	const monotonicClock = 1
	fd, _, errno := syscall.RawSyscall(syscall.SYS_TIMERFD_CREATE,
		monotonicClock, syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if errno != 0 {
		return nil
	}
	a := &alarm{os.NewFile(fd, "alarm"), fd}
	go func() {
		for expiries := make([]byte, 8); ; ring() {
			if _, err := a.file.Read(expiries); err != nil {
				return
			}
		}
	}()
	return a
}

// set clears the alarm if after is zero. It must not be called after close.
func (a *alarm) set(after time.Duration) {
	when := struct{ period, first syscall.Timespec }{first: syscall.NsecToTimespec(int64(after))}
	_, _, _ = syscall.RawSyscall6(syscall.SYS_TIMERFD_SETTIME,
		a.fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
}

func (a *alarm) close() { a.file.Close() }
