package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFileGone is in the chain of the error of a sync that no later start would benefit from.
var ErrFileGone = errors.New("the file was deleted, moved or replaced while it was in use")

// Anchored returns a file whose syncs fail once path no longer names it. The kernel goes on writing
// and syncing a deleted file without an error, so a server whose directory has been removed would
// otherwise confirm writes that end with its process.
func Anchored(host vfs.FS, path string, file vfs.File) vfs.File {
	return anchoredFile{file, host, path}
}

type anchoredFile struct {
	vfs.File
	host vfs.FS
	path string
}

func (f anchoredFile) Sync() error     { return errors.Join(f.File.Sync(), f.checkName()) }
func (f anchoredFile) SyncData() error { return errors.Join(f.File.SyncData(), f.checkName()) }

// checkName fails only on proof. Any other error may pass, and says nothing about the sync.
func (f anchoredFile) checkName() error {
	named, namedErr := f.host.Stat(f.path)
	opened, openedErr := f.Stat()
	isReplaced := namedErr == nil && openedErr == nil && inodeOf(named) != inodeOf(opened)
	if errors.Is(namedErr, fs.ErrNotExist) || isReplaced {
		return fmt.Errorf("%s: %w", f.path, ErrFileGone)
	}
	return nil
}

// inodeOf is 0 on a simulated disk.
func inodeOf(info vfs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}
