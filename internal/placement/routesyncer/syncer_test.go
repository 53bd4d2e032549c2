package routesyncer

import (
	"context"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
	"github.com/ledgerline/meridian/internal/port"
)

// alone runs the syncer of a group of one.
func alone(t *testing.T, disk vfs.FS, log *routesync.Watermark) (term *Term, stop func()) {
	host := machine.Real()
	host.FS = disk
	host.BootDir = t.TempDir()
	m := New(rangemap.New(), new(sync.Mutex), port.Dialer{Machine: host}, "/", func() Group {
		return Group{ClusterID: 7, Self: "a", Votes: map[string]bool{"a": true}}
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	term = m.Lead(leadership.Fence{Generation: 1, Term: uint64(1 + len(log.Positions))},
		*log, routesync.Purge{})
	running.Go(func() {
		term.Run(ctx, func(w routesync.Watermark) error {
			*log = w
			return nil
		})
	})
	return term, func() { cancel(); running.Wait() }
}

// share learns a new Raft term of one range, and waits until it may be given out.
func share(t *testing.T, term *Term, times int) {
	m := term.syncer
	var stamp rangemap.Stamp
	m.withMap(func(v *rangemap.Map) {
		for range times {
			v.Learn(rangemap.Range{
				ID:       1,
				Term:     uint64(v.Stamp()) + 1,
				Replicas: []rangemap.Replica{{Node: 1}},
			})
		}
		stamp = v.Stamp()
	})
	if err := term.AwaitAllowed(t.Context(), stamp); err != nil {
		t.Fatal(err)
	}
}

func TestFileStaysSmallAndKeepsTheLastRoute(t *testing.T) {
	disk := vfs.NewMem()
	log := new(routesync.Watermark)
	m, stop := alone(t, disk, log)
	const (
		rounds  = 300
		changes = rewriteSlack / 50
	)
	for range rounds {
		share(t, m, changes)
	}
	stop()
	if info, err := disk.Stat("/" + fileName); err != nil || info.Size() > 20_000 {
		t.Fatal(info.Size(), "bytes for one range", err)
	}
	m, stop = alone(t, disk, log)
	defer stop()
	if upToDate, err := m.Open(t.Context()); !upToDate {
		t.Fatal("the file does not cover the watermark", err)
	}
	m.syncer.withMap(func(v *rangemap.Map) {
		if r, _ := v.Range(1); r.Term != rounds*changes {
			t.Fatal("came back in term", r.Term)
		}
	})
}

func TestRoutesAreServedFromABrokenDisk(t *testing.T) {
	m, stop := alone(t, errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected), new(routesync.Watermark))
	defer stop()
	share(t, m, 1)
	share(t, m, 1)
}
