package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestAStockClientKeepsItsKeysThroughSplitsAndDeaths(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	txns, err := stock.Txn(ctx, c.Addrs(), "")
	labtest.Must(t, err)
	defer txns.Close()

	keys := [][]byte{
		{0},
		[]byte("a"),
		[]byte("a\x00"),
		[]byte("k00000005"),
		[]byte("k00000005/x"),
		[]byte("user:0000000001"),
		{0xff, 0xff},
	}
	labtest.Await(t, func() error { // The storage nodes may not have registered yet.
		txn, err := txns.Begin()
		for _, key := range keys {
			if err == nil {
				err = txn.Set(key, []byte("txn"))
			}
		}
		if err != nil {
			return err
		}
		return txn.Commit(ctx)
	})
	_, err = txns.SplitRegions(ctx, [][]byte{keys[2], keys[4], keys[5]}, false, nil)
	labtest.Must(t, err)
	labtest.Leader(t, c).Kill()
	c.Stores[0].Kill()

	var got, want []string
	labtest.Await(t, func() error {
		ts, err := txns.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		got = nil
		it, err := txns.GetSnapshot(ts).Iter(nil, nil)
		for ; err == nil && it.Valid(); err = it.Next() {
			got = append(got, fmt.Sprintf("%q %s", it.Key(), it.Value()))
		}
		return err
	})
	for _, key := range keys {
		want = append(want, fmt.Sprintf("%q txn", key))
	}
	if !slices.Equal(got, want) {
		t.Errorf("read %v\nwant %v", got, want)
	}
}

//suite:real It runs the lab's own command bench.
func TestTheBankRunsWithAGatewaysCertificate(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10, TLS: true})
	printed, err := labtest.Run(t, "bench", "bank", "--addr", c.AddrFlag(),
		"--certs", c.Certs(trust.Gateway), "--duration", "3s", "--accounts", "40", "--json")
	labtest.Must(t, err)
	var report struct{ Commits, Violations *int }
	labtest.Must(t, json.Unmarshal([]byte(printed), &report))
	if report.Commits == nil || *report.Commits == 0 || report.Violations == nil ||
		*report.Violations != 0 {
		t.Error(printed)
	}
}

func TestEtcdsClientLearnsOfEveryMemberFromOne(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	conn, err := c.Dialer().GRPC(c.Members[0].Addr)
	labtest.Must(t, err)
	defer conn.Close()
	list, err := etcdpb.NewClusterClient(conn).MemberList(labtest.Context(t),
		new(etcdpb.MemberListRequest))
	if err != nil || len(list.Members) != 3 ||
		list.Members[2].ClientURLs[0] != "http://"+c.Members[2].Addr {
		t.Error(list, err)
	}
}

// That client replaces its addresses with the list, and may reach nothing but the relay.
func TestEtcdsClientKeepsTheRelayThatItAsks(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 1})
	relay := c.Relays[0].Addr
	conn, err := c.Dialer().GRPC(relay)
	labtest.Must(t, err)
	defer conn.Close()
	var list *etcdpb.MemberListResponse
	labtest.Await(t, func() error {
		request := &etcdpb.MemberListRequest{Linearizable: true}
		list, err = etcdpb.NewClusterClient(conn).MemberList(labtest.Context(t), request)
		return err
	})
	if len(list.Members) != 2 || list.Members[1].ClientURLs[0] != "http://"+relay {
		t.Errorf("the relay is not among %v", list.Members)
	}
}

// client-go never again uses a node that the coordinator has once called unknown.
func TestAClientThatCameBeforeTheLastNodeStillUsesIt(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Stores: 3, Ranges: 10})
	ctx := labtest.Context(t)
	late := c.Stores[2]
	for _, n := range c.Members {
		labtest.Must(t, n.Start())
	}
	labtest.Must(t, c.Init(ctx))
	labtest.Must(t, c.Set(ctx, "admit_client_go", "true"))
	labtest.Must(t, c.Stores[0].Start())
	labtest.Await(t, func() error { // The first range's leader is then the one that bootstraps.
		_, err := labtest.Run(t, "node", "show", "1", "--addr", c.AddrFlag())
		return err
	})
	labtest.Must(t, c.Stores[1].Start())
	txns, err := stock.Txn(ctx, c.Addrs(), "")
	labtest.Must(t, err)
	defer txns.Close()
	putWithin := func(ctx context.Context) error {
		txn, err := txns.Begin()
		if err != nil {
			return err
		}
		return errors.Join(txn.Set([]byte("a"), []byte("v")), txn.Commit(ctx))
	}
	put := func() error { return putWithin(ctx) }
	early, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for early.Err() == nil && putWithin(early) != nil {
	}

	labtest.Must(t, late.Start())
	labtest.Await(t, put)
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "range", "transfer", "4", "--to", "3", "--addr", c.AddrFlag())
		return err
	})
	labtest.Must(t, put())
}

// The span has ten ranges, and a replica that was down for the deletion must not bring keys back.
func TestOneCallDropsATableThatSpansRanges(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10})
	ctx := labtest.Context(t)
	db := labtest.DB(t, c)
	const rows = 2000
	labtest.Must(t, db.Update(ctx, func(in *txn.Txn) error {
		in.Put([]byte("j"), []byte("v"))
		in.Put([]byte("l"), []byte("v"))
		for i := range rows {
			in.Put(fmt.Appendf(nil, "k%08d/%d", i%10, i), []byte("row"))
		}
		return nil
	}))
	c.Stores[0].Kill()
	labtest.Await(t, func() error {
		_, err := db.DeleteSpan(ctx, []byte("k"), []byte("l"))
		return err
	})
	labtest.Must(t, c.Stores[0].Start())
	c.Stores[1].Kill()

	var left []string
	labtest.Await(t, func() error {
		ts, err := db.Timestamp(ctx)
		if err != nil {
			return err
		}
		left = nil
		pairs, err := db.Snapshot(ts).Scan(ctx, nil, nil, 0)
		for _, pair := range pairs {
			left = append(left, string(pair.Key))
		}
		return err
	})
	if !slices.Equal(left, []string{"j", "l"}) {
		t.Errorf("%d keys are left: %.200q", len(left), left[:min(len(left), 10)])
	}
}
