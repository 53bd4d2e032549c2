package simos

import (
	"slices"

	"golang.org/x/sys/unix"
)

// epollSet is level-triggered, watches only for reading, and is never waited for with a timeout.
type epollSet struct {
	sleepers
	watched []watchedFile
	// relay sleeps on each of those.
	relay sleeper
}

type watchedFile struct {
	*openFile
	event unix.EpollEvent
}

func newEpollSet() *epollSet {
	e := new(epollSet)
	e.relay.onward = &e.sleepers
	return e
}

func (e *epollSet) readyAt(event int16) instant {
	at := never
	for _, w := range e.watched {
		if event == unix.POLLIN && w.descriptors > 0 {
			at = min(at, w.readyAt(event))
		}
	}
	return at
}

func (e *epollSet) serve(c *call) (int, unix.Errno) {
	switch {
	case c.trap == unix.SYS_EPOLL_PWAIT && c.int(3) == 0:
		return e.takeReady(slice[unix.EpollEvent](c, 1)), 0
	case c.trap != unix.SYS_EPOLL_CTL:
		// It is refused below.
	case descriptorOf(c.int(2)) == nil:
		return 0, unix.EBADF
	case c.int(1) == unix.EPOLL_CTL_ADD && arg[unix.EpollEvent](c, 3).Events == unix.EPOLLIN:
		f := descriptorOf(c.int(2)).openFile
		e.watched = append(e.watched, watchedFile{f, *arg[unix.EpollEvent](c, 3)})
		*f.queue() = append(*f.queue(), &e.relay)
		e.wakeBy(f.readyAt(unix.POLLIN))
		return 0, 0
	case c.int(1) == unix.EPOLL_CTL_DEL:
		f := descriptorOf(c.int(2)).openFile
		isIt := func(w watchedFile) bool { return w.openFile == f }
		e.watched = slices.DeleteFunc(e.watched, isIt)
		*f.queue() = slices.DeleteFunc(*f.queue(), func(s *sleeper) bool { return s == &e.relay })
		return 0, 0
	}
	return refuseCall(c, "an epoll set")
}

func (e *epollSet) takeReady(events []unix.EpollEvent) (n int) {
	for _, w := range e.watched {
		if n < len(events) && w.descriptors > 0 && w.readyAt(unix.POLLIN) <= now() {
			events[n] = w.event
			n++
		}
	}
	return n
}

func (e *epollSet) read([]byte) (int, unix.Errno)  { return 0, unix.EINVAL }
func (e *epollSet) write([]byte) (int, unix.Errno) { return 0, unix.EINVAL }
func (e *epollSet) close()                         {}
