package udp

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/tso/xdp"
)

const (
	// Each piece of work lets a loop spin for spinPerWork more, up to maxSpin, so that a stray
	// datagram does not cost a long spin. At the peak on a Xeon VM, the p99 was 2.5 ms with no
	// spinning, 1.5 ms with 10 µs, and 1.0 ms with up to 1 ms (journal/busy-loops.md). A fixed
	// 500 µs was worse off the peak (journal/runs/after-the-rewrite.md).
	spinPerWork = 100 * time.Microsecond
	maxSpin     = time.Millisecond
	// holdFor is how long a sleeping loop keeps its Go processor (the runtime's P), by not telling
	// the runtime that it sleeps. Winning a processor back would put timestamps behind the garbage
	// collector, and behind every goroutine that absorbs range reports.
	holdFor = 500 * time.Microsecond
	// After a sleep of over idleAfter, the next is unlikely to be short, so the loop gives its
	// processor back at once. The value was chosen, not measured.
	idleAfter = 10 * time.Millisecond

	// If sched_yield takes over longYield twice within crowdedWithin, a CPU-bound thread shares
	// this core, and gets a whole time slice at each yield. A thread that wakes from sleep would
	// preempt it, so the loop stops spinning for restFor, and sleeps instead. longYield is a third
	// of the kernel's usual slice. The other two were chosen, not measured.
	longYield     = time.Millisecond
	crowdedWithin = 10 * time.Millisecond
	restFor       = 250 * time.Millisecond
)

// These are the positions in Waiter.fds.
const (
	repliesFD = iota
	requestsFD
	pollsFD
	eventsFD
)

// Waiter is how one loop waits for its sockets and its EventFD. Near the peak the loop spins,
// for two reasons. Waking a core costs more than answering a request. And the kernel often wakes a
// thread on the core of the busy thread that sent to it, which slows both.
//
// All its times are readings of Elapsed. It is not safe for concurrent use.
type Waiter struct {
	fds []unix.PollFd
	// wokeAt is when the last wait ended, and longYieldAt when the last long yield did.
	wokeAt, longYieldAt  time.Duration
	spinUntil, restUntil time.Duration
	// idle says that the last sleep took over idleAfter.
	idle bool
}

// NewWaiter returns a Waiter for the socket on which the members' replies arrive, the socket on
// which requests arrive, that for other frontends' polls, and the EventFD that other goroutines
// signal.
func NewWaiter(replies, requests, polls *Socket, events EventFD) Waiter {
	return Waiter{fds: []unix.PollFd{
		repliesFD:  {Fd: int32(replies.fd), Events: unix.POLLIN},
		requestsFD: {Fd: int32(requests.fd), Events: unix.POLLIN},
		pollsFD:    {Fd: int32(polls.fd)},
		eventsFD:   {Fd: int32(events.fd), Events: unix.POLLIN},
	}}
}

var started = time.Now()

// Elapsed is the time since the process started. It is cheaper to read than the clock of package
// machine, and must be used only for decisions about speed.
func Elapsed() time.Duration { return time.Since(started) }

// Watch says whether requests and polls end a wait. At first, only requests do.
func (w *Waiter) Watch(requests, polls bool) {
	w.fds[requestsFD].Events = 0
	if requests {
		w.fds[requestsFD].Events = unix.POLLIN
	}
	w.fds[pollsFD].Events = 0
	if polls {
		w.fds[pollsFD].Events = unix.POLLIN
	}
}

// Ready says what the last wait found to be readable.
func (w *Waiter) Ready() (replies, requests, polls, events bool) {
	return w.fds[repliesFD].Revents != 0, w.fds[requestsFD].Revents != 0,
		w.fds[pollsFD].Revents != 0, w.fds[eventsFD].Revents != 0
}

// WokeAt is when the last wait ended.
func (w *Waiter) WokeAt() time.Duration { return w.wokeAt }

// Worked says that the loop has just had work, which lets it spin a little longer.
func (w *Waiter) Worked() {
	w.spinUntil = min(max(w.spinUntil, Elapsed())+spinPerWork, w.wokeAt+maxSpin)
}

// MaySpin says that the loop has had work lately, and has no CPU-bound neighbour on its core.
func (w *Waiter) MaySpin() bool { return w.wokeAt < w.spinUntil && w.wokeAt >= w.restUntil }

// Spin is one iteration of spinning: it offers the core to other threads, and then sees what is
// ready without blocking. Without the offer, spinning loops starved the Go runtime's own threads,
// and the p99 was 9 to 13 ms (journal/busy-loops.md).
func (w *Waiter) Spin() {
	began := Elapsed()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	rawPoll(w.fds, 0)
	w.wokeAt = Elapsed()
	if w.wokeAt-began > longYield {
		if began-w.longYieldAt < crowdedWithin {
			w.restUntil = w.wokeAt + restFor
		}
		w.longYieldAt = w.wokeAt
	}
}

// Sleep returns when something is ready, or after the timeout if limited is set. A request in
// one of the queues ends it too.
func (w *Waiter) Sleep(timeout time.Duration, limited bool, queues []*xdp.Queue) {
	began := Elapsed()
	for _, q := range queues {
		w.fds = append(w.fds, unix.PollFd{Fd: int32(q.FD()), Events: unix.POLLIN})
	}
	if limited && timeout < holdFor {
		rawPoll(w.fds, max(timeout, 1))
	} else if w.idle || rawPoll(w.fds, holdFor) {
		left := time.Hour
		if limited {
			left = max(timeout-(Elapsed()-began), 0)
		}
		blockingPoll(w.fds, unix.NsecToTimespec(int64(left)))
	}
	w.fds = w.fds[:eventsFD+1]
	w.wokeAt = Elapsed()
	w.idle = w.wokeAt-began > idleAfter
}

// rawPoll is ppoll without telling the Go runtime, so the goroutine keeps its processor.
func rawPoll(fds []unix.PollFd, limit time.Duration) (timedOut bool) {
	timeout := unix.NsecToTimespec(int64(limit))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fds[0])),
		uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return n == 0 && errno == 0
}

// blockingPoll is ppoll after telling the runtime that the call will block, as gVisor's network
// stack does. After an ordinary system call, the runtime's monitor thread (sysmon) wakes every few
// microseconds for 10 ms, to see whether the call has returned. With ordinary calls, three idle
// members used 0.19 cores instead of 0.14 (journal/tuning-numbers.md).
//
// The Go project keeps both functions available to outside callers (go.dev/issue/67401).
//
//go:nosplit
//go:norace
func blockingPoll(fds []unix.PollFd, timeout unix.Timespec) {
	first := unsafe.Pointer(&fds[0])
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL,
		uintptr(first), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	exitsyscall()
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
