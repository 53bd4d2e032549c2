package cores

// Frontends that share a machine tell each other what they use by binding Unix sockets in the
// abstract namespace. Only one process can hold a name, the kernel frees it when that process ends,
// and no other machine can lie about it. Nothing is ever sent to these sockets.

import (
	"fmt"
	"hash/crc32"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// seatName is held by one of the busy frontends that may run on just these cores. Frontends that
// have been given different cores therefore do not count each other.
func seatName(cores []int, seat int) string {
	return fmt.Sprintf("@meridian/cores/%x/%d", crc32.ChecksumIEEE(fmt.Append(nil, cores)), seat)
}

// coreName is held by the frontend that has pinned a loop to the core.
func coreName(core int) string { return fmt.Sprint("@meridian/core/", core) }

func (*linux) take(name string) (io.Closer, error) { return net.ListenPacket("unixgram", name) }

// isTaken connects, because a trial bind would make the name look taken to another frontend.
func (*linux) isTaken(name string) bool {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return unix.Connect(fd, &unix.SockaddrUnix{Name: name}) == nil
}
