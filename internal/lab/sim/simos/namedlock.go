package simos

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// namedLock is a Unix socket that only holds a name, with which the lab reserves a port.
type namedLock struct {
	sleepers
	name string
}

var heldNames = map[string]bool{}

func (l *namedLock) serve(c *call) (int, unix.Errno) {
	switch c.trap {
	case unix.SYS_BIND:
		name := string(unsafe.Slice(arg[byte](c, 1), c.int(2)))
		if heldNames[name] {
			return 0, unix.EADDRINUSE
		}
		heldNames[name] = true
		l.name = name
	case unix.SYS_GETSOCKNAME:
		*arg[uint32](c, 2) = uint32(copy(unsafe.Slice(arg[byte](c, 1), len(l.name)), l.name))
	case unix.SYS_LISTEN, unix.SYS_SETSOCKOPT:
		// Nobody will connect.
	default:
		return refuseCall(c, "a Unix socket")
	}
	return 0, 0
}

func (l *namedLock) readyAt(int16) instant          { return never }
func (l *namedLock) read([]byte) (int, unix.Errno)  { return 0, unix.ENOTCONN }
func (l *namedLock) write([]byte) (int, unix.Errno) { return 0, unix.ENOTCONN }
func (l *namedLock) close()                         { delete(heldNames, l.name) }
