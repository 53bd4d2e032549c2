package udp

import (
	"net"
	"net/netip"
	"unsafe"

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
	return sourceAt(local.AddrPort().Addr())
}

func sourceAt(ip netip.Addr) Source {
	ip = ip.Unmap()
	if ip.Is4() {
		// An IPv6 socket takes this form too, for a datagram to an IPv4 address.
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: ip.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: ip.As16()})
}

// LocalIP is the address to which a datagram was sent, in 16 bytes. It is zero if that leaves the
// kernel no choice.
type LocalIP [16]byte

// Source returns the Source for answers.
func (l LocalIP) Source() Source {
	if l == (LocalIP{}) {
		return nil
	}
	return sourceAt(netip.AddrFrom16(l))
}

// calledAddrs has a buffer for one control message, for each datagram of a burst.
type calledAddrs [Burst][unix.SizeofCmsghdr + unix.SizeofInet6Pktinfo + 4]byte

// askWhereCalled has the kernel say that for each datagram. A session without a connection has no
// other way to learn it. An IPv6 socket gives IPv4's addresses too, as mapped ones.
func (s *Socket) askWhereCalled() {
	if s.ipv6 {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	} else {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	s.called = new(calledAddrs)
	for i := range s.called {
		s.in.headers[i].Control = &s.called[i][0]
		s.in.headers[i].SetControllen(len(s.called[i]))
	}
}

// Called is where datagram i of the last burst was sent.
func (s *Socket) Called(i int) LocalIP {
	if s.called == nil || !s.in.addrs[i].path.IsZero() {
		return LocalIP{}
	}
	data := unsafe.Pointer(&s.called[i][unix.SizeofCmsghdr])
	switch (*unix.Cmsghdr)(unsafe.Pointer(&s.called[i])).Type {
	case unix.IPV6_PKTINFO:
		return (*unix.Inet6Pktinfo)(data).Addr
	case unix.IP_PKTINFO:
		return netip.AddrFrom4((*unix.Inet4Pktinfo)(data).Spec_dst).As16()
	}
	return LocalIP{}
}
