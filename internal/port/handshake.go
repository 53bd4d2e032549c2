package port

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"
)

var errNoTurn = errors.New("more TLS handshakes are waiting than this machine can make in time: " +
	"find out who opens so many connections, or start relays to take some of its gateways")

// maxHandshakes is how many handshakes may compute at once. One for each processor loses no
// throughput. There are at least two, because one may hang while it reads the certificate's files.
func maxHandshakes() int { return max(runtime.GOMAXPROCS(0), 2) }

// handshakeConn makes a TLS handshake wait for a turn before it computes.
//
// A handshake takes about a millisecond of processor time, and Go's scheduler is fair to
// goroutines. If 1,500 handshakes were runnable, each step of Raft and each request on an open
// connection would wait behind them all. On a slow machine the handshakes would also time out half
// done, and their callers would start again, so that the process never recovered.
//
// A plain limit on concurrent handshakes would let a few silent callers block the port. So a
// handshake has a turn only from the end of a read until its next read or write, and never while it
// waits for the caller.
type handshakeConn struct {
	*accountedConn
	// turns is nil once the handshake is over. Until then, one goroutine uses the connection.
	turns    chan struct{}
	hasTurn  bool
	deadline time.Time
}

// secure makes the TLS handshake, if the port has an identity.
func (p *Port) secure(tcp *accountedConn, deadline time.Time) (net.Conn, error) {
	if p.tls == nil {
		return tcp, nil
	}
	paced := &handshakeConn{accountedConn: tcp, turns: p.handshakes, deadline: deadline}
	conn := tls.Server(paced, p.tls)
	err := conn.Handshake()
	paced.endTurn()
	paced.turns = nil
	return conn, err
}

func (c *handshakeConn) Read(b []byte) (int, error) {
	c.endTurn()
	n, err := c.accountedConn.Read(b)
	if c.turns == nil || err != nil {
		return n, err
	}
	select {
	case c.turns <- struct{}{}:
		c.hasTurn = true
		return n, nil
	case <-time.After(time.Until(c.deadline)):
		return 0, errNoTurn
	}
}

func (c *handshakeConn) Write(b []byte) (int, error) {
	c.endTurn()
	return c.accountedConn.Write(b)
}

func (c *handshakeConn) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.turns
	}
}

// NetConn lets accountedConnOf reach the connection below.
func (c *handshakeConn) NetConn() net.Conn { return c.accountedConn }
