package dial

import (
	"net"
	"syscall"
	"time"
)

// These are TCP_USER_TIMEOUT and TCP_NOTSENT_LOWAT, which package syscall lacks on some processors.
const (
	tcpUserTimeout     = 18
	tcpNotSentLowWater = 25
)

// EndIfUnacknowledged makes a connection fail once data has gone unacknowledged for that long. gRPC
// does so itself, but only for a bare *net.TCPConn. Under a wrapper such as TLS, it would notice a
// dead path only at its next keep-alive. A failure here costs no more than that.
func EndIfUnacknowledged(conn net.Conn, limit time.Duration) {
	setOption(conn, tcpUserTimeout, int(limit.Milliseconds()))
}

// LimitUnsent makes writes wait while the socket holds that many bytes that it has yet to send. The
// writer can then still choose what goes first. It does not limit the bytes that are in flight.
func LimitUnsent(conn net.Conn, bytes int) { setOption(conn, tcpNotSentLowWater, bytes) }

func setOption(conn net.Conn, option, value int) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		setOption(conn.NetConn(), option, value)
	case *net.TCPConn:
		if socket, err := conn.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) {
				_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, option, value)
			})
		}
	}
}
