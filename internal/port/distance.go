package port

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// RoundTripOf is the least round trip that TCP has measured on a gRPC call's connection. The kernel
// acknowledges packets, so a busy caller does not lengthen it. It is zero if it is not known.
func RoundTripOf(ctx context.Context) (least time.Duration) {
	m := meterFrom(ctx)
	if m == nil || m.accounted == nil {
		return 0
	}
	raw, err := m.accounted.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Min_rtt <= info.Rtt {
			least = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return least
}
