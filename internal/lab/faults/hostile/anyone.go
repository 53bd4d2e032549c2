package hostile

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
)

// These attacks are open to a certificate of any role.

// dial opens a connection, which is closed by hangUp or when the attack ends.
func (p *Peer) dial(addr string) (conn net.Conn, hangUp func(), err error) {
	conn, err = p.dialer.Dial(p.ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	forget := context.AfterFunc(p.ctx, func() { conn.Close() })
	return conn, func() {
		forget()
		conn.Close()
	}, nil
}

// hoard tries to exhaust a process's memory or connections, with requests that it never finishes (a
// Slowloris attack).
func (p *Peer) hoard() string {
	victim := p.Leader
	if p.random.IntN(3) == 0 {
		victim = oneOf(p.random, p.everyone()...)
	}
	if p.random.IntN(4) == 0 {
		// All the handshakes begin at once, and Attack.Start does not wait for them. On a slow
		// machine, honest clients are then judged during a flood of handshakes, which once kept a
		// member from serving its open connections (journal/judging-greed.md).
		const connections = 1500
		for range connections {
			p.repeat(time.Second, func(random *rand.Rand) { p.idle(victim, random) })
		}
		return "idle connections"
	}
	// The requests come to about 1 GB on one connection, and as much again spread over many.
	const (
		requests    = 64
		connections = 16
	)
	begin := func(count int) {
		sent := p.buildUp()
		p.repeat(time.Second, func(*rand.Rand) { p.beginRequests(victim, count, sent) })
	}
	begin(requests)
	for range connections {
		begin(requests / connections)
	}
	return "unfinished requests of 16 MB"
}

// idle opens a connection with the first bytes of some protocol, and says no more.
func (p *Peer) idle(addr string, random *rand.Rand) {
	conn, hangUp, err := p.dial(addr)
	if err != nil {
		return
	}
	defer hangUp()
	settings := "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	opening := oneOf(random, http2.ClientPreface+settings, "GET /", "MRFL", "MRPR")
	_, _ = io.WriteString(conn, opening)
	p.acted()
	_, _ = io.Copy(io.Discard, conn)
}

// beginRequests starts count gRPC requests of 16 MB on one connection. It sends all but the end of
// each, as far as HTTP/2's flow control allows, and then keeps them open. It calls sent once it has
// sent all that it can.
func (p *Peer) beginRequests(addr string, count int, sent func()) {
	defer sent()
	conn, hangUp, err := p.dial(addr)
	if err != nil {
		return
	}
	defer hangUp()
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	_ = framer.WriteSettings()
	widened := make(chan struct{}, count)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			update, ok := frame.(*http2.WindowUpdateFrame)
			if ok && update.StreamID != 0 && update.Increment > 8<<20 && len(widened) < count {
				widened <- struct{}{}
			}
		}
	}()
	chunk := make([]byte, 16<<10)
	for i := range count {
		stream := uint32(2*i + 1)
		_ = framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID:      stream,
			BlockFragment: HeaderBlock("/grpc.health.v1.Health/Check"),
			EndHeaders:    true,
		})
		_ = framer.WriteData(stream, false, []byte{0, 0, 0xff, 0xff, 0xff})
		p.acted()
		chunks := 1000
		select {
		case <-widened:
		case <-time.After(time.Second):
			// The server has not widened the stream's window, so send only what fits in the initial
			// one of 64 KB.
			chunks = 3
		}
		for range chunks {
			if framer.WriteData(stream, false, chunk) != nil {
				return
			}
		}
	}
	sent()
	<-closed
}

// HeaderBlock is the HTTP/2 headers that open a gRPC call, for a caller that writes its own frames.
func HeaderBlock(method string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", method}, {":authority", "meridian"},
		{"content-type", "application/grpc"},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return block.Bytes()
}

// forbiddenCalls maps gRPC methods to the one role that may call them, besides admins and members.
var forbiddenCalls = map[string]trust.Role{
	"/pdpb.PD/AllocID":        trust.Store,
	"/pdpb.PD/PutStore":       trust.Store,
	"/pdpb.PD/Bootstrap":      trust.Store,
	"/pdpb.PD/StoreHeartbeat": trust.Store,
	"/pdpb.PD/AskBatchSplit":  trust.Store,
	"/pdpb.PD/ScatterRegion":  trust.Admin,
	"/etcdserverpb.KV/Put":    trust.Admin,
	"/tikvpb.Tikv/RawPut":     trust.Gateway,
	"/tikvpb.Tikv/RawGet":     trust.Gateway,
	"/tikvpb.Tikv/KvPrewrite": trust.Gateway,
}

var forbiddenPosts = []string{
	"/api/recover", "/api/backup", "/api/handover", "/api/members", "/api/members/a/remove",
	"/api/nodes/1/remove", "/api/drain", "/api/settings",
}

// trespass calls what the role may not call, and sends junk in every protocol, to every process.
func (p *Peer) trespass() string {
	for _, addr := range p.everyone() {
		p.running.Go(func() { p.callForbidden(addr) })
		p.repeat(retryPause, func(random *rand.Rand) { p.sendJunk(addr, random) })
	}
	for _, addr := range p.Members {
		p.running.Go(func() { p.postForbidden(addr) })
	}
	return "forbidden calls and junk"
}

func (p *Peer) callForbidden(addr string) {
	conn := p.grpc(addr)
	self := p.dialer.Identity.Self()
	for method, role := range forbiddenCalls {
		if role == self.Role {
			continue
		}
		err := conn.Invoke(p.ctx, method, new(emptypb.Empty), new(emptypb.Empty))
		p.acted()
		switch status.Code(err) {
		case codes.OK, codes.InvalidArgument, codes.FailedPrecondition, codes.Unknown:
			p.breach(fmt.Errorf("%s was let in to %s at %s (%v)", self, method, addr, err))
		default:
			// It was denied, or the process does not have that service, or could not be reached.
		}
	}
}

func (p *Peer) postForbidden(addr string) {
	transport := p.dialer.HTTP()
	defer transport.CloseIdleConnections()
	for _, path := range forbiddenPosts {
		body := strings.NewReader("{}")
		request, _ := http.NewRequestWithContext(p.ctx, http.MethodPost, "http://"+addr+path, body)
		response, err := transport.RoundTrip(request)
		if err != nil {
			continue
		}
		response.Body.Close()
		p.acted()
		if response.StatusCode != http.StatusForbidden {
			p.breach(fmt.Errorf("%s answered POST %s with %s", addr, path, response.Status))
		}
	}
}

func (p *Peer) sendJunk(addr string, random *rand.Rand) {
	if datagrams, err := net.Dial("udp", addr); err == nil {
		versionAndKind := []byte{fastlane.Version, byte(random.IntN(12))}
		_, _ = datagrams.Write(append(versionAndKind, randomBytes(random, 170)...))
		datagrams.Close()
	}
	conn, hangUp, err := p.dial(addr)
	if err != nil {
		return
	}
	defer hangUp()
	_ = conn.SetDeadline(time.Now().Add(200 * time.Millisecond))
	opening := oneOf(random, "MRPR", "MRFL", "MRST", "POST", http2.ClientPreface)
	length := oneOf(random, "", "\x00\x00\x00\x20", "\x20\x00\x02", "\xff\xff\xff\xff")
	_, _ = conn.Write(append([]byte(opening+length), randomBytes(random, 4096)...))
	p.acted()
	_, _ = io.Copy(io.Discard, conn)
}
