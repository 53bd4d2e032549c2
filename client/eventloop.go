package client

import (
	"time"

	"github.com/ledgerline/meridian/client/eventloop"
)

// EventLoop is one client's place in a loop of the owner's, such as an eventloop.Loop. Its methods
// must not block, or call the client.
type EventLoop interface {
	// Watch is called once, by Dial. From then on the loop must call read for as long as the
	// socket is readable, and wake at the time that WakeAt last gave. Either may call receivers.
	// The socket is -1 if the client uses no datagrams.
	Watch(socket int, read, wake func()) error
	// WakeAt replaces the time at which to call wake. The zero time means never. Any goroutine may
	// be the caller.
	WakeAt(time.Time)
	// Leave is called by Close, before that closes the socket.
	Leave()
}

// WithEventLoop is Polled for an owner that waits for events. The loop is told when the client has
// something to do, and so need not call Poll.
//
// It saves the wakeups of a goroutine. It is off because only the owner can supply the loop. Turn
// it on where one thread spins for many clients, as in a load generator. It needs Linux. See
// journal/load-generator.md.
func WithEventLoop(loop EventLoop) Option {
	return func(o *options) {
		o.polled = true
		o.loop = loop
	}
}

// waker has a loop call the client when a retry or a delayed batch is due. The Client's lock guards
// it. In a client that is only Polled, or is closed, it only keeps the time.
type waker struct {
	// at is zero if nothing will fall due.
	at time.Duration
	// At most one of these is set: the seat in the process's own loops, or the owner's loop.
	seat   eventloop.Seat
	owners EventLoop
}

// set takes a time that counts from began. maySleep is for eventloop.Seat.WakeAt.
func (w *waker) set(began time.Time, at time.Duration, maySleep bool) {
	if at == w.at {
		return
	}
	w.at = at
	var when time.Time
	if at != 0 {
		when = began.Add(at)
	}
	if w.owners != nil {
		w.owners.WakeAt(when)
	} else if w.seat != (eventloop.Seat{}) {
		w.seat.WakeAt(when, maySleep)
	}
}

// sharesLoop says that a loop keeps the time, and may have other clients to serve first.
func (w *waker) sharesLoop() bool {
	return w.owners != nil || (w.seat != (eventloop.Seat{}) && !w.seat.IsAlone())
}

func (w *waker) close() {
	if w.owners != nil {
		w.owners.Leave()
	} else if w.seat != (eventloop.Seat{}) {
		eventloop.Shared.Leave(w.seat)
	}
	*w = waker{}
}

// joinLoop hands the socket and the timer to a loop, unless the client is only Polled.
func (c *Client) joinLoop() (err error) {
	socket := -1
	if c.socket != nil {
		socket = c.socket.descriptor()
		c.socket.readUnlessWatched(c.takeDatagram)
	}
	read := func() { c.readOne() }
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.loop != nil {
		err = c.loop.Watch(socket, read, c.timerFired)
		if err == nil {
			c.waker.owners = c.loop
		}
	} else if !c.polled {
		c.waker.seat, err = eventloop.Shared.Join(socket, read, c.timerFired)
	}
	return err
}
