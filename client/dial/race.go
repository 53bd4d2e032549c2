package dial

import (
	"cmp"
	"context"
	"net"
	"time"
)

// headStart is how long one address is tried alone, as RFC 8305 recommends.
const headStart = 250 * time.Millisecond

// attempt is the outcome of connecting to one address.
type attempt struct {
	ip   string
	conn net.Conn
	err  error
}

// race tries addresses in order, and begins on the next when one fails or has had its head start.
// It returns the first success, or else the first error, and how many addresses it began on.
func race(ctx context.Context, ips []string, port string, connect connectFunc) (attempt, int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	decided := make(chan struct{})
	defer close(decided)
	outcomes := make(chan attempt)
	try := func(ip string) {
		conn, err := connect(ctx, net.JoinHostPort(ip, port))
		select {
		case outcomes <- attempt{ip, conn, err}:
		case <-decided:
			if err == nil {
				conn.Close()
			}
		}
	}

	var firstErr error
	for begun, failed := 0, 0; ; {
		var nextIsDue <-chan time.Time
		if begun == 0 || (begun < len(ips) && ctx.Err() == nil) {
			go try(ips[begun])
			begun++
			nextIsDue = time.After(headStart)
		} else if failed == begun {
			return attempt{err: firstErr}, begun
		}
		select {
		case <-nextIsDue:
		case outcome := <-outcomes:
			if outcome.err == nil {
				return outcome, begun
			}
			firstErr = cmp.Or(firstErr, outcome.err)
			failed++
		}
	}
}
