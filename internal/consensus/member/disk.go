package member

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/version"
)

// The log is one file of lines, each of which is a CRC-32C and some JSON. The first line is a whole
// log, and each later line is one write. To compact the log, a new file is written and renamed over
// the old.
const (
	logFile     = "member.log"
	nextLogFile = logFile + ".next"
	lockFile    = "LOCK"
	logFormat   = 2
)

// Files are the entries of Config.Dir that a member makes.
var Files = []string{logFile, nextLogFile, lockFile}

type firstLine struct {
	Format int            `json:"format"`
	Member string         `json:"member"`
	Log    leadership.Log `json:"log"`
}

// laterLine is one write. Follows is the stamp of the line before, and exposes a line that is
// missing. Version 0.1.0 neither writes nor reads it.
type laterLine struct {
	leadership.Write
	Follows uint64 `json:"follows,omitempty"`
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// disk is a member's data directory and its rollback marker.
type disk struct {
	machine   *machine.Machine
	dir, name string
	lock      io.Closer
	// log is what the file adds up to, once the write in hand has succeeded.
	log leadership.Log
	// file is nil if the next write must start a new one: at first, and after any failure.
	file vfs.File
	// fileStamp is the stamp in the file's last line.
	fileStamp uint64
	// marker is named for markerCluster. The log's cluster can change while a group is forming.
	marker        *machine.MemberMarker
	markerCluster uint64
}

// openDisk locks a directory and reads it.
func openDisk(m *machine.Machine, dir, name string) (*disk, error) {
	if err := m.FS.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot make the data directory: %w", err)
	}
	// A new directory survives a power cut only if its parents are synced. Errors are ignored,
	// since a parent that cannot be opened was not made by this process.
	for path := dir; path != m.FS.PathDir(path); path = m.FS.PathDir(path) {
		_ = m.SyncDir(m.FS.PathDir(path))
	}
	lock, err := m.FS.Lock(m.FS.PathJoin(dir, lockFile))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process, "+
			"or cannot be locked (%w): stop that one, or choose another --data", dir, err)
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
		err = fmt.Errorf("belongs to member %s, not %s: check --name and --data",
			first.Member, d.name)
	}
	if err == nil {
		// This must come before any write, which would drop whatever was not understood.
		err = first.Log.Last().CheckFormat(version.MaxFormatLevel)
	}
	d.log = first.Log
	return err
}

func parseLog(data []byte) (first firstLine, err error) {
	corrupt := func(line int) error {
		return fmt.Errorf("is corrupt at line %d of %s: "+
			"move it aside and start with an empty one, which the other members will fill",
			line+1, logFile)
	}
	lines := bytes.Split(data, []byte("\n"))
	parsed := parseLine(lines[0], &first)
	if first.Format > logFormat {
		return first, fmt.Errorf(
			"has format %d, and this version reads up to %d: run a newer meridian",
			first.Format, logFormat)
	}
	if !parsed || first.Log.Empty() {
		return first, corrupt(0)
	}
	if first.Format < logFormat {
		return first, errors.New("was written by a build from before 0.1.0, whose data this " +
			"version cannot read: go on running that build, or start a new cluster on empty " +
			"directories (see docs/upgrading.md)")
	}
	for i := 1; i < len(lines); i++ {
		var w laterLine
		if !parseLine(lines[i], &w) {
			// A crash can tear only the last write, and may leave zeros after it. If that write had
			// been confirmed, the rollback marker no longer matches, and the member rejoins.
			rest := lines[i+1:]
			if len(rest) == 0 || (len(rest) == 1 && len(bytes.Trim(rest[0], "\x00")) == 0) {
				break
			}
			return first, corrupt(i)
		}
		// Every write has a stamp, so a line without one is not a write.
		if w.Stamp == 0 || (w.Follows != 0 && w.Follows != first.Log.Stamp) {
			return first, corrupt(i)
		}
		first.Log, err = first.Log.After(w.Write)
		if err != nil {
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
	return string(sum) == fmt.Sprintf("%08x", crc32.Checksum(data, castagnoli)) &&
		json.Unmarshal(data, v) == nil
}

// state compares the log with the rollback marker. A log that matches may have been read from the
// page cache, so it is synced before anything is built on it.
func (d *disk) state() (leadership.DiskState, error) {
	if d.log.Empty() {
		return leadership.Stale, nil
	}
	if err := d.openMarker(); err != nil {
		return "", err
	}
	marker, hasMarker := d.marker.Read()
	diskState := d.log.DiskState(marker, hasMarker)
	if diskState != leadership.Verified {
		// The first write makes a new file, so the stamp in the old one does not remain.
		d.log = d.log.Resumed(marker, hasMarker)
		return diskState, nil
	}
	return diskState, d.sync(nil)
}

// openMarker opens and locks the rollback marker of the log's cluster, unless it is open already.
func (d *disk) openMarker() (err error) {
	if d.marker != nil && d.markerCluster == d.log.Base.Cluster {
		return nil
	}
	if d.marker != nil {
		_ = d.marker.Close()
	}
	d.markerCluster = d.log.Base.Cluster
	d.marker, err = d.machine.OpenMemberMarker(fmt.Sprintf("member-%x-%x",
		d.markerCluster, leadership.IDOf(d.name)))
	if err != nil {
		return err
	}
	// Two copies of a directory would both match the marker, and both take its voter ID.
	err = d.marker.Lock()
	if err != nil {
		_ = d.marker.Close()
		d.marker = nil
		return fmt.Errorf(
			"another process on this machine runs as member %s (%w): stop that one first",
			d.name, err)
	}
	return nil
}

// sync makes the log durable, and then moves the rollback marker. It appends the last write to the
// file where it can, and otherwise writes a new file.
func (d *disk) sync(last *leadership.Write) (err error) {
	if d.file == nil || last == nil || last.Base != nil {
		err = d.rewrite()
	} else {
		err = d.append(last)
	}
	if err != nil {
		// After a failed fsync the kernel may have dropped the dirty pages, so repeating it would
		// prove nothing. The next try writes a new file.
		d.closeFile()
		return fmt.Errorf("cannot write to %s: %w", d.dir, err)
	}
	d.fileStamp = d.log.Stamp
	// A stale log does not move the marker, so that the newest disk still matches if it is put
	// back. A promise of a later generation does move it, because the disk from before that promise
	// must not vote again.
	if d.log.Stale && d.log.Promised == 0 {
		return nil
	}
	if err := d.openMarker(); err != nil {
		return err
	}
	d.marker.RemakeIfDeleted()
	return d.marker.Move(d.log.Stamp)
}

func (d *disk) append(w *leadership.Write) error {
	if _, err := d.file.Write(formatLine(laterLine{*w, d.fileStamp})); err != nil {
		return err
	}
	return d.file.SyncData()
}

// rewrite replaces the file, atomically, with one whose only line is the whole log.
func (d *disk) rewrite() (err error) {
	d.closeFile()
	host := d.machine.FS
	next := d.path(nextLogFile)
	d.file, err = host.Create(next, vfs.WriteCategoryUnspecified)
	if err != nil {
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
	d.file = machine.Anchored(host, d.path(logFile), d.file)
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
	if d.marker != nil {
		_ = d.marker.Close()
	}
	_ = d.lock.Close()
}
