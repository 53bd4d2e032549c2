package rollkeeper_test

import (
	"syscall"
	"testing"
	"time"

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

// slowDisk moves a clock at each sync.
type slowDisk struct {
	rollkeeper.Disk
	now *time.Duration
}

func (d slowDisk) Sync(rollkeeper.Batch) error {
	*d.now += 5 * time.Second
	return nil
}

func TestASlowTrialWriteStandsForTheNextSurvey(t *testing.T) {
	n := newNode(t)
	var now time.Duration
	n.host.Now = func() time.Duration { return now }
	n.Use(slowDisk{now: &now})
	for _, c := range []struct{ pause, takes time.Duration }{
		{0, 5 * time.Second}, {10 * time.Second, 0}, {time.Minute, 5 * time.Second},
	} {
		now += c.pause
		began := now
		if failure := n.BeginTrial()(); failure != "" || now-began != c.takes {
			t.Errorf("after a pause of %v, a trial takes %v (%s)", c.pause, now-began, failure)
		}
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
