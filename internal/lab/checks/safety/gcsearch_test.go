package safety

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Under TLS, a lock holds back collection in another range. A gateway's word that there is no lock,
// a restore of the coordinator and a merge of the two ranges must not change that.
func TestTheSearchForLocksOutlastsALieARestoreAndAMerge(t *testing.T) {
	s := startStorage(t, cluster.Config{TLS: true, Members: 1, Stores: 3, Ranges: 2})
	ctx := labtest.Context(t)
	position := func(key string) string { return string(keycodec.Encode([]byte(key))) }
	now := func() (ts uint64) {
		labtest.Await(t, func() error {
			client, err := stock.PD(ctx, s.Addrs(), s.Certs(trust.Gateway))
			if err != nil {
				return err
			}
			defer client.Close()
			physical, logical, err := client.GetTS(ctx)
			ts = oracle.ComposeTS(physical, logical)
			return err
		})
		return ts
	}
	rollBack := func(key string, startTS uint64) {
		s.askLeader(position(key), func(r rawRoute) (regionReply, error) {
			return s.client(r.addr).KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{
				Context: r.context, Keys: [][]byte{[]byte(key)}, StartVersion: startTS,
			})
		})
	}
	startTS := now()
	rollBack("a", startTS) // This record is the garbage.
	s.askLeader(position("z"), func(r rawRoute) (regionReply, error) {
		return s.client(r.addr).KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: r.context, Mutations: []*kvrpcpb.Mutation{{Key: []byte("z")}},
			PrimaryLock: []byte("a"), StartVersion: startTS,
		})
	})
	hasCollected := func() bool {
		reply := s.askLeader(position("a"), func(r rawRoute) (regionReply, error) {
			return s.client(r.addr).KvGet(ctx,
				&kvrpcpb.GetRequest{Context: r.context, Key: []byte("a"), Version: startTS})
		})
		return strings.Contains(reply.(*kvrpcpb.GetResponse).Error.GetAbort(), "safe point")
	}
	mustHold := func(after string) {
		for range 8 { // A search that was not held up would end, and be acted on, within 6 s.
			time.Sleep(time.Second)
			if hasCollected() {
				t.Fatalf("after %s, old versions were collected although a lock is older", after)
			}
		}
	}
	safePoint := now()
	_, err := s.pd.UpdateGCSafePoint(ctx,
		&pdpb.UpdateGCSafePointRequest{Header: s.header, SafePoint: safePoint})
	s.must(err)
	backup := s.backUp()

	_, locked, _ := s.leaderOf(position("z"))
	lie := &pdpb.GetGCSafePointRequest{Header: s.header}
	protocol.SetLockReport(lie, protocol.LockReport{
		Node: locked.context.Peer.StoreId, SafePoint: safePoint,
		Clear: []protocol.Searched{
			{Range: locked.region.Id, Version: locked.region.RegionEpoch.Version},
		},
	})
	for _, role := range []trust.Role{trust.Gateway, trust.Store} {
		dialer, err := s.DialerAs(trust.Caller{Role: role, Name: "liar"})
		s.must(err)
		conn, err := cluster.GRPCWith(dialer, s.Members[0])
		s.must(err)
		answer, err := pdpb.NewPDClient(conn).GetGCSafePoint(ctx, lie)
		s.must(conn.Close())
		if err == nil && answer.Header.Error == nil {
			t.Errorf("a %s was believed about another node's range", role)
		}
	}
	mustHold("a lie")

	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.mustRun("range", "merge", "--key", "z")
	mustHold("a restore and a merge")

	rollBack("z", startTS)
	labtest.Await(t, func() error {
		if !hasCollected() {
			return errors.New("the lock is gone, but nothing has been collected")
		}
		return nil
	})
}

// askLeader repeats a request until the leader of a position's range has answered it.
func (s *storage) askLeader(
	position string, send func(rawRoute) (regionReply, error),
) (reply regionReply) {
	labtest.Await(s.t, func() error {
		r, err := s.route(position)
		if err != nil {
			return err
		}
		reply, err = send(r)
		if err == nil && reply.GetRegionError() != nil {
			return fmt.Errorf("the request was refused: %v", reply.GetRegionError())
		}
		return err
	})
	return reply
}

type regionReply interface{ GetRegionError() *errorpb.Error }
