package udp

import (
	"net"

	"golang.org/x/sys/unix"
)

// Source is the local address from which a datagram is to leave, as a control message for sendmsg
// (IP_PKTINFO or IPV6_PKTINFO). Nil leaves the choice to the kernel.
//
// A socket that is bound to a wildcard answers from the host's primary address, whichever of its
// addresses was called. A caller's stateful firewall or NAT drops such an answer as unasked for.
type Source []byte

// SourceFor returns the Source for answers to a caller that has reached the local address called,
// on a port that listens on listen. It is nil if listen leaves the kernel no choice.
func SourceFor(listen, called net.Addr) Source {
	bound, _ := listen.(*net.TCPAddr)
	local, _ := called.(*net.TCPAddr)
	if bound == nil || local == nil || (bound.IP != nil && !bound.IP.IsUnspecified()) {
		return nil
	}
	ip := local.AddrPort().Addr().Unmap()
	if ip.Is4() {
		// An IPv6 socket takes this form too, for a datagram to an IPv4 address.
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: ip.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: ip.As16()})
}
