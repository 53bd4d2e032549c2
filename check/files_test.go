package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestADiskOnTheHostHasNoFileSystemToBreak(t *testing.T) {
	l := &lab{dir: t.TempDir()}
	if err := os.Mkdir(filepath.Join(l.dir, "unmounted"), 0o755); err != nil {
		t.Fatal(err)
	}
	for i, disk := range []string{"wiped", "unmounted/disk"} {
		m := &machine{lab: l, disk: filepath.Join(l.dir, disk)}
		l.attempt(func() { t.Errorf("the disk %s is on %s", disk, m.fileSystem()) })
		if len(l.record.Observed) != i+1 {
			t.Errorf("the disk %s has left the findings %v", disk, l.record.Observed)
		}
	}
}
