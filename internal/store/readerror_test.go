package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// A node that stops is started again, and then applies the entry. A halted replica is never tried
// again while its process runs.
func TestAReadErrorUnderTLSDoesNotHaltAReplica(t *testing.T) {
	n, r := applyWhileReadsFail(t, true)
	if r.halted || !errors.Is(n.disk.err, errorfs.ErrInjected) {
		t.Fatalf("halted is %v, and the disk's error is %v", r.halted, n.disk.err)
	}
}

func TestAReadErrorWithoutTLSStopsTheNode(t *testing.T) {
	n, r := applyWhileReadsFail(t, false)
	if r.halted || !errors.Is(n.disk.err, errorfs.ErrInjected) {
		t.Fatalf("halted is %v, and the disk's error is %v", r.halted, n.disk.err)
	}
}

// applyWhileReadsFail has a replica apply an honest deletion of a key whose table cannot be read.
func applyWhileReadsFail(t *testing.T, underTLS bool) (*node, *replica) {
	var isFailing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileReadAt &&
			strings.HasSuffix(op.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	d, err := openDisk(fs, currentDir)
	labtest.Must(t, err)
	t.Cleanup(func() { _ = d.close() })
	n := newNode(Config{}, nil, identity{Node: 1}, d)
	n.peersMayLie = underTLS
	r := &replica{self: &metapb.Peer{Id: 3, StoreId: 1}, group: new(group)}
	r.Region = &metapb.Region{Id: 2, RegionEpoch: new(metapb.RegionEpoch)}
	apply := func(write mvcc.Write) {
		command, err := mvcc.Command(write)
		labtest.Must(t, err)
		data := proposal{Write: command}.encode()
		n.apply(r, &raftpb.Entry{Index: new(r.Applied + 1), Data: data})
	}

	apply(&kvrpcpb.RawPutRequest{Key: []byte("k"), Value: []byte("v")})
	labtest.Must(t, errors.Join(d.commit(), d.db.Flush()))
	if r.Applied != 1 {
		t.Fatal("the first write was not applied")
	}
	isFailing.Store(true)
	apply(&kvrpcpb.RawDeleteRequest{Key: []byte("k")})
	return n, r
}
