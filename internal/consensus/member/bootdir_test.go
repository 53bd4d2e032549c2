package member

import (
	"os"
	"path/filepath"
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
