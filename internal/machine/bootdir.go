package machine

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// trustBootDir names a variable that makes a boot directory on a disk count as memory. That spares
// each restart its verification. It is off since a marker that is put back with its data verifies
// an old disk. Turn it on only in tests that erase and put back that directory themselves. See
// journal/bugs/boot-dir-put-back.md.
const trustBootDir = "MERIDIAN_TRUST_BOOT_DIR"

// ownBootID is a boot ID that no other process has.
var ownBootID = sync.OnceValue(rand.Text)

var warnOfDisk sync.Once

// bootIDFor returns the kernel's ID of this boot, if dir is in memory. A disk can be put back under
// a running kernel, so there each start counts as a boot, and no earlier marker is believed.
func bootIDFor(dir string) string {
	if !isInMemory(dir) && os.Getenv(trustBootDir) != "1" {
		return ownBootID()
	}
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Some kernels do not show it.
	return string(id)
}

// isInMemory judges a directory that has yet to be made by its parent.
func isInMemory(dir string) bool {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return isInMemory(parent)
	}
	kind := uint32(stat.Type)
	return err == nil && (kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC)
}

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
	if m.BootID == ownBootID() {
		warnOfDisk.Do(func() {
			slog.Warn("the boot directory is not in memory, so each restart counts as a reboot: "+
				"set MERIDIAN_BOOT_DIR to a directory on a tmpfs", "dir", m.BootDir)
		})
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
