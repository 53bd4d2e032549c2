package port

import (
	"bytes"
	"compress/gzip"
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// asIs sends bytes as they are.
type asIs struct{}

func (asIs) Name() string                        { return "proto" }
func (asIs) Marshal(message any) ([]byte, error) { return message.([]byte), nil }
func (asIs) Unmarshal([]byte, any) error         { return nil }

// secondField is a GetRegionRequest's key, or one of a ReportBatchSplitRequest's ranges.
func secondField(bytes int) []byte {
	tag := protowire.AppendTag(nil, 2, protowire.BytesType)
	return protowire.AppendBytes(tag, make([]byte, bytes))
}

func packBytes(plain []byte) []byte {
	var packed bytes.Buffer
	writer := gzip.NewWriter(&packed)
	writer.Write(plain)
	writer.Close()
	return packed.Bytes()
}

// GetRegion reports what is charged, as ReportBatchSplit does.
func (w *chargeWatcher) GetRegion(
	ctx context.Context, _ *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	_, err := w.ReportBatchSplit(ctx, nil)
	return new(pdpb.GetRegionResponse), err
}

// watchCharges returns a server, and a way to begin a call there with a storage node's certificate.
func watchCharges(t *testing.T) (*chargeWatcher, func(string, []byte) grpc.ClientStream) {
	ca := trusttest.New(t)
	p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
	must(t, err)
	watcher := &chargeWatcher{port: p, charged: make(chan int64, 1000)}
	rpc := NewGRPCServer(nil)
	t.Cleanup(func() { rpc.Stop(); p.Close() })
	pdpb.RegisterPDServer(rpc, watcher)
	go rpc.Serve(p.GRPC())
	go p.Serve()
	conn := dialEcho(t, ca.Identity(trust.Store, "s"), p)
	return watcher, func(method string, request []byte) grpc.ClientStream {
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true},
			"/pdpb.PD/"+method, grpc.ForceCodec(asIs{}))
		must(t, err)
		must(t, stream.SendMsg(request))
		return stream
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// grpc-go decodes a unary request at once, but runs no interceptor until the stream has ended.
func TestARequestWhoseStreamNeverEndsDoesNotGrow(t *testing.T) {
	for method, request := range map[string][]byte{
		"GetRegion":        packBytes(secondField(8 << 20)),
		"ReportBatchSplit": bytes.Repeat(secondField(0), 50_000),
	} {
		t.Run(method, func(t *testing.T) {
			watcher, begin := watchCharges(t)
			before := liveBytes()
			var last grpc.ClientStream
			for range 40 {
				last = begin(method, request)
			}
			must(t, last.CloseSend())
			must(t, last.RecvMsg(nil))
			charged := <-watcher.charged
			time.Sleep(200 * time.Millisecond)
			if grown := liveBytes() - before; grown > 64<<20 {
				t.Errorf("the requests take %d bytes, and were charged %d", grown, charged)
			}
		})
	}
}

// The key that is decoded has one byte, in the memory of the one that it has replaced.
func TestACompressedFieldThatIsSentTwiceIsChargedInFull(t *testing.T) {
	watcher, begin := watchCharges(t)
	stream := begin("GetRegion", packBytes(append(secondField(8<<20), secondField(1)...)))
	must(t, stream.CloseSend())
	must(t, stream.RecvMsg(nil))
	if charged := <-watcher.charged; charged < 8<<20 {
		t.Errorf("a request that takes 8 MiB was charged %d bytes", charged)
	}
}

// Nobody is charged for a call that has ended, so it must not stay in the queue.
func TestARequestStopsWaitingForItsPermitWhenItsCallEnds(t *testing.T) {
	codec := newLimitedCodec()
	for range maxCostlyDecodes {
		codec.permits <- struct{}{}
	}
	request := new(pdpb.GetRegionRequest)
	must(t, putOff(packBytes(secondField(1<<20)), request))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := codec.finish(ctx, meteredCall{}, request); err == nil {
		t.Error("it was decoded without a permit")
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
