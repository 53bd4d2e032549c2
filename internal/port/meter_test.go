package port

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
)

type streamIDs struct {
	grpc_health_v1.UnimplementedHealthServer
	seen chan uint32
}

func (s streamIDs) Check(
	ctx context.Context, _ *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	s.seen <- streamID(ctx)
	return new(grpc_health_v1.HealthCheckResponse), nil
}

// The meter reads a private field of grpc-go, which an upgrade may move.
func TestGRPCKeepsAStreamsIDWhereTheMeterReadsIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	ids := streamIDs{seen: make(chan uint32, 1)}
	grpc_health_v1.RegisterHealthServer(server, ids)
	go server.Serve(listener)
	defer server.Stop()
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	conn, err := grpc.NewClient(listener.Addr().String(), plain)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// HTTP/2 numbers a client's streams with the odd numbers.
	for _, want := range []uint32{1, 3, 5} {
		if _, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		if got := <-ids.seen; got != want {
			t.Fatalf("stream %d was read as %d: mend streamID in meter.go", want, got)
		}
	}
}
