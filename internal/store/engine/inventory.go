package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/machine"
)

// inventory remembers which files the next start will need. Pebble goes on using those that it has
// open after somebody else has deleted them, and so would notice nothing until then.
type inventory struct {
	vfs.FS
	dir string

	mu sync.Mutex
	// needed gains a path once its file exists, and loses it before Pebble removes that. Pebble
	// never uses a name twice.
	needed map[string]bool
}

func newInventory(fs vfs.FS, dir string) *inventory {
	v := &inventory{FS: fs, dir: dir, needed: map[string]bool{}}
	names, _ := fs.List(dir) // Opening the database reports any fault of the directory.
	for _, name := range names {
		v.add(fs.PathJoin(dir, name))
	}
	return v
}

func (v *inventory) add(path string) {
	name := v.PathBase(path)
	isNeeded := isTable(name) || strings.HasPrefix(name, "MANIFEST-") ||
		strings.HasPrefix(name, "marker.")
	if !isNeeded || path != v.PathJoin(v.dir, name) {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.needed[path] = true
}

func (v *inventory) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := v.FS.Create(path, category)
	if err == nil {
		v.add(path)
	}
	return file, err
}

// Link is how the table of a copy enters the directory.
func (v *inventory) Link(from, to string) error {
	err := v.FS.Link(from, to)
	if err == nil {
		v.add(to)
	}
	return err
}

func (v *inventory) Remove(path string) error {
	v.mu.Lock()
	delete(v.needed, path)
	v.mu.Unlock()
	return v.FS.Remove(path)
}

func (v *inventory) neededNow() map[string]bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.needed)
}

// check fails only on proof that a file is gone, since any other error may pass.
func (v *inventory) check() error {
	unlisted := v.neededNow()
	names, _ := v.List(v.dir) // This only saves asking for each file.
	for _, name := range names {
		delete(unlisted, v.PathJoin(v.dir, name))
	}
	for path := range unlisted {
		if _, err := v.Stat(path); errors.Is(err, fs.ErrNotExist) && v.neededNow()[path] {
			return fmt.Errorf("%s: %w", path, machine.ErrFileGone)
		}
	}
	return nil
}

// inventoryInterval is as often as an idle node syncs, and so checks its write-ahead log.
const inventoryInterval = 2 * time.Second

// WatchFiles fails once a file that the database needs is gone. It returns nil when ctx ends.
func (v *Volume) WatchFiles(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(inventoryInterval):
		}
		if err := v.files.check(); err != nil {
			return err
		}
	}
}
