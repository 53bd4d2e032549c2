package rollkeeper_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/rollkeeper"
	"github.com/ledgerline/meridian/internal/store/keeperdisk"
)

type fullDisk struct{ rollkeeper.Disk }

func (fullDisk) Sync(rollkeeper.Batch) error { return syscall.ENOSPC }

func TestATrialWriteFindsAFullDisk(t *testing.T) {
	n := newNode(t)
	if failure := n.BeginTrial()(); failure != "" {
		t.Errorf("a sound disk fails with %q", failure)
	}
	n.Use(fullDisk{})
	if failure := n.BeginTrial()(); failure != syscall.ENOSPC.Error() {
		t.Errorf("a full disk gives %q", failure)
	}
}

func TestATrialWriteReachesAStorageNodesDisk(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	n := newNode(t)
	n.Use(keeperdisk.Disk{DB: db})
	if failure := n.BeginTrial()(); failure != "" || db.Metrics().WAL.BytesWritten == 0 {
		t.Errorf("nothing was written (%s)", failure)
	}
}
