package keeper

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/rollkeeper"
	"github.com/ledgerline/meridian/internal/syncedfile"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	stateFile = "keeper.json"
	lockFile  = "keeper.lock"
	// diskFormat is the only one so far.
	diskFormat = 1
)

// state is all that a keeper stores. It is small, so one file holds it, and is replaced whole.
type state struct {
	pdext.Addressee
	// Fence is the highest that a leader has shown.
	Fence model.Fence `json:"fence"`
	// Rebuild is the highest ballot of a `range recover` in any roll that it has held. The roll of
	// a later generation may lack that.
	Rebuild uint64 `json:"rebuild,omitempty"`
	// Muster is that of the same rebuild. An earlier release drops it, and raises Rebuild alone.
	Muster protocol.Muster `json:"muster,omitempty"`
	// IsRemoved says that a leader has refused it for good, and none has taken it in since.
	IsRemoved bool `json:"removed,omitempty"`
	// Values are package rollkeeper's.
	Values rollkeeper.Batch `json:"values,omitempty"`
}

// noteRebuild takes the muster from a roll, unless the keeper has one that is as late.
func (s *state) noteRebuild(values rollkeeper.Batch) error {
	records, err := values.Records()
	if err != nil {
		return err
	}
	muster, err := registry.MusterIn(records)
	if muster.Ballot() > s.Muster.Ballot() {
		s.Muster = muster
	}
	if s.Rebuild > s.Muster.Ballot() {
		s.Muster = protocol.Muster{s.Rebuild} // It is not known who took part.
	}
	s.Rebuild = s.Muster.Ballot()
	return err
}

// file is the form of stateFile.
type file struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"crc32"`
	State    json.RawMessage `json:"state"`
}

// Disk is a keeper's directory, and a rollkeeper.Disk. It is safe for concurrent use.
type Disk struct {
	path string
	lock io.Closer

	// writing is held through a write, and mu is not, so that a hung disk delays no reader.
	writing, mu sync.Mutex
	saved       state
}

// OpenDisk locks a directory, which must be empty or a keeper's.
func OpenDisk(m *machine.Machine, dir string) (*Disk, error) {
	if err := syncedfile.MkdirAll(dir); err != nil {
		return nil, err
	}
	d := &Disk{path: filepath.Join(dir, stateFile)}
	_, err := os.Stat(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = checkEmpty(dir)
	}
	if err != nil {
		return nil, err
	}
	d.lock, err = m.FS.Lock(filepath.Join(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process, or cannot be "+
			"locked (%w): stop that one, or choose another --data", dir, err)
	}
	if err := d.load(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// checkEmpty keeps a keeper out of a member's directory, with which its own would be put back.
func checkEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := entry.Name()
		isOwn := name == lockFile || strings.HasPrefix(name, stateFile)
		if !isOwn && name != "lost+found" && !strings.HasPrefix(name, ".") {
			return fmt.Errorf("data directory %s holds %s, and no %s: give the keeper an empty "+
				"directory of its own", dir, name, stateFile)
		}
	}
	return err
}

func (d *Disk) load() error {
	data, err := os.ReadFile(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return d.change(func(*state) {}) // This marks the directory as a keeper's.
	} else if err != nil {
		return err
	}
	var f file
	err = json.Unmarshal(data, &f)
	if err == nil && f.Format > diskFormat {
		return fmt.Errorf("%s was written in format %d, and this version reads %d: "+
			"upgrade meridian", d.path, f.Format, diskFormat)
	}
	if cmp.Or(err, json.Unmarshal(f.State, &d.saved)) != nil ||
		crc32.ChecksumIEEE(f.State) != f.Checksum {
		return fmt.Errorf("%s is damaged: start with an empty directory, to join as a new keeper",
			d.path)
	}
	return d.saved.noteRebuild(d.saved.Values)
}

// Close unlocks the directory.
func (d *Disk) Close() error { return d.lock.Close() }

func (d *Disk) state() state {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.saved
}

// change shows the new state to no reader until it is synced.
func (d *Disk) change(edit func(*state)) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	next := d.state()
	edit(&next)
	encoded, err := json.Marshal(next)
	if err == nil {
		encoded, err = json.Marshal(file{diskFormat, crc32.ChecksumIEEE(encoded), encoded})
	}
	if err == nil {
		err = syncedfile.Replace(d.path, encoded, 0o600)
	}
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.saved = next
	return nil
}

// Owner is zero until the keeper has an ID.
func (d *Disk) Owner() pdext.Addressee { return d.state().Addressee }

// Get returns nil if there is no such key.
func (d *Disk) Get(key string) ([]byte, error) { return d.state().Values[key], nil }

// Sync writes all the values or none.
func (d *Disk) Sync(values rollkeeper.Batch) error {
	noted := d.state() // Package rollkeeper syncs one batch at a time.
	if err := noted.noteRebuild(values); err != nil {
		return err
	}
	return d.change(func(next *state) {
		all := rollkeeper.Batch{}
		maps.Copy(all, next.Values)
		maps.Copy(all, values)
		next.Values = all
		next.Rebuild = noted.Rebuild
		next.Muster = noted.Muster
	})
}
