package kvapi_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// client-go packs the requests of all its callers into messages on one stream.
func TestAnOversizedRequestFailsNoOtherInItsBatch(t *testing.T) {
	knownbug.Expect(t, "oversized-batch", "larger than max")
	cluster, _, _ := start(t)
	node, route := direct(t, cluster)
	batch := &tikvpb.BatchCommandsRequest{RequestIds: []uint64{1, 2}}
	for _, size := range []int{1, 17 << 20} {
		put := &kvrpcpb.RawPutRequest{Context: route, Key: []byte("k"), Value: make([]byte, size)}
		batch.Requests = append(batch.Requests, &tikvpb.BatchCommandsRequest_Request{
			Cmd: &tikvpb.BatchCommandsRequest_Request_RawPut{RawPut: put},
		})
	}
	stream := must(node.BatchCommands(t.Context()))
	_ = stream.Send(batch) // Recv says why it has failed.
	if _, err := stream.Recv(); err != nil {
		t.Fatalf("the small write has no answer: %v", err)
	}
}
