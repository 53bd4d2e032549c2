package simos

import (
	"bytes"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// stream is a TCP socket, or one end of a pipe.
type stream struct {
	sleepers
	local, remote netip.AddrPort
	isPipe        bool

	isListening bool
	backlog     []*stream

	// peer is nil unless a connection has been made. It is known to be made, or to have failed with
	// refusal, from connectedAt.
	peer        *stream
	connectedAt instant
	refusal     unix.Errno

	inbox         []segment
	bufferedBytes int
	// lastData is when data was last sent or read.
	lastData instant
	// resetAt is when a reset arrives, after which a write fails. It is zero if none was sent.
	resetAt instant

	hasSentEnd, isClosed, resetsOnClose bool
}

// segment with no data ends the stream, and a read then returns its error, which may be zero.
type segment struct {
	data []byte
	err  unix.Errno
	due  instant
}

var tcpPorts ports[*stream]

func (s *stream) addr() netip.AddrPort { return s.local }

func openPipe(fds *[2]int32, flags int) (int, unix.Errno) {
	reader := &stream{isPipe: true}
	writer := &stream{isPipe: true, peer: reader}
	reader.peer = writer
	fds[0] = int32(open(reader, flags))
	fds[1] = int32(open(writer, flags))
	return 0, 0
}

func (s *stream) arrival() instant {
	if s.isPipe {
		return now()
	}
	return after(linkDelay())
}

// room is unlimited in a pipe. All processes share the lock of os.Stderr, so none may wait with it.
func (s *stream) room() int {
	if s.isPipe {
		return 1 << 30
	}
	return bufferBytes - s.peer.bufferedBytes
}

func (s *stream) readyAt(event int16) instant {
	last := len(s.inbox) - 1
	switch {
	case event == unix.POLLOUT && (s.peer == nil || s.room() > 0):
		return s.connectedAt
	case event == unix.POLLIN && len(s.backlog) > 0:
		return s.backlog[0].connectedAt
	case event == unix.POLLIN && last >= 0:
		return s.inbox[0].due
	case event == unix.POLLIN && s.peer == nil && !s.isListening:
		return 0 // The call will fail at once.
	case event == unix.POLLRDHUP && last >= 0 && s.inbox[last].data == nil:
		return s.inbox[last].due
	}
	return never
}

func (s *stream) read(into []byte) (n int, errno unix.Errno) {
	if s.peer == nil {
		return 0, unix.ENOTCONN
	}
	if s.readyAt(unix.POLLIN) > now() {
		return 0, unix.EAGAIN
	}
	if end := &s.inbox[0]; end.data == nil {
		errno = end.err
		end.err = 0
		return 0, errno
	}
	if s.bufferedBytes >= bufferBytes {
		s.peer.wakeBy(s.arrival())
	}
	for n < len(into) && s.readyAt(unix.POLLIN) <= now() && s.inbox[0].data != nil {
		first := &s.inbox[0]
		copied := copy(into[n:], first.data)
		n += copied
		first.data = first.data[copied:]
		if len(first.data) == 0 {
			*first = segment{}
			s.inbox = s.inbox[1:]
		}
	}
	s.bufferedBytes -= n
	s.lastData = now()
	return n, 0
}

func (s *stream) write(data []byte) (int, unix.Errno) {
	switch {
	case s.peer == nil:
		return 0, unix.ENOTCONN
	case s.hasSentEnd || (s.resetAt != 0 && s.resetAt <= now()):
		return 0, unix.EPIPE
	case len(data) == 0:
		return 0, 0
	case s.peer.isClosed:
		if s.resetAt == 0 {
			s.resetAt = s.arrival()
		}
		return len(data), 0
	case s.room() <= 0:
		return 0, unix.EAGAIN
	}
	data = data[:min(len(data), s.room())]
	s.lastData = now()
	s.peer.bufferedBytes += len(data)
	s.peer.receive(segment{data: bytes.Clone(data), due: s.arrival()})
	return len(data), 0
}

func (s *stream) receive(next segment) {
	s.inbox = append(s.inbox, next)
	s.wakeBy(next.due)
}

func (s *stream) sendEnd(err unix.Errno) {
	if s.peer != nil && !s.hasSentEnd && !s.peer.isClosed {
		s.peer.receive(segment{err: err, due: s.arrival()})
	}
	s.hasSentEnd = true
}

// close resets the connection if data has arrived that was not read, as Linux does.
func (s *stream) close() {
	s.stopListening()
	hasUnread := s.bufferedBytes > 0 && s.inbox[0].due <= now()
	if s.peer != nil && !s.isPipe && (hasUnread || s.resetsOnClose) {
		s.sendEnd(unix.ECONNRESET)
		s.peer.resetAt = s.arrival()
	}
	s.sendEnd(0)
	s.isClosed = true
	s.inbox = nil
	s.bufferedBytes = 0
	if s.peer != nil {
		s.peer.wakeBy(s.arrival()) // It may be waiting for room.
	}
}

func (s *stream) stopListening() {
	tcpPorts.remove(s)
	s.isListening = false
	for _, waiting := range s.backlog {
		waiting.resetsOnClose = true
		waiting.close()
	}
	s.backlog = nil
}

func (s *stream) serve(c *call) (int, unix.Errno) {
	switch c.trap {
	case unix.SYS_BIND:
		return 0, s.bind(readAddr(c.pointer(1)))
	case unix.SYS_LISTEN:
		s.isListening = true
		return 0, 0
	case unix.SYS_CONNECT:
		return 0, s.connect(readAddr(c.pointer(1)))
	case unix.SYS_ACCEPT4:
		return s.accept(c)
	case unix.SYS_SHUTDOWN:
		s.stopListening()
		if c.int(1) != unix.SHUT_RD {
			s.sendEnd(0)
		}
		s.wakeBy(now())
		return 0, 0
	case unix.SYS_IOCTL:
		if c.int(1) == unix.SIOCOUTQNSD {
			*arg[int32](c, 2) = 0 // Whatever a write takes is sent at once.
			return 0, 0
		}
	case unix.SYS_SETSOCKOPT:
		if optionOf(c) == (option{unix.SOL_SOCKET, unix.SO_LINGER}) {
			s.resetsOnClose = *arg[unix.Linger](c, 3) == unix.Linger{Onoff: 1}
			return 0, 0
		}
	case unix.SYS_GETSOCKOPT:
		switch optionOf(c) {
		case option{unix.SOL_SOCKET, unix.SO_ERROR}:
			*arg[int32](c, 3) = int32(s.refusal)
			return 0, 0
		case option{unix.IPPROTO_TCP, unix.TCP_INFO}:
			idle := uint32(time.Duration(now() - s.lastData).Milliseconds())
			*arg[unix.TCPInfo](c, 3) = unix.TCPInfo{
				Rtt: 300, Min_rtt: 200, Last_data_recv: idle, Last_data_sent: idle,
			}
			return 0, 0
		}
	}
	return serveSocket(c, s.local, s.remote)
}

func (s *stream) bind(addr netip.AddrPort) unix.Errno {
	if !isLocal(addr) {
		return unix.EADDRNOTAVAIL
	}
	addr = tcpPorts.draw(addr)
	if len(tcpPorts.at(addr)) > 0 {
		return unix.EADDRINUSE
	}
	s.local = addr
	tcpPorts.add(s)
	return 0
}

func (s *stream) connect(to netip.AddrPort) unix.Errno {
	if !isLocal(to) {
		return unix.ENETUNREACH
	}
	to = concrete(to)
	s.local = tcpPorts.draw(concrete(s.local))
	s.connectedAt = after(2 * linkDelay())
	s.lastData = now()
	found := tcpPorts.at(to)
	if len(found) == 0 || !found[0].isListening {
		s.refusal = unix.ECONNREFUSED
		return unix.EINPROGRESS
	}
	s.remote = to
	s.peer = &stream{
		local: to, remote: s.local, peer: s, connectedAt: s.connectedAt, lastData: now(),
	}
	found[0].backlog = append(found[0].backlog, s.peer)
	found[0].wakeBy(s.connectedAt)
	return unix.EINPROGRESS
}

func (s *stream) accept(c *call) (int, unix.Errno) {
	if !s.isListening {
		return 0, unix.EINVAL
	}
	if s.readyAt(unix.POLLIN) > now() {
		return 0, unix.EAGAIN
	}
	accepted := s.backlog[0]
	s.backlog = s.backlog[1:]
	writeAddr(c.pointer(1), arg[uint32](c, 2), accepted.remote)
	return open(accepted, c.int(3)), 0
}
