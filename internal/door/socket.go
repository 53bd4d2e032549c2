package door

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/fastlane"
)

const (
	// burst is how many datagrams one system call moves.
	burst = 32
	// bufferBytes holds every gateway's request at once, where the kernel allows that much.
	bufferBytes = 4 << 20
)

// sockaddr is large enough for either family.
type sockaddr = unix.RawSockaddrInet6

// socket moves datagrams in bursts. Go's poller never sees it, since that costs a wake-up for each datagram.
type socket struct {
	fd      int
	ipv6    bool
	in, out datagrams
	// queued is how many of out are filled.
	queued int
}

type datagrams struct {
	headers [burst]struct {
		unix.Msghdr
		size uint32
	}
	vectors [burst]unix.Iovec
	addrs   [burst]sockaddr
	packets [burst]fastlane.Packet
}

// openSocket binds to an address that other sockets of this process may share; steering says which gets what.
// The zero address is any port, of both families where the machine has both.
func openSocket(addr netip.AddrPort) (*socket, error) {
	s := &socket{ipv6: !addr.Addr().Unmap().Is4()}
	var err error
	if s.ipv6 {
		s.fd, err = unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		s.ipv6 = err == nil
	}
	if !s.ipv6 {
		s.fd, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	}
	if err != nil {
		return nil, err
	}
	for plain, privileged := range map[int]int{unix.SO_RCVBUF: unix.SO_RCVBUFFORCE, unix.SO_SNDBUF: unix.SO_SNDBUFFORCE} {
		if unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, privileged, bufferBytes) != nil {
			_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, plain, bufferBytes)
		}
	}
	// A datagram that may not be fragmented needs no number from a counter that all cores share.
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
	if s.ipv6 {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	if addr.IsValid() {
		_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		raw := s.sockaddr(addr)
		if _, _, errno := unix.Syscall(unix.SYS_BIND, uintptr(s.fd), uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet6); errno != 0 {
			s.close()
			return nil, fmt.Errorf("listen udp %s: %w: a door needs its port for both TCP and UDP", addr, errno)
		}
	}
	for _, d := range []*datagrams{&s.in, &s.out} {
		for i := range burst {
			d.vectors[i] = unix.Iovec{Base: &d.packets[i].Bytes[0]}
			d.vectors[i].SetLen(fastlane.MaxDatagram)
			d.headers[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&d.addrs[i])), Namelen: unix.SizeofSockaddrInet6, Iov: &d.vectors[i], Iovlen: 1}
		}
	}
	return s, nil
}

func (s *socket) close() { _ = unix.Close(s.fd) }

func (s *socket) sockaddr(addr netip.AddrPort) (raw sockaddr) {
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:], addr.Port())
	if ip := addr.Addr().Unmap(); s.ipv6 {
		raw.Family, raw.Addr = unix.AF_INET6, ip.As16()
	} else if raw.Family = unix.AF_INET; ip.Is4() {
		(*unix.RawSockaddrInet4)(unsafe.Pointer(&raw)).Addr = ip.As4()
	}
	return raw
}

// receive fills in from this socket or another on its port, and returns how many datagrams there were.
func (s *socket) receive(from *socket) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(from.fd), uintptr(unsafe.Pointer(&s.in.headers)), burst, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (s *socket) received(i int) (*fastlane.Packet, fastlane.Frame, bool) {
	p := &s.in.packets[i]
	f, ok := fastlane.Parse(p.Bytes[:s.in.headers[i].size])
	return p, f, ok
}

// send queues a frame until the next flush.
func (s *socket) send(session *fastlane.Session, f fastlane.Frame, to *sockaddr) {
	i := s.queued
	s.out.vectors[i].SetLen(len(session.Seal(&s.out.packets[i], f)))
	s.out.addrs[i] = *to
	if s.queued++; s.queued == burst {
		s.flush()
	}
}

// flush skips a datagram that the kernel refuses. Its sender asks again.
func (s *socket) flush() {
	for sent := 0; sent < s.queued; {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.out.headers[sent])), uintptr(s.queued-sent), 0, 0, 0)
		if errno != 0 {
			n = 1
		}
		sent += int(n)
	}
	s.queued = 0
}

// sendOne may be called from any goroutine.
func (s *socket) sendOne(datagram []byte, to netip.AddrPort) {
	raw := s.sockaddr(to)
	_, _, _ = unix.Syscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)), 0,
		uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet6)
}
