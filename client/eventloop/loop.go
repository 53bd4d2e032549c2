package eventloop

import (
	"container/heap"
	"runtime"
	"sync"
	"time"
)

// eventsPerIteration is the most sockets that are read, or timers fired, before other work gets a
// turn. Each takes about 10 µs.
const eventsPerIteration = 16

// Loop is safe for concurrent use, and several goroutines may turn it at once. Its times are
// measured from began, and zero stands for never.
type Loop struct {
	began   time.Time
	sockets *sockets

	// mu guards what follows. It is never held while a client is called.
	mu sync.Mutex
	// seats are kept by value, so that they stay in the cache. vacant has those that were left.
	seats  []seat
	vacant []int32
	wakes  wakes
	// timer is nil if the owner turns the loop. It is set for no later than the first of wakes.
	timer *timer
	// firings counts the calls of timerFired that are under way, each of which ends by setting it.
	firings int
	// maySleep is from the last call of WakeAt.
	maySleep bool
}

type seat struct {
	socket     int
	read, wake func()
	// wakeAt is when the client wants to be woken, and listedAt is the time of its earliest entry
	// in wakes. Most timers are put off or cleared before they fire, which leaves the heap alone.
	wakeAt, listedAt time.Duration
}

// Seat is one client's place in a Loop.
type Seat struct {
	loop  *Loop
	index int32
}

// New returns a Loop that does nothing unless its owner calls RunOnce.
func New() (*Loop, error) {
	sockets, err := newSockets()
	if err != nil {
		return nil, err
	}
	return &Loop{began: time.Now(), sockets: sockets}, nil
}

// start has goroutines turn the loop whenever there is something to do, until Close.
func (l *Loop) start() {
	l.timer = newTimer(l.timerFired)
	go l.sockets.whenReadable(func() {
		for events := l.read(); events > 0; events = l.read() {
			if events == eventsPerIteration {
				runtime.Gosched() // The callers that have just been answered should run.
			}
		}
	})
}

// Close does not wait for an iteration that is under way.
func (l *Loop) Close() {
	l.sockets.close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wakes = nil
	if l.timer != nil {
		l.timer.close()
		l.timer = nil
	}
}

// Join has the loop call read while a socket is readable, and wake at the time of Seat.WakeAt. The
// socket may be -1. Either function may be called needlessly, and for a moment after Seat.Leave.
func (l *Loop) Join(socket int, read, wake func()) (Seat, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.vacant) == 0 {
		l.vacant = append(l.vacant, int32(len(l.seats)))
		l.seats = append(l.seats, seat{})
	}
	last := len(l.vacant) - 1
	index := l.vacant[last]
	if socket >= 0 {
		if err := l.sockets.add(socket, index); err != nil {
			return Seat{}, err
		}
	}
	l.vacant = l.vacant[:last]
	l.seats[index] = seat{socket: socket, read: read, wake: wake}
	return Seat{l, index}, nil
}

// Leave must be called before the socket is closed. The Seat must not be used afterwards.
func (s Seat) Leave() {
	l := s.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if socket := l.seats[s.index].socket; socket >= 0 {
		l.sockets.remove(socket)
	}
	l.seats[s.index] = seat{read: func() {}}
	l.vacant = append(l.vacant, s.index)
}

// IsAlone says that the loop has no other client.
func (s Seat) IsAlone() bool { return s.loop.population() == 1 }

func (l *Loop) population() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.seats) - len(l.vacant)
}

// WakeAt replaces the time at which to wake the client. The zero time means never. maySleep says
// that the client has nothing else to do until then, or until its socket is readable.
func (s Seat) WakeAt(at time.Time, maySleep bool) {
	l := s.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	own := &l.seats[s.index]
	own.wakeAt = 0
	if !at.IsZero() {
		own.wakeAt = max(at.Sub(l.began), 1)
	}
	l.list(s.index)
	l.maySleep = maySleep
	if l.firings == 0 {
		l.setTimer()
	}
}

// list makes sure that wakes has a seat no later than it wants to be woken.
func (l *Loop) list(index int32) {
	s := &l.seats[index]
	if s.wakeAt != 0 && (s.listedAt == 0 || s.wakeAt < s.listedAt) {
		s.listedAt = s.wakeAt
		l.wakes.add(wake{s.wakeAt, index})
	}
}

// first returns the earliest wake that is still wanted, and leaves it at the top of the heap.
func (l *Loop) first() (_ wake, exists bool) {
	for len(l.wakes) > 0 {
		top := l.wakes[0]
		s := &l.seats[top.seat]
		if top.at == s.listedAt && top.at == s.wakeAt {
			return top, true
		}
		l.wakes.removeFirst()
		if top.at == s.listedAt {
			s.listedAt = 0
			l.list(top.seat)
		}
	}
	return wake{}, false
}

func (l *Loop) setTimer() {
	if l.timer == nil {
		return
	}
	first, exists := l.first()
	if !exists {
		l.timer.stop()
		return
	}
	isAlone := len(l.seats)-len(l.vacant) == 1
	l.timer.setBy(l.began, first.at, l.maySleep && isAlone)
}

// timerFired also reads. Go runs timers in a busy process, but does not poll the network there.
func (l *Loop) timerFired() {
	l.mu.Lock()
	l.firings++
	l.mu.Unlock()
	if l.RunOnce() >= eventsPerIteration/2 {
		// What a timer starts runs ahead of all other goroutines, which a backlog would starve.
		runtime.Gosched()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.firings--
	if l.timer != nil {
		l.timer.noteFired(time.Since(l.began))
		l.setTimer()
	}
}

// RunOnce reads some sockets and fires some timers. It returns how many, and never blocks.
//
// While answers queue, they come first. A batch that leaves late gathers more requests meanwhile,
// whereas an answer that is read late holds up both its own requests and the next batch.
func (l *Loop) RunOnce() (events int) {
	events = l.read()
	timers := eventsPerIteration
	if events == eventsPerIteration {
		timers = 1 // A flood of datagrams must not stop them altogether.
	}
	now := time.Since(l.began)
	for range timers {
		wake := l.takeDue(now)
		if wake == nil {
			break
		}
		wake()
		events++
	}
	return events
}

func (l *Loop) read() (events int) {
	var buffer [eventsPerIteration]int32
	ready := l.sockets.readable(&buffer)
	for _, index := range ready {
		l.mu.Lock()
		read := l.seats[index].read
		l.mu.Unlock()
		read()
	}
	return len(ready)
}

// takeDue clears a timer whose time has come, and returns its function, or nil.
func (l *Loop) takeDue(now time.Duration) func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.wakes) == 0 || l.wakes[0].at > now {
		return nil
	}
	first, exists := l.first()
	if !exists || first.at > now {
		return nil
	}
	l.seats[first.seat].wakeAt = 0
	return l.seats[first.seat].wake
}

type wake struct {
	at   time.Duration
	seat int32
}

// wakes is a heap with the earliest first. It is changed with heap.Fix alone, since Push and Pop
// would allocate.
type wakes []wake

func (w wakes) Len() int           { return len(w) }
func (w wakes) Less(i, j int) bool { return w[i].at < w[j].at }
func (w wakes) Swap(i, j int)      { w[i], w[j] = w[j], w[i] }
func (w wakes) Push(any)           { panic("unused") }
func (w wakes) Pop() any           { panic("unused") }

func (w *wakes) add(one wake) {
	*w = append(*w, one)
	heap.Fix(w, len(*w)-1)
}

func (w *wakes) removeFirst() {
	last := len(*w) - 1
	w.Swap(0, last)
	*w = (*w)[:last]
	if last > 0 {
		heap.Fix(w, 0)
	}
}
