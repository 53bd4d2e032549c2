package store

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/version"
)

func TestADirectoryOfAnotherFormatIsRefused(t *testing.T) {
	for format, want := range map[int]string{
		1:                 "from before 0.1.0",
		maxDiskFormat + 1: "upgrade meridian",
	} {
		d, err := engine.Open(vfs.NewMem(), "data")
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		if err := saveIdentity(d, identity{Format: format, Cluster: 7, Node: 1}); err != nil {
			t.Fatal(err)
		}
		_, err = new(server).join(t.Context(), d)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("format %d: want %q, got %v", format, want, err)
		}
	}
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
	if told := new(process).meshConfig(nil).LastCommand; told <= lastCommandOf010 {
		t.Errorf("a node that tells %d is spared the stamp checks of release 0.1.1", told)
	}
}
