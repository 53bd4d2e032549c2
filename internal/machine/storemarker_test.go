package machine

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// A child process has such a copy between its fork and its exec.
func TestAStoreMarkerIsFinalOnceClosedThoughItsFileWasCopied(t *testing.T) {
	m := &Machine{BootDir: t.TempDir()}
	marker, err := m.CreateStoreMarker("node", nil)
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

func TestAStoreMarkerDoesNotOutlastItsBootEvenOnADisk(t *testing.T) {
	m := &Machine{BootDir: t.TempDir(), BootID: "first"}
	marker, err := m.CreateStoreMarker("node", nil)
	if err == nil {
		err = errors.Join(marker.Write([]byte("stamp")), marker.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	if data, _, err := m.ReadStoreMarker("node"); err != nil || string(data) != "stamp" {
		t.Errorf("in the same boot the marker is %q, with the error %v", data, err)
	}
	m.BootID = "second"
	for range 2 {
		if data, _, err := m.ReadStoreMarker("node"); err != nil || len(data) > 0 {
			t.Errorf("after a reboot the marker is %q, with the error %v", data, err)
		}
	}
}
