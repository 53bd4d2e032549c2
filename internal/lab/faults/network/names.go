package network

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
)

const nameFormat = "host-%d.test"

// Name is the host's name in DNS, while package nameserver runs.
func (h *Host) Name() string { return fmt.Sprintf(nameFormat, h.number()) }

// IPOf is the inverse of Host.Name. The name may end with a dot.
func IPOf(name string) (ip netip.Addr, ok bool) {
	var number int
	_, _ = fmt.Sscanf(name, nameFormat, &number)
	return addressOf(number), strings.TrimSuffix(name, ".") == fmt.Sprintf(nameFormat, number)
}

// WithIP replaces a host's name in HOST:PORT with its address, without asking a name server. It
// returns any other address as it is.
func WithIP(addr string) string {
	name, port, _ := net.SplitHostPort(addr)
	if ip, ok := IPOf(name); ok {
		return net.JoinHostPort(ip.String(), port)
	}
	return addr
}
