package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// conn is one end of a connection. Its buffer has no limit, so a write never waits.
type conn struct {
	owner    *Process
	peer     *conn
	accepted bool
	// inbox is what the peer has written and this end has not read, oldest first.
	inbox    []segment
	deadline time.Time
	closed   bool
	wasReset bool
	wake     chan struct{}
	timer    *time.Timer
}

// segment is one write, or the end of the stream if data is nil.
type segment struct {
	data []byte
	due  time.Time
}

func newConn(owner *Process) *conn {
	return &conn{owner: owner, wake: make(chan struct{}, 1), timer: time.NewTimer(0)}
}

func (c *conn) signal() {
	select {
	case c.wake <- struct{}{}:
	default: // The reader has been signalled already.
	}
}

func (c *conn) Read(into []byte) (int, error) {
	for {
		c.owner.Checkpoint()
		now := time.Now()
		until := c.deadline
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case c.wasReset:
			return 0, syscall.ECONNRESET
		case !until.IsZero() && !now.Before(until):
			return 0, os.ErrDeadlineExceeded
		}
		if len(c.inbox) > 0 && c.owner.network.Passes(c.peer.owner, c.owner) {
			due := c.inbox[0].due
			if !now.Before(due) {
				return c.take(into)
			}
			if until.IsZero() || due.Before(until) {
				until = due
			}
		}
		c.wait(until)
	}
}

func (c *conn) take(into []byte) (int, error) {
	first := &c.inbox[0]
	if first.data == nil {
		return 0, io.EOF
	}
	n := copy(into, first.data)
	first.data = first.data[n:]
	if len(first.data) == 0 {
		c.inbox = c.inbox[1:]
	}
	return n, nil
}

// wait returns at a signal, or at the given time unless that is zero.
func (c *conn) wait(until time.Time) {
	if until.IsZero() {
		<-c.wake
		return
	}
	c.timer.Reset(time.Until(until))
	select {
	case <-c.wake:
	case <-c.timer.C:
	}
}

func (c *conn) Write(data []byte) (int, error) {
	c.owner.Checkpoint()
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.wasReset:
		return 0, syscall.ECONNRESET
	case len(data) > 0:
		c.owner.network.Tap(c.owner, c.peer.owner, data)
		c.send(bytes.Clone(data))
	}
	return len(data), nil
}

func (c *conn) send(data []byte) {
	due := time.Now().Add(c.owner.network.Delay())
	c.peer.inbox = append(c.peer.inbox, segment{data, due})
	c.peer.signal()
}

func (c *conn) Close() error {
	c.owner.Checkpoint()
	c.hangUp()
	return nil
}

func (c *conn) hangUp() {
	if !c.closed {
		c.closed = true
		c.signal()
		c.send(nil)
	}
}

func (c *conn) reset() {
	c.wasReset = true
	c.signal()
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.deadline = deadline
	c.signal()
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error     { return nil }
func (c *conn) LocalAddr() net.Addr                  { return c.owner.Addr() }
func (c *conn) RemoteAddr() net.Addr                 { return c.peer.owner.Addr() }
