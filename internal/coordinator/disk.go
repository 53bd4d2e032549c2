package coordinator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

// The log is one file of lines, each a checksum and some JSON. The first is a whole log, put in place by a rename,
// and each later one is a write.
const (
	logFile   = "member.log"
	lockFile  = "LOCK"
	logFormat = 1
)

type firstLine struct {
	Format int            `json:"format"`
	Member string         `json:"member"`
	Log    leadership.Log `json:"log"`
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// disk is a member's data directory and its mark.
type disk struct {
	machine   *machine.Machine
	dir, name string
	lock      io.Closer
	// log is what the file adds up to, once the write in hand has succeeded.
	log leadership.Log
	// file is nil if the next write must start a new one: at first, and after any failure.
	file vfs.File
	// mark is named for the cluster, which can change while a group is forming.
	mark        *machine.Mark
	markCluster uint64
}

// openDisk locks a directory and reads it.
func openDisk(m *machine.Machine, dir, name string) (*disk, error) {
	if err := m.FS.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot make the data directory: %w", err)
	}
	// A new directory lasts only if its parents are synced. One that cannot be opened was not made here.
	for path := dir; path != m.FS.PathDir(path); path = m.FS.PathDir(path) {
		_ = m.SyncDir(m.FS.PathDir(path))
	}
	lock, err := m.FS.Lock(m.FS.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process, or cannot be locked (%w): stop that one, or choose another --data", dir, err)
	}
	d := &disk{machine: m, dir: dir, name: name, lock: lock}
	if err := d.read(); err != nil {
		d.close()
		return nil, fmt.Errorf("data directory %s %w", dir, err)
	}
	return d, nil
}

func (d *disk) read() error {
	file, err := d.machine.FS.Open(d.path(logFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var data []byte
	if err == nil {
		defer file.Close()
		data, err = io.ReadAll(file)
	}
	if err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	first, err := parseLog(data)
	if err == nil && first.Member != d.name {
		err = fmt.Errorf("belongs to member %s, not %s: check --name and --data", first.Member, d.name)
	}
	d.log = first.Log
	return err
}

func parseLog(data []byte) (first firstLine, err error) {
	corrupt := func(line int) error {
		return fmt.Errorf("is corrupt at line %d of %s: move it aside and start with an empty one, which the other members will fill", line+1, logFile)
	}
	lines := bytes.Split(data, []byte("\n"))
	parsed := parseLine(lines[0], &first)
	if first.Format > logFormat {
		return first, fmt.Errorf("has format %d, and this version reads up to %d: run a newer meridian", first.Format, logFormat)
	}
	if !parsed || first.Log.Empty() {
		return first, corrupt(0)
	}
	for i := 1; i < len(lines); i++ {
		var w leadership.Write
		if !parseLine(lines[i], &w) {
			// A crash can tear only the last write. If that one had been confirmed, rejoining finds out.
			if rest := lines[i+1:]; len(rest) == 0 || len(rest) == 1 && len(bytes.Trim(rest[0], "\x00")) == 0 {
				break
			}
			return first, corrupt(i)
		}
		if first.Log, err = first.Log.After(w); err != nil {
			return first, corrupt(i)
		}
	}
	return first, nil
}

func formatLine(v any) []byte {
	data, _ := json.Marshal(v) // Only plain structs are written.
	return checksummed(data)
}

func checksummed(data []byte) []byte {
	return fmt.Appendf(nil, "%08x %s\n", crc32.Checksum(data, castagnoli), data)
}

func parseLine(line []byte, v any) bool {
	sum, data, _ := bytes.Cut(line, []byte(" "))
	return string(sum) == fmt.Sprintf("%08x", crc32.Checksum(data, castagnoli)) && json.Unmarshal(data, v) == nil
}

// standing compares the log with the mark. A log that matches may have been read from the page cache, so it is
// synced before anything is built on it.
func (d *disk) standing() (leadership.Standing, error) {
	if d.log.Empty() {
		return leadership.Lost, nil
	}
	if err := d.openMark(); err != nil {
		return "", err
	}
	standing := d.log.Standing(d.mark.Read())
	if standing != leadership.Current {
		return standing, nil
	}
	return standing, d.sync(nil)
}

func (d *disk) openMark() (err error) {
	if d.mark != nil && d.markCluster == d.log.Base.Cluster {
		return nil
	}
	if d.mark != nil {
		_ = d.mark.Close()
	}
	d.markCluster = d.log.Base.Cluster
	d.mark, err = d.machine.OpenMark(fmt.Sprintf("member-%x-%x", d.markCluster, leadership.IDOf(d.name)))
	return err
}

// sync makes the log durable, by appending its last write where it can, and then moves the mark.
func (d *disk) sync(last *leadership.Write) (err error) {
	if d.file == nil || last == nil || last.Base != nil {
		err = d.rewrite()
	} else if _, err = d.file.Write(formatLine(last)); err == nil {
		err = d.file.SyncData()
	}
	if err != nil {
		d.closeFile() // After a failed sync the kernel may have dropped what it was given.
		return fmt.Errorf("cannot write to %s: %w", d.dir, err)
	}
	if d.log.Lost {
		return nil
	}
	if err := d.openMark(); err != nil {
		return err
	}
	return d.mark.Move(d.log.Stamp)
}

func (d *disk) rewrite() (err error) {
	d.closeFile()
	host, next := d.machine.FS, d.path(logFile+".next")
	if d.file, err = host.Create(next, vfs.WriteCategoryUnspecified); err != nil {
		d.file = nil
		return err
	}
	if _, err := d.file.Write(formatLine(firstLine{logFormat, d.name, d.log})); err != nil {
		return err
	}
	if err := d.file.Sync(); err != nil {
		return err
	}
	if err := host.Rename(next, d.path(logFile)); err != nil {
		return err
	}
	return d.machine.SyncDir(d.dir)
}

func (d *disk) path(name string) string { return d.machine.FS.PathJoin(d.dir, name) }

func (d *disk) closeFile() {
	if d.file != nil {
		_ = d.file.Close()
		d.file = nil
	}
}

func (d *disk) close() {
	d.closeFile()
	if d.mark != nil {
		_ = d.mark.Close()
	}
	_ = d.lock.Close()
}
