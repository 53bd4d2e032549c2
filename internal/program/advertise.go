package program

import (
	"fmt"
	"net"

	"github.com/ledgerline/meridian/internal/cmdline"
)

// Advertised returns the address with which a node registers, from its --listen and --advertise.
func Advertised(listen, advertise string) (string, error) {
	flag := "--listen"
	addr := listen
	if advertise != "" {
		flag = "--advertise"
		addr = advertise
	}
	if err := cmdline.CheckAddr(flag, addr); err != nil {
		return "", err
	}
	host, _, _ := net.SplitHostPort(addr)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("others cannot reach this node at %s: "+
			"add --advertise HOST:PORT, with a name that stays its own", addr)
	}
	return addr, nil
}

// WithBoundPort replaces the port 0 in an address by the one that the kernel has chosen.
func WithBoundPort(addr string, bound interface{ Addr() net.Addr }) string {
	host, number, _ := net.SplitHostPort(addr)
	if number != "0" {
		return addr
	}
	_, number, _ = net.SplitHostPort(bound.Addr().String())
	return net.JoinHostPort(host, number)
}
