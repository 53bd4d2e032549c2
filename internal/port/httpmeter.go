package port

import (
	"bytes"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// headerLineBytes stands for an entry of an http.Header, which was measured at 100 bytes.
	headerLineBytes = 128
	// httpGrowth allows for the buffers that grow while a line or a body is read.
	httpGrowth = 2
)

// httpListener puts an httpMeter on each connection.
type httpListener struct{ net.Listener }

func (l httpListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &httpMeter{Conn: conn, accounted: accountedConnOf(conn)}, nil
}

// httpMeter is the connection that net/http sees. It charges a request as its bytes arrive, and
// until it has been answered. A handler would be too late, since headers that never end reach none.
type httpMeter struct {
	net.Conn
	accounted *accountedConn
	// state is an http.ConnState. It is StateActive from the end of a request's headers.
	state        atomic.Int64
	chargedBytes atomic.Int64
}

func (m *httpMeter) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	cost := int64(httpGrowth * n)
	switch http.ConnState(m.state.Load()) {
	case http.StateNew, http.StateIdle:
		cost += int64(headerLineBytes * bytes.Count(b[:n], []byte("\n")))
	case http.StateHijacked:
		cost = 0 // What follows is another protocol.
	}
	m.chargedBytes.Add(cost)
	m.accounted.charge(requests, cost)
	return n, err
}

// Write charges a long answer for as long as the caller leaves it unread. It fails if the caller
// reads next to nothing for a minute, since the handler may hold a slot, and more than it writes.
func (m *httpMeter) Write(b []byte) (written int, err error) {
	isHijacked := http.ConnState(m.state.Load()) == http.StateHijacked
	if len(b) > freeBytes {
		m.accounted.charge(answers, int64(len(b)))
		defer m.accounted.charge(answers, -int64(len(b)))
	}
	if isHijacked || m.accounted.account.isTrusted() {
		return m.Conn.Write(b)
	}
	for piece := range slices.Chunk(b, freeBytes) {
		_ = m.SetWriteDeadline(time.Now().Add(time.Minute)) // The write reports a closed socket.
		n, err := m.Conn.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// NetConn lets trust.TLSOf see through the wrapper.
func (m *httpMeter) NetConn() net.Conn { return m.Conn }

// noteHTTPState is an http.Server's ConnState.
func noteHTTPState(conn net.Conn, state http.ConnState) {
	m, isMetered := conn.(*httpMeter)
	if !isMetered {
		return
	}
	m.state.Store(int64(state))
	if state != http.StateActive {
		m.accounted.charge(requests, -m.chargedBytes.Swap(0))
	}
}
