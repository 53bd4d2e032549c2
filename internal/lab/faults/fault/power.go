package fault

import (
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// syncedAttribute names the extended attribute that holds how many bytes of a file have been
// synced. An extended attribute follows the file through renames, and outlives the process. On a
// file system without extended attributes, CutPower loses nothing.
const syncedAttribute = "user.meridian.synced"

// CutPower simulates a loss of power. It truncates each file under dir, so that it loses the bytes
// that were appended after its last sync: all of them half the time, and otherwise a random part.
// No process may be using dir.
func CutPower(dir string) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		var attribute [8]byte
		if err != nil {
			return nil // The node has yet to make its directory.
		}
		if _, err := unix.Getxattr(path, syncedAttribute, attribute[:]); err != nil {
			return nil
		}
		kept := int64(binary.LittleEndian.Uint64(attribute[:]))
		if unsynced := info.Size() - kept; unsynced > 0 {
			if err := os.Truncate(path, kept+rand.Int64N(2)*rand.Int64N(unsynced)); err != nil {
				return err
			}
		}
		return unix.Removexattr(path, syncedAttribute)
	})
}

// volatileFS records, for each file that it creates, how much of it would survive CutPower.
type volatileFS struct{ vfs.FS }

func (v volatileFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return volatile(v.FS.Create(name, category))
}

func (v volatileFS) ReuseForWrite(
	from, to string, category vfs.DiskWriteCategory,
) (vfs.File, error) {
	return volatile(v.FS.ReuseForWrite(from, to, category))
}

func volatile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	v := &volatileFile{File: file}
	v.noteSynced(0)
	return v, nil
}

type volatileFile struct {
	vfs.File
	written atomic.Int64
}

func (v *volatileFile) Write(p []byte) (int, error) {
	n, err := v.File.Write(p)
	v.written.Add(int64(n))
	return n, err
}

func (v *volatileFile) Sync() error     { return v.sync(v.File.Sync) }
func (v *volatileFile) SyncData() error { return v.sync(v.File.SyncData) }

func (v *volatileFile) sync(flush func() error) error {
	written := v.written.Load()
	err := flush()
	if err == nil {
		v.noteSynced(written)
	}
	return err
}

func (v *volatileFile) noteSynced(length int64) {
	unix.Fsetxattr(int(v.Fd()), syncedAttribute,
		binary.LittleEndian.AppendUint64(nil, uint64(length)), 0)
}
