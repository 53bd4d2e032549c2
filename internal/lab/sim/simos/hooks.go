package simos

// This file names what seeded/kerneledits.go adds to Go's runtime and standard library. It does so
// with go:linkname, so that the package can be vetted against an ordinary Go.

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// gate is the runtime's part of a process. While stopped is set, none of its goroutines runs.
type gate struct {
	stopped bool
	_       unsafe.Pointer // The runtime lists the parked goroutines here.
}

// enter moves the calling goroutine, and those that it will start, into a process.
//
//go:linkname enter runtime.SimEnter
func enter(*gate)

// parkIfStopped returns once the caller's process is not stopped.
//
//go:linkname parkIfStopped runtime.simCheck
func parkIfStopped()

//go:linkname resume runtime.simResume
func resume(*gate)

// isInside is false in the goroutines that run in real time, such as those of finalizers.
//
//go:linkname isInside runtime.SimIsInside
func isInside() bool

// now reads the simulated clock. Unlike time.Now, it never puts a spinning goroutine to sleep.
//
//go:linkname now time.runtimeNano
func now() instant

//go:linkname realSyscall internal/runtime/syscall/linux.Syscall6
func realSyscall(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2, errno uintptr)

var (
	//go:linkname allocatedBytes runtime.simAllocated
	allocatedBytes uint64
	//go:linkname allocationStamp runtime.simStamp
	allocationStamp byte
	//go:linkname randomState runtime.seededState
	randomState uint64

	//go:linkname onSwitch runtime.simSwitch
	onSwitch func(to *gate)
	//go:linkname onSyscall syscall.simSyscall
	onSyscall func(*call) (uintptr, unix.Errno)
	//go:linkname onStart syscall.simStart
	onStart func(path string, args []string, attr *syscall.ProcAttr) (pid int, err error)
	//go:linkname onExit os.simExit
	onExit func(code int)
	//go:linkname onNotify os/signal.simNotify
	onNotify func(chan<- os.Signal, []os.Signal)

	//go:linkname onPollOpen internal/poll.simOpen
	onPollOpen func(fd uintptr) (handle uintptr, errno int)
	//go:linkname onPollClose internal/poll.simClose
	onPollClose func(handle uintptr)
	//go:linkname onPollUnblock internal/poll.simUnblock
	onPollUnblock func(handle uintptr)
	//go:linkname onPollReset internal/poll.simReset
	onPollReset func(handle uintptr, mode int) pollResult
	//go:linkname onPollWait internal/poll.simWait
	onPollWait func(handle uintptr, mode int) pollResult
	//go:linkname onPollSetDeadline internal/poll.simSetDeadline
	onPollSetDeadline func(handle uintptr, after time.Duration, mode int)
)

func init() {
	onSwitch = switchTo
	onSyscall = dispatch
	onStart = start
	onExit = exit
	onNotify = notify
	onPollOpen = pollOpen
	onPollClose = func(uintptr) {}
	onPollUnblock = pollUnblock
	onPollReset = pollReset
	onPollWait = pollWait
	onPollSetDeadline = pollSetDeadline
	limitResources()
}

// call is a system call. Its layout is that of simCall in the edited package syscall.
type call struct {
	trap uintptr
	args [6]uintptr
	// onStack repeats the arguments that point into the caller's stack. When the stack moves, the
	// runtime corrects these, and args goes stale.
	onStack [6]unsafe.Pointer
}

func (c *call) int(i int) int { return int(int32(c.args[i])) }

//go:nosplit
func (c *call) pointer(i int) unsafe.Pointer {
	if c.onStack[i] != nil {
		return c.onStack[i]
	}
	return *(*unsafe.Pointer)(unsafe.Pointer(&c.args[i]))
}

// arg is the value to which argument i points, or nil. It must not be stored on the heap.
func arg[T any](c *call, i int) *T { return (*T)(c.pointer(i)) }

// slice is the array to which argument i points, and whose length is the next argument.
func slice[T any](c *call, i int) []T { return unsafe.Slice(arg[T](c, i), c.args[i+1]) }

// passOn makes the call to the real kernel.
//
//go:nosplit
func (c *call) passOn() (uintptr, unix.Errno) {
	for i := range c.args {
		if c.onStack[i] != nil {
			c.args[i] = uintptr(c.onStack[i])
		}
	}
	a := &c.args
	result, _, errno := realSyscall(c.trap, a[0], a[1], a[2], a[3], a[4], a[5])
	return result, unix.Errno(errno)
}
