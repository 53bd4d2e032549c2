package dial

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Dialer opens TCP connections. The zero value is ready for use. All Dialers of a process share
// what is known of names.
type Dialer struct {
	// Timeout, if it is not zero, bounds each dial, with its wait for a lookup.
	Timeout time.Duration
	// NoKeepAlive turns TCP's keep-alives off, for a protocol that has its own.
	NoKeepAlive bool
	// Flows, if it is above 1, is how many connections are begun to one address, each when the one
	// before has had its head start. TCP would keep to a flow that crosses a bad path.
	Flows int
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
	if n, port := nameIn(addr); n != nil {
		return n.dial(ctx, port, d.connect)
	}
	return d.connect(ctx, addr)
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
	if d.Flows <= 1 {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	// A refusal comes from the host, so no other flow would do better.
	ctx, refuse := context.WithCancel(ctx)
	defer refuse()
	ip, port, _ := net.SplitHostPort(addr)
	outcome, _ := race(ctx, slices.Repeat([]string{ip}, d.Flows), port,
		func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, "tcp", addr)
			if err != nil {
				refuse()
			}
			return conn, err
		})
	return outcome.conn, outcome.err
}

// Resolve returns an address to which datagrams for HOST:PORT can be sent. A caller that gets no
// answer counts its tries from zero, and is given the host's addresses in turn.
func Resolve(ctx context.Context, addr string, try int) (netip.AddrPort, error) {
	n, port := nameIn(addr)
	if n == nil {
		return netip.ParseAddrPort(addr)
	}
	ips, err := n.addresses(ctx)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.ParseAddrPort(net.JoinHostPort(ips[try%len(ips)], port))
}

// ResolveAll returns each IP:PORT that the name in HOST:PORT stands for. It returns none for an IP
// address, or if the lookup fails.
func ResolveAll(ctx context.Context, addr string) (targets []string) {
	if n, port := nameIn(addr); n != nil {
		ips, _ := n.addresses(ctx)
		for _, ip := range ips {
			targets = append(targets, net.JoinHostPort(ip, port))
		}
	}
	return targets
}

// AwaitLookups waits until the hosts of addrs have been looked up, or until shortly after the first
// has been found. A short-lived command calls it before its own time limits begin to run.
func AwaitLookups(ctx context.Context, addrs []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var lookups sync.WaitGroup
	for _, addr := range addrs {
		lookups.Go(func() {
			var err error
			if n, _ := nameIn(addr); n != nil {
				_, err = n.addresses(ctx)
			}
			if err == nil {
				time.AfterFunc(freshWait, cancel)
			}
		})
	}
	lookups.Wait()
}

// Foresee begins a lookup of a host that may have to be dialled later, when DNS could be
// down. It does not wait, and does nothing if that host has been found before.
func Foresee(addr string) {
	if n, _ := nameIn(addr); n != nil {
		n.lookUpIfUnknown()
	}
}

// AwaitsNameServer says that addr cannot be dialled because the name server is failing or late, so
// that the silence of the process there proves nothing.
func AwaitsNameServer(addr string) bool {
	n, _ := nameIn(addr)
	return n != nil && n.awaitsNameServer()
}

// nameIn splits HOST:PORT. The name is nil unless the host needs a lookup.
func nameIn(addr string) (_ *name, port string) {
	host, port, _ := net.SplitHostPort(addr)
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return nil, port
	}
	return processNames.find(host), port
}
