package txntest

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// apartLeaders is a cluster with two keys whose leaders share no range.
type apartLeaders struct {
	*cluster.Cluster
	// payer is the smaller key, and so the primary.
	payer, merchant         []byte
	payerNode, merchantNode *cluster.Node
}

func startApartLeaders(t *testing.T, hasTLS bool) apartLeaders {
	// client-go is admitted, as it is during an upgrade, so that its guards run.
	c := labtest.Start(t, cluster.Config{
		Binary: servers(t), Stores: 6, Ranges: 12, TLS: hasTLS, Faulty: true, AdmitsClientGo: true,
	})
	labtest.AwaitNotaries(t, c)
	labtest.Await(t, func() error { return second(operate(t, c, "pause")) })
	// These two are in one rack, so no range has both.
	s := apartLeaders{Cluster: c, payerNode: c.Stores[0], merchantNode: c.Stores[3]}
	keyLedBy := func(n *cluster.Node, from int) (key []byte, next int) {
		for i := from; ; i++ {
			key = keyIn(i, "/account")
			replicas := routeOf(t, c, key).Replicas
			at := slices.IndexFunc(replicas,
				func(r client.Replica) bool { return r.Addr == n.Addr })
			if at < 0 {
				continue
			}
			labtest.Await(t, func() error {
				if routeOf(t, c, key).Replicas[0].Addr == n.Addr {
					return nil
				}
				_, err := operate(t, c, "range", "transfer", "--key", string(key),
					"--to", fmt.Sprint(replicas[at].Node))
				return fmt.Errorf("%s did not lead: %v", n.Name, err)
			})
			return key, i + 1
		}
	}
	var next int
	s.payer, next = keyLedBy(s.payerNode, 1)
	s.merchant, _ = keyLedBy(s.merchantNode, next)
	return s
}

// pay has somebody read the merchant's balance between a payment's start and its commit.
func (s apartLeaders) pay(ctx context.Context, db *txn.DB, value string) error {
	return db.Update(ctx, func(in *txn.Txn) error {
		in.Put(s.payer, []byte(value))
		in.Put(s.merchant, []byte(value))
		return second(db.Get(ctx, s.merchant))
	})
}

// unlabelled makes the nodes treat a client's requests as they do client-go's: they pass reads on
// to the primary key, and under TLS they ask it for outcomes.
var unlabelled = onWire(func(e exchange) error {
	e.request.(interface{ GetContext() *kvrpcpb.Context }).GetContext().RequestSource = ""
	return e.send()
})

func (s apartLeaders) expectService(t *testing.T, options ...txn.Option) {
	ctx := labtest.Context(t)
	db := labtest.DB(t, s.Cluster, options...)
	for i := range 5 {
		if err := s.pay(ctx, db, fmt.Sprint(i)); err != nil {
			t.Fatalf("the cut has stopped a payment: %v", err)
		}
	}
	leaveLocks(t, s.Cluster, "left", s.payer, s.merchant)
	if value, err := db.Get(ctx, s.merchant); string(value) != "left" {
		t.Fatalf("the cut has stopped a read: %q, %v", value, err)
	}
}

func TestOneCutLinkStopsNoPaymentAndNoRead(t *testing.T) {
	for name, hasTLS := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			s := startApartLeaders(t, hasTLS)
			merchants := []*cluster.Node{s.merchantNode}
			cluster.Partition(merchants, []*cluster.Node{s.payerNode})
			s.expectService(t)
			s.expectService(t, unlabelled)
			s.Heal()
			cluster.Partition(merchants, s.Members)
			s.expectService(t)
		})
	}
}
