package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// incomingDir is inside the database's directory, and is emptied at each start.
const incomingDir = "incoming"

const (
	// maxStagedBytes bounds a copy that replaces a replica, and so must wait in memory to be
	// installed in one batch. It is twice the size at which the planner splits a range.
	maxStagedBytes = 512 << 20
	// A new replica's copy waits on the disk, and may be far larger. A range that cannot be split
	// must still be repaired.
	maxTableBytes = 16 << 30
)

// staging holds a copy while it arrives. Whatever is in batch must be written by the node's loop,
// while clients wait, and is then written twice more by Pebble's flush and compaction. So where it
// may, a copy goes into a table file (an sstable) instead, which the loop only has to ingest.
type staging struct {
	disk  *disk
	batch *pebble.Batch
	// path names the table file, and is empty if everything must stay in batch. table is nil before
	// the first spill, and again after finishTable.
	path  string
	table *sstable.Writer
	// spilt is the bytes in the table, whose keys are all below those in batch.
	spilt int
}

func (d *disk) stage(id uint64, maySpill bool) *staging {
	s := &staging{disk: d, batch: d.db.NewBatch()}
	if maySpill {
		s.path = d.options.FS.PathJoin(d.incoming, fmt.Sprintf("%d.sst", id))
	}
	return s
}

func (s *staging) bytes() int { return s.spilt + s.batch.Len() }

func (s *staging) hasRoom() bool {
	return s.batch.Len() < maxStagedBytes && s.spilt < maxTableBytes
}

// spill moves the batch to the table, once it is worth a file.
func (s *staging) spill() error {
	if s.path == "" || s.batch.Len() < chunkBytes {
		return nil
	}
	if s.table == nil {
		file, err := s.disk.options.FS.Create(s.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// One large sync at the end would hold up every other on the disk.
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: chunkBytes})
		s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file),
			s.disk.options.MakeWriterOptions(0, s.disk.db.TableFormat()))
	}
	for pairs := s.batch.Reader(); len(pairs) > 0; {
		_, key, value, _, err := pairs.Next()
		if err == nil {
			err = s.table.Set(key, value)
		}
		if err != nil {
			return err
		}
	}
	s.spilt += s.batch.Len()
	s.batch.Reset()
	return nil
}

// finishTable syncs and closes the table.
func (s *staging) finishTable() (err error) {
	if s.table != nil {
		err = s.table.Close()
		s.table = nil
	}
	return err
}

// ingest makes the table part of the database, at once and durably.
func (s *staging) ingest() error { return s.disk.db.Ingest(context.Background(), []string{s.path}) }

// discard frees whatever has not been installed.
func (s *staging) discard() {
	_ = errors.Join(s.finishTable(), s.batch.Close())
	if s.path != "" {
		_ = s.disk.options.FS.Remove(s.path)
	}
}
