package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A node that stops is started again, and then applies the entry. A halted replica is never tried
// again while its process runs.
func TestAReadErrorUnderTLSDoesNotHaltAReplica(t *testing.T) {
	n, r := applyWhileReadsFail(t, true)
	if r.halted || !errors.Is(n.disk.Err, errorfs.ErrInjected) {
		t.Fatalf("halted is %v, and the disk's error is %v", r.halted, n.disk.Err)
	}
}

func TestAReadErrorWithoutTLSStopsTheNode(t *testing.T) {
	n, r := applyWhileReadsFail(t, false)
	if r.halted || !errors.Is(n.disk.Err, errorfs.ErrInjected) {
		t.Fatalf("halted is %v, and the disk's error is %v", r.halted, n.disk.Err)
	}
}

// Pebble keeps an overwritten value in a block of its own, while a snapshot needs it. If that block
// cannot be read, Get returns an empty value and no error.
func TestAValueThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	d, isFailing := openFailingDisk(t)
	put := func(value string) {
		command, err := mvcc.Command(&kvrpcpb.RawPutRequest{Key: []byte("k"), Value: []byte(value)})
		labtest.Must(t, err)
		_, err = mvcc.Apply(d.Batch, new(mvcc.Range), command)
		labtest.Must(t, errors.Join(err, d.Commit()))
	}
	get := func(from pebble.Reader) (mvcc.Result, error) {
		return mvcc.Read(from, mvcc.Range{}, &kvrpcpb.RawGetRequest{Key: []byte("k")}, 1<<20)
	}
	put("the old value")
	snapshot := d.DB.NewSnapshot()
	defer snapshot.Close()
	put("the new value")
	labtest.Must(t, d.DB.Flush())
	_, err := get(d.DB) // This brings all the other blocks into the cache.
	labtest.Must(t, err)

	isFailing.Store(true)
	if result, err := get(snapshot); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("the read got {%v}, and the error %v", result.Reply, err)
	}
}

// openFailingDisk returns a disk whose tables cannot be read while isFailing is set.
func openFailingDisk(t *testing.T) (_ *engine.Disk, isFailing *atomic.Bool) {
	isFailing = new(atomic.Bool)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileReadAt &&
			strings.HasSuffix(op.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	d, err := engine.Open(fs, currentDir)
	labtest.Must(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d, isFailing
}

// applyWhileReadsFail has a replica apply an honest deletion of a key whose table cannot be read.
func applyWhileReadsFail(t *testing.T, underTLS bool) (*node, *replica) {
	d, isFailing := openFailingDisk(t)
	n := newNode(Config{}, nil, identity{Node: 1}, d)
	n.peersMayLie = underTLS
	r := &replica{self: &metapb.Peer{Id: 3, StoreId: 1}, group: new(group)}
	r.Region = &metapb.Region{Id: 2, RegionEpoch: new(metapb.RegionEpoch)}
	apply := func(write mvcc.Write) {
		command, err := mvcc.Command(write)
		labtest.Must(t, err)
		data := wire.Proposal{Write: command}.Encode()
		n.apply(r, &raftpb.Entry{Index: new(r.Applied + 1), Data: data})
	}

	apply(&kvrpcpb.RawPutRequest{Key: []byte("k"), Value: []byte("v")})
	labtest.Must(t, errors.Join(d.Commit(), d.DB.Flush()))
	if r.Applied != 1 {
		t.Fatal("the first write was not applied")
	}
	isFailing.Store(true)
	apply(&kvrpcpb.RawDeleteRequest{Key: []byte("k")})
	return n, r
}
