package client

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"unsafe"
)

// socket sends and receives datagrams with one raw system call each (sendto and recvfrom). That
// saves two costs of net.UDPConn on the path of every timestamp. The calls never block, so the Go
// scheduler need not be told of them. And when no other answer is expected, the reader goes back to
// sleep without a second recvfrom to find the socket empty.
type socket struct {
	*net.UDPConn
	raw syscall.RawConn

	// mu guards pending and to, which are the arguments of sendPending. That closure is made once,
	// so that sending allocates nothing.
	mu          sync.Mutex
	pending     []byte
	to          syscall.RawSockaddrInet6
	sendPending func(fd uintptr)
}

func newSocket(conn *net.UDPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{UDPConn: conn, raw: raw}
	s.sendPending = func(fd uintptr) {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_SENDTO, fd,
			uintptr(unsafe.Pointer(&s.pending[0])), uintptr(len(s.pending)), 0,
			uintptr(unsafe.Pointer(&s.to)), syscall.SizeofSockaddrInet6)
	}
	// Set the "don't fragment" bit. Linux gives each datagram that may be fragmented an IP ID from
	// a shared counter, and cores contend for that.
	return s, raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_MTU_DISCOVER,
			syscall.IP_PMTUDISC_DO)
	})
}

// send may lose the datagram, as the network may.
func (s *socket) send(datagram []byte, to netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending = datagram
	s.to = syscall.RawSockaddrInet6{Family: syscall.AF_INET6, Addr: to.Addr().As16()}
	if to.Addr().Is4() {
		// An IPv4 address is smaller, and has its port at the same offset.
		to4 := (*syscall.RawSockaddrInet4)(unsafe.Pointer(&s.to))
		*to4 = syscall.RawSockaddrInet4{Family: syscall.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&s.to.Port))[:], to.Port())
	_ = s.raw.Control(s.sendPending)
}

// receive reads datagrams into buffer, and calls take for each, until the socket is closed. take
// returns whether another datagram may have arrived already. If not, receive waits for epoll.
func (s *socket) receive(buffer []byte, take func(n int) (more bool)) {
	_ = s.raw.Read(func(fd uintptr) (stop bool) {
		for {
			n, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd,
				uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
			if errno != 0 || !take(int(n)) {
				return false
			}
		}
	})
}
