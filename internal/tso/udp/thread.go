package udp

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// timeSlice is the shortest that Linux's EEVDF scheduler accepts. A thread with a shorter
	// slice than the running one may preempt it, so a loop runs as soon as it wakes.
	timeSlice = 100 * time.Microsecond
	// nice gives a loop three times the usual weight. That is not enough to starve Raft's threads
	// on an overloaded member.
	nice = -5
)

// LoopsFor is how many loops should serve gateways on a machine with this many cores. It leaves
// cores for the kernel's share of the work, and for a member's other duties. With three members on
// 10 cores, five loops each were no better than four (journal/busy-loops.md). We expect eight to be
// more than a network card can feed, and have not measured more.
func LoopsFor(cores int) int {
	if cores < 4 {
		return 1
	}
	return min(max((cores-1)/2, 2), 8)
}

// TakeThread gives the calling loop a thread of its own, with a short time slice. It also raises
// the thread's priority if the process has the privilege. It returns the thread's ID.
func TakeThread() int {
	runtime.LockOSThread()
	err := unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(timeSlice), Nice: nice}, 0)
	if err != nil {
		warnOfUsualPriority()
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(timeSlice)}, 0)
	}
	return unix.Gettid()
}

// ShortenTimeSlices gives the process's other threads a short time slice too, and new threads
// inherit it. Under Linux's EEVDF scheduler, a thread that wakes with the usual slice of 3 ms waits
// about that long behind a busy loop. Each step of an election would wait so, and so would a loop
// itself whenever Go's scheduler passes it through another thread. Older kernels ignore the
// request, and a refusal costs only speed.
func ShortenTimeSlices() {
	_ = machine.EachThread(func(id int) {
		attr, err := unix.SchedGetAttr(id, 0)
		if err == nil {
			attr.Runtime = uint64(2 * timeSlice)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	})
}
