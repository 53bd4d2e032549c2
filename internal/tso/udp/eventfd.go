package udp

import "golang.org/x/sys/unix"

// EventFD is a Linux eventfd, with which any goroutine can end a loop's wait.
type EventFD struct{ fd int }

// OpenEventFD returns one that has not been signalled.
func OpenEventFD() (EventFD, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	return EventFD{fd}, err
}

// Signal makes the descriptor readable until the next Clear. The write can fail only if the
// counter is about to overflow, and the descriptor is then readable already.
func (e EventFD) Signal() { _, _ = unix.Write(e.fd, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }

// Clear takes back all signals so far.
func (e EventFD) Clear() {
	var counter [8]byte
	_, _ = unix.Read(e.fd, counter[:]) // It fails if there were none.
}

// Close releases the descriptor. No call of Signal may be in progress, or follow.
func (e EventFD) Close() { _ = unix.Close(e.fd) }
