package simos

import (
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// firstFD is above every real descriptor. Numbers are shared by all processes, and never reused.
const firstFD = 1 << 24

// file is a socket, one end of a pipe, an eventfd or a timerfd.
type file interface {
	// readyAt is when POLLIN, POLLOUT or POLLRDHUP holds, if nobody does anything until then.
	readyAt(event int16) instant
	queue() *sleepers
	// read and write return EAGAIN if they would have to wait. They must not keep the slice.
	read([]byte) (int, unix.Errno)
	write([]byte) (int, unix.Errno)
	// serve takes the system calls that only some kinds of file have.
	serve(*call) (int, unix.Errno)
	close()
}

// openFile is what the duplicates of a descriptor share.
type openFile struct {
	file
	isNonblocking bool
	descriptors   int
}

type descriptor struct {
	*openFile
	// These belong to Go's network poller.
	readDeadline, writeDeadline instant
	isClosing                   bool
}

// descriptors is indexed from firstFD, and holds nil for those that are closed.
var descriptors []*descriptor

func descriptorOf(fd int) *descriptor {
	if fd < firstFD || fd-firstFD >= len(descriptors) {
		return nil
	}
	return descriptors[fd-firstFD]
}

// open looks for O_NONBLOCK in the flags, which has the same value for every kind of file.
func open(f file, flags int) (fd int) {
	return dup(&openFile{file: f, isNonblocking: flags&unix.O_NONBLOCK != 0}, current)
}

func dup(f *openFile, owner *process) (fd int) {
	f.descriptors++
	fd = firstFD + len(descriptors)
	descriptors = append(descriptors,
		&descriptor{openFile: f, readDeadline: never, writeDeadline: never})
	owner.opened = append(owner.opened, fd)
	return fd
}

func closeDescriptor(fd int) {
	d := descriptorOf(fd)
	if d == nil {
		return
	}
	descriptors[fd-firstFD] = nil
	d.descriptors--
	if d.descriptors == 0 {
		d.close()
	}
}

func serveDescriptor(c *call, fd int) (int, unix.Errno) {
	for {
		d := descriptorOf(fd)
		if d == nil {
			return 0, unix.EBADF
		}
		result, errno := d.try(c, fd)
		if errno != unix.EAGAIN || d.isNonblocking {
			return result, errno
		}
		event := int16(unix.POLLIN)
		if c.trap == unix.SYS_WRITE || c.trap == unix.SYS_WRITEV {
			event = unix.POLLOUT
		}
		sleep(d.readyAt(event), d.queue())
	}
}

func (d *descriptor) try(c *call, fd int) (int, unix.Errno) {
	switch c.trap {
	case unix.SYS_READ:
		return d.read(slice[byte](c, 1))
	case unix.SYS_WRITE:
		return d.write(slice[byte](c, 1))
	case unix.SYS_WRITEV:
		return d.write(gather(slice[unix.Iovec](c, 1)))
	case unix.SYS_CLOSE:
		closeDescriptor(fd)
		return 0, 0
	case unix.SYS_FSTAT:
		*arg[unix.Stat_t](c, 1) = unix.Stat_t{Mode: unix.S_IFIFO}
		return 0, 0
	case unix.SYS_FCNTL:
		return d.fcntl(c.int(1), c.int(2)), 0
	case unix.SYS_IOCTL:
		if c.int(1) == unix.TCGETS || c.int(1) == unix.TIOCGWINSZ {
			return 0, unix.ENOTTY
		}
	}
	return d.serve(c)
}

func (d *descriptor) fcntl(command, value int) int {
	switch command {
	case unix.F_GETFL:
		if d.isNonblocking {
			return unix.O_RDWR | unix.O_NONBLOCK
		}
		return unix.O_RDWR
	case unix.F_SETFL:
		d.isNonblocking = value&unix.O_NONBLOCK != 0
	case unix.F_DUPFD_CLOEXEC:
		return dup(d.openFile, current)
	default:
		refuse("the command %d of fcntl", command)
	}
	return 0
}

func gather(vectors []unix.Iovec) (data []byte) {
	for _, v := range vectors {
		data = append(data, unsafe.Slice(v.Base, v.Len)...)
	}
	return data
}

func refuseCall(c *call, on string) (int, unix.Errno) {
	refuse("the system call %d on %s, with the arguments %#x", c.trap, on, c.args)
	return 0, unix.ENOSYS
}

type eventFD struct {
	sleepers
	count uint64
}

func (e *eventFD) readyAt(event int16) instant {
	if event == unix.POLLOUT || (event == unix.POLLIN && e.count > 0) {
		return 0
	}
	return never
}

func (e *eventFD) read(into []byte) (int, unix.Errno) {
	if e.count == 0 {
		return 0, unix.EAGAIN
	}
	binary.NativeEndian.PutUint64(into, e.count)
	e.count = 0
	return 8, 0
}

func (e *eventFD) write(data []byte) (int, unix.Errno) {
	e.count += binary.NativeEndian.Uint64(data)
	e.wakeBy(now())
	return 8, 0
}

func (e *eventFD) serve(c *call) (int, unix.Errno) { return refuseCall(c, "an eventfd") }
func (e *eventFD) close()                          {}

// timerFD expires once, at a relative time.
type timerFD struct {
	sleepers
	due instant
}

func (t *timerFD) readyAt(event int16) instant {
	if event == unix.POLLIN {
		return t.due
	}
	return never
}

func (t *timerFD) read(into []byte) (int, unix.Errno) {
	if t.due > now() {
		return 0, unix.EAGAIN
	}
	t.due = never
	binary.NativeEndian.PutUint64(into, 1)
	return 8, 0
}

func (t *timerFD) serve(c *call) (int, unix.Errno) {
	if c.trap != unix.SYS_TIMERFD_SETTIME || c.int(1) != 0 ||
		arg[unix.ItimerSpec](c, 2).Interval.Nano() != 0 {
		return refuseCall(c, "a timerfd")
	}
	t.due = never
	if first := arg[unix.ItimerSpec](c, 2).Value.Nano(); first != 0 {
		t.due = after(time.Duration(first))
	}
	t.wakeBy(t.due)
	return 0, 0
}

func (t *timerFD) write([]byte) (int, unix.Errno) { return 0, unix.EINVAL }
func (t *timerFD) close()                         {}
