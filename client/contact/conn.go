package contact

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/revoked"
)

const (
	// AnswerTime is the longest that one frontend is waited for. It leaves room for an endorsement.
	AnswerTime = 2 * revoked.EndorseTime
	// linger is how long a message waits for others to share its write. In a fleet's start, a write
	// for each message cost the servers as much as all the admissions' cryptography
	// (journal/fleet-start.md).
	linger = 20 * time.Millisecond
)

// Writer sends messages for many goroutines. Those that come during a write share the next one.
type Writer struct {
	Conn net.Conn
	// Charge, if it is set, is told of the bytes that begin to wait, and as a negative number of
	// those that have left.
	Charge func(bytes int)

	mu        sync.Mutex
	waiting   []byte
	isWriting bool
	// timer is set while queued messages linger.
	timer *time.Timer
}

// Send may block for as long as the other end goes on reading slowly. A failure closes the
// connection.
func (w *Writer) Send(m admission.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(m)
	w.flush()
}

// Queue is Send for a message that others are likely to follow. It leaves with the next Send, or
// after the linger (Nagle's algorithm, with a timer). It does not block.
func (w *Writer) Queue(m admission.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(m)
	if w.timer != nil {
		return
	}
	w.timer = time.AfterFunc(linger, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.flush()
	})
}

func (w *Writer) add(m admission.Message) {
	before := len(w.waiting)
	w.waiting = m.Append(w.waiting)
	w.charge(len(w.waiting) - before)
}

// flush needs the lock, and releases it during each write.
func (w *Writer) flush() {
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
	for !w.isWriting && len(w.waiting) > 0 {
		batch := w.waiting
		w.waiting = nil
		w.isWriting = true
		w.mu.Unlock()
		_ = w.Conn.SetWriteDeadline(time.Now().Add(AnswerTime))
		if _, err := w.Conn.Write(batch); err != nil {
			w.Conn.Close()
		}
		w.mu.Lock()
		w.isWriting = false
		w.charge(-len(batch))
	}
}

func (w *Writer) charge(bytes int) {
	if w.Charge != nil {
		w.Charge(bytes)
	}
}

// Conn is the caller's end of a connection for applications: a gateway's to its contact, or a
// contact's to another frontend. It closes once it has been idle. It is safe for concurrent use.
type Conn struct {
	out      Writer
	idleTime time.Duration
	// ended is closed once err is set.
	ended chan struct{}
	err   error

	mu     sync.Mutex
	number uint32
	open   map[uint32]openApplication
	// heardAt is when the last message came.
	heardAt time.Time
}

type openApplication struct {
	take     func(admission.Message)
	finished chan<- []byte
}

// NewConn takes a connection whose handshake is over, and reads messages of up to limit bytes.
func NewConn(conn net.Conn, limit int, idleTime time.Duration) *Conn {
	c := &Conn{idleTime: idleTime, ended: make(chan struct{}), open: map[uint32]openApplication{}}
	c.out.Conn = conn
	c.out.waiting = []byte(admission.Magic)
	c.setIdleDeadline()
	go c.read(limit)
	return c
}

// Ended is closed when the connection has ended.
func (c *Conn) Ended() <-chan struct{} { return c.ended }

// Close ends the connection.
func (c *Conn) Close() { c.out.Conn.Close() }

// setIdleDeadline needs the lock.
func (c *Conn) setIdleDeadline() {
	var deadline time.Time
	if len(c.open) == 0 {
		deadline = time.Now().Add(c.idleTime)
	}
	_ = c.out.Conn.SetReadDeadline(deadline) // It fails only if the connection is closed.
}

func (c *Conn) read(limit int) {
	defer c.Close()
	defer close(c.ended)
	in := bufio.NewReader(c.out.Conn)
	for {
		m, err := admission.Read(in, limit)
		if err != nil {
			c.err = err
			return
		}
		c.mu.Lock()
		c.heardAt = time.Now()
		application, isOpen := c.open[m.Number]
		if m.Kind == admission.Finished {
			delete(c.open, m.Number)
		}
		c.mu.Unlock()
		if isOpen && m.Kind == admission.Finished {
			application.finished <- m.Body
		} else if isOpen {
			application.take(m)
		}
	}
}

// Apply sends an application, and passes each answer to take, on the goroutine that reads. It
// returns nil once the other end has finished and has not refused. If it returns the context's
// error, one more call of take may be under way.
func (c *Conn) Apply(
	ctx context.Context, request admission.Request, signed []byte, take func(admission.Message),
) error {
	finished := make(chan []byte, 1)
	sentAt := time.Now()
	c.mu.Lock()
	c.number++
	number := c.number
	c.open[number] = openApplication{take, finished}
	c.setIdleDeadline()
	send := c.out.Send
	if len(c.open) > 1 {
		send = c.out.Queue
	}
	c.mu.Unlock()
	defer c.forget(number)
	send(admission.Message{
		Kind: admission.Applied, Number: number, Text: request.Encode(), Body: signed,
	})
	select {
	case why := <-finished:
		return refusal(why)
	case <-c.ended:
		return c.err
	case <-ctx.Done():
	}
	c.mu.Lock()
	isSilent := c.heardAt.Before(sentAt)
	c.mu.Unlock()
	if isSilent && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.Close() // Only this flow may be broken, so the next application gets another.
	} else {
		c.out.Send(admission.Message{Kind: admission.Withdrawn, Number: number})
	}
	return ctx.Err()
}

func (c *Conn) forget(number uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, number)
	c.setIdleDeadline()
}
