package mirror

import (
	"context"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// alone runs the mirror of a group of one.
func alone(t *testing.T, disk vfs.FS) (m *Mirror, stop func()) {
	host := machine.Real()
	host.FS, host.BootDir = disk, t.TempDir()
	m = New(port.Dialer{Machine: host}, "/", func() Group { return Group{ClusterID: 7, Self: "a", Votes: map[string]bool{"a": true}} })
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	return m, func() { cancel(); running.Wait() }
}

// share learns a new Raft term of one range, and waits until it may be given out.
func share(t *testing.T, m *Mirror, times int) {
	var stamp atlas.Stamp
	m.With(func(v *atlas.View) {
		for range times {
			v.Learn(atlas.Range{ID: 1, Term: uint64(v.Stamp()) + 1, Replicas: []atlas.Replica{{Node: 1}}})
		}
		stamp = v.Stamp()
	})
	if err := m.AwaitShared(t.Context(), stamp); err != nil {
		t.Fatal(err)
	}
}

func TestFileStaysSmallAndKeepsTheLastRoute(t *testing.T) {
	disk := vfs.NewMem()
	m, stop := alone(t, disk)
	const rounds, changes = 1000, rewriteSlack / 50
	for range rounds {
		share(t, m, changes)
	}
	stop()
	if info, err := disk.Stat("/" + fileName); err != nil || info.Size() > 4000 {
		t.Fatal(info.Size(), "bytes for one range", err)
	}
	m, stop = alone(t, disk)
	defer stop()
	if err := m.Gather(t.Context()); err != nil {
		t.Fatal(err)
	}
	m.With(func(v *atlas.View) {
		if r, _ := v.Range(1); r.Term != rounds*changes {
			t.Fatal("came back in term", r.Term)
		}
	})
}

func TestRoutesAreServedFromABrokenDisk(t *testing.T) {
	m, stop := alone(t, errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected))
	defer stop()
	share(t, m, 1)
	share(t, m, 1)
}
