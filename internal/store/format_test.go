package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADirectoryOfAnotherFormatIsRefused(t *testing.T) {
	for format, want := range map[int]string{
		1:              "from before 0.1.0",
		diskFormat + 1: "upgrade meridian",
	} {
		d, err := openDisk(vfs.NewMem(), "data")
		if err != nil {
			t.Fatal(err)
		}
		defer d.close()
		if err := saveIdentity(d, identity{Format: format, Cluster: 7, Node: 1}); err != nil {
			t.Fatal(err)
		}
		_, err = new(server).join(t.Context(), d)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("format %d: want %q, got %v", format, want, err)
		}
	}
}
