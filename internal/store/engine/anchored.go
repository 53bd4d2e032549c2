package engine

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/machine"
)

// anchoredFS fails the sync of a write-ahead log that has been deleted, alone or with its
// directory. That stops the node before it confirms the write.
type anchoredFS struct{ vfs.FS }

func (fs anchoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return machine.Anchored(fs.FS, name, file), nil
}

// ReuseForWrite is called only for write-ahead logs.
func (fs anchoredFS) ReuseForWrite(from, to string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(from, to, kind)
	if err != nil {
		return nil, err
	}
	return machine.Anchored(fs.FS, to, file), nil
}
