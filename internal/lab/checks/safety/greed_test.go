package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func guest(t *testing.T, c *cluster.Cluster, role trust.Role, name string) port.Dialer {
	dialer, err := c.DialerAs(trust.Caller{Role: role, Name: name})
	labtest.Must(t, err)
	return dialer
}

func guestPD(t *testing.T, dialer port.Dialer, n *cluster.Node) pdpb.PDClient {
	conn, err := dialer.GRPC(n.Addr, labtest.RepeatThroughElections)
	labtest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	return pdpb.NewPDClient(conn)
}

func guestHeader(t *testing.T, c *cluster.Cluster) *pdpb.RequestHeader {
	status := labtest.Status(t, c, labtest.Leader(t, c))
	return &pdpb.RequestHeader{ClusterId: status.Cluster}
}

func guestGateway(t *testing.T, c *cluster.Cluster, name string) *client.Client {
	config := guest(t, c, trust.Gateway, name).Identity.ClientTLS(trust.Member)
	gateway, err := client.Dial(labtest.Context(t), c.Addrs(), c.GatewayOptions(config)...)
	labtest.Must(t, err)
	t.Cleanup(func() { gateway.Close() })
	return gateway
}

func TestOneStoreCertificateCannotKeepOtherNodesFromJoining(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Stores: 1})
	header := guestHeader(t, c)
	register := func(pd pdpb.PDClient, id, floor uint64) (refusal string) {
		store := &metapb.Store{Id: id, Address: fmt.Sprintf("node%d.invalid:1", id)}
		protocol.SetJoin(store, protocol.Join{IDFloor: floor})
		ctx := labtest.Context(t)
		labtest.Await(t, func() error {
			answer, err := pd.PutStore(ctx, &pdpb.PutStoreRequest{Header: header, Store: store})
			refusal = answer.GetHeader().GetError().GetMessage()
			if answer.GetHeader().GetError().GetType() == pdpb.ErrorType_NOT_BOOTSTRAPPED {
				return fmt.Errorf("%s", refusal)
			}
			return err
		})
		return refusal
	}
	rogue := guestPD(t, guest(t, c, trust.Store, "rogue"), c.Members[0])
	checkThatANodeJoins := func(name, after string) {
		honest := guestPD(t, guest(t, c, trust.Store, name), c.Members[0])
		id, err := honest.AllocID(labtest.Context(t), &pdpb.AllocIDRequest{Header: header})
		labtest.Must(t, err)
		if refusal := register(honest, id.Id, 0); refusal != "" {
			t.Errorf("after %s, an honest node is refused: %s", after, refusal)
		}
	}

	for bits := 40; bits < 64; bits++ {
		register(rogue, 1000, 1<<bits-1)
		register(rogue, 1<<bits-1, 0)
	}
	checkThatANodeJoins("first", "a node claimed the highest IDs")

	time.Sleep(rangemap.AliveWithin) // A name is shared only with a silent node.
	var refusal string
	for id := uint64(2000); id < 4100 && refusal == ""; id++ {
		refusal = register(rogue, id, 0)
	}
	if !strings.Contains(refusal, "store rogue has registered") {
		t.Errorf("one certificate registers nodes without end: %q", refusal)
	}
	checkThatANodeJoins("second", "one certificate registered all that it could")
}
