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
