package safety

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// A key is read, and its range then changes hands. A transaction with a commit timestamp from
// before that read must still be refused, and must succeed with a new one.
func TestAnOldCommitTimestampIsRefusedWhoeverServedTheRead(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 2, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	pd, err := stock.PD(ctx, s.Addrs(), "")
	s.must(err)
	defer pd.Close()
	now := func() (ts uint64) {
		labtest.Await(t, func() error {
			physical, logical, err := pd.GetTS(ctx)
			ts = oracle.ComposeTS(physical, logical)
			return err
		})
		return ts
	}
	routeKey := func(key string) string { return string(keycodec.Encode([]byte(key))) }
	// call repeats a request for a key until the leader of its range has answered it.
	call := func(key string, send func(rawRoute) (refused bool, _ error)) {
		labtest.Await(t, func() error {
			r, err := s.route(routeKey(key))
			if err != nil {
				return err
			}
			refused, err := send(r)
			if refused {
				return errors.New("the request was refused")
			}
			return err
		})
	}
	leadOn := func(key string, n *cluster.Node) {
		call(key, func(r rawRoute) (bool, error) {
			if r.addr != n.Addr {
				_, _ = s.run("range", "transfer", fmt.Sprint(r.region.Id),
					"--to", fmt.Sprint(s.nodeID(n)))
			}
			return r.addr != n.Addr, nil
		})
	}
	for _, c := range []struct {
		// The keys are all in the last range, and the first node serves each read.
		key, change string
		make        func(key string)
	}{
		{"z1", "nothing", func(string) {}},
		{"z2", "a transfer", func(key string) { leadOn(key, s.Stores[1]) }},
		{"z3", "a merge", func(key string) {
			leadOn("a", s.Stores[2])
			s.mustRun("range", "merge", "--key", key)
		}},
		{"z4", "a split", func(string) { s.mustRun("range", "split", "--key", "m") }},
		{"z5", "a crash", func(string) { s.Stores[0].Kill() }},
	} {
		key := []byte(c.key)
		leadOn(c.key, s.Stores[0])
		startTS := now()
		old := now()
		readTS := now()
		call(c.key, func(r rawRoute) (bool, error) {
			reply, err := s.client(r.addr).KvGet(ctx,
				&kvrpcpb.GetRequest{Context: r.context, Key: key, Version: readTS})
			return reply.GetRegionError() != nil, err
		})
		c.make(c.key)
		call(c.key, func(r rawRoute) (bool, error) {
			reply, err := s.client(r.addr).KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
				Context: r.context, Mutations: []*kvrpcpb.Mutation{{Key: key}}, PrimaryLock: key,
				StartVersion: startTS, MinCommitTs: startTS + 1, LockTtl: 120_000,
			})
			return reply.GetRegionError() != nil, err
		})
		commit := func(ts uint64) (keyError *kvrpcpb.KeyError) {
			call(c.key, func(r rawRoute) (bool, error) {
				reply, err := s.client(r.addr).KvCommit(ctx, &kvrpcpb.CommitRequest{
					Context: r.context, Keys: [][]byte{key},
					StartVersion: startTS, CommitVersion: ts,
				})
				keyError = reply.GetError()
				return reply.GetRegionError() != nil, err
			})
			return keyError
		}
		if refusal := commit(old); refusal.GetCommitTsExpired() == nil {
			t.Errorf("after %s, a commit below an earlier read got %v", c.change, refusal)
		}
		if refusal := commit(now()); refusal != nil {
			t.Errorf("after %s, a commit with a new timestamp got %v", c.change, refusal)
		}
	}
}
