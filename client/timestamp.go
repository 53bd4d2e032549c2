package client

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/batch"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/oracle"
)

// Receiver takes the answers to Request. It is called on the client's own goroutines, so it must not block,
// but it may make further requests.
type Receiver interface {
	Receive(tag uint64, ts Timestamp, err error)
}

type request struct {
	receiver Receiver
	tag      uint64
}

// Request asks for a timestamp without waiting. Unless it returns an error, the receiver is called exactly once,
// with the tag, however long a failover or an outage lasts.
func (c *Client) Request(receiver Receiver, tag uint64) error {
	_, err := c.add(request{receiver, tag})
	return err
}

// Timestamp waits for a timestamp, through any failover, until the context ends.
func (c *Client) Timestamp(ctx context.Context) (Timestamp, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	w := waiters.Get().(waiter)
	defer waiters.Put(w)
	position, err := c.add(request{receiver: w})
	if err != nil {
		return 0, err
	}
	select {
	case o := <-w:
		return o.ts, o.err
	case <-ctx.Done():
	}
	c.mu.Lock()
	withdrawn := c.queue.Remove(position)
	c.mu.Unlock()
	if withdrawn {
		return 0, ctx.Err()
	}
	o := <-w // It is on its way, and must not be left for the waiter's next user.
	return o.ts, o.err
}

type waiter chan outcome

type outcome struct {
	request
	ts  Timestamp
	err error
}

func (w waiter) Receive(_ uint64, ts Timestamp, err error) { w <- outcome{ts: ts, err: err} }

var (
	waiters  = sync.Pool{New: func() any { return make(waiter, 1) }}
	outcomes = sync.Pool{New: func() any { return new([]outcome) }}
)

func (c *Client) now() time.Duration { return time.Since(c.began) }

func (c *Client) add(r request) (position uint64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0, ErrClosed
	}
	now := c.now()
	position, ok := c.queue.Add(now, 1, r)
	if !ok {
		return 0, ErrOverloaded
	}
	c.ask(now)
	return position, nil
}

// ask sends the questions that are due, and sets the timer for the next retry.
func (c *Client) ask(now time.Duration) {
	for q, ok := c.queue.Next(now); ok; q, ok = c.queue.Next(now) {
		c.floors[q.Serial%batch.Window], c.retried[q.Serial%batch.Window] = c.highest, q.Retries > 0
		f := fastlane.Frame{Kind: fastlane.Ask, Serial: q.Serial, Body: binary.LittleEndian.AppendUint32(c.packet.Body(), q.Count)}
		if line := c.doors.pick(q.Retries); line != nil && line.Datagrams() {
			c.socket.send(line.Seal(&c.packet, f), line.To)
		} else if line != nil {
			line.Send(f)
		}
	}
	if at, waiting := c.queue.RetryAt(); !waiting {
		c.retryAt = 0
		c.retry.Stop()
	} else if at != c.retryAt {
		c.retryAt = at
		c.retry.Reset(at - now)
	}
}

func (c *Client) retryNow() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retryAt = 0
	c.ask(c.now())
}

func (c *Client) readDatagrams() {
	packet := new(fastlane.Packet)
	c.socket.receive(packet.Bytes[:], func(n int) bool {
		f, ok := fastlane.Parse(packet.Bytes[:n])
		if !ok {
			return true
		}
		c.mu.Lock()
		link := c.doors.open(packet, &f)
		return c.answerAndUnlock(link, f)
	})
}

func (c *Client) receiveFrame(link *fastlane.Link, f fastlane.Frame) {
	c.mu.Lock()
	if f.Kind == fastlane.Roster {
		c.hearRoster(link, f.Body)
	}
	c.answerAndUnlock(link, f)
}

// answerAndUnlock takes a frame that may be an Answer, and calls the receivers without the lock.
// It reports whether the answer to an earlier question may still be waiting to be read.
func (c *Client) answerAndUnlock(link *fastlane.Link, f fastlane.Frame) (more bool) {
	last, ok := f.Number()
	if link == nil || f.Kind != fastlane.Answer || !ok {
		c.mu.Unlock()
		return true
	}
	c.doors.answered(link, c.queue.Open(f.Serial) && c.retried[f.Serial%batch.Window])
	done := outcomes.Get().(*[]outcome)
	now, floor := c.now(), c.floors[f.Serial%batch.Window]
	wentBack := last < uint64(floor)+uint64(c.queue.Count(f.Serial))
	c.queue.Answer(now, f.Serial, oracle.Timestamp(last), func(r *request, ts oracle.Timestamp) {
		if wentBack {
			*done = append(*done, outcome{*r, 0, ErrWentBack})
		} else {
			*done = append(*done, outcome{*r, Timestamp(ts), nil})
			c.highest = max(c.highest, Timestamp(ts))
		}
	})
	_, more = c.queue.RetryAt()
	c.ask(now)
	c.mu.Unlock()

	for _, o := range *done {
		o.receiver.Receive(o.tag, o.ts, o.err)
	}
	clear(*done)
	*done = (*done)[:0]
	outcomes.Put(done)
	return more
}
