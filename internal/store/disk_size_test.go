package store

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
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

// shrinkingDisk has 100 GiB, of which a test sets what is free.
type shrinkingDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d *shrinkingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 100 << 30
	return vfs.DiskUsage{TotalBytes: size, UsedBytes: size - d.freeBytes, AvailBytes: d.freeBytes},
		nil
}

func TestACopyOfAnySizeGoesOnOnlyWhileTheDiskHasRoom(t *testing.T) {
	fs := &shrinkingDisk{FS: vfs.NewMem()}
	d, err := openDisk(fs, "disk")
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	staged := d.stage(rangedesc.Descriptor{Region: new(metapb.Region)}, false)
	defer staged.discard()
	staged.spilt = maxTableBytes
	spill := func(key string, freeBytes uint64) error {
		fs.freeBytes = freeBytes
		err := staged.batch.Set([]byte(key), make([]byte, chunkBytes), nil)
		return errors.Join(err, staged.spill())
	}
	if err := spill("d1", 50<<30); err != nil || !staged.hasRoom() {
		t.Error("a huge range cannot be copied to a disk that is half empty: ", err)
	}
	if err := spill("d2", 1<<30); err != nil || staged.hasRoom() {
		t.Error("a huge copy goes on although the disk is 99% full: ", err)
	}
	if err := spill("d3", minFreeBytes); !errors.Is(err, errNoSpace) {
		t.Error("a copy takes the last of the disk: ", err)
	}
}

// Pebble needs space to open, and the node's own unfinished copy may have taken the last of it.
func TestUnfinishedCopiesAreRemovedBeforeAnythingIsWritten(t *testing.T) {
	const copied = "disk/" + incomingDir + "/7.sst"
	memory := vfs.NewMem()
	d, err := openDisk(memory, "disk")
	if err != nil {
		t.Fatal(err)
	}
	file, err := memory.Create(copied, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	exists := func() bool {
		_, err := memory.Stat(copied)
		return err == nil
	}
	if _, err := openDisk(memory, "disk"); err == nil || !exists() {
		t.Fatal("a second process removed the copy of one that runs: ", err)
	}
	if err := errors.Join(file.Close(), d.close()); err != nil {
		t.Fatal(err)
	}
	d, err = openDisk(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && exists() {
			t.Errorf("%s is created while the copy takes up the disk", op.Path)
		}
		return nil
	})), "disk")
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
}
