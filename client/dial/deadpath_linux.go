package dial

import (
	"net"
	"syscall"
	"time"
)

// tcpUserTimeout is TCP_USER_TIMEOUT, which package syscall lacks on some processors.
const tcpUserTimeout = 18

// EndIfUnacknowledged makes a connection fail once data has gone unacknowledged for that long. gRPC
// does so itself, but only for a bare *net.TCPConn. Under a wrapper such as TLS, it would notice a
// dead path only at its next keep-alive. A failure here costs no more than that.
func EndIfUnacknowledged(conn net.Conn, limit time.Duration) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		EndIfUnacknowledged(conn.NetConn(), limit)
	case *net.TCPConn:
		if socket, err := conn.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) {
				millis := int(limit.Milliseconds())
				_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpUserTimeout, millis)
			})
		}
	}
}
