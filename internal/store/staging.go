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

// staging is a copy on its way in. What is in batch will be written by the node's loop, while clients wait, and
// twice more by the database. So where it may, a copy goes into a table file as it arrives, which the loop only
// has to link in.
type staging struct {
	disk  *disk
	batch *pebble.Batch
	// path is empty if everything must stay in batch. table is nil until a chunk has been spilt, and once it is sealed.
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
		s.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.disk.options.MakeWriterOptions(0, s.disk.db.TableFormat()))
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

// seal syncs and closes the table.
func (s *staging) seal() (err error) {
	if s.table != nil {
		err, s.table = s.table.Close(), nil
	}
	return err
}

// ingest makes the table part of the database, at once and durably.
func (s *staging) ingest() error { return s.disk.db.Ingest(context.Background(), []string{s.path}) }

// discard frees whatever has not been installed.
func (s *staging) discard() {
	_ = errors.Join(s.seal(), s.batch.Close())
	if s.path != "" {
		_ = s.disk.options.FS.Remove(s.path)
	}
}
