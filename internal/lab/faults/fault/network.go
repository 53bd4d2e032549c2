package fault

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// byPort has a value for each process. All the lab's processes share one machine, so the port that
// a process listens on identifies it.
type byPort[T any] [1 << 16]T

func (p *byPort[T]) of(addr string) *T { return &p[portOf(addr)] }

func portOf(addr string) uint32 {
	port, _ := strconv.ParseUint(addr[strings.LastIndexByte(addr, ':')+1:], 10, 16)
	return uint32(port)
}

// Divert sends the connections that this process makes to addr to another IPv4 address and port.
// SetDeaf and SetMute still apply to them under addr.
func (h *Host) Divert(addr, to string) {
	ip := netip.MustParseAddrPort(to).Addr().As4()
	h.page.divertedToIP.of(addr).Store(binary.BigEndian.Uint32(ip[:]))
	h.page.divertedTo.of(addr).Store(portOf(to))
}

// EndDiversion undoes Divert for later connections.
func (h *Host) EndDiversion(addr string) { h.page.divertedTo.of(addr).Store(0) }

// SetDeaf starts or stops blocking the traffic from the process at addr to this one.
func (h *Host) SetDeaf(addr string, deaf bool) { h.page.deafTo.of(addr).Store(deaf) }

// SetMute starts or stops blocking the traffic from this process to the one at addr.
func (h *Host) SetMute(addr string, mute bool) { h.page.muteTo.of(addr).Store(mute) }

func (h *Host) hears(addr string) bool { return !h.page.deafTo.of(addr).Load() }

func (h *Host) dial(ctx context.Context, addr string) (net.Conn, error) {
	mute := h.page.muteTo.of(addr)
	for mute.Load() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(pollEvery):
		}
	}
	to := addr
	if port := h.page.divertedTo.of(addr).Load(); port != 0 {
		ip := binary.BigEndian.AppendUint32(nil, h.page.divertedToIP.of(addr).Load())
		to = fmt.Sprintf("%v:%d", net.IP(ip), port)
	}
	conn, err := h.real.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	return &link{
		Conn: conn,
		in:   direction{cut: h.page.deafTo.of(addr)},
		out:  direction{cut: mute},
	}, nil
}

// link is a connection across a network that can be cut. As with TCP, a cut loses nothing and
// reports nothing: the bytes wait, and arrive late if the connection is still open when it heals.
type link struct {
	net.Conn
	in, out direction
	closed  atomic.Bool
}

type direction struct {
	cut      *atomic.Bool
	deadline atomic.Pointer[time.Time]
}

// await blocks while one direction is cut, unless the link is closed or its deadline passes.
func (l *link) await(d *direction) error {
	for d.cut.Load() {
		if l.closed.Load() {
			return net.ErrClosed
		}
		if at := d.deadline.Load(); at != nil && !at.IsZero() && time.Now().After(*at) {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(pollEvery)
	}
	return nil
}

func (l *link) Read(p []byte) (int, error) {
	if err := l.await(&l.in); err != nil {
		return 0, err
	}
	n, err := l.Conn.Read(p)
	// The cut may have come while the read waited. If the deadline then passes, the bytes must
	// still be handed over, or the stream would have a hole.
	if held := l.await(&l.in); held != nil && n == 0 {
		return 0, held
	}
	return n, err
}

func (l *link) Write(p []byte) (int, error) {
	if err := l.await(&l.out); err != nil {
		return 0, err
	}
	return l.Conn.Write(p)
}

func (l *link) Close() error {
	l.closed.Store(true)
	return l.Conn.Close()
}

func (l *link) SetDeadline(at time.Time) error {
	l.in.deadline.Store(&at)
	l.out.deadline.Store(&at)
	return l.Conn.SetDeadline(at)
}

func (l *link) SetReadDeadline(at time.Time) error {
	l.in.deadline.Store(&at)
	return l.Conn.SetReadDeadline(at)
}

func (l *link) SetWriteDeadline(at time.Time) error {
	l.out.deadline.Store(&at)
	return l.Conn.SetWriteDeadline(at)
}

// NetConn returns the underlying connection, as the method of tls.Conn does.
func (l *link) NetConn() net.Conn { return l.Conn }
