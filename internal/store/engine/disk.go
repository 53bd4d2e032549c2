// Package engine is a storage node's Pebble database. It has the keys and the batch of each
// iteration (disk.go), the check at each start that no write has been lost (damage.go), the staging
// of copies (staging.go), the watch on the disk's faults (faults.go), and the accounts of space. It
// knows nothing of Raft's state or of other nodes.
package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A Pebble key is one of these bytes, followed by IDs and indexes in big-endian order. Package mvcc
// has the keys that begin with 'd', and package rollkeeper those with 'k'.
// Format 1 also used 'm' and 'u'.
const (
	// These keys stand alone.
	KeyIdentity    = 'i' // the identity, as JSON
	KeyIncarnation = 'n' // the latest incarnation that has used this disk
	keyWrites      = 'w' // the count of synced batches
	KeyIDFloor     = 'b' // an ID from the last unverified start
	KeyFence       = 'f' // the highest fence that a coordinator has shown
	KeyFounding    = 'F' // the protocol.Founding of the first fence, unless that is unnamed
	KeyBallot      = 'q' // the highest ballot that a rebuild has shown
	KeyRebuildTime = 'j' // the timestamp of the last rebuild
	KeyMuster      = 'g' // the protocol.Muster of the last rebuild, as JSON
	KeyChain       = 'N' // the notary.Chain
	KeyStanding    = 'S' // the notary.Standing, as JSON
	KeyRemoved     = 'R' // present if a leader has refused it for good, and none took it in since

	// This is followed by the number of a batch. See damage.go.
	keyLink = 'h' // present for the latest batch, and for 0

	// This is followed by the Run of an earlier incarnation.
	KeyRunEnd = 'e' // the count of synced batches when that run ended

	// Release 0.1.1 kept records of recent raw writes under this prefix. See store/rawkeys.go.
	KeyRecent = 'y'

	// These are followed by another node's ID.
	KeyPeer     = 'o' // an incarnation.PeerRecord
	KeyAttested = 'v' // present if it has attested the disk since the last unverified start
	KeyAdvance  = 'a' // the generation for which it has attested to this run in advance
	KeyMark     = 'M' // the notary.Mark that this node holds for it
	KeyBanned   = 'x' // present if a rebuild has given it up

	// These are followed by a range's ID.
	KeyDescriptor = 's' // the descriptor, as JSON
	KeyProgress   = 'p' // the progress
	KeyLog        = 'l' // followed also by an index: that entry of the log
	KeyRecovery   = 'r' // a logRecovery that is complete
	KeySealed     = 'z' // present if a rebuild has sealed the replica
	KeyTombstone  = 't' // the ID, conf_ver and partners of the last replica removed here
	KeyCommitted  = 'c' // the index and term of an entry that was committed by that removal
)

// Key makes a key of a prefix and its numbers.
func Key(prefix byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 17), prefix)
	for _, number := range numbers {
		k = binary.BigEndian.AppendUint64(k, number)
	}
	return k
}

// Volume is the part of a disk that any goroutine may use: what has been committed, and the room
// for copies on their way in.
type Volume struct {
	DB      *pebble.DB
	options *pebble.Options
	files   *inventory
	// Incoming is the directory for those copies.
	Incoming string
	// reservedBytes is the room that they may be about to take.
	reservedBytes atomic.Int64
}

// Disk is a node's database, and the one batch in which an iteration's changes to all ranges are
// made together. Only one goroutine may use it.
type Disk struct {
	*Volume
	// Batch is indexed, so that it reads as the database will once it is committed.
	Batch *pebble.Batch
	// copied is a table that is to be committed together with the batch, or nil. See staging.go.
	copied *Staging
	// emptied is the spans whose space is to be reclaimed once the batch is committed.
	emptied []Span
	// reclaimer is nil if the database is only read.
	reclaimer *reclaimer
	// MustSync says that the batch holds a promise, such as a vote or an entry to be acknowledged.
	// It must then be synced before anyone hears of it.
	MustSync bool
	// Writes counts the synced batches, and is stored in each.
	Writes uint64
	// lastLink is the number of the latest batch, synced or not.
	lastLink uint64
	// Err is the first failure. After it nothing is committed, and the node stops.
	Err error
}

func diskOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS:     anchoredFS{orderedFS{fs}},
		Logger: pebbleLogger{ExitProcess},
		// With FormatNewest, a release with a newer Pebble would convert the directory as soon as
		// it started, and could not be rolled back.
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   32 << 20,
		MemTableSize:                8 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
	}
	options.BlockPropertyCollectors = append(options.BlockPropertyCollectors,
		mvcc.NewLockCollector, mvcc.NewTimeCollector)
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// A copy then goes straight to the lowest level, and no compaction has to write it again.
	options.Experimental.IngestSplit = func() bool { return true }
	options.EnsureDefaults()
	return options
}

// Open opens the database in dir, or makes one if dir has no data. It is for tests: only whoever
// meets a fault of the disk is told of it.
func Open(fs vfs.FS, dir string) (*Disk, error) {
	return OpenIf(fs, dir, acceptAny, func(error) {})
}

func acceptAny(*Disk) error { return nil }

// OpenIf is Open, but first shows any existing database to accept, which may only read. If that
// fails, its error is returned and no file has changed. Any later fault of the disk goes to exit.
func OpenIf(fs vfs.FS, dir string, accept func(*Disk) error, exit Exit) (*Disk, error) {
	options := diskOptions(fs)
	limitsOf(fs, dir).apply(options)
	err := checkDirectory(options, dir, accept)
	if refused, ok := errors.AsType[refusal](err); ok {
		return nil, refused.error
	}
	removeUnfinishedCopies(fs, dir)
	if errors.Is(err, errDamaged) {
		return nil, err
	}
	files := newInventory(options.FS, dir)
	options.FS = files
	exitOnFaults(options, exit)
	var db *pebble.DB
	if err == nil {
		forgetSuspects(fs, dir)
		db, err = openDatabase(dir, options)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open %s (%w): stop any other node that uses it, "+
			"or if it is damaged move it aside and start with an empty directory", dir, err)
	}
	d := &Disk{
		Volume: &Volume{
			DB: db, options: options, files: files, Incoming: fs.PathJoin(dir, incomingDir),
		},
		Batch:     db.NewIndexedBatch(),
		reclaimer: newReclaimer(),
	}
	d.Fail(errors.Join(fs.RemoveAll(d.Incoming), fs.MkdirAll(d.Incoming, 0o700)))
	d.GetNumbers(Key(keyWrites), &d.Writes)
	if links := d.links(); len(links) > 0 {
		d.lastLink = links[len(links)-1]
	}
	return d, nil
}

// View lets another goroutine read an open database. The caller closes the view's Batch.
func View(db *pebble.DB) *Disk {
	return &Disk{Volume: &Volume{DB: db}, Batch: db.NewIndexedBatch()}
}

// orderedFS makes a new manifest's name durable before the marker file that points to it. Pebble
// creates both and then syncs the directory once. A power cut in between may keep only the marker,
// if the file system does not write names in order, and the database would never open again.
type orderedFS struct{ vfs.FS }

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.manifest.") {
		if err := syncDir(fs, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Close discards the batch.
func (d *Disk) Close() error {
	if d.reclaimer != nil {
		d.reclaimer.stop()
	}
	return errors.Join(d.Batch.Close(), d.DB.Close())
}

// Fail keeps the first error that is not nil. The other methods leave theirs in the same place.
func (d *Disk) Fail(err error) {
	if d.Err == nil {
		d.Err = err
	}
}

// Commit ends a batch and begins the next.
func (d *Disk) Commit() error {
	options := pebble.NoSync
	if d.MustSync {
		d.Writes++
		d.SetNumbers(Key(keyWrites), &d.Writes)
		options = pebble.Sync
	}
	if d.Err != nil || d.Batch.Empty() {
		return d.Err
	}
	d.link()
	if d.copied != nil {
		d.Fail(d.ingest(d.copied))
		d.copied = nil
	} else {
		d.Fail(d.Batch.Commit(options))
	}
	d.Fail(d.Batch.Close())
	d.Batch = d.DB.NewIndexedBatch()
	d.MustSync = false
	for _, s := range d.emptied {
		d.reclaimer.add(d.DB, s, func() {})
	}
	d.emptied = nil
	return d.Err
}

// Clear deletes everything, the chain of batches included.
func (d *Disk) Clear() {
	d.Fail(d.Batch.DeleteRange([]byte{0}, []byte{0xff}, nil))
	d.lastLink = 0
}

// Set adds a value to the batch.
func (d *Disk) Set(key, value []byte) { d.Fail(d.Batch.Set(key, value, nil)) }

// Delete adds a deletion to the batch.
func (d *Disk) Delete(key []byte) { d.Fail(d.Batch.Delete(key, nil)) }

// SetNumbers is Set for a row of numbers.
func (d *Disk) SetNumbers(key []byte, numbers ...*uint64) {
	d.Set(key, wire.AppendNumbers(nil, numbers...))
}

// Get decodes a value, if there is one.
func (d *Disk) Get(key []byte, decode func(value []byte) error) bool {
	value, closer, err := d.Batch.Get(key)
	if err == nil {
		err = errors.Join(decode(value), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		d.Fail(fmt.Errorf("key %x: %w", key, err))
	}
	return err == nil
}

// GetNumbers is Get for a row of numbers.
func (d *Disk) GetNumbers(key []byte, numbers ...*uint64) bool {
	return d.Get(key, func(value []byte) error {
		_, err := wire.ReadNumbers(value, numbers...)
		return err
	})
}

// Scan visits the keys from lower up to upper, until visit fails.
func Scan(from pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	entries, err := from.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for ok := entries.First(); ok && err == nil; ok = entries.Next() {
		err = visit(entries.Key(), entries.Value())
	}
	return errors.Join(err, entries.Close())
}

// Each visits the values whose key is the prefix and one ID.
func (d *Disk) Each(prefix byte, visit func(id uint64, value []byte) error) {
	d.Fail(Scan(d.Batch, Key(prefix, 0), Key(prefix+1), func(key, value []byte) error {
		return visit(binary.BigEndian.Uint64(key[len(key)-8:]), value)
	}))
}

// SaveEntry adds an entry to a range's log.
func (d *Disk) SaveEntry(id uint64, entry *raftpb.Entry) {
	data, err := proto.Marshal(entry)
	d.Fail(err)
	d.Set(Key(KeyLog, id, entry.GetIndex()), data)
}

// LoadEntry fails the disk, and returns nil, if the entry is not there.
func (d *Disk) LoadEntry(id, index uint64) *raftpb.Entry {
	entry := new(raftpb.Entry)
	if !d.Get(Key(KeyLog, id, index), func(value []byte) error {
		return proto.Unmarshal(value, entry)
	}) {
		d.Fail(fmt.Errorf("range %d lacks entry %d of its log: the disk is damaged, "+
			"so start with an empty directory", id, index))
		return nil
	}
	return entry
}

// A range tombstone deletes any number of keys at once, and none that are written after it. But it
// slows later reads until it has been compacted away, and a node may remove thousands of small
// replicas in a row. So a little is deleted key by key, and anything more by a range tombstone.
// These limits are chosen, not measured.
const (
	// maxDeletedEntries is twice the length of any log that is not kept for a lagging replica.
	maxDeletedEntries = 16384
	// maxDeletedKeyBytes bounds what one span adds to the batch.
	maxDeletedKeyBytes = 32 << 10
	// maxScannedBytes bounds the tables that are searched for those keys. The keys alone do not
	// bound the search, which may have to step over any number that are already deleted.
	maxScannedBytes = 256 << 10
)

var errTooManyKeys = errors.New("the span has too many keys to delete one by one")

// DeleteEntries deletes a part of a range's log.
func (d *Disk) DeleteEntries(id, after, through uint64) {
	if through > after+maxDeletedEntries {
		d.Fail(d.Batch.DeleteRange(Key(KeyLog, id, after+1), Key(KeyLog, id, through+1), nil))
		return
	}
	for index := after + 1; index <= through; index++ {
		d.Delete(Key(KeyLog, id, index))
	}
}

// Span is the Pebble keys from lower up to, but excluding, upper.
type Span struct{ Lower, Upper []byte }

func (s Span) contains(key string) bool { return string(s.Lower) <= key && key < string(s.Upper) }

// DataSpan is where a range's data lies.
func DataSpan(s rangedesc.Descriptor) Span {
	lower, upper := mvcc.Span(s.Region.StartKey, s.Region.EndKey)
	return Span{lower, upper}
}

// DeleteData deletes all of a range's data.
func (d *Disk) DeleteData(s rangedesc.Descriptor) { d.deleteSpan(DataSpan(s)) }

// deleteSpan takes a bounded time and a bounded part of the batch, however much the span holds.
func (d *Disk) deleteSpan(s Span) {
	stored, err := d.DB.EstimateDiskUsage(s.Lower, s.Upper)
	if err == nil && stored <= maxScannedBytes {
		keyBytes := 0
		err = Scan(d.Batch, s.Lower, s.Upper, func(key, _ []byte) error {
			keyBytes += len(key)
			if keyBytes > maxDeletedKeyBytes {
				return errTooManyKeys
			}
			return d.Batch.Delete(key, nil)
		})
	}
	if stored > maxScannedBytes || errors.Is(err, errTooManyKeys) {
		err = d.Batch.DeleteRange(s.Lower, s.Upper, nil)
		d.emptied = append(d.emptied, s)
	}
	d.Fail(err)
}

// StoredBytes estimates the real data between two bounds. It is safe outside the node's loop.
func StoredBytes(db *pebble.DB, start, end []byte) uint64 {
	size, _ := db.EstimateDiskUsage(mvcc.Span(start, end))
	return size
}

// These bound the work of measuring a range for one report. They are chosen, not measured.
const (
	MaxMeasuredBytes = 8 << 20
	maxMeasuredKeys  = 4096
)

// RangeBytes is the size that a range reports. It is safe outside the node's loop.
//
// Pebble's estimate leaves out the memtable, and includes overwritten values and the whole block at
// each bound. That matters little to a large range, but can double a small one or hide all of it.
// So a small range is measured by adding up its keys and values, which is what a copy sends.
func RangeBytes(db *pebble.DB, start, end []byte) uint64 {
	estimate := StoredBytes(db, start, end)
	if estimate > MaxMeasuredBytes {
		return estimate
	}
	var measured, keys uint64
	lower, upper := mvcc.Span(start, end)
	err := Scan(db, lower, upper, func(key, value []byte) error {
		measured += uint64(len(key) + len(value))
		keys++
		if measured > MaxMeasuredBytes || keys > maxMeasuredKeys {
			return errTooLargeToMeasure
		}
		return nil
	})
	if err != nil {
		return max(estimate, measured)
	}
	return measured
}

var errTooLargeToMeasure = errors.New("the range is too large to measure")
