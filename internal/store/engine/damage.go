package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Stamps prove that a disk has its last write, and not that it has all the earlier ones. Pebble
// does not prove that either. It takes a damaged record of its MANIFEST for the end of the file,
// does not miss a write-ahead log that is gone, and replays the newest log on top of whatever is
// left. It then deletes every table that it has not heard of. The result would pass for current,
// and serve values that were overwritten long ago.
//
// So the batches form a chain. Each sets a key with its own number, its link, and deletes that of
// the batch before. A whole history leaves one link. If batches are missing from the middle,
// nothing has deleted the link before the hole, and there are two. The first batch also sets link
// 0, the anchor, which stays, and is missed if the hole is at the start. A crash or a power cut
// loses only the last batches, and so leaves a shorter chain that is whole. Whether those batches
// mattered is for the stamps to say.
//
// The check opens the database read-only, so a damaged directory stays as it was found.

// errDamaged is a kind of incarnation.ErrOldDisk: the node has forgotten writes, and must join as a
// new one.
var errDamaged = fmt.Errorf("%w: one of its files is damaged or missing", incarnation.ErrOldDisk)

// link adds the batch to the chain.
func (d *Disk) link() {
	if d.lastLink == 0 {
		d.Set(Key(keyLink, 0), nil)
	} else {
		d.Delete(Key(keyLink, d.lastLink))
	}
	d.lastLink++
	d.Set(Key(keyLink, d.lastLink), nil)
}

// links returns the numbers of the stored links, in order. There are none on a new disk, or on one
// that was written only by a version without the chain.
func (d *Disk) links() (links []uint64) {
	d.Each(keyLink, func(number uint64, _ []byte) error {
		links = append(links, number)
		return nil
	})
	return links
}

// refusal is the error with which the caller of OpenIf has declined a database.
type refusal struct{ error }

// checkDirectory fails with errDamaged if the database in dir lacks writes that no crash could have
// lost, and with another error if it cannot be read. It changes no file.
func checkDirectory(options *pebble.Options, dir string, accept func(*Disk) error) error {
	names, err := options.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	holdsWrites := func(name string) bool {
		return isTable(name) || strings.HasSuffix(name, ".log")
	}
	if !slices.ContainsFunc(names, holdsWrites) {
		return nil
	}
	options = options.Clone()
	options.ReadOnly = true
	// The read that meets a bad block returns an error, so the process need not exit.
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(pebble.DataCorruptionInfo) {},
	}
	db, err := pebble.Open(dir, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return errors.New("it has data, but its file marker.manifest.* is missing")
	}
	if err != nil {
		return err
	}
	d := &Disk{Volume: &Volume{DB: db, options: options}, Batch: db.NewIndexedBatch()}
	// This comes first, since a later format could look like damage.
	if err := accept(d); err != nil {
		return refusal{errors.Join(err, d.Close())}
	}
	d.checkSuspectTables(dir, names)
	d.checkChain(slices.ContainsFunc(names, isTable))
	d.GetNumbers(Key(keyWrites), &d.Writes)
	d.checkUnlistedTables(dir, names)
	d.checkCounts(dir)
	return errors.Join(d.Err, d.Close())
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func (d *Disk) checkChain(hasTables bool) {
	switch links := d.links(); {
	case len(links) == 2 && links[0] == 0:
		// The chain is whole.
	case len(links) > 0:
		d.Fail(fmt.Errorf("%w, so it has its later writes without some earlier ones", errDamaged))
	case hasTables && !d.GetNumbers(Key(KeyIdentity)):
		// Otherwise the node would take the disk for an empty one, and clear it.
		d.Fail(fmt.Errorf("%w, so it has tables but no identity", errDamaged))
	}
}

// checkUnlistedTables covers the case in which the MANIFEST has lost a table, and no log has a
// later batch. The chain is then whole, and although the stamps would expose the disk, Pebble would
// by then have deleted the table.
//
// A crash in a flush or a compaction also leaves a table that is not listed, but the database has
// that table's writes in other files. It can lack only a synced batch whose sync was under way when
// the process died, if a power cut has then interrupted the next start. That is one batch at most.
func (d *Disk) checkUnlistedTables(dir string, names []string) {
	listed := d.listedTables()
	for _, name := range names {
		if !isTable(name) || listed[name] {
			continue
		}
		// A table that cannot be read was being written at a crash.
		writes, err := d.writesInTable(d.options.FS.PathJoin(dir, name))
		if err == nil && writes > d.Writes+1 {
			d.Fail(fmt.Errorf("%w, so it has lost track of the writes in %s", errDamaged, name))
		}
	}
}

// listedTables returns the names of the tables that are in use.
func (d *Disk) listedTables() map[string]bool {
	levels, err := d.DB.SSTables()
	d.Fail(err)
	listed := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		listed[table.BackingSSTNum.String()+".sst"] = true
	}
	return listed
}

// checkCounts finds a hole among batches of version 0.1.0, which have no links. The synced ones are
// numbered all the same, and each that is later than the listed tables must be in a log.
func (d *Disk) checkCounts(dir string) {
	levels, err := d.DB.SSTables()
	d.Fail(err)
	var flushed uint64
	for _, table := range slices.Concat(levels...) {
		if bytes.Compare(table.Smallest.UserKey, Key(keyWrites)) <= 0 &&
			bytes.Compare(Key(keyWrites), table.Largest.UserKey) <= 0 {
			path := d.options.FS.PathJoin(dir, table.BackingSSTNum.String()+".sst")
			writes, err := d.writesInTable(path)
			d.Fail(err)
			flushed = max(flushed, writes)
		}
	}
	logs, err := wal.Scan(wal.Dir{FS: d.options.FS, Dirname: dir})
	d.Fail(err)
	found := flushed
	for _, log := range logs {
		logged, err := countSyncedBatches(log, flushed)
		d.Fail(err)
		found += logged
	}
	if found < d.Writes {
		d.Fail(fmt.Errorf("%w, so it has only %d of its %d synced writes",
			errDamaged, found, d.Writes))
	}
}

// countSyncedBatches counts those of a log that are numbered above after. A copy's batch has its
// number in a table, so it is always counted, which can only make a disk look whole.
func countSyncedBatches(log wal.LogicalLog, after uint64) (count uint64, _ error) {
	records := log.OpenForRead()
	defer records.Close()
	for {
		next, _, err := records.NextRecord()
		// Pebble has already refused a log that it needs, if that is bad before its end.
		if errors.Is(err, io.EOF) || errors.Is(err, record.ErrUnexpectedEOF) ||
			errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) {
			return count, nil
		}
		var batch []byte
		if err == nil {
			batch, err = io.ReadAll(next)
		}
		if err != nil {
			return count, err
		}
		if isSyncedAfter(batchrepr.Read(batch), after) {
			count++
		}
	}
}

func isSyncedAfter(batch batchrepr.Reader, after uint64) bool {
	for {
		kind, name, value, ok, _ := batch.Next()
		if !ok || kind == pebble.InternalKeyKindIngestSST {
			return ok
		}
		if kind == pebble.InternalKeyKindSet && bytes.Equal(name, Key(keyWrites)) {
			var writes uint64
			_, err := wire.ReadNumbers(value, &writes)
			return err != nil || writes > after
		}
	}
}

func (d *Disk) openTable(path string) (*sstable.Reader, error) {
	file, err := d.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, d.options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return table, nil
}

// writesInTable returns the count of synced batches that a table holds, or 0 if it holds none.
func (d *Disk) writesInTable(path string) (writes uint64, _ error) {
	table, err := d.openTable(path)
	if err != nil {
		return 0, err
	}
	defer table.Close()
	entries, err := table.NewIter(sstable.NoTransforms, nil, Key(keyWrites+1),
		sstable.AssertNoBlobHandles)
	if err != nil {
		return 0, err
	}
	defer entries.Close()
	entry := entries.SeekGE(Key(keyWrites), 0)
	if entry == nil {
		return 0, entries.Error()
	}
	value, _, err := entry.Value(nil)
	if err == nil {
		_, err = wire.ReadNumbers(value, &writes)
	}
	return writes, err
}
