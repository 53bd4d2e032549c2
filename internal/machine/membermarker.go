package machine

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// MemberMarker is a member's rollback marker: one number, kept in the machine's BootDir, that
// exposes a disk which has been put back to an earlier state. Such a disk has valid checksums, so
// only something outside it can expose it. A process moves its marker after each synced write,
// before it tells anyone of that write, and compares the disk with the marker at its next start.
// Storage nodes use a [StoreMarker].
type MemberMarker struct {
	machine *Machine
	name    string
	file    *os.File
	// hasWarned says that its deletion has been logged.
	hasWarned bool
}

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
	return &MemberMarker{machine: m, name: name, file: file}, nil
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

// RemakeIfDeleted gives a locked marker that was deleted a new file, with the same number and the
// lock. A failure costs only what a reboot does, and the next call tries again.
//
// It never replaces a file. While the lock was gone, another copy of the member may have started,
// and then only that copy's disk may be verified.
func (m *MemberMarker) RemakeIfDeleted() {
	var stat unix.Stat_t
	if err := unix.Fstat(int(m.file.Fd()), &stat); err != nil || stat.Nlink > 0 {
		return
	}
	_, err := os.Lstat(filepath.Join(m.machine.BootDir, m.name))
	if !errors.Is(err, fs.ErrNotExist) {
		return
	}
	err = m.remake()
	if !m.hasWarned {
		slog.Warn("the rollback marker was deleted: set MERIDIAN_BOOT_DIR to a directory "+
			"that nothing empties", "dir", m.machine.BootDir, "remade", err == nil)
		m.hasWarned = true
	}
}

func (m *MemberMarker) remake() error {
	number, isSet := m.Read()
	path, err := m.machine.markerPath(m.name)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(m.machine.BootDir, m.name+".new")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	next := MemberMarker{file: file}
	err = next.Lock()
	if err == nil && isSet {
		err = next.Move(number)
	}
	if err == nil {
		err = os.Link(file.Name(), path) // Unlike a rename, this fails if the path exists.
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	_ = m.file.Close() // Nobody can read it any more.
	m.file = file
	return nil
}

// Close releases the file. The number stays until the next boot.
func (m *MemberMarker) Close() error { return m.file.Close() }

// Lock keeps every other process on this machine from locking the marker, until it is closed or
// this process ends. It does not wait.
func (m *MemberMarker) Lock() error {
	return unix.FcntlFlock(m.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}
