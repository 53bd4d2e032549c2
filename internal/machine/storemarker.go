package machine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// StoreMarker is a storage node's rollback marker: a few bytes in the machine's BootDir that belong
// to one process. Unlike a [MemberMarker], it lets a successor start while that process is still
// there. The process holds a flock on the file, so the successor can tell whether the bytes are
// final, or their writer only hangs and may yet write more.
type StoreMarker struct{ file *os.File }

// ReadStoreMarker returns the marker with this name, which is empty if none was written since the
// machine booted. final says that the process which wrote it has closed it or died.
func (m *Machine) ReadStoreMarker(name string) (data []byte, final bool, err error) {
	path, err := m.markerPath(name)
	if err != nil {
		return nil, false, markerError(err)
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, markerError(err)
	}
	defer file.Close()
	locked := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	data, err = io.ReadAll(file)
	return data, locked == nil, err
}

// CreateStoreMarker replaces the marker with this name, in one step, by one that holds data. A
// process that still has the old one goes on writing to a file that nobody can find.
func (m *Machine) CreateStoreMarker(name string, data []byte) (*StoreMarker, error) {
	path, err := m.markerPath(name)
	if err != nil {
		return nil, markerError(err)
	}
	file, err := os.CreateTemp(m.BootDir, name+".new")
	if err != nil {
		return nil, markerError(err)
	}
	err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	if err == nil {
		_, err = file.Write(data)
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return nil, markerError(errors.Join(err, file.Close(), os.Remove(file.Name())))
	}
	return &StoreMarker{file}, nil
}

func markerError(err error) error {
	return fmt.Errorf("cannot keep a rollback marker in memory (%w): "+
		"set MERIDIAN_BOOT_DIR to a directory on a tmpfs", err)
}

// Write overwrites the marker from its beginning, and never shortens it.
func (m *StoreMarker) Write(data []byte) error {
	_, err := m.file.WriteAt(data, 0)
	return err
}

// Close makes the marker final, so no Write may be under way. It releases the lock explicitly,
// because a child that this process is starting would otherwise hold it until its exec.
func (m *StoreMarker) Close() error {
	unlockErr := unix.Flock(int(m.file.Fd()), unix.LOCK_UN)
	return errors.Join(unlockErr, m.file.Close())
}
