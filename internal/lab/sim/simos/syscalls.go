package simos

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// uptimeAtStart is how long the host has been up when a scene begins.
	uptimeAtStart = time.Hour
	// yieldTime is what sched_yield takes. A loop that spins must let simulated time pass.
	yieldTime   = 50 * time.Microsecond
	memoryBytes = 64 << 30
	maxFiles    = 1 << 20
)

var began instant

// dispatch is the kernel's entry, for every goroutine in simulated time.
func dispatch(c *call) (uintptr, unix.Errno) {
	parkIfStopped()
	if began == 0 {
		began = now()
	}
	result, errno := serve(c)
	if errno != 0 {
		return ^uintptr(0), errno
	}
	return uintptr(result), 0
}

func serve(c *call) (int, unix.Errno) {
	switch c.trap {
	case unix.SYS_READ, unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_CLOSE, unix.SYS_FCNTL,
		unix.SYS_IOCTL, unix.SYS_FSTAT, unix.SYS_LSEEK, unix.SYS_PREAD64, unix.SYS_PWRITE64,
		unix.SYS_FLOCK, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC_FILE_RANGE,
		unix.SYS_FTRUNCATE, unix.SYS_FALLOCATE, unix.SYS_FADVISE64, unix.SYS_READAHEAD,
		unix.SYS_FCHMOD, unix.SYS_GETDENTS64, unix.SYS_FSTATFS,
		unix.SYS_FSETXATTR, unix.SYS_FGETXATTR, unix.SYS_FREMOVEXATTR,
		unix.SYS_BIND, unix.SYS_LISTEN, unix.SYS_ACCEPT4, unix.SYS_CONNECT, unix.SYS_SHUTDOWN,
		unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME, unix.SYS_GETSOCKOPT, unix.SYS_SETSOCKOPT,
		unix.SYS_SENDTO, unix.SYS_RECVFROM, unix.SYS_SENDMSG, unix.SYS_RECVMSG,
		unix.SYS_SENDMMSG, unix.SYS_RECVMMSG, unix.SYS_TIMERFD_SETTIME,
		unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT:
		fd := current.resolve(c.int(0))
		if fd >= firstFD {
			return serveDescriptor(c, fd)
		}
		c.args[0] = uintptr(fd)
		return serveFile(c)
	case unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_STATFS, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT,
		unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT, unix.SYS_SYMLINKAT,
		unix.SYS_READLINKAT, unix.SYS_FCHMODAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
		unix.SYS_UTIMENSAT, unix.SYS_TRUNCATE, unix.SYS_GETCWD,
		unix.SYS_SETXATTR, unix.SYS_GETXATTR, unix.SYS_REMOVEXATTR,
		unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MADVISE, unix.SYS_UNAME:
		return serveFile(c)
	case unix.SYS_COPY_FILE_RANGE, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_PIDFD_OPEN:
		return 0, unix.ENOSYS // Go then does without.

	case unix.SYS_SOCKET:
		return openSocket(c.int(0), c.int(1))
	case unix.SYS_PIPE2:
		return openPipe(arg[[2]int32](c, 0), c.int(1))
	case unix.SYS_EVENTFD2:
		return open(&eventFD{count: uint64(c.int(0))}, c.int(1)), 0
	case unix.SYS_TIMERFD_CREATE:
		return open(&timerFD{due: never}, c.int(1)), 0
	case unix.SYS_EPOLL_CREATE1:
		return open(newEpollSet(), 0), 0
	case unix.SYS_PPOLL:
		return ppoll(slice[unix.PollFd](c, 0), arg[unix.Timespec](c, 2)), 0

	case unix.SYS_KILL:
		return 0, kill(c.int(0), unix.Signal(c.int(1)))
	case unix.SYS_WAITID:
		return 0, awaitExit(c.int(1), nil)
	case unix.SYS_WAIT4:
		return c.int(0), awaitExit(c.int(0), arg[unix.WaitStatus](c, 1))
	case unix.SYS_SCHED_YIELD:
		time.Sleep(yieldTime)
	case unix.SYS_SCHED_SETATTR:
		// Work takes no time, so priorities change nothing.
	case unix.SYS_SCHED_GETAFFINITY:
		return 0, unix.ENOSYS // There are no cores to divide.
	case unix.SYS_CLOCK_GETTIME:
		if c.int(0) != unix.CLOCK_BOOTTIME && c.int(0) != unix.CLOCK_MONOTONIC {
			refuse("the clock %d", c.int(0))
		}
		uptime := uptimeAtStart + time.Since(time.Unix(0, int64(began)))
		*arg[unix.Timespec](c, 1) = unix.NsecToTimespec(int64(uptime))
	case unix.SYS_GETRANDOM:
		random := slice[byte](c, 0)
		for i := range random {
			random[i] = byte(rand.Uint32())
		}
		return len(random), 0
	case unix.SYS_SYSINFO:
		*arg[unix.Sysinfo_t](c, 0) = unix.Sysinfo_t{Totalram: memoryBytes, Unit: 1}
	case unix.SYS_GETRLIMIT:
		return 0, getLimit(c.int(0), arg[unix.Rlimit](c, 1))
	case unix.SYS_PRLIMIT64:
		return 0, getLimit(c.int(1), arg[unix.Rlimit](c, 3))
	default:
		refuse("the system call %d", c.trap)
	}
	return 0, 0
}

func getLimit(resource int, into *unix.Rlimit) unix.Errno {
	switch {
	case resource == unix.RLIMIT_NOFILE && into != nil:
		*into = unix.Rlimit{Cur: maxFiles, Max: maxFiles}
	case resource == unix.RLIMIT_DATA && into != nil:
		*into = unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
	default:
		refuse("limits on resources, except to read those on files and data")
	}
	return 0
}

// refuse ends the scene. An error would not do, since callers may ignore it, and the scene would
// then pass without having checked anything.
func refuse(what string, args ...any) {
	println(fmt.Sprintf("\nThe simulation does not have "+what+".", args...))
	println("If the product needs that, add it to internal/lab/sim/simos. If only this test does,")
	println("write //suite:real and the reason in the test's comment.")
	println(string(debug.Stack()))
	onExit = nil
	os.Exit(2)
}
