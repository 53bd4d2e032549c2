package client

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
)

// socket sends and receives datagrams with one raw system call each (sendto and recvmsg). The
// calls never block, so the Go scheduler need not be told of them. Go's network poller does not
// watch the socket: an event loop does.
type socket struct {
	// mu keeps fd from being closed, and so from naming another file, during a system call.
	mu sync.Mutex
	fd uintptr
	// mayHaveBounces says that a call has failed, perhaps to report an ICMP error.
	mayHaveBounces bool
}

// newSocket takes conn over.
func newSocket(conn *net.UDPConn, _ bool) (*socket, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := new(socket)
	var errno syscall.Errno
	err = raw.Control(func(fd uintptr) {
		s.fd, _, errno = syscall.Syscall(syscall.SYS_FCNTL, fd, syscall.F_DUPFD_CLOEXEC, 0)
	})
	if err != nil {
		return nil, err
	} else if errno != 0 {
		return nil, errno
	}
	setOptions(int(s.fd))
	return s, nil
}

// setOptions sets the "don't fragment" bit. Linux gives each datagram that may be fragmented an IP
// ID from a shared counter, and cores contend for that. It asks for ICMP errors, which tell at once
// that a frontend's process has died, and for the time at which each datagram has arrived.
func setOptions(fd int) {
	_ = syscall.SetsockoptInt(fd, syscall.IPPROTO_IP, syscall.IP_MTU_DISCOVER,
		syscall.IP_PMTUDISC_DO)
	_ = syscall.SetsockoptInt(fd, syscall.IPPROTO_IP, syscall.IP_RECVERR, 1)
	_ = syscall.SetsockoptInt(fd, syscall.IPPROTO_IPV6, syscall.IPV6_RECVERR, 1)
	_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1)
}

// send may lose the datagram, as the network may.
func (s *socket) send(datagram []byte, to netip.AddrPort) {
	addr := syscall.RawSockaddrInet6{Family: syscall.AF_INET6, Addr: to.Addr().As16()}
	if to.Addr().Is4() {
		// An IPv4 address is smaller, and has its port at the same offset.
		addr4 := (*syscall.RawSockaddrInet4)(unsafe.Pointer(&addr))
		*addr4 = syscall.RawSockaddrInet4{Family: syscall.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&addr.Port))[:], to.Port())
	s.mu.Lock()
	defer s.mu.Unlock()
	for range 2 { // A call that reports an earlier datagram's ICMP error sends nothing.
		_, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, s.fd,
			uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)), 0,
			uintptr(unsafe.Pointer(&addr)), syscall.SizeofSockaddrInet6)
		if errno == 0 {
			return
		}
		s.mayHaveBounces = true
	}
}

// readUnlessWatched has nothing to do on Linux.
func (*socket) readUnlessWatched(func(*fastlane.Packet, int, time.Time)) {}

// tryReceive reads a datagram if one has arrived. It also returns those of our own datagrams that
// have bounced, as ICMP errors quote them.
func (s *socket) tryReceive(buffer []byte) (n int, arrived time.Time, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range batch.Window { // A flood of errors must not keep the caller here.
		if s.mayHaveBounces {
			size, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, s.fd,
				uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)),
				syscall.MSG_ERRQUEUE, 0, 0)
			if errno == 0 {
				return int(size), time.Time{}, true
			}
			s.mayHaveBounces = false
		}
		n, arrived, errno := receiveWithStamp(s.fd, buffer)
		if errno == 0 || errno == syscall.EAGAIN || errno == syscall.EBADF {
			return n, arrived, errno == 0
		}
		s.mayHaveBounces = true
	}
	return 0, time.Time{}, false
}

func receiveWithStamp(fd uintptr, buffer []byte) (n int, arrived time.Time, _ syscall.Errno) {
	var control struct {
		syscall.Cmsghdr
		stamp syscall.Timespec
	}
	vector := syscall.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := syscall.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	size, _, errno := syscall.RawSyscall(syscall.SYS_RECVMSG, fd,
		uintptr(unsafe.Pointer(&message)), 0)
	if errno == 0 && control.Type == syscall.SCM_TIMESTAMPNS {
		arrived = time.Unix(control.stamp.Unix())
	}
	return int(size), arrived, errno
}

func (s *socket) descriptor() int { return int(s.fd) }

// noDescriptor is -1, with which every system call fails.
const noDescriptor = ^uintptr(0)

func (s *socket) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = syscall.Close(int(s.fd)) // It fails only if the socket has been closed before.
	s.fd = noDescriptor
}
