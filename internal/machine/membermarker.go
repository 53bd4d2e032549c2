package machine

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// MemberMarker is a member's rollback marker: one number, kept in the machine's BootDir, that
// exposes a disk which has been put back to an earlier state. Such a disk has valid checksums, so
// only something outside it can expose it. A process moves its marker after each synced write,
// before it tells anyone of that write, and compares the disk with the marker at its next start.
// Storage nodes use a [StoreMarker].
type MemberMarker struct{ file *os.File }

// OpenMemberMarker opens the marker with this name. The name must identify the member and not its
// directory, so that a copy of the directory under another path is compared with the same marker.
func (m *Machine) OpenMemberMarker(name string) (*MemberMarker, error) {
	path, err := m.markerPath(name)
	var file *os.File
	if err == nil {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, markerError(err)
	}
	return &MemberMarker{file}, nil
}

// Read returns the marker's number, or false if it has not been set since the machine booted.
func (m *MemberMarker) Read() (uint64, bool) {
	var b [8]byte
	n, _ := m.file.ReadAt(b[:], 0)
	return binary.LittleEndian.Uint64(b[:]), n == len(b)
}

// Move sets the marker's number.
func (m *MemberMarker) Move(to uint64) error {
	_, err := m.file.WriteAt(binary.LittleEndian.AppendUint64(nil, to), 0)
	return err
}

// Close releases the file. The number stays until the next boot.
func (m *MemberMarker) Close() error { return m.file.Close() }

// Lock keeps every other process on this machine from locking the marker, until it is closed or
// this process ends. It does not wait.
func (m *MemberMarker) Lock() error {
	return unix.FcntlFlock(m.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}
