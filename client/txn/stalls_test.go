package txn

import (
	"context"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
)

func TestALostPrewriteStallsEveryRangeThatItsNodeLeads(t *testing.T) {
	var outcome error
	db := &DB{nodes: newNodes([]grpc.DialOption{grpc.WithUnaryInterceptor(func(
		context.Context, string, any, any, *grpc.ClientConn, grpc.UnaryInvoker, ...grpc.CallOption,
	) error {
		return outcome
	})})}
	db.oracle = new(client.Client)
	defer db.nodes.close()
	ledBy := func(id, node uint64) *client.Route {
		return &client.Route{Range: id, Replicas: []client.Replica{{Node: node, Addr: "unused"}}}
	}
	prewriteIn := func(route *client.Route) {
		to, err := db.targetAt(route, route.Replicas[0])
		if err != nil {
			t.Fatal(err)
		}
		writes := map[string]*kvrpcpb.Mutation{"a": {}}
		c := &commit{db: db, txn: &Txn{writes: writes}, mayBeLocked: map[string][][]byte{}}
		_ = c.prewrite(t.Context(), to, [][]byte{[]byte("a")})
	}

	outcome = status.Error(codes.Unavailable, "the link is cut")
	prewriteIn(ledBy(10, 1))
	if !db.hasStalledLeader(ledBy(11, 1)) || db.hasStalledLeader(ledBy(12, 2)) {
		t.Error("the stalled ranges are not those of the node that is out of reach")
	}
	outcome = nil
	prewriteIn(ledBy(13, 1))
	if db.hasStalledLeader(ledBy(11, 1)) {
		t.Error("a range is stalled although its leader has answered")
	}
}
