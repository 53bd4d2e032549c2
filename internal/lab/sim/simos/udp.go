package simos

import (
	"bytes"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// datagramOverhead is about what Linux charges a socket's buffer for each datagram.
const datagramOverhead = 768

type udpSocket struct {
	sleepers
	local, remote netip.AddrPort
	sharesPort    bool
	// steering chooses among the sockets that share the port. It may be nil.
	steering *bpf.VM

	inbox         []datagram
	bufferedBytes int
	// lastArrival is that of the datagram which was read last.
	lastArrival instant
	// bounces are those of its own datagrams that have found no socket, if it has asked for them
	// with IP_RECVERR. The first call after one is due fails, which hasReported notes.
	bounces                   []datagram
	wantsBounces, hasReported bool
}

type datagram struct {
	data []byte
	from netip.AddrPort
	due  instant
}

// mmsghdr is an element of the arrays that sendmmsg and recvmmsg take.
type mmsghdr struct {
	unix.Msghdr
	size uint32
}

var udpPorts ports[*udpSocket]

func (s *udpSocket) addr() netip.AddrPort { return s.local }

func (s *udpSocket) readyAt(event int16) instant {
	if event == unix.POLLOUT {
		return 0
	}
	at := never
	if event == unix.POLLIN && len(s.inbox) > 0 {
		at = s.inbox[0].due
	}
	if event == unix.POLLIN && len(s.bounces) > 0 && !s.hasReported {
		at = min(at, s.bounces[0].due)
	}
	return at
}

func (s *udpSocket) hasBounce() bool { return len(s.bounces) > 0 && s.bounces[0].due <= now() }

// reportsBounce says whether the present call must fail for that.
func (s *udpSocket) reportsBounce() bool {
	reports := s.hasBounce() && !s.hasReported
	s.hasReported = s.hasReported || reports
	return reports
}

func (s *udpSocket) takeBounce(into []byte) (int, unix.Errno) {
	if !s.hasBounce() {
		return 0, unix.EAGAIN
	}
	n := copy(into, s.bounces[0].data)
	s.bounces = s.bounces[1:]
	s.hasReported = false
	return n, 0
}

func (s *udpSocket) read(into []byte) (int, unix.Errno) {
	d, errno := s.take()
	return copy(into, d.data), errno
}

func (s *udpSocket) write(data []byte) (int, unix.Errno) { return s.send(data, nil) }

func (s *udpSocket) close() { udpPorts.remove(s) }

func (s *udpSocket) serve(c *call) (int, unix.Errno) {
	switch c.trap {
	case unix.SYS_BIND:
		return 0, s.bind(readAddr(c.pointer(1)))
	case unix.SYS_CONNECT:
		if arg[unix.RawSockaddr](c, 1).Family == unix.AF_UNSPEC {
			udpPorts.remove(s) // The next datagram draws another port.
			s.local = netip.AddrPort{}
			return 0, 0
		}
		to := readAddr(c.pointer(1))
		if !isLocal(to) {
			return 0, unix.ENETUNREACH
		}
		s.remote = concrete(to)
		s.bindUnlessBound(loopback)
		return 0, 0
	case unix.SYS_SENDTO:
		return s.send(slice[byte](c, 1), c.pointer(4))
	case unix.SYS_RECVFROM:
		if c.int(3)&unix.MSG_ERRQUEUE != 0 {
			return s.takeBounce(slice[byte](c, 1))
		}
		d, errno := s.take()
		writeAddr(c.pointer(4), arg[uint32](c, 5), d.from)
		return copy(slice[byte](c, 1), d.data), errno
	case unix.SYS_SENDMSG:
		return s.sendMessage(arg[unix.Msghdr](c, 1))
	case unix.SYS_RECVMSG:
		return s.takeMessage(arg[unix.Msghdr](c, 1))
	case unix.SYS_SENDMMSG:
		return eachMessage(slice[mmsghdr](c, 1), s.sendMessage)
	case unix.SYS_RECVMMSG:
		return eachMessage(slice[mmsghdr](c, 1), s.takeMessage)
	case unix.SYS_IOCTL:
		if c.int(1) == unix.SIOCGSTAMPNS {
			if s.lastArrival == 0 {
				return 0, unix.ENOENT
			}
			*arg[unix.Timespec](c, 2) = unix.NsecToTimespec(int64(s.lastArrival))
			return 0, 0
		}
	case unix.SYS_SETSOCKOPT:
		switch optionOf(c) {
		case option{unix.SOL_SOCKET, unix.SO_REUSEPORT}:
			s.sharesPort = true
			return 0, 0
		case option{unix.IPPROTO_IP, unix.IP_RECVERR}:
			s.wantsBounces = true
			return 0, 0
		case option{unix.IPPROTO_IPV6, unix.IPV6_RECVERR},
			option{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS}:
			return 0, unix.ENOPROTOOPT
		case option{unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF}:
			return 0, s.steer(arg[unix.SockFprog](c, 3))
		}
	}
	return serveSocket(c, s.local, s.remote)
}

func (s *udpSocket) bind(addr netip.AddrPort) unix.Errno {
	if !isLocal(addr) {
		return unix.EADDRNOTAVAIL
	}
	addr = udpPorts.draw(addr)
	excludes := func(other *udpSocket) bool { return !other.sharesPort || !s.sharesPort }
	if slices.ContainsFunc(udpPorts.at(addr), excludes) {
		return unix.EADDRINUSE
	}
	s.local = addr
	udpPorts.add(s)
	return 0
}

func (s *udpSocket) bindUnlessBound(ip netip.Addr) {
	if !s.local.IsValid() {
		_ = s.bind(netip.AddrPortFrom(ip, 0)) // A port that is drawn is free.
	}
}

func (s *udpSocket) steer(program *unix.SockFprog) unix.Errno {
	var instructions []bpf.Instruction
	for _, f := range unsafe.Slice(program.Filter, program.Len) {
		raw := bpf.RawInstruction{Op: f.Code, Jt: f.Jt, Jf: f.Jf, K: f.K}
		instructions = append(instructions, raw.Disassemble())
	}
	vm, err := bpf.NewVM(instructions)
	if err != nil {
		refuse("this BPF program (%v)", err)
	}
	for _, sharing := range udpPorts.at(s.local) {
		sharing.steering = vm
	}
	return 0
}

// send takes a nil sockaddr to mean the address that the socket is connected to.
func (s *udpSocket) send(data []byte, sockaddr unsafe.Pointer) (int, unix.Errno) {
	to := s.remote
	if sockaddr != nil {
		to = readAddr(sockaddr)
	}
	if !isLocal(to) {
		return 0, unix.ENETUNREACH
	}
	s.bindUnlessBound(netip.IPv4Unspecified())
	if s.reportsBounce() {
		return 0, unix.ECONNREFUSED
	}
	sharing := udpPorts.at(concrete(to))
	if len(sharing) == 0 {
		if s.wantsBounces {
			due := after(2 * linkDelay())
			s.bounces = append(s.bounces, datagram{data: bytes.Clone(data), due: due})
			s.wakeBy(due)
		}
		return len(data), 0
	}
	d := datagram{data: bytes.Clone(data), from: concrete(s.local), due: after(linkDelay())}
	chosen := int(d.from.Port())
	if vm := sharing[0].steering; vm != nil {
		chosen, _ = vm.Run(d.data) // A datagram that is too short gives zero, as in Linux.
	}
	receiver := sharing[chosen%len(sharing)]
	if receiver.bufferedBytes < 2*bufferBytes {
		receiver.bufferedBytes += len(data) + datagramOverhead
		receiver.inbox = append(receiver.inbox, d)
		receiver.wakeBy(d.due)
	}
	return len(data), 0
}

func (s *udpSocket) take() (datagram, unix.Errno) {
	if s.reportsBounce() {
		return datagram{}, unix.ECONNREFUSED
	}
	if len(s.inbox) == 0 || s.inbox[0].due > now() {
		return datagram{}, unix.EAGAIN
	}
	d := s.inbox[0]
	s.inbox[0] = datagram{}
	s.inbox = s.inbox[1:]
	s.bufferedBytes -= len(d.data) + datagramOverhead
	s.lastArrival = d.due
	return d, 0
}

func (s *udpSocket) sendMessage(m *unix.Msghdr) (int, unix.Errno) {
	return s.send(gather(unsafe.Slice(m.Iov, m.Iovlen)), unsafe.Pointer(m.Name))
}

func (s *udpSocket) takeMessage(m *unix.Msghdr) (size int, errno unix.Errno) {
	d, errno := s.take()
	if errno != 0 {
		return 0, errno
	}
	writeAddr(unsafe.Pointer(m.Name), &m.Namelen, d.from)
	m.Controllen = 0
	for _, v := range unsafe.Slice(m.Iov, m.Iovlen) {
		size += copy(unsafe.Slice(v.Base, v.Len), d.data[size:])
	}
	return size, 0
}

// eachMessage stops at the first error, and returns it only if no message came before it.
func eachMessage(messages []mmsghdr, move func(*unix.Msghdr) (int, unix.Errno)) (int, unix.Errno) {
	for i := range messages {
		size, errno := move(&messages[i].Msghdr)
		if errno != 0 && i == 0 {
			return 0, errno
		} else if errno != 0 {
			return i, 0
		}
		messages[i].size = uint32(size)
	}
	return len(messages), 0
}
