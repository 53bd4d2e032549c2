package member

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// MERIDIAN_BOOT_DIR is on the same disk as the data, and the machine boots from an old snapshot of
// that disk. The marker and the log are equally old, and so they match.
func TestAMarkerFromAnEarlierBootVerifiesNoDisk(t *testing.T) {
	volume := t.TempDir()
	m := testMachine(t)
	m.BootDir = filepath.Join(volume, "boot")
	m.BootID = "first"
	var snapshots []string
	writeLog(t, m, filepath.Join(volume, "data"), 5, func() {
		snapshot := t.TempDir()
		labtest.Must(t, os.CopyFS(snapshot, os.DirFS(volume)))
		snapshots = append(snapshots, snapshot)
	})
	diskState, err := diskStateOf(m, filepath.Join(volume, "data"), "a")
	if diskState != leadership.Verified {
		t.Errorf("in the same boot, the latest disk is %q: %v", diskState, err)
	}
	m.BootDir = filepath.Join(snapshots[1], "boot")
	m.BootID = "second"
	diskState, err = diskStateOf(m, filepath.Join(snapshots[1], "data"), "a")
	if diskState != leadership.Unverified {
		t.Errorf("after a reboot, a disk that lacks three writes is %q: %v", diskState, err)
	}
}

func TestADeletedMarkerIsMadeAgainAndVerifiesOnlyTheLatestDisk(t *testing.T) {
	m := testMachine(t)
	dir := t.TempDir()
	var snapshots []string
	writeLog(t, m, dir, 4, func() {
		snapshot := t.TempDir()
		labtest.Must(t, os.CopyFS(snapshot, os.DirFS(dir)))
		snapshots = append(snapshots, snapshot)
		if len(snapshots) == 2 {
			labtest.Must(t, os.RemoveAll(m.BootDir))
		}
	})
	for i, snapshot := range snapshots[:3] {
		if diskState, err := diskStateOf(m, snapshot, "a"); diskState != leadership.Stale {
			t.Errorf("the disk with %d of 4 writes is %q: %v", i+1, diskState, err)
		}
	}
	if diskState, err := diskStateOf(m, dir, "a"); diskState != leadership.Verified {
		t.Errorf("the latest disk is %q: %v", diskState, err)
	}
}

// The lock goes with a deleted marker, so a copy of the member can start, and make its own.
func TestAMarkerThatAnotherProcessHasMadeMeanwhileIsLeftAlone(t *testing.T) {
	m := testMachine(t)
	first := t.TempDir()
	second := t.TempDir()
	writeLog(t, m, first, 5, sync.OnceFunc(func() {
		labtest.Must(t, os.RemoveAll(m.BootDir))
		writeLog(t, m, second, 2, func() {})
	}))
	if diskState, err := diskStateOf(m, first, "a"); diskState != leadership.Stale {
		t.Errorf("the disk that was superseded is %q: %v", diskState, err)
	}
}
