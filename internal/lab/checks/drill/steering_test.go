package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	storagepb "github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/oracle"
	pd "github.com/tikv/pd/client"
	pdhttp "github.com/tikv/pd/client/http"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

var trustingRelays = map[cluster.Role][]string{
	cluster.Member: {"--trust-relays"},
	cluster.Relay:  {"--trust-relays"},
}

// steered is a stock client that was given only the members.
type steered struct {
	pd.Client
	t *testing.T
}

func newSteered(t *testing.T, c *cluster.Cluster, role trust.Role) steered {
	client, err := stock.PD(t.Context(), c.Addrs(), c.Certs(role))
	labtest.Must(t, err)
	t.Cleanup(client.Close)
	return steered{client, t}
}

func (s steered) ask(ctx context.Context) (uint64, error) {
	physical, logical, err := s.GetTS(ctx)
	return oracle.ComposeTS(physical, logical), err
}

func (s steered) addr() string {
	url := s.GetLeaderURL()
	return url[strings.LastIndexAny(url, "/@")+1:]
}

// mustOutwait repeats a call that has met the client's own deadline of 3 s, which a write to the
// log can take on a busy machine. Any other error fails the test.
func (s steered) mustOutwait(call func() error) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		err := call()
		if status.Code(err) != codes.DeadlineExceeded {
			labtest.Must(s.t, err)
		}
		return err
	})
}

func (s steered) raiseSafePoint() {
	s.t.Helper()
	s.mustOutwait(func() error {
		_, err := s.UpdateGCSafePoint(s.t.Context(), 1)
		return err
	})
}

// awaitAt returns the one of these frontends at which the client arrives.
func (s steered) awaitAt(frontends ...*cluster.Node) (at *cluster.Node) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		addr := s.addr()
		i := slices.IndexFunc(frontends, func(n *cluster.Node) bool { return n.Addr == addr })
		if i < 0 {
			return fmt.Errorf("the client is at %s", addr)
		}
		at = frontends[i]
		return nil
	})
	return at
}

func TestStockClientsAreSpreadOverTheFollowers(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, Flags: map[cluster.Role][]string{
		cluster.Member: {"--no-bypass"},
	}})
	used := map[string]bool{}
	labtest.Await(t, func() error {
		client := newSteered(t, c, trust.Gateway)
		if _, err := client.ask(t.Context()); err != nil {
			return err
		}
		if _, err := client.GetAllStores(t.Context()); err != nil {
			return err
		}
		if checked := client.GetServiceDiscovery().GetBackupURLs(); len(checked) > 0 {
			t.Fatalf("the client checks the health of %v each second", checked)
		}
		used[client.addr()] = true
		if len(used) < 2 {
			return fmt.Errorf("every client is at %s", client.addr())
		}
		return nil
	})
}

func TestAStockClientReturnsToARestartedRelayAndThenMissesTheLeadersLoss(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, TLS: true, Flags: trustingRelays})
	client := newSteered(t, c, trust.Gateway)
	traffic := startTraffic(t, client.ask)
	relay := client.awaitAt(c.Relays...)
	relay.Kill()
	client.awaitAt(c.Members...)
	labtest.Must(t, relay.Start())
	client.awaitAt(relay)
	traffic.forgetFailures() // The relay's death has cost the requests that were in flight.

	frozen := labtest.Leader(t, c)
	frozen.Freeze()
	traffic.expectUnnoticed()
	frozen.Thaw()
	labtest.Must(t, c.Settle(labtest.Context(t)))
	labtest.Leader(t, c).Kill()
	traffic.expectUnnoticed()
}

// A stock client that has lost a relay may refuse to dial it for 3.6 s. It then asks a member that
// it was configured with, and next the member that this one names. Neither may name the relay yet.
func TestNoMemberSendsARunningClientToARelayThatHasJustRestarted(t *testing.T) {
	t.Parallel()
	const redialBackoff = 3600 * time.Millisecond
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 1})
	connect := func() pdpb.PDClient {
		conn, err := grpc.NewClient(c.Members[0].Addr,
			grpc.WithTransportCredentials(insecure.NewCredentials()))
		labtest.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		return pdpb.NewPDClient(conn)
	}
	// A member takes a connection for that of a starting client until its first search, so each
	// search below uses one that has had none.
	seeded := make([]pdpb.PDClient, 20)
	for i := range seeded {
		seeded[i] = connect()
		_, err := seeded[i].GetMembers(labtest.Context(t), new(pdpb.GetMembersRequest))
		labtest.Must(t, err)
	}
	relay := c.Relays[0]
	relay.Kill()
	time.Sleep(time.Second) // The member's last measurement of the old process expires.
	restarted := time.Now()
	labtest.Must(t, relay.Start())

	namesRelay := func(who string, client pdpb.PDClient) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		answer, _ := client.GetMembers(ctx, new(pdpb.GetMembersRequest))
		named := answer.GetLeader().GetName() == relay.Addr
		if uptime := time.Since(restarted); named && uptime < redialBackoff {
			t.Errorf("%s is sent to the relay %v after its restart", who, uptime)
		}
		return named
	}
	sent := connect()
	labtest.Await(t, func() error {
		if len(seeded) > 0 {
			namesRelay("a client that was configured with the member", seeded[0])
			seeded = seeded[1:]
		}
		if !namesRelay("a client that was sent to the member", sent) {
			return errors.New("the relay gets no clients")
		}
		return nil
	})
}

func TestAStockClientLeavesARelayThatIsCutOffOrStopping(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 2, Faulty: true})
	client := newSteered(t, c, trust.Gateway)
	traffic := startTraffic(t, client.ask)
	first := client.awaitAt(c.Relays...)
	cluster.Partition([]*cluster.Node{first}, c.Members)
	second := client.awaitAt(cluster.Except(c.Relays, first)...)
	traffic.awaitService()
	labtest.Must(t, second.Stop())
	client.awaitAt(c.Members...)
	traffic.awaitService()
}

func TestToolsWorkThroughTheAddressThatTheyAreGiven(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, Stores: 1})
	tool := newSteered(t, c, trust.Admin)
	startTraffic(t, tool.ask)
	tool.awaitAt(c.Relays...)
	web := pdhttp.NewClientWithServiceDiscovery("test", tool.GetServiceDiscovery())
	defer web.Close()
	labtest.Await(t, func() error {
		_, err := web.GetStores(t.Context())
		return err
	})
	tool.raiseSafePoint()
	var members []*pdpb.Member
	tool.mustOutwait(func() (err error) {
		members, err = tool.GetAllMembers(t.Context())
		return err
	})
	if len(members) != len(c.Members) {
		t.Errorf("the members are given as %v", members)
	}
}

func TestOnlyGatewaysAreSentToRelaysUnderTLS(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, TLS: true, Flags: trustingRelays})
	gateway := newSteered(t, c, trust.Gateway)
	startTraffic(t, gateway.ask)
	relay := gateway.awaitAt(c.Relays...)

	admin := newSteered(t, c, trust.Admin)
	admin.awaitAt(c.Members...)
	admin.raiseSafePoint()
	conn, err := cluster.GRPCWith(c.Dialer(), relay)
	labtest.Must(t, err)
	defer conn.Close()
	labtest.Await(t, func() error {
		answer, err := pdpb.NewPDClient(conn).GetMembers(t.Context(), new(pdpb.GetMembersRequest))
		if err == nil && !slices.Contains(c.Addrs(), answer.Leader.GetName()) {
			return fmt.Errorf("the relay sends an admin to %v", answer.Leader)
		}
		return err
	})
}

// If both changed at once, the client would often return here, and then cancel its own request.
func TestAMovedClientLearnsItsLeaderFirstAndItsNewURLsNext(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 1})
	member := c.Members[0].Addr
	relay := c.Relays[0].Addr
	labtest.Await(t, func() error {
		conn, err := grpc.NewClient(member,
			grpc.WithTransportCredentials(insecure.NewCredentials()))
		labtest.Must(t, err)
		defer conn.Close()
		client := pdpb.NewPDClient(conn)
		stream, err := client.Tso(t.Context())
		if err != nil {
			return err
		}
		_ = stream.CloseSend()
		_, _ = stream.Recv() // It returns when the stream has ended.
		for _, wantFirst := range []string{member, relay} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			answer, err := client.GetMembers(ctx, new(pdpb.GetMembersRequest))
			cancel()
			if answer.GetLeader().GetName() != relay || answer.Members[0].Name != wantFirst {
				return fmt.Errorf("want the relay as leader and %s first: %v, %v",
					wantFirst, answer, err)
			}
		}
		return nil
	})
}

// The newest client needs a kvproto that this module cannot get, so the test makes the calls that
// it adds. It retries an unimplemented MetaStorage/Get for 5 s, and has no fallback for
// QueryRegion.
func TestEveryFrontendAnswersTheCallsOfTheNewestClient(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, Stores: 1, TLS: true})
	gateway, err := c.DialerAs(trust.Caller{Role: trust.Gateway, Name: "newest"})
	labtest.Must(t, err)
	for _, n := range slices.Concat(c.Members, c.Relays) {
		conn, err := cluster.GRPCWith(gateway, n)
		labtest.Must(t, err)
		defer conn.Close()
		labtest.Await(t, func() error { return startAsTheNewestClient(labtest.Context(t), conn) })
	}
}

func startAsTheNewestClient(ctx context.Context, conn *grpc.ClientConn) error {
	client := pdpb.NewPDClient(conn)
	members, err := client.GetMembers(ctx, new(pdpb.GetMembersRequest))
	if err != nil {
		return err
	}
	cluster := members.Header.ClusterId
	registry := fmt.Sprintf("/ms/%d/router/registry", cluster)
	routers, err := storagepb.NewMetaStorageClient(conn).Get(ctx, &storagepb.GetRequest{
		Key: []byte(registry + "/"), RangeEnd: []byte(registry + "0"),
	})
	if err != nil || routers.GetHeader().GetError() != nil || len(routers.Kvs) > 0 {
		return fmt.Errorf("the search for routers found %v, %v", routers, err)
	}
	err = conn.Invoke(ctx, "/pdpb.PD/GetGCState", new(emptypb.Empty), new(emptypb.Empty))
	if status.Code(err) != codes.Unimplemented {
		return fmt.Errorf("GetGCState gave %v, so the client would not read etcd instead", err)
	}
	queries, err := client.QueryRegion(ctx)
	if err != nil {
		return err
	}
	header := &pdpb.RequestHeader{ClusterId: cluster}
	_ = queries.Send(&pdpb.QueryRegionRequest{Header: header, Keys: [][]byte{[]byte("k")}})
	routes, err := queries.Recv()
	if err != nil || len(routes.KeyIdMap) != 1 || routes.RegionsById[routes.KeyIdMap[0]] == nil {
		return fmt.Errorf("the lookup found %v, %v", routes, err)
	}
	return nil
}
