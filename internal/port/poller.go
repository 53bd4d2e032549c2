package port

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock is what a read returns inside [Poll] when no more has arrived. It counts as a
// timeout, which crypto/tls can resume after.
var ErrWouldBlock error = unix.EAGAIN

const (
	// Reading a message costs about a third of what answering it does.
	coresPerPoller = 4
	eventsPerWait  = 128
)

// poller reads many connections in the order in which they became readable. A goroutine for each
// would cost a wake-up and a second, empty read for each message (journal/stock-shortcut.md).
type poller struct {
	epoll int
	// polled maps the key of an epoll event to its *polledConn.
	polled sync.Map
}

var lastPollKey atomic.Uint32

// pollers serve the whole process, from when they are first needed.
var pollers = sync.OnceValues(func() (all []*poller, _ error) {
	for range (runtime.GOMAXPROCS(0) + coresPerPoller - 1) / coresPerPoller {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, err
		}
		p := &poller{epoll: epoll}
		go p.run()
		all = append(all, p)
	}
	return all, nil
})

type polledConn struct {
	raw  syscall.RawConn
	step func() (isDone bool)
	// ended has room for one signal.
	ended chan struct{}

	// mu is held during a step, and guards the rest.
	mu       sync.Mutex
	hasEnded bool
	// mayRead allows each step one read of the socket. If that leaves anything, epoll says so again.
	mayRead bool
	// attempt is readOnce, bound in advance so that a read allocates nothing. It takes into, and
	// gives count and errno.
	attempt func(fd uintptr)
	into    []byte
	count   uintptr
	errno   syscall.Errno
}

// Poll has another goroutine call step whenever bytes arrive on conn, and returns once step is done
// or the connection is closed. A port must have accepted conn. Only step may read it meanwhile, and
// step must not block.
func Poll(conn net.Conn, step func() (isDone bool)) error {
	c := accountedConnOf(conn)
	all, err := pollers()
	if err != nil {
		return err
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	pc := &polledConn{raw: raw, step: step, ended: make(chan struct{}, 1)}
	pc.attempt = pc.readOnce
	c.polled.Store(pc)
	defer c.polled.Store(nil)
	if step() { // The layers above the socket may have bytes of which epoll knows nothing.
		return nil
	}

	key := lastPollKey.Add(1)
	p := all[int(key)%len(all)]
	p.polled.Store(int32(key), pc)
	defer p.polled.Delete(int32(key))
	if err := p.control(raw, unix.EPOLL_CTL_ADD, int32(key)); err != nil {
		return err
	}
	<-pc.ended
	pc.mu.Lock()
	pc.hasEnded = true
	pc.mu.Unlock()
	return nil
}

func (p *poller) control(raw syscall.RawConn, op int, key int32) (err error) {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: key}
	change := func(fd uintptr) { err = unix.EpollCtl(p.epoll, op, int(fd), &event) }
	if closed := raw.Control(change); closed != nil {
		return closed
	}
	return os.NewSyscallError("epoll_ctl", err)
}

func (p *poller) run() {
	events := make([]unix.EpollEvent, eventsPerWait)
	for {
		count, _ := unix.EpollWait(p.epoll, events, -1) // It fails only if it is interrupted.
		for _, event := range events[:max(count, 0)] {
			if pc, found := p.polled.Load(event.Fd); found {
				p.serve(pc.(*polledConn), event.Fd)
			}
		}
	}
}

func (p *poller) serve(pc *polledConn, key int32) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.mayRead = true
	if !pc.hasEnded && pc.step() {
		pc.hasEnded = true
		_ = p.control(pc.raw, unix.EPOLL_CTL_DEL, key) // A closed socket has left by itself.
		pc.end()
	}
}

func (pc *polledConn) end() {
	select {
	case pc.ended <- struct{}{}:
	default: // It has been signalled already.
	}
}

// closeSocket also ends a Poll, which epoll would not. A later one finds the socket closed.
func (c *accountedConn) closeSocket() error {
	err := c.TCPConn.Close()
	if pc := c.polled.Load(); pc != nil {
		pc.end()
	}
	return err
}

func (c *accountedConn) Read(b []byte) (int, error) {
	if pc := c.polled.Load(); pc != nil {
		return pc.read(b)
	}
	return c.TCPConn.Read(b)
}

func (pc *polledConn) read(b []byte) (int, error) {
	if !pc.mayRead || len(b) == 0 {
		return 0, ErrWouldBlock
	}
	pc.mayRead = false
	pc.into = b
	switch err := pc.raw.Control(pc.attempt); {
	case err != nil:
		return 0, err
	case pc.errno != 0:
		return 0, pc.errno
	case pc.count == 0:
		return 0, io.EOF
	}
	return int(pc.count), nil
}

// readOnce need not tell the runtime of its call, because the socket never blocks.
func (pc *polledConn) readOnce(fd uintptr) {
	start := unsafe.Pointer(&pc.into[0])
	pc.count, _, pc.errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(start), uintptr(len(pc.into)))
}
