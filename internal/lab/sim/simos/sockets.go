package simos

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The one host has IPv4 and a loopback interface, and nothing else.
var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// These are Linux's ephemeral ports.
const (
	firstEphemeralPort = 32768
	ephemeralPorts     = 28232
)

func openSocket(family, flags int) (int, unix.Errno) {
	kind := flags &^ (unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC)
	switch {
	case family == unix.AF_UNIX && kind == unix.SOCK_STREAM:
		return open(new(namedLock), flags), 0
	case family == unix.AF_INET6:
		return 0, unix.EAFNOSUPPORT
	case family == unix.AF_INET && kind == unix.SOCK_STREAM:
		return open(new(stream), flags), 0
	case family == unix.AF_INET && kind == unix.SOCK_DGRAM:
		return open(new(udpSocket), flags), 0
	}
	refuse("sockets of family %d and type %d", family, kind)
	return 0, unix.EAFNOSUPPORT
}

// ports holds the sockets of one protocol that are bound, in the order in which they were.
type ports[S interface {
	comparable
	addr() netip.AddrPort
}] struct {
	bound map[uint16][]S
	drawn int
}

// draw gives an address without a port a free one.
func (p *ports[S]) draw(addr netip.AddrPort) netip.AddrPort {
	for addr.Port() == 0 {
		port := uint16(firstEphemeralPort + p.drawn%ephemeralPorts)
		p.drawn++
		if len(p.bound[port]) == 0 {
			addr = netip.AddrPortFrom(addr.Addr(), port)
		}
	}
	return addr
}

// at returns the sockets whose addresses overlap addr. The caller must not change the slice.
func (p *ports[S]) at(addr netip.AddrPort) []S {
	isElsewhere := func(s S) bool {
		ip := s.addr().Addr()
		return ip != addr.Addr() && !ip.IsUnspecified() && !addr.Addr().IsUnspecified()
	}
	found := p.bound[addr.Port()]
	if slices.ContainsFunc(found, isElsewhere) {
		found = slices.DeleteFunc(slices.Clone(found), isElsewhere)
	}
	return found
}

func (p *ports[S]) add(s S) {
	if p.bound == nil {
		p.bound = map[uint16][]S{}
	}
	p.bound[s.addr().Port()] = append(p.bound[s.addr().Port()], s)
}

func (p *ports[S]) remove(s S) {
	port := s.addr().Port()
	if i := slices.Index(p.bound[port], s); i >= 0 {
		p.bound[port] = slices.Delete(p.bound[port], i, i+1)
	}
}

func isLocal(addr netip.AddrPort) bool {
	return addr.Addr().IsLoopback() || addr.Addr().IsUnspecified()
}

// concrete replaces the wildcard, as the kernel does for a packet's source and destination.
func concrete(addr netip.AddrPort) netip.AddrPort {
	if !addr.IsValid() || addr.Addr().IsUnspecified() {
		return netip.AddrPortFrom(loopback, addr.Port())
	}
	return addr
}

// readAddr returns an address that is not local if the family is not IPv4.
func readAddr(sockaddr unsafe.Pointer) netip.AddrPort {
	raw := (*unix.RawSockaddrInet4)(sockaddr)
	if raw.Family != unix.AF_INET {
		return netip.AddrPort{}
	}
	port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:])
	return netip.AddrPortFrom(netip.AddrFrom4(raw.Addr), port)
}

func writeAddr(sockaddr unsafe.Pointer, length *uint32, addr netip.AddrPort) {
	if sockaddr == nil {
		return
	}
	raw := (*unix.RawSockaddrInet4)(sockaddr)
	*raw = unix.RawSockaddrInet4{Family: unix.AF_INET}
	if addr.IsValid() {
		raw.Addr = addr.Addr().As4()
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:], addr.Port())
	*length = unix.SizeofSockaddrInet4
}

// option is a socket option's level and name.
type option [2]int

func optionOf(c *call) option { return option{c.int(1), c.int(2)} }

// idleOptions change nothing on a network that loses no packet, and has buffers to spare.
var idleOptions = []option{
	{unix.SOL_SOCKET, unix.SO_REUSEADDR}, {unix.SOL_SOCKET, unix.SO_BROADCAST},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE},
	{unix.SOL_SOCKET, unix.SO_RCVBUF}, {unix.SOL_SOCKET, unix.SO_RCVBUFFORCE},
	{unix.SOL_SOCKET, unix.SO_SNDBUF}, {unix.SOL_SOCKET, unix.SO_SNDBUFFORCE},
	{unix.IPPROTO_IP, unix.IP_MTU_DISCOVER}, {unix.IPPROTO_IP, unix.IP_PKTINFO},
	{unix.IPPROTO_TCP, unix.TCP_NODELAY}, {unix.IPPROTO_TCP, unix.TCP_KEEPIDLE},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL}, {unix.IPPROTO_TCP, unix.TCP_KEEPCNT},
	{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT}, {unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT},
}

// reportedOptions are read only for gRPC's page of diagnostics.
var reportedOptions = []option{
	{unix.SOL_SOCKET, unix.SO_LINGER},
	{unix.SOL_SOCKET, unix.SO_RCVTIMEO}, {unix.SOL_SOCKET, unix.SO_SNDTIMEO},
}

// bufferBytes is what each socket can hold of what it has received.
const bufferBytes = 4 << 20

// serveSocket takes the calls that are the same for TCP and UDP.
func serveSocket(c *call, local, remote netip.AddrPort) (int, unix.Errno) {
	switch {
	case c.trap == unix.SYS_GETSOCKNAME:
		writeAddr(c.pointer(1), arg[uint32](c, 2), local)
	case c.trap == unix.SYS_GETPEERNAME && !remote.IsValid():
		return 0, unix.ENOTCONN
	case c.trap == unix.SYS_GETPEERNAME:
		writeAddr(c.pointer(1), arg[uint32](c, 2), remote)
	case c.trap == unix.SYS_SETSOCKOPT && slices.Contains(idleOptions, optionOf(c)):
		// There is nothing to do.
	case c.trap == unix.SYS_GETSOCKOPT && optionOf(c) == option{unix.SOL_SOCKET, unix.SO_RCVBUF}:
		*arg[int32](c, 3) = 2 * bufferBytes // Linux reports twice what it has granted.
	case c.trap == unix.SYS_GETSOCKOPT && slices.Contains(reportedOptions, optionOf(c)):
		return 0, unix.ENOPROTOOPT
	default:
		return refuseCall(c, "a socket")
	}
	return 0, 0
}
