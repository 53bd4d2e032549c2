package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// shrinkingDisk has 100 GiB, of which a test sets what is free.
type shrinkingDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d *shrinkingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 100 << 30
	return vfs.DiskUsage{TotalBytes: size, UsedBytes: size - d.freeBytes, AvailBytes: d.freeBytes},
		nil
}

func TestACopyOfAnySizeGoesOnOnlyWhileTheDiskHasRoom(t *testing.T) {
	fs := &shrinkingDisk{FS: vfs.NewMem()}
	d, err := Open(fs, "disk")
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	staged := d.Stage(rangedesc.Descriptor{Region: new(metapb.Region)}, false)
	defer staged.Discard()
	staged.Spilt = MaxTableBytes
	spill := func(key string, freeBytes uint64) error {
		fs.freeBytes = freeBytes
		err := staged.Batch.Set([]byte(key), make([]byte, ChunkBytes), nil)
		return errors.Join(err, staged.Spill())
	}
	if err := spill("d1", 50<<30); err != nil || !staged.HasRoom() {
		t.Error("a huge range cannot be copied to a disk that is half empty: ", err)
	}
	if err := spill("d2", 1<<30); err != nil || staged.HasRoom() {
		t.Error("a huge copy goes on although the disk is 99% full: ", err)
	}
	if err := spill("d3", MinFreeBytes); !errors.Is(err, ErrNoSpace) {
		t.Error("a copy takes the last of the disk: ", err)
	}
}

// Pebble needs space to open, and the node's own unfinished copy may have taken the last of it.
func TestUnfinishedCopiesAreRemovedBeforeAnythingIsWritten(t *testing.T) {
	const copied = "disk/" + incomingDir + "/7.sst"
	memory := vfs.NewMem()
	d, err := Open(memory, "disk")
	if err != nil {
		t.Fatal(err)
	}
	file, err := memory.Create(copied, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	exists := func() bool {
		_, err := memory.Stat(copied)
		return err == nil
	}
	if _, err := Open(memory, "disk"); err == nil || !exists() {
		t.Fatal("a second process removed the copy of one that runs: ", err)
	}
	if err := errors.Join(file.Close(), d.Close()); err != nil {
		t.Fatal(err)
	}
	d, err = Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && exists() {
			t.Errorf("%s is created while the copy takes up the disk", op.Path)
		}
		return nil
	})), "disk")
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
}
