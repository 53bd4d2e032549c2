package safety

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestAFollowerPassesCallsOnWithTheCallersNameAndRights(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, Relays: 1, TLS: true})
	routes := readRoutes(t, c)
	routes.await(1)
	honest := routes.nodeAt(c.Stores[0]).Id
	ctx := labtest.Context(t)
	header := guestHeader(t, c)
	leader := labtest.Leader(t, c)
	follower := cluster.Except(c.Members, leader)[0]
	beat := func(ctx context.Context, pd pdpb.PDClient, node uint64) error {
		request := &pdpb.StoreHeartbeatRequest{
			Header: header,
			Stats:  &pdpb.StoreStats{StoreId: node},
		}
		answer, err := pd.StoreHeartbeat(ctx, request)
		if refusal := answer.GetHeader().GetError(); refusal != nil {
			return fmt.Errorf("refused: %s", refusal.Message)
		}
		return err
	}

	newcomer := guest(t, c, trust.Store, "newcomer")
	through := guestPD(t, newcomer, follower)
	id, err := through.AllocID(ctx, &pdpb.AllocIDRequest{Header: header})
	labtest.Must(t, err)
	node := &metapb.Store{Id: id.Id, Address: "newcomer.invalid:1"}
	_, err = through.PutStore(ctx, &pdpb.PutStoreRequest{Header: header, Store: node})
	labtest.Must(t, err)
	labtest.Must(t, beat(ctx, through, id.Id))
	// The node is bound to the newcomer's name, and not to the follower's.
	labtest.Must(t, beat(ctx, guestPD(t, newcomer, leader), id.Id))

	// Only a member is believed when it says for whom it speaks.
	forged := port.OnBehalfOf(ctx,
		trust.Credential{Caller: trust.Caller{Role: trust.Store, Name: "newcomer"}})
	for _, role := range []trust.Role{trust.Relay, trust.Gateway, trust.Store} {
		thief := guest(t, c, role, "thief")
		for _, at := range []*cluster.Node{leader, follower, c.Relays[0]} {
			pd := guestPD(t, thief, at)
			if beat(forged, pd, id.Id) == nil || beat(ctx, pd, honest) == nil {
				t.Errorf("a %s spoke for a storage node at %s", role, at.Name)
			}
			_, err := pd.AllocID(forged, &pdpb.AllocIDRequest{Header: header})
			if role != trust.Store && status.Code(err) != codes.PermissionDenied {
				t.Errorf("a %s that asked %s for an ID got %v", role, at.Name, err)
			}
		}
	}
}

func TestARelayThatCannotReachTheLeaderGoesThroughAFollower(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, Relays: 1, Faulty: true})
	readRoutes(t, c).await(1)
	ctx := labtest.Context(t)
	header := guestHeader(t, c)
	conn, err := c.GRPC(c.Relays[0]) // It is for the relay to repeat a call, and not for the test.
	labtest.Must(t, err)
	defer conn.Close()
	pd := pdpb.NewPDClient(conn)
	lookUp := func() error {
		_, err := pd.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header})
		return err
	}
	labtest.Await(t, lookUp)
	cluster.Partition(c.Relays, []*cluster.Node{labtest.Leader(t, c)})
	labtest.Await(t, lookUp)
	_, err = pd.AllocID(ctx, &pdpb.AllocIDRequest{Header: header})
	labtest.Must(t, err)
}

func TestARouterThatReachesOnlyARelayGetsRoutes(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, Relays: 1, TLS: true})
	readRoutes(t, c).await(1)
	// The Router's certificate checks make every member as good as unreachable.
	onlyRelays := guest(t, c, trust.Gateway, "remote").Identity.ClientTLS(trust.Relay)
	router, err := client.NewRouter([]string{c.Relays[0].Addr}, client.WithTLS(onlyRelays))
	labtest.Must(t, err)
	defer router.Close()
	locate := func() {
		route, err := router.Locate(labtest.Context(t), []byte("k"))
		labtest.Must(t, err)
		router.Forget(route)
	}
	locate()
	leader := labtest.Leader(t, c)
	leader.Freeze()
	defer leader.Thaw()
	locate()
}

func TestAStorageNodeThatCannotReachTheLeaderReportsThroughAFollower(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, Faulty: true, TLS: true})
	routes := readRoutes(t, c)
	routes.await(1)
	leader := labtest.Leader(t, c)
	cluster.Partition(c.Stores, []*cluster.Node{leader})
	cut := time.Now()
	labtest.Await(t, func() error {
		heard := time.Unix(0, routes.nodeAt(c.Stores[0]).LastHeartbeat)
		if heard.Before(cut.Add(time.Second)) {
			return fmt.Errorf("the node was last heard %v after the cut", heard.Sub(cut))
		}
		return nil
	})
	// A split needs a command to reach the node, IDs from the leader, and reports.
	for ctx := labtest.Context(t); ; {
		term := labtest.Status(t, c, leader).Term
		split := c.Command(ctx, leader, "range", "split", "--key", "m", "--addr", leader.Addr)
		out, err := split.CombinedOutput()
		if err == nil || strings.Contains(string(out), "cannot be split at m") {
			break
		}
		// A new leader does not know of the request, and the command then says to ask again.
		// It says so too until the range has reported to it.
		isTooEarly := strings.Contains(string(out), "has accepted no report of it yet")
		if !isTooEarly && labtest.Status(t, c, leader).Term == term {
			t.Fatalf("%v: %s", err, strings.TrimSpace(string(out)))
		}
	}
	routes.await(2)
}
