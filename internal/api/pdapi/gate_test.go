package pdapi

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/workgate"
)

// The gate's budget is so small that the first work uses up that of many minutes.
func TestAFullGateRefusesLookupsAndHoldsUpNoSearchForTheLeader(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	gate := workgate.New(1e-6)
	_ = gate.Admit(t.Context(), workgate.Work{Cost: time.Millisecond})
	_ = gate.Admit(t.Context(), workgate.Work{Cost: time.Second})
	server := grpc.NewServer(Gated(gate)...)
	pdpb.RegisterPDServer(server, new(pdpb.UnimplementedPDServer))
	go server.Serve(listener)
	defer server.Stop()
	conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	pd := pdpb.NewPDClient(conn)
	outcomes := make(chan error, 2)
	for range cap(outcomes) {
		go func() {
			_, err := pd.GetRegion(t.Context(), new(pdpb.GetRegionRequest))
			outcomes <- err
		}()
	}
	err = <-outcomes
	isExplained := strings.Contains(err.Error(), "queue for lookups is full: try again in 1s")
	if status.Code(err) != codes.ResourceExhausted || !isExplained || !isFromLeader(err) {
		t.Errorf("the second lookup has got %v", err)
	}
	_, err = pd.GetMembers(t.Context(), new(pdpb.GetMembersRequest))
	if status.Code(err) != codes.Unimplemented {
		t.Errorf("GetMembers has not reached its handler: %v", err)
	}
}
