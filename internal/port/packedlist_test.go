package port

import (
	"crypto/rand"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
)

func TestALongCompressedListIsChargedForWhatIsKept(t *testing.T) {
	const keptBytes = 4 << 20
	held := make(chan int64)
	conn := serveCalls(t, func(stream grpc.ServerStream) error {
		defer close(held)
		for {
			omitted, err := RecvList(stream, new(tikvpb.BatchCommandsRequest))
			if err != nil || len(omitted) != 1 {
				return err
			}
			held <- meterFrom(stream.Context()).accounted.heldBytes[requests].Load()
		}
	})
	stream, err := openPacked(t.Context(), conn)
	if err != nil {
		t.Fatal(err)
	}
	for _, isRandom := range []bool{false, true, false} {
		batch := &tikvpb.BatchCommandsRequest{RequestIds: []uint64{1, 2}}
		for _, size := range []int{keptBytes, maxMessageBytes} {
			put := &kvrpcpb.RawPutRequest{Value: make([]byte, size)}
			if isRandom {
				rand.Read(put.Value)
			}
			batch.Requests = append(batch.Requests, &tikvpb.BatchCommandsRequest_Request{
				Cmd: &tikvpb.BatchCommandsRequest_Request_RawPut{RawPut: put},
			})
		}
		if err := stream.SendMsg(batch); err != nil {
			t.Fatal(err)
		}
		if got := <-held; got < keptBytes || got > keptBytes+1<<20 {
			t.Fatalf("%d bytes are charged for a request of %d", got, keptBytes)
		}
	}
}
