package simos

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// instant is a reading of the simulated clock, in nanoseconds.
type instant int64

const never instant = math.MaxInt64

func after(d time.Duration) instant { return now() + instant(d) }

// linkDelay is how long a packet takes, which is about as long as on a busy loopback interface.
func linkDelay() time.Duration { return 100*time.Microsecond + rand.N(100*time.Microsecond) }

// sleeper is a goroutine that waits for some files. A packet is queued as soon as it is sent, with
// the time of its arrival, so all that its sender does is to bring the sleeper's timer forward.
type sleeper struct {
	timer *time.Timer
	until instant
	// onward, if it is set, makes this no goroutine but an epoll set, whose sleepers those are.
	onward *sleepers
}

// sleepers are those that wait for one file.
type sleepers []*sleeper

var spareSleepers sleepers

func (s *sleepers) queue() *sleepers { return s }

// wakeBy has each sleeper look at the file again, at the given time or earlier.
func (s *sleepers) wakeBy(at instant) {
	for _, one := range *s {
		one.wakeBy(at)
	}
}

func (s *sleeper) wakeBy(at instant) {
	if s.onward != nil {
		s.onward.wakeBy(at)
	} else if at < s.until {
		s.until = at
		s.timer.Reset(time.Duration(at - now()))
	}
}

// sleep returns at the given time, or earlier if one of the queues is woken.
func sleep(until instant, queues ...*sleepers) {
	var s *sleeper
	if last := len(spareSleepers) - 1; last >= 0 {
		s = spareSleepers[last]
		spareSleepers = spareSleepers[:last]
	} else {
		s = &sleeper{timer: time.NewTimer(time.Hour)}
		s.timer.Stop()
	}
	s.until = never
	s.wakeBy(until)
	for _, q := range queues {
		*q = append(*q, s)
	}
	<-s.timer.C
	for _, q := range queues {
		*q = slices.DeleteFunc(*q, func(other *sleeper) bool { return other == s })
	}
	s.timer.Stop()
	spareSleepers = append(spareSleepers, s)
}

func ppoll(fds []unix.PollFd, timeout *unix.Timespec) (ready int) {
	deadline := never
	if timeout != nil {
		deadline = after(time.Duration(timeout.Nano()))
	}
	for {
		until := deadline
		queues := make([]*sleepers, 0, 4)
		for i := range fds {
			polled := &fds[i]
			polled.Revents = 0
			d := descriptorOf(int(polled.Fd))
			if d == nil {
				if polled.Fd >= firstFD {
					polled.Revents = unix.POLLNVAL
					ready++
				} else if polled.Fd >= 0 {
					refuse("polling of real files")
				}
				continue
			}
			for _, event := range [...]int16{unix.POLLIN, unix.POLLOUT, unix.POLLRDHUP} {
				if polled.Events&event == 0 {
					continue
				}
				at := d.readyAt(event)
				until = min(until, at)
				if at <= now() {
					polled.Revents |= event
				}
			}
			if polled.Revents != 0 {
				ready++
			}
			queues = append(queues, d.queue())
		}
		if ready > 0 || deadline <= now() {
			return ready
		}
		sleep(until, queues...)
	}
}

// The rest of this file stands for Go's network poller. A handle is a descriptor's number.

// pollResult has the values of package internal/poll.
type pollResult int

const (
	pollReady pollResult = iota
	pollClosing
	pollTimeout
)

func pollOpen(fd uintptr) (handle uintptr, errno int) {
	if descriptorOf(int(fd)) == nil {
		return 0, int(unix.EPERM) // So says epoll of a regular file.
	}
	return fd, 0
}

func pollUnblock(handle uintptr) {
	if d := descriptorOf(int(handle)); isInside() && d != nil {
		d.isClosing = true
		d.queue().wakeBy(now())
	}
}

// pollSetDeadline takes zero to mean no deadline. mode is 'r', 'w' or their sum.
func pollSetDeadline(handle uintptr, timeout time.Duration, mode int) {
	d := descriptorOf(int(handle))
	if d == nil {
		return
	}
	deadline := never
	if timeout != 0 && instant(timeout) < never-now() {
		deadline = after(max(timeout, -1))
	}
	if mode != 'w' {
		d.readDeadline = deadline
	}
	if mode != 'r' {
		d.writeDeadline = deadline
	}
	d.queue().wakeBy(deadline)
}

func (d *descriptor) awaited(mode int) (event int16, deadline instant) {
	if mode == 'r' {
		return unix.POLLIN, d.readDeadline
	}
	return unix.POLLOUT, d.writeDeadline
}

func pollReset(handle uintptr, mode int) pollResult {
	parkIfStopped()
	d := descriptorOf(int(handle))
	if d == nil || d.isClosing {
		return pollClosing
	}
	if _, deadline := d.awaited(mode); deadline <= now() {
		return pollTimeout
	}
	return pollReady
}

func pollWait(handle uintptr, mode int) pollResult {
	for {
		if result := pollReset(handle, mode); result != pollReady {
			return result
		}
		d := descriptorOf(int(handle))
		event, deadline := d.awaited(mode)
		at := d.readyAt(event)
		if at <= now() {
			return pollReady
		}
		sleep(min(at, deadline), d.queue())
	}
}
