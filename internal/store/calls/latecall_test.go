package calls

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/net/http2"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// A new connection has the same counters as any other new one, so it stands for one that has been
// put back. It is sent the very bytes with which the coordinator answered the other branch.
func TestALateAnswerOfTheCoordinatorPassesForNoOtherCall(t *testing.T) {
	for name, call := range map[string]func(*coord.Leader) error{
		"GetStore": func(c *coord.Leader) error {
			_, err := Holding(t.Context(), c, 1)
			return err
		},
		"Tso": func(c *coord.Leader) error {
			_, err := takeTimestamp(t.Context(), c)
			return err
		},
	} {
		addr := serveAgreeably(t)
		var tape bytes.Buffer
		labtest.Must(t, callOver(t, call, func(node net.Conn) {
			member, err := net.Dial("tcp", addr)
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(member, node)
				member.Close()
			}()
			_, _ = io.Copy(io.MultiWriter(&tape, node), member)
		}))
		err := callOver(t, call, func(node net.Conn) { replay(&tape, node) })
		if err == nil || !strings.Contains(err.Error(), "another call") {
			t.Errorf("%s was sent an earlier call's answer, and returned %v", name, err)
		}
	}
}

// replay sends a server's settings, and the rest of its bytes once the caller has sent a request.
func replay(tape io.Reader, caller net.Conn) {
	_, _ = http2.NewFramer(nil, io.TeeReader(tape, caller)).ReadFrame()
	_, _ = io.CopyN(io.Discard, caller, int64(len(http2.ClientPreface)))
	frames := http2.NewFramer(nil, caller)
	for {
		frame, err := frames.ReadFrame()
		if err != nil || frame.Header().Type == http2.FrameData {
			break
		}
	}
	_, _ = io.Copy(caller, tape)
	_, _ = io.Copy(io.Discard, caller)
}

// callOver makes a node's call on a connection of its own, and waits until serve has ended.
func callOver(t *testing.T, call func(*coord.Leader) error, serve func(net.Conn)) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	labtest.Must(t, err)
	served := make(chan struct{})
	defer func() { <-served }()
	defer listener.Close()
	go func() {
		defer close(served)
		if conn, err := listener.Accept(); err == nil {
			serve(conn)
			conn.Close()
		}
	}()
	conn, err := dial(port.Dialer{Machine: seeded.Client()}, listener.Addr().String())
	labtest.Must(t, err)
	defer conn.Close()
	return call(&coord.Leader{PD: pdpb.NewPDClient(conn)})
}

func serveAgreeably(t *testing.T) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	labtest.Must(t, err)
	server := port.NewGRPCServer(nil)
	pdpb.RegisterPDServer(server, new(agreeableCoordinator))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

type agreeableCoordinator struct{ pdpb.UnimplementedPDServer }

func (*agreeableCoordinator) GetStore(
	context.Context, *pdpb.GetStoreRequest,
) (*pdpb.GetStoreResponse, error) {
	return &pdpb.GetStoreResponse{Store: &metapb.Store{Id: 1}}, nil
}

func (*agreeableCoordinator) Tso(stream pdpb.PD_TsoServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	return stream.Send(&pdpb.TsoResponse{Count: 1, Timestamp: &pdpb.Timestamp{Physical: 1}})
}

func TestTheNonceOfACallIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{File: "internal/store/calls/calls.go", Says: "GetStore was sent",
			Old: "nonce.InCalls()", New: "nonce.InCalls()[:0]"},
		{File: "internal/port/servers.go", Says: "Tso was sent",
			Old: "nonce.Echo()...", New: "nonce.Echo()[:1]..."},
	} {
		t.Run(m.Says, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./internal/store/calls", "^TestALateAnswerOfTheCoordinator")
		})
	}
}
