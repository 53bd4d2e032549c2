package load

// Real gateways have machines of their own, but here 500 of them share a core. With a goroutine and
// a Go timer each, they spent a third of the p99 wait at the peak in waiting for each other. So a
// worker can instead drive its clients from one epoll set and one heap of timers. Each is still the
// real client, with its own socket, sessions and system calls. See journal/load-generator.md.

import (
	"container/heap"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventsInARow is the most sockets that are read, or timers fired, before the other kinds of
// work get a turn. Each takes about 10 µs.
const maxEventsInARow = 8

// eventLoop drives a worker's polled clients. Its times are measured from began.
type eventLoop struct {
	epoll int
	began time.Time
	// serving is the seat whose client the loop is calling, or nil.
	serving atomic.Pointer[seat]

	// mu guards what follows, and the times in each seat. It is never held while calling a client.
	mu sync.Mutex
	// seats is indexed by socket, so a restarted gateway replaces one that was closed.
	seats  []*seat
	alarms alarms
}

// seat is one client's place in the loop, and implements client.EventLoop.
type seat struct {
	loop       *eventLoop
	socket     int
	read, wake func()
	// wakeAt is when the client wants to be woken, and alarmAt is the time of its earliest alarm.
	// Zero means none. Most timers are put off or cleared before they fire, which therefore leaves
	// the heap alone.
	wakeAt, alarmAt time.Duration
	// late is how long after wakeAt the client last got to run, which was at lateAt.
	late, lateAt time.Duration
}

type alarm struct {
	at   time.Duration
	seat *seat
}

// alarms is a heap with the earliest first. It is changed with heap.Fix alone, since Push and Pop
// would allocate.
type alarms []alarm

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].at < a[j].at }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a alarms) Push(any)           { panic("unused") }
func (a alarms) Pop() any           { panic("unused") }

func (a *alarms) add(one alarm) {
	*a = append(*a, one)
	heap.Fix(a, len(*a)-1)
}

func (a *alarms) takeFirst() alarm {
	first := (*a)[0]
	last := len(*a) - 1
	a.Swap(0, last)
	*a = (*a)[:last]
	if last > 0 {
		heap.Fix(a, 0)
	}
	return first
}

func newEventLoop() (*eventLoop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("cannot make an epoll set: %w", err)
	}
	return &eventLoop{epoll: epoll, began: time.Now()}, nil
}

func (l *eventLoop) close() { unix.Close(l.epoll) }

func (l *eventLoop) now() time.Duration { return time.Since(l.began) }

func (s *seat) Watch(socket int, read, wake func()) error {
	l := s.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	s.socket = socket
	s.read = read
	s.wake = wake
	for len(l.seats) <= socket {
		l.seats = append(l.seats, nil)
	}
	l.seats[socket] = s
	s.lastArrival() // The first call turns the kernel's stamps on.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(socket)}
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, socket, &event)
}

func (s *seat) WakeAt(at time.Time) {
	l := s.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.wakeAt != 0 {
		s.noteLateness(l.now())
	}
	s.wakeAt = 0
	if !at.IsZero() {
		s.wakeAt = at.Sub(l.began)
		s.arm()
	}
}

// noteLateness is called as the client's timer ends. A request may end it before the loop does.
func (s *seat) noteLateness(now time.Duration) {
	if now > s.wakeAt {
		s.late = now - s.wakeAt
		s.lateAt = now
	}
}

// arm makes sure that there is an alarm no later than wakeAt.
func (s *seat) arm() {
	if s.wakeAt != 0 && (s.alarmAt == 0 || s.wakeAt < s.alarmAt) {
		s.alarmAt = s.wakeAt
		s.loop.alarms.add(alarm{s.wakeAt, s})
	}
}

// lateness is how long a batch that left at the given time had been waiting for the loop.
func (s *seat) lateness(sentAt time.Time) time.Duration {
	const sameCall = 50 * time.Microsecond
	s.loop.mu.Lock()
	defer s.loop.mu.Unlock()
	if (sentAt.Sub(s.loop.began) - s.lateAt).Abs() > sameCall {
		return 0
	}
	return s.late
}

// lastArrival is when the kernel received the datagram that the client has read last.
func (s *seat) lastArrival() time.Time {
	var stamp unix.Timespec
	// This fails only before the first datagram, or once the socket is closed.
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.socket), unix.SIOCGSTAMPNS,
		uintptr(unsafe.Pointer(&stamp)))
	return time.Unix(stamp.Unix())
}

// turn reads some answers and fires some timers. It returns how many, and never blocks.
func (l *eventLoop) turn() (events int) {
	var ready [maxEventsInARow]unix.EpollEvent
	// The call is raw because it does not block, so Go's scheduler need not hear of it.
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll),
		uintptr(unsafe.Pointer(&ready[0])), maxEventsInARow, 0, 0, 0)
	if errno != 0 {
		n = 0
	}
	for _, event := range ready[:n] {
		l.mu.Lock()
		s := l.seats[event.Fd]
		l.mu.Unlock()
		l.serving.Store(s)
		s.read()
	}
	events = int(n)
	now := l.now()
	for range maxEventsInARow {
		s := l.takeDue(now)
		if s == nil {
			break
		}
		l.serving.Store(s)
		s.wake()
		events++
	}
	l.serving.Store(nil)
	return events
}

// takeDue returns a seat whose time to wake has come, or nil.
func (l *eventLoop) takeDue(now time.Duration) *seat {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.alarms) > 0 && l.alarms[0].at <= now {
		first := l.alarms.takeFirst()
		s := first.seat
		if first.at != s.alarmAt {
			continue // An earlier alarm has replaced this one.
		}
		s.alarmAt = 0
		if s.wakeAt != 0 && s.wakeAt <= now {
			return s
		}
		s.arm()
	}
	return nil
}
