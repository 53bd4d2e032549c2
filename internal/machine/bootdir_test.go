package machine

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Version 0.1.0 keeps no boot ID beside its markers.
func TestAMarkerWithoutABootIDIsJudgedByItsAge(t *testing.T) {
	for age, isKept := range map[time.Duration]bool{0: true, sinceBoot() + time.Minute: false} {
		m := Real()
		m.BootDir = t.TempDir()
		m.BootID = "this boot"
		path := filepath.Join(m.BootDir, "node")
		at := time.Now().Add(-age)
		err := errors.Join(os.WriteFile(path, []byte("a stamp"), 0o600), os.Chtimes(path, at, at))
		if err != nil {
			t.Fatal(err)
		}
		data, _, err := m.ReadStoreMarker("node")
		if err != nil || (len(data) > 0) != isKept {
			t.Errorf("a marker that is %v old reads %q (%v)", age, data, err)
		}
	}
}

func TestOnlyAMarkerInMemoryOutlastsItsProcess(t *testing.T) {
	t.Setenv(trustBootDir, "")
	thisBoot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	// A test's own directory may be of either kind, so these two only stand for the file systems.
	for dir, isKept := range map[string]bool{"/dev/shm/not/made": true, "/proc/not/made": false} {
		t.Setenv("MERIDIAN_BOOT_DIR", dir)
		next := Real()
		next.BootDir = t.TempDir()
		last := &Machine{BootDir: next.BootDir, BootID: string(thisBoot)}
		marker, err := last.CreateStoreMarker("node", []byte("a stamp"))
		if err != nil {
			t.Fatal(err)
		}
		closeErr := marker.Close()
		data, _, err := next.ReadStoreMarker("node")
		if err := errors.Join(closeErr, err); err != nil || (len(data) > 0) != isKept {
			t.Errorf("in %s, the last process's marker reads %q (%v)", dir, data, err)
		}
	}
}
