package bypass

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

const (
	tsoMethod  = "/pdpb.PD/Tso"
	bulkMethod = "/pdpb.PD/GetMembers"
	bulkBytes  = 300 << 10
)

// echo answers a request with its count, and with a cluster ID of 1 if it came by the bypass.
type echo struct {
	pdpb.UnimplementedPDServer
	bypass *Bypass
	ended  chan error
}

func (e *echo) Tso(call pdpb.PD_TsoServer) error {
	err := e.bypass.Serve(call, echoCounts)
	e.ended <- err
	return err
}

func echoCounts(call grpc.ServerStream) error {
	header := new(pdpb.ResponseHeader)
	if _, bypassed := call.(*stream); bypassed {
		header.ClusterId = 1
	}
	for {
		var request pdpb.TsoRequest
		if err := call.RecvMsg(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if request.Count == 0 {
			return status.Error(codes.InvalidArgument, "count of zero")
		}
		err := call.SendMsg(&pdpb.TsoResponse{Header: header, Count: request.Count})
		if err != nil {
			return err
		}
	}
}

func (*echo) GetMembers(
	context.Context, *pdpb.GetMembersRequest,
) (*pdpb.GetMembersResponse, error) {
	return &pdpb.GetMembersResponse{Leader: &pdpb.Member{Name: strings.Repeat("x", bulkBytes)}}, nil
}

func serve(t *testing.T) (addr string, ended chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	b := New(tsoMethod)
	e := &echo{bypass: b, ended: make(chan error, 8)}
	server := grpc.NewServer(grpc.WaitForHandlers(true))
	pdpb.RegisterPDServer(server, e)
	go server.Serve(b.Listener(listener))
	t.Cleanup(func() {
		server.Stop()
		for token := range b.streams.Range {
			t.Errorf("the token %v outlived its connection", token)
		}
	})
	return listener.Addr().String(), e.ended
}

func dial(t *testing.T, addr string) pdpb.PDClient {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return pdpb.NewPDClient(conn)
}

// open starts a stream, and checks which way its messages take.
func open(
	ctx context.Context, t *testing.T, client pdpb.PDClient, wantBypassed bool,
) pdpb.PD_TsoClient {
	t.Helper()
	call, err := client.Tso(ctx)
	if err != nil {
		t.Fatal(err)
	}
	call.Send(&pdpb.TsoRequest{Count: 1})
	if answer, err := call.Recv(); err != nil || (answer.Header.ClusterId == 1) != wantBypassed {
		t.Fatalf("want bypassed=%v, got %v, %v", wantBypassed, answer, err)
	}
	return call
}

func TestAStreamOutlastsItsWindowsBesideBulkCalls(t *testing.T) {
	addr, _ := serve(t)
	client := dial(t, addr)
	call := open(t.Context(), t, client, true)
	const requests = 50_000
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() {
		for n := range uint32(requests) {
			call.Send(&pdpb.TsoRequest{Count: n + 1})
		}
		call.CloseSend()
	})
	others.Go(func() {
		for range 50 {
			answer, err := client.GetMembers(t.Context(), new(pdpb.GetMembersRequest))
			if err != nil || len(answer.Leader.Name) != bulkBytes {
				t.Errorf("a bulk call failed: %v", err)
			}
		}
	})
	for n := range uint32(requests) {
		if answer, err := call.Recv(); err != nil || answer.Count != n+1 {
			t.Fatalf("answer %d is %v, %v", n+1, answer, err)
		}
	}
	if _, err := call.Recv(); !errors.Is(err, io.EOF) {
		t.Fatalf("the stream ended with %v", err)
	}
}

func TestEveryEndOfAStreamFreesTheBypass(t *testing.T) {
	addr, ended := serve(t)
	client := dial(t, addr)

	ctx, cancel := context.WithCancel(t.Context())
	open(ctx, t, client, true)
	open(t.Context(), t, client, false)
	cancel()
	if err := <-ended; status.Code(err) != codes.Canceled {
		t.Fatalf("a cancelled handler got %v", err)
	}

	for want, request := range map[codes.Code]*pdpb.TsoRequest{
		codes.InvalidArgument:   {Count: 0},
		codes.ResourceExhausted: {Count: 1, DcLocation: strings.Repeat("x", 100<<10)},
	} {
		call := open(t.Context(), t, client, true)
		call.Send(request)
		if _, err := call.Recv(); status.Code(err) != want {
			t.Fatalf("want %v, got %v", want, err)
		}
	}
	open(t.Context(), t, client, true)
}

// opening is a client's first bytes: a stream 1 of the bypassed method, and a bulk call as
// stream 3.
func opening(streamWindow uint32) []byte {
	out := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow})
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i, method := range []string{tsoMethod, bulkMethod} {
		block.Reset()
		for _, field := range [][2]string{
			{":method", "POST"},
			{":scheme", "http"},
			{":path", method},
			{":authority", "test"},
			{"content-type", "application/grpc"},
		} {
			encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndHeaders: true,
			PadLength: 3, Priority: http2.PriorityParam{Weight: 7},
		})
	}
	return out.Bytes()
}

func prefixed(m interface{ Marshal() ([]byte, error) }) []byte {
	b, _ := m.Marshal()
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(b))), b...)
}

// grpc-go's client overlooks a breach of the connection's window, but others do not. They also ping
// as they read.
func TestAStrictClientSeesItsWindowsKept(t *testing.T) {
	addr, _ := serve(t)
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const (
		streamWindow = 7
		requests     = 2000
	)
	conn.Write(opening(streamWindow))
	framer := http2.NewFramer(conn, conn)
	var want []byte
	for n := range uint32(requests) {
		request := prefixed(&pdpb.TsoRequest{Count: n + 1})
		framer.WriteDataPadded(1, false, request[:3], make([]byte, 2))
		framer.WriteData(1, n == requests-1, request[3:])
		want = append(want, prefixed(&pdpb.TsoResponse{
			Header: &pdpb.ResponseHeader{ClusterId: 1},
			Count:  n + 1,
		})...)
	}

	windows := map[uint32]int{0: firstWindow, 1: streamWindow, 3: streamWindow}
	grant := func(id uint32, bytes int) {
		windows[id] += bytes
		framer.WriteWindowUpdate(id, uint32(bytes))
	}
	grant(3, 2*bulkBytes)
	got := map[uint32][]byte{}
	var bulkAsked, pinging bool
	for open := 2; open > 0; {
		f, err := framer.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		switch f := f.(type) {
		case *http2.DataFrame:
			got[f.StreamID] = append(got[f.StreamID], f.Data()...)
			windows[0] -= len(f.Data())
			windows[f.StreamID] -= len(f.Data())
			if windows[0] < 0 || windows[f.StreamID] < 0 {
				t.Fatalf("a window was overrun: %v", windows)
			}
			if f.StreamID == 1 && !pinging {
				pinging = true
				framer.WritePing(false, [8]byte{1})
			}
			if windows[1] == 0 {
				grant(1, streamWindow)
			}
			// By now the bypass has used a good part of the window that grpc-go believes to be its
			// own.
			if len(got[1]) > len(want)*3/4 && !bulkAsked {
				bulkAsked = true
				framer.WriteData(3, true, prefixed(new(pdpb.GetMembersRequest)))
			}
			if len(got[3]) > 0 && windows[0] < maxPayloadBytes {
				grant(0, firstWindow-windows[0])
			}
		case *http2.PingFrame:
			pinging = pinging && !f.IsAck()
		case *http2.HeadersFrame:
			if f.StreamEnded() {
				open--
			}
		case *http2.RSTStreamFrame, *http2.GoAwayFrame:
			t.Fatal(f)
		}
	}
	if !bytes.Equal(got[1], want) || len(got[3]) < bulkBytes {
		t.Fatalf("got %d of %d bytes, and %d in bulk", len(got[1]), len(want), len(got[3]))
	}
}

// script is a client that has said all that it will.
type script struct {
	net.Conn
	says  io.Reader
	heard bytes.Buffer
}

func (s *script) Read(b []byte) (int, error)  { return s.says.Read(b) }
func (s *script) Write(b []byte) (int, error) { return s.heard.Write(b) }
func (s *script) Close() error                { return nil }

func TestAProbeIsAnsweredOnceGRPCHasDataToSend(t *testing.T) {
	client := &script{
		says: bytes.NewReader(appendFrame(opening(firstWindow), http2.FramePing, 0,
			0, []byte(bdpPing))),
	}
	c := newConn(client, New(tsoMethod))
	if seen, _ := io.ReadAll(c); bytes.Contains(seen, []byte(bdpPing)) {
		t.Fatal("grpc-go saw the probe")
	}
	data := appendFrame(nil, http2.FrameData, 0, 3, []byte("bulk"))
	c.Write(data[:11])
	if client.heard.Len() > 0 {
		t.Fatal("half a frame was sent")
	}
	c.Write(data[11:])
	want := append(appendFrame(nil, http2.FramePing, http2.FlagPingAck, 0, []byte(bdpPing)),
		data...)
	if !bytes.Equal(client.heard.Bytes(), want) {
		t.Fatalf("sent %q", client.heard.Bytes())
	}
}

// The answer to a ping can overtake a frame that has its window but is not yet written. That frame
// draws another ping, which grpc-go would count against the client. A further one is for grpc-go.
func TestAFrameThatAPingsAnswerOvertakesStillEarnsAPing(t *testing.T) {
	client := &script{says: bytes.NewReader(opening(firstWindow))}
	c := newConn(client, New(tsoMethod))
	io.Copy(io.Discard, c)
	c.stream.headersSent = true
	for range 10 {
		c.stream.reserve(1)
	}
	ping := appendFrame(nil, http2.FramePing, 0, 0, []byte("12345678"))
	ack := appendFrame(nil, http2.FramePing, http2.FlagPingAck, 0, []byte("12345678"))
	client.says = bytes.NewReader(bytes.Repeat(ping, 3))
	if seen, _ := io.ReadAll(c); !bytes.Equal(seen, ping) {
		t.Fatalf("of three pings, grpc-go saw %d", bytes.Count(seen, ping))
	}
	if !bytes.Equal(client.heard.Bytes(), bytes.Repeat(ack, 2)) {
		t.Fatalf("sent %q", client.heard.Bytes())
	}
}

func TestTheLastMessageLeavesWithTheStatus(t *testing.T) {
	client := &script{says: bytes.NewReader(opening(firstWindow))}
	c := newConn(client, New(tsoMethod))
	io.Copy(io.Discard, c)
	c.stream.begun = true
	c.stream.headersSent = true
	answer := &pdpb.TsoResponse{Count: 1}
	if err := SendLast(c.stream, answer); err != nil || client.heard.Len() > 0 {
		t.Fatalf("sent %q ahead of the status: %v", client.heard.Bytes(), err)
	}
	trailers := appendFrame(nil, http2.FrameHeaders,
		http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, 1, nil)
	c.Write(trailers)
	want := append(appendFrame(nil, http2.FrameData, 0, 1, prefixed(answer)), trailers...)
	if !bytes.Equal(client.heard.Bytes(), want) {
		t.Fatalf("sent %q", client.heard.Bytes())
	}
}

func TestGRPCWaitsForTheWindowThatWasBorrowed(t *testing.T) {
	c := newConn(new(script), New(tsoMethod))
	c.window = 10
	c.borrowed = firstWindow - 10
	fits := appendFrame(nil, http2.FrameData, 0, 3, make([]byte, 8))
	next := appendFrame(nil, http2.FrameData, 0, 3, make([]byte, 8))
	if n := c.reserve(append(fits, next...)); n != len(fits) {
		t.Fatalf("%d bytes may go", n)
	}
	seen, _ := c.arrived(appendWindowUpdate(nil, 0, firstWindow))
	if !bytes.Equal(seen, appendWindowUpdate(nil, 0, 10)) {
		t.Fatalf("grpc-go is told %q", seen)
	}
}

func FuzzConn(f *testing.F) {
	f.Add(appendFrame(nil, http2.FrameData, http2.FlagDataEndStream, 1,
		prefixed(&pdpb.TsoRequest{Count: 1})))
	f.Add(appendFrame(nil, http2.FrameData, http2.FlagDataPadded, 1, []byte{9}))
	f.Add(appendWindowUpdate(nil, 1, 5))
	f.Fuzz(func(t *testing.T, frames []byte) {
		c := newConn(&script{says: bytes.NewReader(append(opening(firstWindow), frames...))},
			New(tsoMethod))
		io.Copy(io.Discard, c)
		if s := c.stream; s != nil {
			for s.halfClosed = true; s.RecvMsg(new(pdpb.TsoRequest)) == nil; {
			}
		}
	})
}
