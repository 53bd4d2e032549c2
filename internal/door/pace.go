package door

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A short slice lets a loop run as soon as it wakes.
	slice = 100 * time.Microsecond
	// priority is three times the usual weight, so an overloaded door still leaves Raft its turn.
	priority = -5
	// Through a shortWait a loop keeps its processor, by not telling the runtime. Having to win one back would put
	// timestamps behind the collector, and behind every goroutine that absorbs reports.
	shortWait = 500 * time.Microsecond

	// Each piece of work earns a little spinning, so that a stray datagram does not cost a whole maxSpin.
	spinPerWork, maxSpin = 100 * time.Microsecond, time.Millisecond
	// A loop that offers its core, and twice within crowded waits a longYield for it, has a neighbour that takes whole
	// slices. A sleeper would interrupt that one, so for a rest the loop sleeps.
	longYield, crowded, rest = time.Millisecond, 10 * time.Millisecond, 250 * time.Millisecond
)

// pace decides how a loop waits. Near the peak it spins: waking a core costs more than answering a request, and the
// kernel would often wake the loop on the core of the busy one that called it.
type pace struct {
	// wokeAt is when the last wait ended, and delayedAt when the last long yield did.
	wokeAt, delayedAt    time.Duration
	spinUntil, restUntil time.Duration
}

var started = time.Now()

// elapsed is cheaper than the machine's clock. Nothing but speed rests on it.
func elapsed() time.Duration { return time.Since(started) }

// takeThread gives the calling loop a thread of its own. A higher priority needs a privilege, and is welcome.
func takeThread() {
	runtime.LockOSThread()
	if unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(slice), Nice: priority}, 0) != nil {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(slice)}, 0)
	}
}

func (p *pace) worked() { p.spinUntil = min(max(p.spinUntil, elapsed())+spinPerWork, p.wokeAt+maxSpin) }

func (p *pace) maySpin() bool { return p.wokeAt < p.spinUntil && p.wokeAt >= p.restUntil }

// glance sees what is ready, after offering the core to whoever else wants it.
func (p *pace) glance(waits []unix.PollFd) {
	began := elapsed()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	rawPoll(waits, 0)
	if p.wokeAt = elapsed(); p.wokeAt-began > longYield {
		if began-p.delayedAt < crowded {
			p.restUntil = p.wokeAt + rest
		}
		p.delayedAt = p.wokeAt
	}
}

// sleep returns when something is ready, or at about the timeout if there is one.
func (p *pace) sleep(waits []unix.PollFd, timeout time.Duration, limited bool) {
	if rawPoll(waits, shortWait) {
		var left *unix.Timespec
		if limited {
			left = new(unix.NsecToTimespec(int64(max(timeout-shortWait, 0))))
		}
		_, _ = unix.Ppoll(waits, left, nil)
	}
	p.wokeAt = elapsed()
}

func rawPoll(waits []unix.PollFd, limit time.Duration) (timedOut bool) {
	timeout := unix.NsecToTimespec(int64(limit))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&waits[0])), uintptr(len(waits)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return n == 0 && errno == 0
}
