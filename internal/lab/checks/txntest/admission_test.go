package txntest

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// remedy is what every refusal of client-go must name.
const remedy = "github.com/ledgerline/meridian/client/txn"

// openClientGo has the cluster give client-go timestamps, as one from an earlier release does, so
// that it gets as far as the other refusals.
func openClientGo(t *testing.T, c *cluster.Cluster) *txnkv.Client {
	labtest.Must(t, c.Set(labtest.Context(t), "admit_unwrapped_pd", "true"))
	bare, err := stock.Txn(labtest.Context(t), c.Addrs(), "")
	labtest.Must(t, err)
	t.Cleanup(func() { bare.Close() })
	return bare
}

func putWithClientGo(ctx context.Context, bare *txnkv.Client, key, value string) error {
	in, err := bare.Begin()
	if err != nil {
		return err
	}
	return errors.Join(in.Set([]byte(key), []byte(value)), in.Commit(ctx))
}

func isRefusal(err error) bool { return err != nil && strings.Contains(err.Error(), remedy) }

func awaitRefusal(t *testing.T, bare *txnkv.Client) {
	labtest.Await(t, func() error {
		if err := putWithClientGo(t.Context(), bare, "probe", "v"); !isRefusal(err) {
			return fmt.Errorf("client-go is not refused: %v", err)
		}
		return nil
	})
}

func TestClientGoIsRefusedByDefault(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Binary: servers(t), Members: 1, Stores: 3, Ranges: 1})
	ctx := labtest.Context(t)
	db := labtest.DB(t, c)
	key := []byte("a")
	labtest.Must(t, db.Put(ctx, key, []byte("1")))
	bare := openClientGo(t, c)
	now, err := bare.GetTimestamp(ctx)
	labtest.Must(t, err)
	snapshot := bare.GetSnapshot(now)
	conn, err := c.GRPC(c.Members[0])
	labtest.Must(t, err)
	defer conn.Close()
	etcd := etcdpb.NewKVClient(conn)
	for name, err := range map[string]error{
		"a read":         second(snapshot.Get(ctx, key)),
		"a batch":        second(snapshot.BatchGet(ctx, [][]byte{key})),
		"a scan":         second(snapshot.Iter(key, nil)),
		"a reverse scan": second(snapshot.IterReverse([]byte("b"), nil)),
		"a commit":       putWithClientGo(ctx, bare, "a", "2"),
		"GC":             second(bare.GC(ctx, now)),
		"etcd's Range":   second(etcd.Range(ctx, &etcdpb.RangeRequest{Key: key})),
		"etcd's Put":     second(etcd.Put(ctx, &etcdpb.PutRequest{Key: key})),
	} {
		if !isRefusal(err) {
			t.Errorf("%s is not refused with the remedy: %v", name, err)
		}
	}
	if value, err := db.Get(ctx, key); string(value) != "1" {
		t.Errorf("the key has %q: %v", value, err)
	}
	// PD's client still gets routes, and without TLS the nodes' addresses too.
	route, err := bare.GetPDClient().GetRegion(ctx, key)
	labtest.Must(t, err)
	labtest.Must(t, second(bare.GetPDClient().GetStore(ctx, route.Leader.StoreId)))
}

func second[T any](_ T, err error) error { return err }

// A thief refuses nobody, so client-go must not get as far as any storage node.
func TestUnderTLSAGatewayIsToldOfNoStorageNode(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Binary: servers(t), Relays: 1, Stores: 1, TLS: true})
	ctx := labtest.Context(t)
	labtest.Must(t, labtest.DB(t, c).Put(ctx, []byte("a"), []byte("1")))
	gateway, err := c.DialerAs(trust.Caller{Role: trust.Gateway, Name: "till"})
	labtest.Must(t, err)
	gateway.Expect = []trust.Role{trust.Member, trust.Relay}
	status, err := c.Status(ctx, c.Members[0])
	labtest.Must(t, err)
	header := &pdpb.RequestHeader{ClusterId: status.Cluster}
	ask := func(at *cluster.Node) (said string) {
		conn, err := gateway.GRPC(at.Addr)
		labtest.Must(t, err)
		defer conn.Close()
		pd := pdpb.NewPDClient(conn)
		labtest.Await(t, func() error {
			all, err := pd.GetAllStores(ctx, &pdpb.GetAllStoresRequest{Header: header})
			route, routeErr := pd.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header})
			one, oneErr := pd.GetStore(ctx,
				&pdpb.GetStoreRequest{Header: header, StoreId: route.GetLeader().GetStoreId()})
			said = fmt.Sprint(all, one)
			return errors.Join(err, routeErr, oneErr)
		})
		return said
	}
	for _, at := range append(c.Relays, c.Members...) {
		if said := ask(at); strings.Contains(said, c.Stores[0].Addr) {
			t.Fatalf("%s has told a gateway of a storage node: %s", at.Name, said)
		} else if strings.Count(said, remedy) != 2 {
			t.Errorf("%s names no remedy: %s", at.Name, said)
		}
	}
	said, _ := operate(t, c, "status")
	if !strings.Contains(said, "gateway till was refused") {
		t.Errorf("status does not name the gateway:\n%s", said)
	}

	labtest.Must(t, second(operate(t, c, "settings", "set", "admit_client_go=true")))
	if said := ask(c.Relays[0]); strings.Count(said, c.Stores[0].Addr) != 2 {
		t.Errorf("an admitted gateway is told: %s", said)
	}
	if said, _ := operate(t, c, "status"); strings.Contains(said, "was refused") {
		t.Errorf("status still warns:\n%s", said)
	}
}

func operate(t *testing.T, c *cluster.Cluster, args ...string) (string, error) {
	args = append(args, "--addr", c.AddrFlag())
	if certs := c.Certs(trust.Admin); certs != "" {
		args = append(args, "--certs", certs)
	}
	return labtest.Run(t, args...)
}

func TestAnUpgradedClusterAdmitsClientGoUntilItIsFinalized(t *testing.T) {
	old := labtest.BinaryAtFirstLevel(t)
	c := labtest.Start(t, cluster.Config{Binary: old, Members: 1, Stores: 1})
	ctx := labtest.Context(t)
	labtest.Must(t, c.Stop())
	for _, n := range c.Nodes() {
		n.Install(servers(t))
	}
	labtest.Must(t, c.Start(ctx))
	db := labtest.DB(t, c)
	labtest.Must(t, db.Put(ctx, []byte("a"), []byte("own")))
	bare := openClientGo(t, c)
	labtest.Must(t, putWithClientGo(ctx, bare, "a", "bare"))
	labtest.Await(t, func() error { return second(operate(t, c, "upgrade", "finalize", "--yes")) })
	awaitRefusal(t, bare)
	if value, err := db.Get(ctx, []byte("a")); string(value) != "bare" {
		t.Errorf("the key has %q: %v", value, err)
	}
}

// Both clients pay from accounts of their own into one, and so meet each other's locks. Meanwhile
// the setting goes on and off.
func TestBothClientsKeepTheTotalOfTheSameAccounts(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 3, Ranges: ranges})
	ctx := labtest.Context(t)
	db := labtest.DB(t, c)
	bare := openClientGo(t, c)
	payee := keyIn(2, "/payee")
	plus := func(value []byte, amount int) []byte {
		balance, _ := strconv.Atoi(string(value))
		return strconv.AppendInt(nil, int64(balance+amount), 10)
	}
	payOwn := func(payer []byte) error {
		return db.Update(ctx, func(in *txn.Txn) error {
			found, err := in.BatchGet(ctx, [][]byte{payer, payee})
			in.Put(payer, plus(found[string(payer)], -1))
			in.Put(payee, plus(found[string(payee)], 1))
			return err
		})
	}
	payBare := func(payer []byte) error {
		for {
			in, err := bare.Begin()
			if err != nil {
				return err
			}
			found, err := in.BatchGet(ctx, [][]byte{payer, payee})
			if err == nil {
				err = errors.Join(in.Set(payer, plus(found[string(payer)].Value, -1)),
					in.Set(payee, plus(found[string(payee)].Value, 1)), in.Commit(ctx))
			}
			if !isRefusal(err) && !tikverr.IsErrWriteConflict(err) && !isRolledBack(err) {
				return err
			}
		}
	}
	const transfers = 10
	for round := 1; round <= 2; round++ {
		var tellers sync.WaitGroup
		for teller := range ranges {
			pay := []func([]byte) error{payOwn, payBare}[teller%2]
			tellers.Go(func() {
				for range transfers {
					err := pay(keyIn(teller, "/payer"))
					if err := errors.Join(err, audit(ctx, db)); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		labtest.Must(t, c.Set(ctx, "admit_client_go", "true"))
		tellers.Wait()
		labtest.Must(t, c.Set(ctx, "admit_client_go", "false"))
		labtest.Await(t, func() error {
			now, _ := bare.GetTimestamp(ctx)
			if _, err := bare.GetSnapshot(now).Get(ctx, payee); !isRefusal(err) {
				return fmt.Errorf("client-go is not refused: %v", err)
			}
			return nil
		})
		want := fmt.Sprint(round * ranges * transfers)
		if paid, err := db.Get(ctx, payee); string(paid) != want {
			t.Fatalf("the payee has %s of %s: %v", paid, want, err)
		}
	}
}

// isRolledBack recognises a commit whose lock has expired, as it can on a crowded machine.
func isRolledBack(err error) bool { return errors.As(err, new(*tikverr.ErrRetryable)) }
