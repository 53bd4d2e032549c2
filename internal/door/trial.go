package door

import (
	"os"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The designs on trial, chosen by the environment. journal/door-loop.md has the results.
func trial(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("TRIAL_" + name)); err == nil {
		return n
	}
	return otherwise
}

func init() { policy.InFlight = trial("DOOR_INFLIGHT", policy.InFlight) }

func (l *loop) waiter(waits []unix.PollFd) func() {
	raw := func(timeout *unix.Timespec) bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&waits[0])), uintptr(len(waits)), uintptr(unsafe.Pointer(timeout)), 0, 0, 0)
		return errno == 0 && n > 0
	}
	if trial("LOCK", 0) == 1 {
		runtime.LockOSThread()
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: 100_000}, 0)
	}
	switch trial("WAIT", 1) {
	case 1: // Keep the processor while busy.
		return func() {
			if !raw(&unix.Timespec{Nsec: 500_000}) {
				l.wait(waits)
			}
		}
	case 2: // Park the goroutine in Go's poller.
		fd, _ := unix.EpollCreate1(0)
		for _, w := range waits {
			_ = unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, int(w.Fd), &unix.EpollEvent{Events: unix.EPOLLIN})
		}
		_ = unix.SetNonblock(fd, true)
		file := os.NewFile(uintptr(fd), "")
		conn, _ := file.SyscallConn()
		return func() {
			var deadline time.Time
			if at, ok := l.queue.RetryAt(); ok {
				deadline = time.Now().Add(at - l.now + 20*time.Microsecond)
			}
			_ = file.SetReadDeadline(deadline)
			_ = conn.Read(func(uintptr) bool { return raw(&unix.Timespec{}) })
		}
	}
	return func() { l.wait(waits) }
}
