package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// incomingDir is inside the database's directory, and is emptied at each start.
const incomingDir = "incoming"

// MaxTableBytes bounds a copy, unless the disk has ample room. A range that cannot be split must
// still be repaired, at any size.
const MaxTableBytes = 16 << 30

// maxTableKeyBytes bounds the keys of one table. Until a table is closed, its index and its filter
// are in memory, and the index can be as large as all its keys.
const maxTableKeyBytes = 8 << 20

// unwrittenBatches is how many of a copy's batches may have yet to take their room on the disk: the
// one that is being added, and two that a table's writer can hold back as a block each.
const unwrittenBatches = 3

// Staging holds a copy while it arrives. Whatever is in batch must be written by the node's loop,
// while clients wait, and is then written twice more by Pebble's flush and compaction. So all but a
// small copy goes into table files (sstables) instead, which the loop only has to ingest.
type Staging struct {
	volume *Volume
	// span is the keys that the copy may have.
	span Span
	// Replaces says that the tables also delete all that the disk had in span. That costs a
	// compaction of them, so it is set only if a replica is in the way.
	Replaces bool
	Batch    *pebble.Batch
	// Path begins the name of each file, and files has the tables in the order of their keys.
	Path  string
	Files []string
	// table writes the last of them. It is nil before the first spill, and again after FinishTable.
	// It covers the span from tableStart on, and has tableKeyBytes of keys.
	table         *sstable.Writer
	tableStart    []byte
	tableKeyBytes int
	lastKey       []byte
	// Spilt is the bytes in the tables, whose keys are all below those in batch.
	Spilt int
	// reservedBytes is this copy's part of Volume.reservedBytes.
	reservedBytes int64
	// hasAmpleSpace is about the disk, as of the last spill.
	hasAmpleSpace bool
}

// Stage begins to take a copy. The caller must discard the result in the end.
func (v *Volume) Stage(of rangedesc.Descriptor, replaces bool) *Staging {
	return &Staging{
		volume:   v,
		span:     DataSpan(of),
		Replaces: replaces,
		Batch:    v.DB.NewBatch(),
		Path:     v.options.FS.PathJoin(v.Incoming, fmt.Sprintf("%d.sst", of.Region.Id)),
	}
}

// Bytes is how much has arrived.
func (s *Staging) Bytes() int { return s.Spilt + s.Batch.Len() }

// HasRoom says whether the copy may go on growing.
func (s *Staging) HasRoom() bool { return s.Spilt < MaxTableBytes || s.hasAmpleSpace }

// Spill moves the batch to the table, once it is worth a file.
func (s *Staging) Spill() error {
	if s.Batch.Len() < ChunkBytes {
		return nil
	}
	more := max(unwrittenBatches*int64(s.Batch.Len())-s.reservedBytes, 0)
	s.reservedBytes += more
	fits, isAmple := s.volume.SpaceFor(uint64(s.volume.reservedBytes.Add(more)))
	if !fits {
		return ErrNoSpace
	}
	s.hasAmpleSpace = isAmple
	if s.table == nil {
		if err := s.beginTable(s.span.Lower); err != nil {
			return err
		}
	}
	return s.moveToTable()
}

func (s *Staging) beginTable(start []byte) (err error) {
	path := s.Path
	if len(s.Files) > 0 {
		path = fmt.Sprint(path, ".", len(s.Files))
	}
	s.Files = append(s.Files, path)
	s.tableStart = slices.Clone(start)
	s.tableKeyBytes = 0
	s.table, err = s.volume.createTable(path)
	return err
}

// endTable syncs and closes the table, whose part of the span ends before end.
func (s *Staging) endTable(end []byte) (err error) {
	if s.Replaces {
		// A range tombstone does not delete the keys of its own table.
		err = s.table.DeleteRange(s.tableStart, end)
	}
	err = errors.Join(err, s.table.Close())
	s.table = nil
	return err
}

// add begins a new table if the present one is full.
func (s *Staging) add(key, value []byte) error {
	// A table checks the order of its own keys, but Pebble finds tables that overlap only when it
	// ingests them, and the node would then stop.
	if bytes.Compare(key, s.lastKey) <= 0 {
		return errors.New("the keys of a copy are out of order")
	}
	s.lastKey = append(s.lastKey[:0], key...)
	if s.tableKeyBytes >= maxTableKeyBytes {
		if err := s.endTable(key); err != nil {
			return err
		}
		if err := s.beginTable(key); err != nil {
			return err
		}
	}
	s.tableKeyBytes += len(key)
	return s.table.Set(key, value)
}

func (s *Staging) moveToTable() error {
	for pairs := s.Batch.Reader(); len(pairs) > 0; {
		_, key, value, _, err := pairs.Next()
		if err == nil {
			err = s.add(key, value)
		}
		if err != nil {
			return err
		}
	}
	s.Spilt += s.Batch.Len()
	s.Batch.Reset()
	return nil
}

// FinishTable completes the last table, if there is one. The copy is then either all in tables or
// all in the batch.
func (s *Staging) FinishTable() error {
	if s.table == nil {
		return nil
	}
	if err := s.moveToTable(); err != nil {
		return err
	}
	return s.endTable(s.span.Upper)
}

// Discard frees whatever has not been installed.
func (s *Staging) Discard() {
	if s.table != nil {
		_ = s.table.Close()
		s.table = nil
	}
	_ = s.Batch.Close()
	s.volume.reservedBytes.Add(-s.reservedBytes)
	for _, path := range s.Files {
		_ = s.volume.options.FS.Remove(path)
	}
}

func (v *Volume) createTable(path string) (*sstable.Writer, error) {
	file, err := v.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// One large sync at the end would hold up every other on the disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: ChunkBytes})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		v.options.MakeWriterOptions(0, v.DB.TableFormat())), nil
}

// PrepareFor does what must be on the disk before the batch that installs a table. The caller then
// commits.
func (d *Disk) PrepareFor(s *Staging) {
	if !s.Replaces {
		d.deleteSpan(s.span) // There may be leftovers: see node.install.
	}
	// A table must not outlast a power cut that the batches before it do not.
	d.MustSync = true
}

// Put makes a finished copy all the data of its span, as part of the batch. If the copy is a table,
// the batch must be committed before anything reads or writes that span.
func (d *Disk) Put(s *Staging) {
	if s.Spilt > 0 {
		d.copied = s
		d.MustSync = true
		return
	}
	d.Fail(d.Batch.Apply(s.Batch, nil))
}

// ingest commits the batch and a copy's tables in one durable step. With two steps, a crash could
// leave the old replica with the new data, or the new replica with none.
//
// Pebble has no such step for a batch, but it has one for tables that do not overlap. So the batch
// is written as two small tables, one for each side of the copy. Within the copy's span it can have
// only deletions of the old data, for which the table or PrepareFor has provided.
func (d *Disk) ingest(s *Staging) error {
	changes, err := readChanges(d.Batch)
	if err != nil {
		return err
	}
	below := s.Path + ".below"
	above := s.Path + ".above"
	// Pebble takes away the tables that it ingests, but leaves an empty one.
	defer func() { _ = errors.Join(d.options.FS.Remove(below), d.options.FS.Remove(above)) }()
	err = errors.Join(
		d.writeTable(below, changes, Span{[]byte{0}, s.span.Lower}),
		d.writeTable(above, changes, Span{s.span.Upper, []byte{0xff}}))
	if err != nil {
		return err
	}
	tables := slices.Concat([]string{below}, s.Files, []string{above})
	return d.DB.Ingest(context.Background(), tables)
}

// netChanges is what a batch comes to: first some spans are deleted, and then some keys change.
type netChanges struct {
	// deleted is in order of the lower bounds. Its spans may overlap.
	deleted []Span
	// values has nil for a key that is deleted.
	values map[string][]byte
}

func readChanges(batch *pebble.Batch) (netChanges, error) {
	c := netChanges{values: map[string][]byte{}}
	for operations := batch.Reader(); len(operations) > 0; {
		kind, key, value, _, err := operations.Next()
		if err != nil {
			return c, err
		}
		switch kind {
		case pebble.InternalKeyKindSet:
			c.values[string(key)] = append([]byte{}, value...)
		case pebble.InternalKeyKindDelete:
			c.values[string(key)] = nil
		case pebble.InternalKeyKindRangeDelete:
			gone := Span{key, value}
			c.deleted = append(c.deleted, gone)
			maps.DeleteFunc(c.values, func(key string, _ []byte) bool { return gone.contains(key) })
		default:
			return c, fmt.Errorf("a batch with an operation of kind %v cannot be ingested", kind)
		}
	}
	slices.SortFunc(c.deleted, func(a, b Span) int { return bytes.Compare(a.Lower, b.Lower) })
	return c, nil
}

// writeTable writes the changes that lie within a span. Pebble ignores a table that is empty.
func (d *Disk) writeTable(path string, c netChanges, within Span) error {
	table, err := d.createTable(path)
	if err != nil {
		return err
	}
	// A table's range tombstones must not overlap, so each begins no earlier than the last ended.
	from := string(within.Lower)
	for _, gone := range c.deleted {
		lower := max(from, string(gone.Lower))
		upper := min(string(within.Upper), string(gone.Upper))
		if lower < upper {
			err = errors.Join(err, table.DeleteRange([]byte(lower), []byte(upper)))
			from = upper
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		if !within.contains(key) {
			continue
		}
		if value := c.values[key]; value != nil {
			err = errors.Join(err, table.Set([]byte(key), value))
		} else {
			err = errors.Join(err, table.Delete([]byte(key)))
		}
	}
	return errors.Join(err, table.Close())
}

// ChunkBytes is how much of a copy is written to the disk at once, and a limiter's least burst.
const ChunkBytes = 256 << 10
