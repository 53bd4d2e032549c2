package safety

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	pdhttp "github.com/tikv/pd/client/http"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// giveAway kills a node, and starts a relay of another cluster at its address.
func giveAway(t *testing.T, n *cluster.Node, to *cluster.Cluster) {
	n.Kill()
	relay, err := to.Add(cluster.Relay)
	labtest.Must(t, err)
	relay.Addr = n.Addr
	relay.SetFlag("--listen", n.Addr)
	labtest.Must(t, relay.Start())
	labtest.Await(t, func() error { return to.Get(labtest.Context(t), relay, "/readyz", nil) })
}

// The client is given all three members, and a follower's address goes to another cluster. That
// one has had a value of its own, but no longer admits client-go.
func TestEtcdsClientUsesNoOtherClusterAtAMembersAddress(t *testing.T) {
	t.Parallel()
	own := labtest.Start(t, cluster.Config{AdmitsClientGo: true})
	other := labtest.Start(t, cluster.Config{Members: 1, AdmitsClientGo: true})
	stock.Hush()
	open := func(c *cluster.Cluster, value string) *tikv.EtcdSafePointKV {
		kv, err := tikv.NewEtcdSafePointKV(c.Addrs(), nil)
		labtest.Must(t, err)
		t.Cleanup(func() { kv.Close() })
		labtest.Await(t, func() error { return kv.Put("whose", value) })
		return kv
	}
	open(other, "other")
	labtest.Must(t, other.Set(t.Context(), "admit_client_go", "default"))
	kv := open(own, "own")
	giveAway(t, cluster.Except(own.Members, labtest.Leader(t, own))[0], other)
	// The client takes its addresses in turn, once it has connected again.
	for began := time.Now(); time.Since(began) < time.Minute; {
		if value, _ := kv.Get("whose"); value == "other" {
			t.Fatal("the client has read the other cluster's value")
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestTransactionsUseNoOtherClusterAtAMembersAddress(t *testing.T) {
	t.Parallel()
	own := labtest.Start(t, cluster.Config{Stores: 1})
	other := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	ctx := labtest.Context(t)
	key := []byte("whose")
	running := labtest.DB(t, own)
	labtest.Must(t, running.Put(ctx, key, []byte("own")))
	labtest.Must(t, labtest.DB(t, other).Put(ctx, key, []byte("other")))
	giveAway(t, own.Members[0], other)
	for _, db := range []*txn.DB{running, labtest.DB(t, own)} {
		for range 20 {
			if value, err := db.Get(ctx, key); string(value) != "own" {
				t.Fatalf("the client has read %q: %v", value, err)
			}
			now, err := db.Timestamp(ctx)
			labtest.Must(t, err)
			if safePoint, err := db.GC(ctx, now); safePoint != now {
				t.Fatalf("the safe point is %d, and not %d: %v", safePoint, now, err)
			}
		}
	}
	if safePoint, err := labtest.DB(t, other).GC(ctx, 1); safePoint > 1 || err != nil {
		t.Errorf("the other cluster's safe point has moved to %d: %v", safePoint, err)
	}
}

// Without steering the client has the members' own URLs, and asks the leader first.
func TestPDsHTTPClientUsesNoOtherClusterAtAMembersAddress(t *testing.T) {
	t.Parallel()
	flags := map[cluster.Role][]string{cluster.Member: {"--no-steering"}}
	own := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, Flags: flags})
	other := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	readRoutes(t, other).await(1)
	stock.Hush()
	web := pdhttp.NewClient("test", own.Addrs())
	if web == nil {
		t.Fatal("the client has not started")
	}
	defer web.Close()
	giveAway(t, own.Members[0], other)
	for range 20 {
		_ = askForOwnNode(t, web, own) // An error is the right answer.
		time.Sleep(500 * time.Millisecond)
	}
}

func askForOwnNode(t *testing.T, web pdhttp.Client, own *cluster.Cluster) error {
	stores, err := web.GetStores(labtest.Context(t))
	if err != nil {
		return err
	}
	for _, listed := range stores.Stores {
		if listed.Store.Address != own.Stores[0].Addr {
			t.Fatalf("the client was given the other cluster's node %s", listed.Store.Address)
		}
	}
	return nil
}

// The client is given only the member, which sends it to the relay.
func TestPDsHTTPClientUsesNoOtherClusterAtARelaysAddress(t *testing.T) {
	t.Parallel()
	own := labtest.Start(t, cluster.Config{Members: 1, Relays: 1, Stores: 1})
	other := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	readRoutes(t, own).await(1)
	readRoutes(t, other).await(1)
	stock.Hush()
	awaitRelaysKnown(t, own)
	var web pdhttp.Client
	labtest.Await(t, func() error {
		var dialled sync.Map
		dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
			dialled.Store(addr, true)
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
		caller := &http.Client{Transport: &http.Transport{DialContext: dial}}
		web = pdhttp.NewClient("test", own.Addrs(), pdhttp.WithHTTPClient(caller))
		if web == nil {
			return errors.New("the client has not started")
		}
		_, err := web.GetStores(labtest.Context(t))
		if _, isAtRelay := dialled.Load(own.Relays[0].Addr); err != nil || !isAtRelay {
			web.Close()
			return errors.Join(errors.New("the client is not served by the relay"), err)
		}
		return nil
	})
	defer web.Close()
	giveAway(t, own.Relays[0], other)
	labtest.Await(t, func() error { return askForOwnNode(t, web, own) })
}
