//go:build !linux

package dial

import (
	"net"
	"time"
)

// EndIfUnacknowledged needs Linux. Elsewhere, keep-alives find a dead path.
func EndIfUnacknowledged(net.Conn, time.Duration) {}

// LimitUnsent needs Linux.
func LimitUnsent(net.Conn, int) {}
