package port

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/machine"
)

type healthRequest = grpc_health_v1.HealthCheckRequest

func pack(t *testing.T, request *healthRequest) []byte {
	plain, err := proto.Marshal(request)
	if err != nil {
		t.Fatal(err)
	}
	var packed bytes.Buffer
	writer := gzip.NewWriter(&packed)
	writer.Write(plain)
	writer.Close()
	return packed.Bytes()
}

// serveCalls returns a connection to a port on which handle serves every method.
func serveCalls(t *testing.T, handle func(grpc.ServerStream) error) *grpc.ClientConn {
	p, err := Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	server := NewGRPCServer(nil, grpc.UnknownServiceHandler(
		func(_ any, stream grpc.ServerStream) error { return handle(stream) }))
	go server.Serve(p.GRPC())
	go p.Serve()
	conn, err := Dialer{Machine: machine.Real()}.GRPC(p.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(); p.Close(); server.Stop() })
	return conn
}

func openPacked(ctx context.Context, conn *grpc.ClientConn) (grpc.ClientStream, error) {
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	return conn.NewStream(ctx, both, "/test/Call", grpc.UseCompressor("gzip"))
}

func TestACompressedStreamIsServedAndLeavesNothingCharged(t *testing.T) {
	const messageBytes = 1 << 20
	var mostHeld atomic.Int64
	conn := serveCalls(t, func(stream grpc.ServerStream) error {
		for {
			var request healthRequest
			if err := stream.RecvMsg(&request); err != nil {
				return err
			}
			held := &meterFrom(stream.Context()).accounted.heldBytes
			mostHeld.Store(max(mostHeld.Load(), held[requests].Load()+held[answers].Load()))
			if err := stream.SendMsg(&request); err != nil {
				return err
			}
		}
	})
	stream, err := openPacked(t.Context(), conn)
	if err != nil {
		t.Fatal(err)
	}
	sent := &healthRequest{Service: strings.Repeat("x", messageBytes)}
	for range 10 {
		var echo healthRequest
		_ = stream.SendMsg(sent) // RecvMsg says why it has failed.
		if err := stream.RecvMsg(&echo); err != nil || echo.Service != sent.Service {
			t.Fatalf("the echo has %d bytes: %v", len(echo.Service), err)
		}
	}
	if held := mostHeld.Load(); held < messageBytes || held > 2*messageBytes {
		t.Errorf("%d bytes were charged for one request of %d", held, messageBytes)
	}
}

// The requests are under 1 MB on the wire, and over any connection's limit once unpacked.
func TestCompressedRequestsCountAtTheirFullSize(t *testing.T) {
	conn := serveCalls(t, func(stream grpc.ServerStream) error {
		err := stream.RecvMsg(new(healthRequest))
		<-stream.Context().Done()
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var streams []grpc.ClientStream
	for range 10 {
		stream, err := openPacked(ctx, conn)
		if err != nil {
			t.Fatal(err)
		}
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		_ = stream.SendMsg(&healthRequest{Service: strings.Repeat("x", maxMessageBytes-100)})
	}
	if err := streams[0].RecvMsg(new(healthRequest)); ctx.Err() != nil {
		t.Errorf("the connection was not closed: %v", err)
	}
}

func TestLargeCompressedRequestsNeedPermits(t *testing.T) {
	codec := newLimitedCodec()
	decode := func(bytes int) {
		packed := pack(t, &healthRequest{Service: strings.Repeat("x", bytes)})
		request := new(healthRequest)
		err := codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(packed)}, request)
		if err == nil {
			err = codec.finish(t.Context(), meteredCall{}, request)
		}
		if err != nil || len(request.Service) != bytes {
			t.Errorf("%d bytes were decoded: %v", len(request.Service), err)
		}
	}
	for range maxCostlyDecodes {
		codec.permits <- struct{}{}
	}
	decode(100)
	var isDecoded atomic.Bool
	var large sync.WaitGroup
	large.Go(func() {
		decode(2 * smallUnpackedBytes)
		isDecoded.Store(true)
	})
	time.Sleep(200 * time.Millisecond)
	if isDecoded.Load() {
		t.Error("a large request did not wait for a permit")
	}
	<-codec.permits
	large.Wait()
}

func TestACompressedRequestIsHeldToTheSizeThatItClaims(t *testing.T) {
	small := pack(t, &healthRequest{Service: "x"})
	large := pack(t, &healthRequest{Service: strings.Repeat("x", maxMessageBytes)})
	understated := binary.LittleEndian.AppendUint32(bytes.Clone(large[:len(large)-4]), 10)
	damaged := bytes.Clone(small)
	damaged[len(damaged)-5]++
	for name, packed := range map[string][]byte{
		"too large":             large,
		"understated":           understated,
		"followed by a smaller": append(bytes.Clone(large), small...),
		"a wrong checksum":      damaged,
	} {
		if _, err := unpack(packed); err == nil {
			t.Errorf("%s: it was unpacked", name)
		}
	}
}

// A forwarder relies on this, as grpc-go does the same for a request that its codec refuses.
func TestARequestThatCannotBeDecodedEndsItsCallWithTheError(t *testing.T) {
	conn := serveCalls(t, func(stream grpc.ServerStream) error {
		_ = stream.RecvMsg(new(healthRequest))
		return nil
	})
	damaged := pack(t, &healthRequest{Service: "x"})
	damaged[len(damaged)-5]++
	err := conn.Invoke(t.Context(), "/test/Call", damaged, new(healthRequest),
		grpc.ForceCodec(asIs{}))
	if err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("the call ended with %v", err)
	}
}
