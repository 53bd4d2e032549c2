package safety

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// P8. The gateway is given two relays, and reaches no member.
func TestAStockClientOutlivesOneOfItsTwoRelays(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 2})
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == c.Members[0].Addr {
			return nil, errors.New("no route to host")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	stock.Hush()
	client, err := pd.NewClientWithContext(t.Context(),
		[]string{c.Relays[0].Addr, c.Relays[1].Addr}, pd.SecurityOption{},
		opt.WithGRPCDialOptions(grpc.WithContextDialer(dial)))
	labtest.Must(t, err)
	defer client.Close()
	getTimestamp := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, _, err := client.GetTS(ctx)
		return err
	}
	labtest.Await(t, getTimestamp)
	labtest.Await(t, func() error { // The relays take a moment to hear of each other.
		discovery := client.GetServiceDiscovery()
		err := discovery.CheckMemberChanged()
		if urls := discovery.GetServiceURLs(); err == nil && len(urls) < 3 {
			return fmt.Errorf("the client knows only %v", urls)
		}
		return err
	})
	inUse := slices.IndexFunc(c.Relays, func(n *cluster.Node) bool {
		return client.GetLeaderURL() == "HTTP://"+n.Addr
	})
	if inUse < 0 {
		t.Fatalf("the client is at %s", client.GetLeaderURL())
	}
	c.Relays[inUse].Kill()
	labtest.Await(t, getTimestamp)
}

// etcd's client reads the GC safe point. It replaces its addresses with a list from any of them.
func TestEtcdsClientKeepsTheRelaysWhomeverItAsks(t *testing.T) {
	t.Parallel()
	trusting := []string{"--trust-relays"}
	flags := map[cluster.Role][]string{cluster.Member: trusting, cluster.Relay: trusting}
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 2, TLS: true, Flags: flags})
	for _, n := range c.Nodes() {
		labtest.Await(t, func() error { return etcdKeepsEveryRelay(t, c, n) })
	}
}

func TestEtcdsClientKeepsRelaysThatAreNotTrusted(t *testing.T) {
	knownbug.Expect(t, "stock-forgets-relays", "would forget the relay")
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 2, TLS: true})
	var err error
	for range 10 {
		err = etcdKeepsEveryRelay(t, c, c.Members[0])
		if err == nil {
			return
		}
		time.Sleep(time.Second)
	}
	t.Error(err)
}

func etcdKeepsEveryRelay(t *testing.T, c *cluster.Cluster, asked *cluster.Node) error {
	gateway := c.Dialer()
	if gateway.Identity != nil {
		gateway = guest(t, c, trust.Gateway, "remote")
		gateway.Expect = []trust.Role{trust.Member, trust.Relay}
	}
	conn, err := gateway.GRPC(asked.Addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	request := &etcdpb.MemberListRequest{Linearizable: true}
	list, err := etcdpb.NewClusterClient(conn).MemberList(labtest.Context(t), request)
	if err != nil {
		return err
	}
	for _, relay := range c.Relays {
		isIt := func(m *etcdpb.Member) bool { return m.Name == relay.Addr }
		if !slices.ContainsFunc(list.Members, isIt) {
			return fmt.Errorf("a client that asks %s would forget the relay %s", asked.Name,
				relay.Name)
		}
	}
	return nil
}
