package port

import (
	"context"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// chargeWatcher reports what its port has charged while a handler holds a request.
type chargeWatcher struct {
	pdpb.UnimplementedPDServer
	port    *Port
	charged chan int64
}

func (w *chargeWatcher) ReportBatchSplit(
	context.Context, *pdpb.ReportBatchSplitRequest,
) (*pdpb.ReportBatchSplitResponse, error) {
	_, bytes := w.port.holdings()
	w.charged <- bytes
	return new(pdpb.ReportBatchSplitResponse), nil
}

func TestARequestIsChargedForWhatItGrowsTo(t *testing.T) {
	ca := trusttest.New(t)
	p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	watcher := &chargeWatcher{port: p, charged: make(chan int64, 1)}
	rpc := NewGRPCServer(nil)
	defer rpc.Stop()
	pdpb.RegisterPDServer(rpc, watcher)
	go rpc.Serve(p.GRPC())
	go p.Serve()

	// These take 200 kB to send, and over 10 MB once they are decoded.
	request := new(pdpb.ReportBatchSplitRequest)
	for range 100_000 {
		request.Regions = append(request.Regions, new(metapb.Region))
	}
	pd := pdpb.NewPDClient(dialEcho(t, ca.Identity(trust.Store, "s"), p))
	if _, err := pd.ReportBatchSplit(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	if bytes := <-watcher.charged; bytes < 8<<20 {
		t.Errorf("a request that takes over 10 MB was charged %d bytes", bytes)
	}
	eventually(t, "the charge is given back", func() bool {
		_, bytes := p.holdings()
		return bytes == 0
	})
}
