package fault

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// HangDisk blocks every write and sync until MendDisk. Reads go on, as they would from the page
// cache.
func (h *Host) HangDisk() { h.page.diskHung.Store(true) }

// FillDisk fails everything that needs space until MendDisk.
func (h *Host) FillDisk() { h.page.diskFull.Store(true) }

// SlowDisk makes every sync take this much longer until MendDisk.
func (h *Host) SlowDisk(delay time.Duration) { h.page.syncDelayNs.Store(int64(delay)) }

// MendDisk ends every fault of the disk.
func (h *Host) MendDisk() {
	h.page.diskHung.Store(false)
	h.page.diskFull.Store(false)
	h.page.syncDelayNs.Store(0)
}

func (h *Host) disk() vfs.FS {
	return errorfs.Wrap(volatileFS{h.real.FS}, errorfs.InjectorFunc(h.beforeDiskOp))
}

func (h *Host) beforeDiskOp(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	for h.page.diskHung.Load() {
		time.Sleep(pollEvery)
	}
	switch op.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
		time.Sleep(time.Duration(h.page.syncDelayNs.Load()))
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if h.page.diskFull.Load() {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}
