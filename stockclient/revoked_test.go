package stockclient

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
)

type refuseAll struct{}

func (refuseAll) CheckServer(context.Context, string, tls.ConnectionState) error {
	return errors.New("revoked")
}

// A server that has been given a new certificate shows it only on a new connection.
func TestARefusedConnectionIsClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(listener)
	defer server.Stop()

	var options opt.Option
	RefuseRevoked(refuseAll{})(&options)
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	conn, err := grpc.NewClient(listener.Addr().String(), append(options.GRPCDialOptions, plain)...)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var used peer.Peer
	_, err = grpc_health_v1.NewHealthClient(conn).Check(t.Context(),
		new(grpc_health_v1.HealthCheckRequest), grpc.Peer(&used), grpc.WaitForReady(true))
	if err == nil {
		t.Fatal("a refused server's answer was taken")
	}
	if err := used.LocalAddr.(addrOfConn).conn.Close(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the connection was still open: %v", err)
	}
}
