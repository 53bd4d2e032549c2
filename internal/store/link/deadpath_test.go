package link

import (
	"context"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// keptSocket fails the handshake, and stays open to be looked at.
type keptSocket struct{ net.Conn }

func (s keptSocket) NetConn() net.Conn       { return s.Conn }
func (keptSocket) Write([]byte) (int, error) { return 0, net.ErrClosed }
func (keptSocket) Close() error              { return nil }

// Only the kernel knows what is unsent or unacknowledged, so no simulated network shows this.
func TestTheKernelBoundsWhatWaitsOnAConnectionForMessages(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	labtest.Must(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	labtest.Must(t, err)
	defer conn.Close()
	m := newMesh(t.Context())
	m.Dialer.Machine.Dial = func(context.Context, string) (net.Conn, error) {
		return keptSocket{conn}, nil
	}
	m.SetAddr(2, listener.Addr().String())
	_, _ = m.dial(t.Context(), 2, forMessages)

	socket, err := conn.(*net.TCPConn).File()
	labtest.Must(t, err)
	defer socket.Close()
	for option, want := range map[int]int{
		unix.TCP_USER_TIMEOUT:  int(deadPathTimeout.Milliseconds()),
		unix.TCP_NOTSENT_LOWAT: maxUnsentBytes,
	} {
		if got, err := unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_TCP, option); got != want {
			t.Errorf("option %d is %d (%v), want %d", option, got, err, want)
		}
	}
}
