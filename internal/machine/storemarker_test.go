package machine

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A child process has such a copy between its fork and its exec.
func TestAStoreMarkerIsFinalOnceClosedThoughItsFileWasCopied(t *testing.T) {
	m := &Machine{BootDir: t.TempDir()}
	marker, err := m.CreateStoreMarker("node")
	if err != nil {
		t.Fatal(err)
	}
	copied, err := unix.Dup(int(marker.file.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(copied)
	if _, final, err := m.ReadStoreMarker("node"); err != nil || final {
		t.Fatalf("an open marker reads as final=%v, with the error %v", final, err)
	}
	if err := marker.Close(); err != nil {
		t.Fatal(err)
	}
	if _, final, err := m.ReadStoreMarker("node"); err != nil || !final {
		t.Errorf("a closed marker reads as final=%v, with the error %v", final, err)
	}
}
