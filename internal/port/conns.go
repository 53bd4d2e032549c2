package port

import (
	"container/list"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxConns has room for 10,000 gateways with a few connections each. At the bound, the connection
	// that has been slowest to say what it is makes room; if all have said so, the new one is closed.
	maxConns = 50_000
	// maxIdle is how long a connection may carry no data either way before it is closed.
	maxIdle = 15 * time.Minute
)

// conns is the open connections of a port.
type conns struct {
	limit int

	mu sync.Mutex
	// open is nil once the port has closed. A connection maps to its place in strangers, if it has one.
	open map[*counted]*list.Element
	// strangers have not finished their greeting. The oldest is at the front.
	strangers list.List
}

// counted is a TCP connection that gives its place back when closed.
type counted struct {
	*net.TCPConn
	among *conns
}

func newConns() *conns {
	limit := uint64(maxConns)
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		limit = min(limit, files.Cur-files.Cur/8) // The disk and the peers need descriptors too.
	}
	return &conns{limit: int(limit), open: map[*counted]*list.Element{}}
}

func (s *conns) admit(tcp *net.TCPConn) (*counted, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		return nil, net.ErrClosed
	}
	if len(s.open) >= s.limit {
		if s.strangers.Len() == 0 {
			return nil, fmt.Errorf("%d connections are open: put relays before this process, or raise its limit on open files", s.limit)
		}
		oldest := s.strangers.Remove(s.strangers.Front()).(*counted)
		delete(s.open, oldest)
		oldest.TCPConn.Close()
	}
	conn := &counted{tcp, s}
	s.open[conn] = s.strangers.PushBack(conn)
	return conn, nil
}

func (s *conns) greeted(conn *counted) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if place := s.open[conn]; place != nil {
		s.strangers.Remove(place)
		s.open[conn] = nil
	}
}

func (c *counted) Close() error {
	c.among.greeted(c)
	c.among.mu.Lock()
	delete(c.among.open, c)
	c.among.mu.Unlock()
	return c.TCPConn.Close()
}

func (s *conns) closeAll() {
	s.mu.Lock()
	open := s.open
	s.open = nil
	s.mu.Unlock()
	for conn := range open {
		conn.TCPConn.Close()
	}
}

func (s *conns) closeIdle(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-time.After(maxIdle / 4):
			s.closeIdleFor(maxIdle)
		}
	}
}

func (s *conns) closeIdleFor(limit time.Duration) {
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.open))
	s.mu.Unlock()
	for _, conn := range open {
		if conn.idle() >= limit {
			conn.Close()
		}
	}
}

// idle asks the kernel, which keeps the time anyway: a deadline would cost something on every read.
func (c *counted) idle() (idle time.Duration) {
	if raw, err := c.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				idle = time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond
			}
		})
	}
	return idle
}
