package udp

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/xdp"
)

const (
	// Burst is how many datagrams one system call moves. Sizes of 8 to 64 could not be told apart
	// on a Xeon VM (journal/busy-loops.md).
	Burst = 32
	// bufferBytes is meant to hold one request from every gateway at once, where the kernel allows
	// a buffer that large.
	bufferBytes = 4 << 20
)

// Addr is a peer's address as the kernel writes it, with room for IPv4 or IPv6. Its Family is zero
// if it is not set.
type Addr struct {
	unix.RawSockaddrInet6
	// path is set if the peer's datagram came through AF_XDP.
	path xdp.Path
}

// IP has no zone, and is never an IPv4 address that is mapped into IPv6.
func (a *Addr) IP() netip.Addr {
	if a.Family == unix.AF_INET {
		return netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(a)).Addr)
	}
	return netip.AddrFrom16(a.Addr).Unmap()
}

// AddrPort is IP with the port.
func (a *Addr) AddrPort() netip.AddrPort {
	port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&a.Port))[:])
	return netip.AddrPortFrom(a.IP(), port)
}

// Socket is a non-blocking UDP socket that moves datagrams in bursts. It is not registered with
// Go's network poller, which would cost a wake-up for each datagram. Only one loop may call its
// methods, apart from SendOne, AnswerOne and Rebind.
type Socket struct {
	fd      int
	ipv6    bool
	in, out datagrams
	direct  direct
	// called is nil unless the socket is bound to a wildcard.
	called *calledAddrs
}

// datagrams is the arguments of one recvmmsg or sendmmsg. Each header is a struct mmsghdr, and
// points to the vector, address and packet with the same index.
type datagrams struct {
	headers [Burst]struct {
		unix.Msghdr
		size uint32
	}
	vectors [Burst]unix.Iovec
	addrs   [Burst]Addr
	packets [Burst]fastlane.Packet
	// queued is how many wait for the next Flush.
	queued int
}

// OpenSocket binds to an address that other sockets of this process may share (SO_REUSEPORT).
// Steering decides which of them gets each datagram. The zero address means any port, for both IPv4
// and IPv6 where the machine has both.
func OpenSocket(addr netip.AddrPort) (*Socket, error) {
	s := &Socket{ipv6: !addr.Addr().Unmap().Is4()}
	var err error
	if s.ipv6 {
		s.fd, err = unix.Socket(unix.AF_INET6,
			unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		s.ipv6 = err == nil
	}
	if !s.ipv6 {
		s.fd, err = unix.Socket(unix.AF_INET,
			unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	}
	if err != nil {
		return nil, err
	}
	// The privileged options may exceed the limits net.core.rmem_max and wmem_max.
	bufferOptions := map[int]int{
		unix.SO_RCVBUF: unix.SO_RCVBUFFORCE,
		unix.SO_SNDBUF: unix.SO_SNDBUFFORCE,
	}
	for plain, privileged := range bufferOptions {
		if unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, privileged, bufferBytes) != nil {
			_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, plain, bufferBytes)
		}
	}
	warnOfSmallBuffer(s.fd)
	// With "don't fragment" set, the kernel need not draw an IP ID for each datagram from a counter
	// that all cores share.
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
	if s.ipv6 {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	if addr.IsValid() {
		_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		raw := s.AddrOf(addr)
		_, _, errno := unix.Syscall(
			unix.SYS_BIND, uintptr(s.fd), uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet6)
		if errno != 0 {
			s.Close()
			return nil, fmt.Errorf(
				"listen udp %s: %w: a frontend needs its port for both TCP and UDP", addr, errno)
		}
	}
	s.in.link()
	s.out.link()
	if addr.Addr().Unmap().IsUnspecified() {
		s.askWhereCalled()
	}
	return s, nil
}

// link points each header to its vector, address and packet.
func (d *datagrams) link() {
	for i := range Burst {
		d.vectors[i] = unix.Iovec{Base: &d.packets[i].Bytes[0]}
		d.vectors[i].SetLen(fastlane.MaxDatagram)
		d.headers[i].Msghdr = unix.Msghdr{
			Name:    (*byte)(unsafe.Pointer(&d.addrs[i])),
			Namelen: unix.SizeofSockaddrInet6,
			Iov:     &d.vectors[i],
			Iovlen:  1,
		}
	}
}

// Close releases the socket.
func (s *Socket) Close() { _ = unix.Close(s.fd) }

// Rebind gives a socket that was opened without an address another port, from its next datagram on.
// Disconnecting does that in Linux, and keeps the descriptor. Any goroutine may call it.
func (s *Socket) Rebind() {
	unspecified := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, _ = unix.RawSyscall(unix.SYS_CONNECT, uintptr(s.fd),
		uintptr(unsafe.Pointer(&unspecified)), unsafe.Sizeof(unspecified))
}

// AddrOf converts an address to the form that this socket needs.
func (s *Socket) AddrOf(addr netip.AddrPort) (raw Addr) {
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:], addr.Port())
	if ip := addr.Addr().Unmap(); s.ipv6 {
		raw.Family = unix.AF_INET6
		raw.Addr = ip.As16()
	} else {
		raw.Family = unix.AF_INET
		if ip.Is4() {
			(*unix.RawSockaddrInet4)(unsafe.Pointer(&raw)).Addr = ip.As4()
		}
	}
	return raw
}

// Receive reads up to a burst of datagrams into this socket's buffers, and returns how many there
// were. from is the socket itself, or another on the same port whose work is being stolen.
func (s *Socket) Receive(from *Socket) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(from.fd),
		uintptr(unsafe.Pointer(&s.in.headers)), Burst, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	for i := range n {
		s.in.addrs[i].path = xdp.Path{}
		if s.called != nil {
			s.in.headers[i].SetControllen(len(s.called[i])) // The kernel has changed it.
		}
	}
	return int(n)
}

// LastWaited is how long the datagram that was last received had been in the socket. The first call
// makes the kernel begin to stamp datagrams. The stamps are from the wall clock, but a step of that
// clock spoils only one reading.
func (s *Socket) LastWaited() time.Duration {
	var stamp unix.Timespec
	_, _, errno := unix.RawSyscall(
		unix.SYS_IOCTL, uintptr(s.fd), unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&stamp)))
	if errno != 0 {
		return 0
	}
	return max(time.Duration(time.Now().UnixNano()-stamp.Nano()), 0)
}

// Received parses datagram i of the last burst, without authenticating it. The results are valid
// until the next Receive.
func (s *Socket) Received(i int) (*fastlane.Packet, fastlane.Frame, bool) {
	p := &s.in.packets[i]
	f, ok := fastlane.Parse(p.Bytes[:s.in.headers[i].size])
	return p, f, ok
}

// Sender is where datagram i of the last burst came from. It is valid until the next Receive.
func (s *Socket) Sender(i int) *Addr { return &s.in.addrs[i] }

// Send seals a frame, and queues it until the next Flush or until a burst is full.
func (s *Socket) Send(session *fastlane.Session, f fastlane.Frame, from Source, to *Addr) {
	out := &s.out
	if !to.path.IsZero() {
		out = s.direct.out
	}
	i := out.queued
	out.vectors[i].SetLen(len(session.Seal(&out.packets[i], f)))
	out.addrs[i] = *to
	out.headers[i].Control = unsafe.SliceData(from)
	out.headers[i].SetControllen(len(from))
	out.queued++
	if out.queued == Burst {
		s.Flush()
	}
}

// Flush sends what is queued.
func (s *Socket) Flush() {
	s.sendAll(&s.out)
	if out := s.direct.out; out != nil && out.queued > 0 {
		if !s.direct.send() {
			s.sendAll(out)
		}
		out.queued = 0
	}
}

// sendAll skips a datagram that the kernel refuses, as if the network had lost it. Whoever waits
// for that one will retry.
func (s *Socket) sendAll(out *datagrams) {
	for sent := 0; sent < out.queued; {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.fd),
			uintptr(unsafe.Pointer(&out.headers[sent])), uintptr(out.queued-sent), 0, 0, 0)
		if errno != 0 {
			n = 1
		}
		sent += int(n)
	}
	out.queued = 0
}

// AnswerOne is SendOne for a datagram that must leave from the address that was called.
func (s *Socket) AnswerOne(datagram []byte, from Source, to *Addr) {
	vector := unix.Iovec{Base: &datagram[0]}
	vector.SetLen(len(datagram))
	header := unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(to)), Namelen: unix.SizeofSockaddrInet6,
		Iov: &vector, Iovlen: 1, Control: unsafe.SliceData(from),
	}
	header.SetControllen(len(from))
	_, _, _ = unix.RawSyscall(unix.SYS_SENDMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&header)), 0)
}

// SendOne sends one datagram at once. Any goroutine may call it.
func (s *Socket) SendOne(datagram []byte, to netip.AddrPort) {
	raw := s.AddrOf(to)
	_, _, _ = unix.Syscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&datagram[0])),
		uintptr(len(datagram)), 0,
		uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet6)
}
