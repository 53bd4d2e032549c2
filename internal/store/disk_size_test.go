package store

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// nearlyFullDisk says that it has 100 GiB, of which 85 GiB are used.
type nearlyFullDisk struct{ vfs.FS }

func (nearlyFullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, UsedBytes: 85 << 30, AvailBytes: 15 << 30}, nil
}

// statsRecorder is a coordinator that keeps the figures of the last heartbeat.
type statsRecorder struct {
	*fakeCoordinator
	last atomic.Pointer[pdpb.StoreStats]
}

func (r *statsRecorder) StoreHeartbeat(
	ctx context.Context, request *pdpb.StoreHeartbeatRequest,
) (*pdpb.StoreHeartbeatResponse, error) {
	r.last.Store(request.Stats)
	return r.fakeCoordinator.StoreHeartbeat(ctx, request)
}

// The planner places copies by the space that a node reports, and the alert MeridianDiskFilling
// goes by it too.
func TestADiskThatIsNearlyFullIsNotCalledEmpty(t *testing.T) {
	t.Parallel()
	fence := leadership.Fence{Generation: 1, Term: 1}
	c := &cluster{t: t, fakeCoordinator: newFakeCoordinator(loopback(), fence)}
	recorder := &statsRecorder{fakeCoordinator: c.fakeCoordinator}
	listener, err := net.Listen("tcp", c.addr)
	c.must(err)
	coordinator := grpc.NewServer()
	pdpb.RegisterPDServer(coordinator, recorder)
	go coordinator.Serve(listener)
	defer coordinator.Stop()

	m := machine.Real()
	m.FS = nearlyFullDisk{vfs.NewMem()}
	m.BootDir = t.TempDir()
	addr := loopback()
	listening, err := port.Listen(addr, nil)
	c.must(err)
	s := newServer(Config{
		Machine: m, Port: listening, Addr: addr, Dir: "data", Coordinators: []string{c.addr},
		CapacityBytes: 1 << 40, CopyBytesPerS: 1 << 30, Counts: new(Counts),
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = s.run(t.Context()) })

	c.await("the node sends a heartbeat", func() bool { return recorder.last.Load() != nil })
	if stats := recorder.last.Load(); stats.Available > 15<<30 {
		t.Errorf("the disk has 15 GiB free, and the node reports %d GiB of %d GiB",
			stats.Available>>30, stats.Capacity>>30)
	}
}
