package client

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/ledgerline/meridian/client/batch"
)

// socket sends and receives datagrams with one raw system call each (sendto and recvfrom). That
// saves two costs of net.UDPConn on the path of every timestamp. The calls never block, so the Go
// scheduler need not be told of them. And when no other answer is expected, the reader goes back to
// sleep without a second recvfrom to find the socket empty.
type socket struct {
	// mu keeps fd from being closed, and so from naming another file, during a system call.
	mu sync.Mutex
	fd uintptr

	// mayHaveBounces says that a call has failed, perhaps to report an ICMP error.
	mayHaveBounces atomic.Bool

	// conn is nil in a polled socket.
	conn *net.UDPConn
	raw  syscall.RawConn
}

// newSocket takes conn over. A polled socket is withdrawn from epoll, and has no receive.
func newSocket(conn *net.UDPConn, isPolled bool) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{conn: conn, raw: raw}
	if err := raw.Control(s.adopt); err != nil || !isPolled {
		return s, err
	}
	defer conn.Close()
	fd, _, errno := syscall.Syscall(syscall.SYS_FCNTL, s.fd, syscall.F_DUPFD_CLOEXEC, 0)
	if errno != 0 {
		return nil, errno
	}
	return &socket{fd: fd}, nil
}

// adopt also sets the "don't fragment" bit. Linux gives each datagram that may be fragmented an IP
// ID from a shared counter, and cores contend for that. And it asks for ICMP errors, which tell at
// once that a frontend's process has died.
func (s *socket) adopt(fd uintptr) {
	s.fd = fd
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_MTU_DISCOVER,
		syscall.IP_PMTUDISC_DO)
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_RECVERR, 1)
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IPV6, syscall.IPV6_RECVERR, 1)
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
		s.mayHaveBounces.Store(true)
	}
}

// receive reads datagrams into buffer, and calls take for each, until the socket is closed. take
// returns whether another datagram may have arrived already. If not, receive waits for epoll.
func (s *socket) receive(buffer []byte, take func(n int) (more bool)) {
	readAll := func(fd uintptr) (stop bool) {
		for {
			if n, ok := s.read(fd, buffer); !ok || !take(n) {
				return false
			}
		}
	}
	// Go also fails the wait if an ICMP error arrives while the send buffer is full.
	for !errors.Is(s.raw.Read(readAll), net.ErrClosed) {
		time.Sleep(lookGap)
	}
}

// tryReceive reads a datagram if one has arrived. It may be called while receive runs.
func (s *socket) tryReceive(buffer []byte) (n int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.read(s.fd, buffer)
}

// read also returns those of our own datagrams that have bounced, as ICMP errors quote them.
func (s *socket) read(fd uintptr, buffer []byte) (n int, ok bool) {
	recv := func(flags uintptr) (int, syscall.Errno) {
		size, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd,
			uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), flags, 0, 0)
		return int(size), errno
	}
	for range batch.Window { // A flood of errors must not keep the caller here.
		if s.mayHaveBounces.Load() && s.mayHaveBounces.Swap(false) {
			if n, errno := recv(syscall.MSG_ERRQUEUE); errno == 0 {
				s.mayHaveBounces.Store(true)
				return n, true
			}
		}
		n, errno := recv(0)
		if errno == 0 || errno == syscall.EAGAIN || errno == syscall.EBADF {
			return n, errno == 0
		}
		s.mayHaveBounces.Store(true)
	}
	return 0, false
}

func (s *socket) descriptor() int { return int(s.fd) }

// noDescriptor is -1, with which every system call fails.
const noDescriptor = ^uintptr(0)

// Close waits for receive to return.
func (s *socket) Close() {
	s.mu.Lock()
	fd := s.fd
	s.fd = noDescriptor
	s.mu.Unlock()
	if s.conn == nil {
		_ = syscall.Close(int(fd)) // It fails only if the socket has been closed before.
		return
	}
	s.conn.Close()
}
