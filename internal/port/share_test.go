package port

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestAFullPortHasRoomForMembersAndForOtherIdentities(t *testing.T) {
	ca := trusttest.New(t)
	_, addr := serve(t, ca.Identity(trust.Member, "a"), func(p *Port) { p.conns.limit = 32 })
	fill := func(id *trust.Identity) (got int) {
		for ; got < 100; got++ {
			if _, _, err := askWho(t, id, addr); err != nil {
				break
			}
		}
		return got
	}
	if got := fill(ca.Identity(trust.Gateway, "fleet")); got != 30 {
		t.Errorf("an identity that was alone got %d of the 30 places", got)
	}
	if got := fill(ca.Identity(trust.Gateway, "other")); got != 15 {
		t.Errorf("a second identity got %d of the 30 places", got)
	}
	if got := fill(ca.Identity(trust.Member, "b")); got != 30 {
		t.Errorf("a member got %d of the 30 places", got)
	}
}

// echoServer answers each message of any gRPC stream, and each HTTP request, with answerBytes.
func echoServer(t *testing.T, id *trust.Identity, answerBytes int) *Port {
	p, err := Listen("127.0.0.1:0", id)
	if err != nil {
		t.Fatal(err)
	}
	p.conns.memory = [memoryKinds]memoryLimit{
		requests: {4 << 20, 32 << 20},
		answers:  {32 << 20, 32 << 20},
	}
	answer := make([]byte, answerBytes)
	rpc := NewGRPCServer(id, grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		for call.RecvMsg(new(wrapperspb.BytesValue)) == nil {
			call.SendMsg(wrapperspb.Bytes(answer))
		}
		return nil
	}))
	go rpc.Serve(p.GRPC())
	go NewHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Write(answer)
	})).Serve(p.HTTP())
	go p.Serve()
	t.Cleanup(func() {
		p.Close()
		rpc.Stop()
	})
	return p
}

func (p *Port) holdings() (conns int, bytes int64) {
	p.conns.mu.Lock()
	defer p.conns.mu.Unlock()
	for conn := range p.conns.open {
		bytes += conn.heldBytes[requests].Load() + conn.heldBytes[answers].Load()
	}
	return len(p.conns.open), bytes
}

func openEcho(ctx context.Context, conn *grpc.ClientConn) (grpc.ClientStream, error) {
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	return conn.NewStream(ctx, both, "/pdpb.PD/QueryRegion")
}

func dialEcho(t *testing.T, id *trust.Identity, p *Port) *grpc.ClientConn {
	conn, err := Dialer{Machine: machine.Real(), Identity: id}.GRPC(p.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// Each stream carries several times what its connection may hold at once.
func TestStreamsThatAreServedHoldNothing(t *testing.T) {
	ca := trusttest.New(t)
	p := echoServer(t, ca.Identity(trust.Member, "a"), 200_000)
	conn := dialEcho(t, ca.Identity(trust.Gateway, "g"), p)
	for _, cancelled := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := openEcho(ctx, conn)
		for i := 0; i < 400 && err == nil; i++ {
			err = errors.Join(
				stream.SendMsg(wrapperspb.Bytes(make([]byte, 200*i))),
				stream.RecvMsg(new(wrapperspb.BytesValue)))
		}
		if err != nil {
			t.Fatal(err)
		}
		if cancelled {
			cancel()
		}
		stream.CloseSend()
		eventually(t, "nothing is held", func() bool {
			conns, bytes := p.holdings()
			return conns == 1 && bytes == 0
		})
		cancel()
	}
}

func TestACallerThatReadsNoAnswerLosesItsLargestConnections(t *testing.T) {
	ca := trusttest.New(t)
	p := echoServer(t, ca.Identity(trust.Member, "a"), 12<<20)
	gateway := ca.Identity(trust.Gateway, "g")
	modest, err := openEcho(t.Context(), dialEcho(t, gateway, p))
	if err != nil {
		t.Fatal(err)
	}
	for range 8 {
		deaf, err := openEcho(t.Context(), dialEcho(t, gateway, p))
		if err == nil {
			deaf.SendMsg(new(wrapperspb.BytesValue))
			deaf.Header()
		}
		dialer := Dialer{Machine: machine.Real(), Identity: gateway}
		conn, err := dialer.Dial(t.Context(), p.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		trust.TLSOf(conn).NetConn().(*tracked).Conn.(*net.TCPConn).SetReadBuffer(4096)
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
		io.CopyN(new(strings.Builder), conn, 1)
	}
	eventually(t, "at most two of the sixteen are left", func() bool {
		conns, _ := p.holdings()
		return conns <= 3
	})
	if err := modest.CloseSend(); err != nil {
		t.Fatal(err)
	}
	if err := modest.RecvMsg(new(wrapperspb.BytesValue)); err != io.EOF {
		t.Errorf("the modest connection of the same certificate got %v", err)
	}
}

// Answers that are charged at the same moment must each cost a connection. If all of them picked
// the same one to close, the identity would stay over its limit for as long as it liked.
func TestSimultaneousChargesLeaveAnIdentityWithinItsLimit(t *testing.T) {
	const answerBytes = 12 << 20
	ca := trusttest.New(t)
	p := echoServer(t, ca.Identity(trust.Member, "a"), 0)
	gateway := ca.Identity(trust.Gateway, "g")
	for range 8 {
		if _, err := openEcho(t.Context(), dialEcho(t, gateway, p)); err != nil {
			t.Fatal(err)
		}
	}
	var conns []*accountedConn
	eventually(t, "all eight have said who they are", func() bool {
		p.conns.mu.Lock()
		defer p.conns.mu.Unlock()
		conns = slices.Collect(maps.Keys(p.conns.open))
		return p.conns.identified.total == 8
	})
	// Seven have been charged, and have not yet looked at the limit, when the eighth does.
	for _, conn := range conns[1:] {
		conn.chargeMu.Lock()
		conn.chargeLocked(answers, answerBytes)
		conn.chargeMu.Unlock()
	}
	conns[0].charge(answers, answerBytes)
	if left, _ := p.holdings(); left != 2 {
		t.Errorf("%d connections are left, and the limit has room for 2", left)
	}
}
