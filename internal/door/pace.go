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

	// Work earns spinPerWork times as long in spinning, so only a loop that is over a third busy ever spins.
	spinPerWork      = 2
	maxSpin, maxOwed = 200 * time.Microsecond, time.Millisecond
	// A loop that offers its core and does not get it back for longYield has a neighbour that takes whole slices.
	// A sleeper would have interrupted that one, so the loop is one for restPerYield times as long as it lost.
	longYield, restPerYield, maxRest = 500 * time.Microsecond, 100, time.Second
)

// pace decides how a loop waits. Waking a core costs more than answering a request, and at times takes a
// millisecond, so a busy loop does not sleep between datagrams. Any other does.
type pace struct {
	// earned is how long the loop may yet spin, and is negative while it mostly waits.
	earned    time.Duration
	restUntil time.Duration
	// wokeAt is when the last wait ended.
	wokeAt time.Duration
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

// account books the time since the last wait, and says whether the next may spin.
func (p *pace) account(now time.Duration, worked bool) (spin bool) {
	if worked {
		p.earned = min(p.earned+spinPerWork*(now-p.wokeAt), maxSpin)
	} else {
		p.earned -= now - p.wokeAt
	}
	return p.earned > 0 && now >= p.restUntil
}

// waited books a wait.
func (p *pace) waited(from, to time.Duration, spun bool) {
	if spun && to-from > longYield {
		p.restUntil = to + min(restPerYield*(to-from), maxRest)
	}
	p.earned, p.wokeAt = max(p.earned-(to-from), -maxOwed), to
}

// glance sees what is ready, after offering the core to whoever else wants it.
func glance(waits []unix.PollFd) {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	rawPoll(waits, 0)
}

// sleep returns when something is ready, or at about the timeout if there is one.
func sleep(waits []unix.PollFd, timeout time.Duration, limited bool) {
	if !rawPoll(waits, shortWait) {
		return
	}
	var rest *unix.Timespec
	if limited {
		rest = new(unix.NsecToTimespec(int64(max(timeout-shortWait, 0))))
	}
	_, _ = unix.Ppoll(waits, rest, nil)
}

func rawPoll(waits []unix.PollFd, limit time.Duration) (timedOut bool) {
	timeout := unix.NsecToTimespec(int64(limit))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&waits[0])), uintptr(len(waits)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return n == 0 && errno == 0
}
