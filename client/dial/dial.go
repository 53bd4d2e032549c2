package dial

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Dialer opens TCP connections. The zero value is ready for use. All Dialers of a process share
// what is known of names.
type Dialer struct {
	// Timeout, if it is not zero, bounds each dial, with its wait for a lookup.
	Timeout time.Duration
	// NoKeepAlive turns TCP's keep-alives off, for a protocol that has its own.
	NoKeepAlive bool
}

// connectFunc opens a connection to an IP address and port.
type connectFunc func(ctx context.Context, addr string) (net.Conn, error)

var processNames = newNames(func(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
})

// Dial connects to HOST:PORT. Its errors are those of a net.Dialer.
func (d Dialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if d.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	host, port, _ := net.SplitHostPort(addr)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return d.connect(ctx, addr)
	}
	return processNames.find(host).dial(ctx, port, d.connect)
}

// DialContext is Dial in the form that an http.Transport takes.
func (d Dialer) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	return d.Dial(ctx, addr)
}

func (d Dialer) connect(ctx context.Context, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if d.NoKeepAlive {
		dialer.KeepAlive = -1
	}
	return dialer.DialContext(ctx, "tcp", addr)
}
