package machine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// markerPath returns the path of a rollback marker, and first deletes that marker if an earlier
// boot wrote it.
//
// Memory forgets by itself, but BootDir may be on a disk by mistake. A machine that boots from a
// snapshot then finds a marker that is exactly as old as its data, and would take the data for
// current. So a file beside each marker has the ID of the boot in which the marker was begun. It is
// a separate file, since version 0.1.0 must be able to read the marker, and its markers have none.
func (m *Machine) markerPath(name string) (string, error) {
	if err := os.MkdirAll(m.BootDir, 0o700); err != nil {
		return "", err
	}
	path := filepath.Join(m.BootDir, name)
	begunIn, err := os.ReadFile(path + ".boot")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if string(begunIn) == m.BootID {
		return path, nil
	}
	if len(begunIn) > 0 || isOlderThanBoot(path) {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	// On a disk, the ID must be durable before the marker is.
	file, err := os.OpenFile(path+".boot", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return "", err
	}
	_, err = file.WriteString(m.BootID)
	return path, errors.Join(err, file.Sync(), file.Close())
}

// isOlderThanBoot is all that can be asked of a marker that has no boot ID. A wall clock that has
// jumped ahead may say so wrongly, which costs one unverified start.
func isOlderThanBoot(path string) bool {
	info, err := os.Stat(path)
	return err == nil && time.Since(info.ModTime()) > sinceBoot()
}
