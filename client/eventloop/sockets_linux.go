package eventloop

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// sockets is an epoll set. It is level-triggered, so a client reads one datagram at a time, and
// makes no further system call to find its socket empty.
type sockets struct {
	// mu keeps fd from being closed, and so from naming another file, during a system call.
	mu sync.Mutex
	fd int
	// file is set once Go's network poller watches the set.
	file *os.File
}

func newSockets() (*sockets, error) {
	fd, err := syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("cannot make an epoll set: %w", err)
	}
	return &sockets{fd: fd}, nil
}

func (s *sockets) add(socket int, seat int32) error {
	return s.control(syscall.EPOLL_CTL_ADD, socket, seat)
}

func (s *sockets) remove(socket int) {
	_ = s.control(syscall.EPOLL_CTL_DEL, socket, 0) // It fails only if the set has been closed.
}

func (s *sockets) control(operation, socket int, seat int32) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	event := syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: seat}
	return os.NewSyscallError("epoll_ctl", syscall.EpollCtl(s.fd, operation, socket, &event))
}

// readable returns the seats of some sockets that are, in the buffer.
func (s *sockets) readable(buffer *[eventsPerIteration]int32) []int32 {
	var events [eventsPerIteration]syscall.EpollEvent
	s.mu.Lock()
	// The call is raw because it does not block, so Go's scheduler need not hear of it.
	n, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, uintptr(s.fd),
		uintptr(unsafe.Pointer(&events[0])), eventsPerIteration, 0, 0, 0)
	s.mu.Unlock()
	if errno != 0 {
		return nil
	}
	for i := range n {
		buffer[i] = events[i].Fd
	}
	return buffer[:n]
}

// whenReadable calls readAll each time that some socket has become readable, until close.
func (s *sockets) whenReadable(readAll func()) {
	s.mu.Lock()
	_ = syscall.SetNonblock(s.fd, true) // Go's poller takes only such files.
	s.file = os.NewFile(uintptr(s.fd), "epoll")
	raw, err := s.file.SyscallConn()
	s.mu.Unlock()
	if err != nil {
		return // The set has been closed.
	}
	_ = raw.Read(func(uintptr) (stop bool) {
		readAll()
		return false
	})
}

func (s *sockets) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		_ = syscall.Close(s.fd) // It fails only if the set has been closed before.
	} else {
		go s.file.Close() // That waits for readAll, which may be running on this goroutine.
	}
	s.fd = -1
}
