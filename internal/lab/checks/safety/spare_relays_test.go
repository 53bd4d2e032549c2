package safety

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/stockclient"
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
	client, err := stockclient.Dial(t.Context(),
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
		id := client.GetClusterID(t.Context())
		return client.GetLeaderURL() == fmt.Sprintf("HTTP://cluster-%d@%s", id, n.Addr)
	})
	if inUse < 0 {
		t.Fatalf("the client is at %s", client.GetLeaderURL())
	}
	c.Relays[inUse].Kill()
	labtest.Await(t, getTimestamp)
}

// It would read and write whichever cluster comes to have that relay's address.
func TestEtcdsClientIsLedToNoRelayThatItWasNotGiven(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 2})
	awaitRelaysKnown(t, c)
	for _, asked := range c.Nodes() {
		for _, addr := range listedForEtcd(t, c, asked) {
			if addr != c.Members[0].Addr && addr != asked.Addr {
				t.Errorf("a client that asks %s is led to %s", asked.Name, addr)
			}
		}
	}
}

// awaitRelaysKnown waits until every frontend has heard of every relay.
func awaitRelaysKnown(t *testing.T, c *cluster.Cluster) {
	dialer := c.Dialer()
	dialer.Expect = []trust.Role{trust.Member, trust.Relay}
	caller := http.Client{Transport: dialer.HTTP()}
	defer caller.CloseIdleConnections()
	for _, n := range slices.Concat(c.Members, c.Relays) {
		labtest.Await(t, func() error {
			answer, err := caller.Head("http://" + n.Addr + "/route/v1")
			if err != nil {
				return err
			}
			answer.Body.Close()
			named := answer.Header.Get("Meridian-Relays")
			if strings.Count(named, "%3A") < len(c.Relays) {
				return fmt.Errorf("%s knows only the relays %q", n.Name, named)
			}
			return nil
		})
	}
}

// listedForEtcd returns the addresses that a node gives a gateway's etcd client.
func listedForEtcd(t *testing.T, c *cluster.Cluster, asked *cluster.Node) (addrs []string) {
	gateway := c.Dialer()
	if gateway.Identity != nil {
		gateway = guest(t, c, trust.Gateway, "remote")
		gateway.Expect = []trust.Role{trust.Member, trust.Relay}
	}
	conn, err := gateway.GRPC(asked.Addr)
	labtest.Must(t, err)
	defer conn.Close()
	var list *etcdpb.MemberListResponse
	labtest.Await(t, func() error {
		request := &etcdpb.MemberListRequest{Linearizable: true}
		list, err = etcdpb.NewClusterClient(conn).MemberList(labtest.Context(t), request)
		return err
	})
	for _, m := range list.Members {
		for _, url := range m.ClientURLs {
			addrs = append(addrs, strings.TrimPrefix(url, gateway.Identity.Scheme()+"://"))
		}
	}
	return addrs
}
