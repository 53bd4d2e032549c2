package store

import (
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/version"
)

func TestADirectoryOfAnotherFormatIsRefused(t *testing.T) {
	for format, want := range map[int]string{
		1:                 "from before 0.1.0",
		maxDiskFormat + 1: "upgrade meridian",
	} {
		s := newServer(Config{Machine: machine.Real(), Dir: t.TempDir()})
		defer s.coordinator.Close()
		dir := filepath.Join(s.Dir, currentDir)
		d, err := engine.Open(vfs.Default, dir)
		labtest.Must(t, err)
		labtest.Must(t, saveIdentity(d, identity{Format: format, Cluster: 7, Node: 1}))
		labtest.Must(t, os.WriteFile(filepath.Join(d.Incoming, "copy"), []byte("part"), 0o600))
		labtest.Must(t, d.Close())

		before := contentsOf(t, dir)
		err = s.runNode(t.Context())
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("format %d: want %q, got %v", format, want, err)
		}
		if !maps.Equal(before, contentsOf(t, dir)) {
			t.Errorf("format %d: the directory was changed before it was refused", format)
		}
	}
}

// contentsOf returns every file under dir, by its path.
func contentsOf(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	labtest.Must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func TestARunningNodeStoresAHigherLevelAndNeverGoesBack(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	h := c.hosts[0]
	storedFormat := func() (format int) {
		h.inspect(func(n *node) {
			n.disk.Get(engine.Key(engine.KeyIdentity), func(value []byte) error {
				var who identity
				defer func() { format = who.Format }()
				return json.Unmarshal(value, &who)
			})
		})
		return format
	}
	if got := storedFormat(); got != maxDiskFormat {
		t.Fatalf("a node of a new cluster has format %d, want %d", got, maxDiskFormat)
	}

	c.setFormatLevel(1)
	h.cutPower()
	h.start()
	if got := storedFormat(); got != maxDiskFormat {
		t.Fatalf("after a restore to level 1 it has format %d, want %d", got, maxDiskFormat)
	}

	c.setFormatLevel(version.MaxFormatLevel + 1)
	c.await("the next level is stored", func() bool { return storedFormat() == maxDiskFormat+1 })
}

// Nothing in this release reads the number, so nothing else would miss it.
func TestRelease011DoesNotTakeThisNodeForRelease010(t *testing.T) {
	const lastCommandOf010 = 14
	p := &process{coordinator: new(calls.Client)}
	if told := p.meshConfig(nil).LastCommand; told <= lastCommandOf010 {
		t.Errorf("a node that tells %d is spared the stamp checks of release 0.1.1", told)
	}
}
