package simos

// Files are real, so the lab's faults of disks work as they do with real processes.

import (
	"regexp"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Every disk has this size, and is half full, so that no run depends on the real one.
const diskBytes = 1 << 40

// fileOwners holds the process that opened each real descriptor, by its number.
var fileOwners []*process

var (
	// hostPath matches what the real host says of itself or of the test's own process.
	hostPath = regexp.MustCompile(`^/(proc|sys)(/|$)|^/dev/vmclock`)
	// optionalPath matches those of them that callers do without.
	optionalPath = regexp.MustCompile(`^/proc/(self|\d+)/(task|cgroup|mountinfo|maps)(/|$)|` +
		`^/proc$|^/proc/sys/net/|^/sys/|^/dev/vmclock`)
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// workingDir is that of the real process. It follows the simulated one that last used a file.
var workingDir, _ = unix.Getwd()

func serveFile(c *call) (int, unix.Errno) {
	if workingDir != current.dir {
		changeDir(current.dir)
	}
	switch c.trap {
	case unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_READLINKAT:
		path := unix.BytePtrToString(arg[byte](c, 1))
		if hostPath.MatchString(path) && path != bootIDPath {
			if !optionalPath.MatchString(path) {
				refuse("the file %s", strings.Clone(path))
			}
			return 0, unix.ENOENT
		}
	case unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC_FILE_RANGE:
		return 0, 0 // Package fault keeps its own account of what a power cut would lose.
	case unix.SYS_FLOCK:
		return flock(c)
	case unix.SYS_FCNTL:
		if c.int(1) == unix.F_SETLK {
			// Such a lock belongs to a real process, so it would not exclude a simulated one.
			c.args[1] = unix.F_OFD_SETLK
			arg[unix.Flock_t](c, 2).Pid = 0
		}
	case unix.SYS_CLOSE:
		setOwner(c.int(0), nil)
	}
	result, errno := c.passOn()
	switch {
	case errno != 0:
		return 0, errno
	case c.trap == unix.SYS_OPENAT:
		setOwner(int(result), current)
	case c.trap == unix.SYS_STATFS || c.trap == unix.SYS_FSTATFS:
		disk := arg[unix.Statfs_t](c, 1)
		disk.Blocks = diskBytes / uint64(disk.Bsize)
		disk.Bfree = disk.Blocks / 2
		disk.Bavail = disk.Bfree
	}
	return int(result), 0
}

func changeDir(dir string) {
	workingDir = dir
	path, _ := unix.BytePtrFromString(dir)
	chdir := call{trap: unix.SYS_CHDIR, onStack: [6]unsafe.Pointer{unsafe.Pointer(path)}}
	if _, errno := chdir.passOn(); errno != 0 {
		refuse("the directory %s (%v)", dir, errno)
	}
}

// flock waits in simulated time, since the lock's holder cannot run during a real wait.
func flock(c *call) (int, unix.Errno) {
	waits := c.int(1)&unix.LOCK_NB == 0
	c.args[1] |= unix.LOCK_NB
	for {
		if _, errno := c.passOn(); errno != unix.EWOULDBLOCK || !waits {
			return 0, errno
		}
		time.Sleep(time.Millisecond)
	}
}

func setOwner(fd int, p *process) {
	if fd >= len(fileOwners) {
		fileOwners = append(fileOwners, make([]*process, fd+1-len(fileOwners))...)
	}
	if fd >= 0 {
		fileOwners[fd] = p
	}
}

// dupFile gives a process its own descriptor of a real file.
func dupFile(fd int, p *process) int {
	dup, _, errno := realSyscall(unix.SYS_FCNTL, uintptr(fd), unix.F_DUPFD_CLOEXEC, 0, 0, 0, 0)
	if errno != 0 {
		refuse("a descriptor left (%v)", unix.Errno(errno))
	}
	setOwner(int(dup), p)
	return int(dup)
}

var devNull, _ = unix.Open("/dev/null", unix.O_RDWR|unix.O_CLOEXEC, 0)

// closeFiles releases the files of a process that has ended, and so their locks. Their numbers stay
// taken, since the finalizer of an os.File may yet close one.
func closeFiles(p *process) {
	for fd, owner := range fileOwners {
		if owner != p {
			continue
		}
		fileOwners[fd] = nil
		if slices.Contains(p.stdio, fd) {
			realSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0, 0, 0, 0)
		} else {
			realSyscall(unix.SYS_DUP3, uintptr(devNull), uintptr(fd), unix.O_CLOEXEC, 0, 0, 0)
		}
	}
}
