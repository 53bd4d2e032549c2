package port

import (
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Outbox makes the writes on an accepted connection return at once, so that a goroutine which
// serves many callers can answer one who may have stopped reading. What the socket does not take is
// kept, charged to the caller, and sent by another goroutine.
//
// The outbox lies below TLS, because crypto/tls cannot resume a partial write. This also means that
// no goroutine holds the TLS connection's lock while it waits for the caller to read.
//
// A writer that can afford to wait calls Drain after each write, and so keeps the outbox small.
// A nil Outbox is always empty.
type Outbox struct {
	conn *accountedConn
	raw  syscall.RawConn
	// attempt is writeOnce, bound in advance so that a write allocates nothing.
	attempt func(fd uintptr) bool

	mu      sync.Mutex
	emptied sync.Cond
	// unsent is not empty for as long as the goroutine in flush runs.
	unsent []byte
	err    error
}

// NewOutbox must be called before the connection is shared. It returns nil unless a port accepted
// the connection.
func NewOutbox(conn net.Conn) *Outbox {
	c := accountedConnOf(conn)
	if c == nil {
		return nil
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return nil
	}
	o := &Outbox{conn: c, raw: raw}
	o.attempt = o.writeOnce
	o.emptied.L = &o.mu
	c.outbox = o
	return o
}

func (c *accountedConn) Write(b []byte) (int, error) {
	if c.outbox == nil {
		c.turnstiles.writes.Pass()
		return c.TCPConn.Write(b)
	}
	return c.outbox.write(b)
}

func (o *Outbox) write(b []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err != nil || len(b) == 0 {
		return 0, o.err
	}
	if len(o.unsent) > 0 {
		o.keep(b)
		return len(b), nil
	}
	o.unsent = b
	o.err = o.raw.Write(o.attempt)
	rest := o.unsent
	o.unsent = nil
	if o.err != nil {
		return 0, o.err
	}
	if len(rest) > 0 {
		o.keep(rest)
		go o.flush()
	}
	return len(b), nil
}

// writeOnce leaves any error for flush to meet again. The socket never blocks, so the runtime need
// not be told of the call.
func (o *Outbox) writeOnce(fd uintptr) (done bool) {
	start := unsafe.Pointer(&o.unsent[0])
	n, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(start), uintptr(len(o.unsent)))
	if errno == 0 {
		o.unsent = o.unsent[n:]
	}
	return true
}

func (o *Outbox) keep(b []byte) {
	o.unsent = append(o.unsent, b...)
	o.conn.charge(answers, int64(len(b)))
}

func (o *Outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.unsent) > 0 && o.err == nil {
		unsent := o.unsent
		o.mu.Unlock()
		n, err := o.conn.TCPConn.Write(unsent)
		o.conn.charge(answers, -int64(n))
		o.mu.Lock()
		o.unsent = o.unsent[n:]
		o.err = err
	}
	if o.err != nil {
		o.conn.Close() // Half a message may have left.
	}
	o.unsent = nil
	o.emptied.Broadcast()
}

// IsEmpty says whether the socket has taken all that was written.
func (o *Outbox) IsEmpty() bool {
	if o == nil {
		return true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.unsent) == 0
}

// Drain waits until the socket has taken all that was written, or the connection has failed.
func (o *Outbox) Drain() error {
	if o == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.unsent) > 0 {
		o.emptied.Wait()
	}
	return o.err
}
