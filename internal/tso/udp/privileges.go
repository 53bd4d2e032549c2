package udp

import (
	"log/slog"
	"sync"

	"golang.org/x/sys/unix"
)

// A service without privileges gets smaller buffers and a lower priority than the loops ask for.
// It works, but drops requests sooner in a burst, so the log says so once.

var warnOfUsualPriority = sync.OnceFunc(func() {
	slog.Info("the frontend may not raise its priority, so it is slower on a busy machine: "+
		"allow that with LimitNICE or CAP_SYS_NICE", "nice", nice)
})

var bufferWarning sync.Once

func warnOfSmallBuffer(fd int) {
	// The kernel reports twice the size that it has granted.
	doubled, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if err == nil && doubled/2 < bufferBytes {
		bufferWarning.Do(func() {
			slog.Warn("a burst of requests may overflow the UDP buffer: "+
				"raise the sysctl net.core.rmem_max", "is", doubled/2, "to", bufferBytes)
		})
	}
}
