package safety

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// A client has cached that a transaction was committed, and `range recover` then loses that commit.
// The client must get past the transaction's other lock, and must not commit it.
func TestAClientOutlivesACommitThatRangeRecoverHasLost(t *testing.T) {
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{
		Members: 1, Stores: 3, Ranges: 1, TLS: true, AdmitsClientGo: true,
	})
	ctx := t.Context() // The recovery alone takes over a minute.
	s.mustRun("range", "split", "--key", "m")
	client, err := stock.Txn(labtest.Context(t), s.Addrs(), s.Certs(trust.Admin))
	s.must(err)
	defer client.Close()
	now := func() uint64 {
		ts, err := client.GetTimestamp(ctx)
		s.must(err)
		return ts
	}
	primary := []byte("a")
	secondary := []byte("z")
	call := func(key []byte, send func(rawRoute) (isDone bool, _ error)) {
		labtest.Await(t, func() error {
			r, err := s.route(string(keycodec.Encode(key)))
			if err != nil {
				return err
			}
			if isDone, err := send(r); !isDone || err != nil {
				return fmt.Errorf("the request for %q has failed: %v", key, err)
			}
			return nil
		})
	}
	startTS := now()
	lock := func(key []byte) {
		call(key, func(r rawRoute) (bool, error) {
			reply, err := s.client(r.addr).KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
				Context: r.context, StartVersion: startTS, PrimaryLock: primary, LockTtl: 3000,
				Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("paid")}},
			})
			return reply.GetRegionError() == nil, err
		})
	}
	leadOn := func(key []byte, n *cluster.Node) {
		id := fmt.Sprint(s.nodeID(n))
		call(key, func(r rawRoute) (bool, error) {
			if r.addr == n.Addr {
				return true, nil
			}
			_, err := s.run("range", "transfer", fmt.Sprint(r.region.Id), "--to", id)
			return false, err
		})
	}
	survivor := s.Stores[2]
	leadOn(primary, s.Stores[0])
	leadOn(secondary, survivor) // Only a replica that has led is sure to have the lock.

	// After the recovery, one node leads both ranges. So two are first shown to get as far.
	lock(secondary)
	call(secondary, func(r rawRoute) (bool, error) {
		reply, err := s.client(r.addr).KvResolveLock(ctx, &kvrpcpb.ResolveLockRequest{
			Context: r.context, StartVersion: startTS, CommitVersion: now(),
		})
		return reply.GetRegionError() == nil, err
	})

	startTS = now()
	leadOn(secondary, survivor)
	lock(secondary)
	survivor.Kill()
	lock(primary)
	call(primary, func(r rawRoute) (bool, error) {
		reply, err := s.client(r.addr).KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: r.context, Keys: [][]byte{primary},
			StartVersion: startTS, CommitVersion: now(),
		})
		return reply.GetRegionError() == nil, err
	})
	outcome, err := client.GetLockResolver().GetTxnStatus(startTS, 0, primary)
	if err != nil || !outcome.IsCommitted() {
		t.Fatalf("the transaction was not committed: %v", err)
	}
	s.Stores[0].Kill()
	s.Stores[1].Kill()
	s.must(survivor.Start())
	s.mustRun(s.recoverArgs(s.Stores[:2], "--yes")...)

	patience, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		found, err := client.GetSnapshot(now()).BatchGet(patience, [][]byte{primary, secondary})
		if err == nil {
			if len(found) != 0 {
				t.Errorf("the transaction was lost, but a read finds %v", found)
			}
			return
		}
		if patience.Err() != nil {
			t.Fatalf("the client stays stuck: %v", err)
		}
	}
}
