package machine

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
)

// Mark is one number kept in the machine's boot memory. A disk that was put back has valid checksums, so
// only something outside it can expose it: a process moves its mark after each synced write, before it
// tells anyone of that write, and compares the two at its next start.
type Mark struct{ file *os.File }

// OpenMark opens the mark with this name, which must identify the node rather than its directory: a copy
// of a directory elsewhere must meet the same mark.
func (m *Machine) OpenMark(name string) (*Mark, error) {
	err := os.MkdirAll(m.BootDir, 0o700)
	var file *os.File
	if err == nil {
		file, err = os.OpenFile(filepath.Join(m.BootDir, name), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot keep a mark in memory (%w): set MERIDIAN_BOOT_DIR to a directory on a tmpfs", err)
	}
	return &Mark{file}, nil
}

// Read returns the mark, or false if it has not been moved since the machine booted.
func (m *Mark) Read() (uint64, bool) {
	var b [8]byte
	n, _ := m.file.ReadAt(b[:], 0)
	return binary.LittleEndian.Uint64(b[:]), n == len(b)
}

// Move sets the mark.
func (m *Mark) Move(to uint64) error {
	_, err := m.file.WriteAt(binary.LittleEndian.AppendUint64(nil, to), 0)
	return err
}

// Close releases the file. The mark stays.
func (m *Mark) Close() error { return m.file.Close() }
