package client

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"unsafe"
)

// socket sends and receives datagrams with one raw system call each. They never block, so the runtime need not
// be told of them, and most reads need no second one to find the socket empty.
type socket struct {
	*net.UDPConn
	raw syscall.RawConn

	// mu guards the arguments of sendPending, which is made once so that sending allocates nothing.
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
		_, _, _ = syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&s.pending[0])), uintptr(len(s.pending)), 0,
			uintptr(unsafe.Pointer(&s.to)), syscall.SizeofSockaddrInet6)
	}
	// A datagram that may not be fragmented needs no number from a counter that all cores share.
	return s, raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_MTU_DISCOVER, syscall.IP_PMTUDISC_DO)
	})
}

// send may lose the datagram, as the network may.
func (s *socket) send(datagram []byte, to netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending, s.to = datagram, syscall.RawSockaddrInet6{Family: syscall.AF_INET6, Addr: to.Addr().As16()}
	if to.Addr().Is4() {
		*(*syscall.RawSockaddrInet4)(unsafe.Pointer(&s.to)) = syscall.RawSockaddrInet4{Family: syscall.AF_INET, Addr: to.Addr().As4()}
	}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&s.to.Port))[:], to.Port())
	_ = s.raw.Control(s.sendPending)
}

// receive reads into buffer until the socket is closed. take says whether more may have arrived already.
func (s *socket) receive(buffer []byte, take func(n int) (more bool)) {
	_ = s.raw.Read(func(fd uintptr) (stop bool) {
		for {
			n, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
			if errno != 0 || !take(int(n)) {
				return false
			}
		}
	})
}
