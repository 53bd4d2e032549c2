// Package syncedfile writes small files so that they survive a power cut, whole, once the call has
// returned.
package syncedfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// fsync is replaced by the test.
var fsync = (*os.File).Sync

// Replace writes a temporary file, syncs it, renames it over path, and syncs the directory. So a
// reader, or a power cut, finds either the old content or the new.
func Replace(path string, content []byte, mode fs.FileMode) error {
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	// FAT, as on a memory stick, has no modes. Elsewhere a failure leaves the file private.
	_ = draft.Chmod(mode)
	_, err = draft.Write(content)
	if err := errors.Join(err, fsync(draft), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

// MkdirAll makes a private directory and its missing parents, and syncs the entry of each.
func MkdirAll(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil { // Another process may have been quicker.
		return err
	}
	return syncDir(parent)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(fsync(dir), dir.Close())
}
