package port

import (
	"errors"
	"net"
	"sync"
	"time"
)

// Accept serves each connection of a listener on a goroutine of its own, until the listener is
// closed.
func Accept(l net.Listener, serve func(net.Conn)) {
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		go serve(conn)
	}
}

// listener is one protocol's share of a port.
type listener struct {
	port     *Port
	replay   bool // The prefix is part of the protocol, so its server must read it too.
	isLight  bool // See LightMagic.
	arrivals chan net.Conn

	closeOnce sync.Once
	closed    chan struct{}
}

func (l *listener) deliver(conn net.Conn, deadline time.Time) error {
	select {
	case l.arrivals <- conn:
		return nil
	case <-time.After(time.Until(deadline)):
		return errors.New("its server is not accepting connections")
	case <-l.closed:
	case <-l.port.closed:
	}
	return net.ErrClosed
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrivals:
		return conn, nil
	case <-l.closed:
	case <-l.port.closed:
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return l.port.Addr() }

// replayed is a connection with its prefix put back.
type replayed struct {
	net.Conn
	unread []byte
}

func (r *replayed) Read(b []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.Conn.Read(b)
	}
	n := copy(b, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// NetConn lets trust.TLSOf see through the wrapper.
func (r *replayed) NetConn() net.Conn { return r.Conn }
