package kvapi_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
)

// client-go packs the requests of all its callers into messages on one stream.
func TestAnOversizedRequestFailsNoOtherInItsBatch(t *testing.T) {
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

// putsOf is a batch of puts with values of these sizes. Each has its index for its ID and its key.
func putsOf(route *kvrpcpb.Context, sizes ...int) *tikvpb.BatchCommandsRequest {
	batch := new(tikvpb.BatchCommandsRequest)
	for i, size := range sizes {
		put := &kvrpcpb.RawPutRequest{
			Context: route, Key: fmt.Append(nil, i), Value: make([]byte, size),
		}
		batch.RequestIds = append(batch.RequestIds, uint64(i))
		batch.Requests = append(batch.Requests, &tikvpb.BatchCommandsRequest_Request{
			Cmd: &tikvpb.BatchCommandsRequest_Request_RawPut{RawPut: put},
		})
	}
	return batch
}

// Each batch is longer than the memory that a connection may hold.
func TestEachRequestOfAnOversizedBatchIsServedOrRefused(t *testing.T) {
	cluster, _, raw := start(t)
	node, route := direct(t, cluster)
	sizes := []int{1, 130 << 20, 2, 7 << 20, 7 << 20, 7 << 20, 3}
	want := []string{"served", "too large", "served", "served", "served", "again", "served"}
	stream := must(node.BatchCommands(t.Context()))
	for range 2 {
		ok(stream.Send(putsOf(route, sizes...)))
		for answered := 0; answered < len(sizes); {
			replies := must(stream.Recv())
			answered += len(replies.RequestIds)
			for i, id := range replies.RequestIds {
				reply := replies.Responses[i].GetRawPut()
				got := fmt.Sprint(reply)
				switch {
				case reply.GetRegionError().GetRaftEntryTooLarge() != nil:
					got = "too large"
				case reply.GetRegionError().GetEpochNotMatch() != nil:
					got = "again"
				case reply != nil && reply.Size() == 0:
					got = "served"
				}
				stored := must(raw.Get(t.Context(), fmt.Append(nil, id)))
				if got != want[id] || (got == "served") != (len(stored) == sizes[id]) {
					t.Errorf("put %d is %s and stored %d bytes, but should be %s",
						id, got, len(stored), want[id])
				}
			}
		}
	}
}

func TestAStockClientsLargeWritesFailNoOthers(t *testing.T) {
	_, _, raw := start(t)
	ctx := t.Context()
	var keys, values [][]byte
	for i := range 100 {
		keys = append(keys, fmt.Append(nil, "large", i))
		values = append(values, bytes.Repeat([]byte{byte(i)}, 1e6))
	}
	var callers sync.WaitGroup
	done := make(chan struct{})
	for caller := range 8 {
		callers.Go(func() {
			for i := 0; ; i++ {
				select {
				case <-done:
					return
				default:
				}
				if err := raw.Put(ctx, fmt.Append(nil, caller), fmt.Append(nil, i)); err != nil {
					t.Errorf("a small put has failed: %v", err)
					return
				}
			}
		})
	}
	defer callers.Wait()
	defer close(done)
	err := raw.Put(ctx, []byte("huge"), make([]byte, 17e6))
	if !strings.Contains(fmt.Sprint(err), "at most 15 MiB") {
		t.Fatalf("a put of 17 MB ends in: %v", err)
	}
	ok(raw.BatchPut(ctx, keys, values))
	for i, key := range keys {
		if !bytes.Equal(must(raw.Get(ctx, key)), values[i]) {
			t.Errorf("%s was not stored", key)
		}
	}
}

// client-go compresses its messages only if it is configured to.
func TestAnOversizedRequestFailsNoOtherInACompressedBatch(t *testing.T) {
	cluster, _, _ := start(t)
	node, route := direct(t, cluster)
	stream := must(node.BatchCommands(t.Context(), grpc.UseCompressor(gzip.Name)))
	_ = stream.Send(putsOf(route, 1, 17<<20)) // Recv says why it has failed.
	if _, err := stream.Recv(); err != nil {
		t.Fatalf("the small write has no answer: %v", err)
	}
}

// Random values make the batch too long as it is sent, and zeros only once it is unpacked.
func TestEachRequestOfAnOversizedCompressedBatchIsServedOrRefused(t *testing.T) {
	cluster, _, raw := start(t)
	node, route := direct(t, cluster)
	stream := must(node.BatchCommands(t.Context(), grpc.UseCompressor(gzip.Name)))
	for _, isRandom := range []bool{true, false} {
		batch := putsOf(route, 1<<20, 17<<20, 2)
		if isRandom {
			for _, request := range batch.Requests {
				rand.Read(request.GetRawPut().Value)
			}
		}
		ok(stream.Send(batch))
		for answered := 0; answered < len(batch.Requests); {
			replies := must(stream.Recv())
			answered += len(replies.RequestIds)
			for i, id := range replies.RequestIds {
				reply := replies.Responses[i].GetRawPut()
				isRefused := reply.GetRegionError().GetRaftEntryTooLarge() != nil
				put := batch.Requests[id].GetRawPut()
				isStored := bytes.Equal(must(raw.Get(t.Context(), put.Key)), put.Value)
				if isRefused != (id == 1) || isStored == isRefused {
					t.Errorf("put %d got %v, and is stored: %v", id, reply, isStored)
				}
			}
		}
	}
}
