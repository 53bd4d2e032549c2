package port

import (
	"context"
	"net"
	"time"
)

// attemptEvery is the time between the attempts of DialOverlapping.
const attemptEvery = time.Second

// DialOverlapping is Dial for the few connections between members. While it has no answer it begins
// another attempt every second, and lets the earlier ones go on. The first to end decides.
//
// No single time limit would do. TCP repeats its packets ever more rarely, so only a new attempt
// soon notices that a cut link is mended. But a handshake over a congested link takes many seconds,
// and would never finish if each attempt ended the last.
func (d Dialer) DialOverlapping(ctx context.Context, addr string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan outcome)
	decided := make(chan struct{})
	defer close(decided)
	for {
		go func() {
			conn, err := d.Dial(ctx, addr)
			select {
			case first <- outcome{conn, err}:
			case <-decided:
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case o := <-first:
			return o.conn, o.err
		case <-time.After(attemptEvery):
		}
	}
}
