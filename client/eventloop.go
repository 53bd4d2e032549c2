package client

import (
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// EventLoop is one client's place in a loop of the owner's, such as one around epoll. Its methods
// must not block, or call the client.
type EventLoop interface {
	// Watch is called once, by Dial. From then on the loop must call read whenever a datagram
	// arrives at the socket, and wake at the time that WakeAt last gave. Either may call receivers.
	// The socket is -1 if the client uses no datagrams. Close closes it.
	Watch(socket int, read, wake func()) error
	// WakeAt replaces the time at which to call wake. The zero time means never. Any goroutine may
	// be the caller.
	WakeAt(time.Time)
}

// WithEventLoop is Polled for an owner that waits for events. The loop is told when the client has
// something to do, and so need not call Poll.
//
// It saves a goroutine's wakeup and a Go timer for each batch. It is off because only the owner can
// supply the loop. Turn it on where one thread serves many clients, as in a load generator. It
// needs Linux. See journal/load-generator.md.
func WithEventLoop(loop EventLoop) Option {
	return func(o *options) {
		o.polled = true
		o.loop = loop
	}
}

// joinLoop hands the socket and the timer to the owner's loop, if there is one.
func (c *Client) joinLoop() error {
	if c.loop == nil {
		return nil
	}
	c.mu.Lock()
	c.waker.moved = func(at time.Duration) {
		if at == 0 {
			c.loop.WakeAt(time.Time{})
		} else {
			c.loop.WakeAt(c.began.Add(at))
		}
	}
	c.mu.Unlock()
	if c.socket == nil {
		return c.loop.Watch(-1, func() {}, c.timerFired)
	}
	return c.loop.Watch(c.socket.descriptor(), c.readArrived, c.timerFired)
}

// readArrived reads as readDatagrams does each time that it is woken.
func (c *Client) readArrived() {
	packet := packets.Get().(*fastlane.Packet)
	defer packets.Put(packet)
	for {
		n, ok := c.socket.tryReceive(packet.Bytes[:])
		if !ok || !c.takeDatagram(packet, n) {
			return
		}
	}
}
