package safety

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/rawkv"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// markLosingStream is a link that happens to be down whenever a marked batch is sent.
type markLosingStream struct{ grpc.ClientStream }

func (s markLosingStream) SendMsg(message any) error {
	var batch tikvpb.BatchCommandsRequest
	encoded, err := message.(*tikvpb.BatchCommandsRequest).Marshal()
	if err == nil {
		err = batch.Unmarshal(encoded)
	}
	if err != nil {
		return err
	}
	for _, one := range batch.Requests {
		if one.GetRawBatchPut().GetContext().GetIsRetryRequest() {
			return status.Error(codes.Unavailable, "the link is down")
		}
	}
	return s.ClientStream.SendMsg(message)
}

// loseAnswerOfABatch has a leader apply a batch and answer it, but the connection breaks. The key
// is overwritten and its range is split. Another call of the same client finds out about the split
// before any marked copy gets through, so the batch is built anew.
func loseAnswerOfABatch(t *testing.T, options ...rawkv.ClientOpt) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1})
	s.mustRun("pause")
	s.write("x", "", "0")
	var lose atomic.Pointer[func(string)]
	stock.Hush()
	link := rawkv.WithGRPCDialOptions(grpc.WithChainStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, options...)
		return markLosingStream{losingStream{stream, conn.Target(), &lose}}, err
	}))
	client, err := rawkv.NewClientWithOpts(t.Context(), s.Addrs(), append(options, link)...)
	s.must(err)
	defer client.Close()
	key := []byte("x")
	get := func() error {
		_, err := client.Get(t.Context(), key)
		return err
	}
	labtest.Await(t, get)

	answered := make(chan struct{})
	overwritten, resume := context.WithCancel(t.Context())
	defer resume()
	lose.Store(new(func(string) {
		close(answered)
		<-overwritten.Done()
	}))
	ended := make(chan error, 1)
	go func() { ended <- client.BatchPut(t.Context(), [][]byte{key}, [][]byte{[]byte("1")}) }()
	select {
	case <-answered:
	case err := <-ended:
		t.Fatalf("the batch ended before any node answered: %v", err)
	}
	s.write("x", "1", "later")
	labtest.Await(t, func() error {
		_, err := s.run("range", "split", "--key", "m")
		return err
	})
	resume()
	labtest.Await(t, get)
	t.Log("the batch's error:", <-ended)

	var last string
	labtest.Await(t, func() (err error) {
		last, err = s.read("x")
		return err
	})
	if last != "later" {
		t.Errorf("the batch was applied twice, and left %q", last)
	}
	s.must(client.BatchPut(t.Context(), [][]byte{key}, [][]byte{[]byte("2")}))
}

// The leader sees just what it would see if its answer had arrived, and the caller had written the
// same again.
func TestARebuiltRawBatchUndoesNoLaterWriteAfterALostAnswer(t *testing.T) {
	knownbug.Expect(t, "raw-swap", "the batch was applied twice")
	loseAnswerOfABatch(t)
}
